"""A text is its index in a sorted dictionary, which may be known only when a run is bound."""

import bisect
import functools
from collections.abc import Iterable, Sequence
from dataclasses import replace
from typing import Any

from riverbend.engine.compiled.ir.derived import (
    Derived,
    Dictionary,
    count_mapping_cost,
    count_no_cost,
    declare_cost,
    declare_entry_seconds,
)
from riverbend.engine.compiled.ir.inputs import pass_number
from riverbend.engine.compiled.ir.values import Value
from riverbend.engine.compiled.scalars.lookups import look_up


@declare_entry_seconds(1e-6)
def list_distinct_values(*lists: Iterable[Any]) -> list[Any]:
    """Return the values of all lists in ascending order, without NULL."""
    return sorted(set().union(*lists) - {None})


@declare_cost(functools.partial(count_mapping_cost, entry_seconds=1e-6))
def encode_texts(texts: Sequence[str | None], dictionary: Sequence[str]) -> list[int]:
    """Return the code of each of texts, and 0 for NULL."""
    return [0 if text is None else bisect.bisect_left(dictionary, text) for text in texts]


@declare_cost(count_no_cost)
def _encode_only_text(texts: Sequence[str], dictionary: Sequence[str]) -> int:
    return encode_texts(texts, dictionary)[0] if texts else 0


def merge_dictionaries(dictionaries: Iterable[Dictionary]) -> Dictionary:
    """Return a dictionary with the texts of all dictionaries."""
    distinct = list(dict.fromkeys(dictionaries))
    if len(distinct) == 1:
        return distinct[0]
    return Dictionary.create(
        Derived(list_distinct_values, *(item.texts for item in distinct)),
        sum(item.max_size for item in distinct),
        sum(item.nominal_size for item in distinct),
    )


def recode_text(value: Value, dictionary: Dictionary) -> Value:
    """Return a text as a code of dictionary, which has all texts of its own."""
    assert value.dictionary
    if value.dictionary == dictionary:
        return value
    texts, last_code = (value.dictionary.texts, dictionary.texts), dictionary.max_size - 1
    if value.dictionary.max_size == 1:
        code = pass_number(Derived(_encode_only_text, *texts), 0, last_code)
    else:
        code = look_up(value, Derived(encode_texts, *texts), 0, last_code)
    return replace(code, valid=value.valid, dictionary=dictionary, is_uniform=value.is_uniform)


@declare_entry_seconds(5e-7)
def _list_prefixes(texts: Sequence[str], length: int) -> list[str]:
    return list(dict.fromkeys([text[:length] for text in texts]))


@declare_entry_seconds(5e-7)
def _number_prefixes(texts: Sequence[str], length: int) -> list[int]:
    codes: dict[str, int] = {}
    return [codes.setdefault(text[:length], len(codes)) for text in texts]


def cut_text(value: Value, length: int) -> Value:
    """Return the first length characters of a text."""
    source = value.dictionary
    assert source
    texts = Derived(_list_prefixes, source.texts, length)
    dictionary = Dictionary.create(texts, source.max_size, source.nominal_size)
    codes = Derived(_number_prefixes, source.texts, length)
    code = look_up(value, codes, 0, dictionary.max_size - 1, is_rank=True)
    return replace(code, valid=value.valid, dictionary=dictionary, is_uniform=False)


def unify_texts(values: Sequence[Value]) -> list[Value]:
    """Return values, in which all texts have one dictionary."""
    dictionaries = [value.dictionary for value in values if value.dictionary]
    if not dictionaries:
        return list(values)
    merged = merge_dictionaries(dictionaries)
    return [recode_text(value, merged) if value.dictionary else value for value in values]
