"""Finds the source values that a mapping's null_values and [values] name."""

import contextlib
import re
from collections.abc import Callable

import pyarrow as pa
import pyarrow.compute as pc

from riverbend.importing.distinct_values import Problems
from riverbend.importing.numbers import normalize_number
from riverbend.importing.texts import fold_text


class Replacements:
    """A key matches its own spelling, or else that in any case, or else an equal number or date."""

    def __init__(
        self, replacements: dict[str, str], decimal_separator: str, date_keys: dict[str, str]
    ) -> None:
        """date_keys holds the normalized spelling of each key that may be a date."""
        self._exact = _index_keys(replacements, str.strip)
        self._folded = _index_keys(replacements, lambda key: _fold_key(key.strip()))
        self._numeric = _index_keys(
            replacements, lambda key: _normalize_numeric_key(key.strip(), decimal_separator)
        )
        self._dates = _index_keys(
            {key: text for key, text in replacements.items() if key in date_keys},
            lambda key: date_keys[key],
        )
        self.has_numbers = len(self._numeric[0]) > 0

    def find_replacements(
        self, texts: pa.Array, numbers: pa.Array | None, dates: pa.Array | None, problems: Problems
    ) -> pa.Array:
        """Return each text's replacement or NULL. numbers and dates hold the normalized texts."""
        found = pa.nulls(len(texts), pa.string())
        is_match = found.is_valid()
        for (keys, replacements), spellings in (
            (self._exact, texts),
            (self._folded, _fold_texts(texts)),
            (self._numeric, numbers),
            (self._dates, dates),
        ):
            if spellings is not None:
                indexes = pc.index_in(spellings, keys)
                if indexes.null_count < len(indexes):
                    found = pc.coalesce(found, replacements.take(indexes))
                    is_match = pc.or_(is_match, indexes.is_valid())
        cause = "matches several keys of the mapping's [values]; add its exact spelling there"
        is_ambiguous = pc.and_(is_match, found.is_null())
        return problems.reject_texts(found, is_ambiguous, cause, is_ambiguous=True)


def _index_keys(
    replacements: dict[str, str], normalize_key: Callable[[str], str]
) -> tuple[pa.Array, pa.Array]:
    """Return the normalized keys, and for each its replacement, or NULL if it has several."""
    groups: dict[str, set[str]] = {}
    for key, replacement in replacements.items():
        with contextlib.suppress(ValueError):
            groups.setdefault(normalize_key(key), set()).add(replacement)
    values = [min(group) if len(group) == 1 else None for group in groups.values()]
    return pa.array(list(groups), pa.string()), pa.array(values, pa.string())


def _normalize_numeric_key(key: str, decimal_separator: str) -> str:
    if re.match(r"[+-]?0\d", key):
        raise ValueError(f"key {key!r} has a leading zero, so it is a code or a date")
    return normalize_number(key, decimal_separator + ".,")


def _fold_key(text: str) -> str:
    return fold_text(text).replace("i\N{COMBINING DOT ABOVE}", "i")


def _fold_texts(texts: pa.Array) -> pa.Array:
    if not (is_ascii := pc.string_is_ascii(texts)).false_count:
        return pc.ascii_lower(texts)
    others = Problems().parse_texts(pc.if_else(is_ascii, None, texts), _fold_key, pa.string())
    return pc.coalesce(others, pc.ascii_lower(texts))
