"""Finds the source values that a mapping's null_values and [values] name."""

import contextlib
import re
from collections.abc import Callable

import pyarrow as pa
import pyarrow.compute as pc

from riverbend.importing.distinct_values import Problems, match_texts
from riverbend.importing.numbers import normalize_number
from riverbend.importing.texts import compose_text, fold_text

# In open text, the case of so few letters can tell units and elements apart, as in mm and mM.
_SYMBOL_PATTERN = r"\pL{1,3}"
_SODIUM = "Na"


class Replacements:
    """A key matches its own spelling, or else that in any case, or else an equal number or date."""

    def __init__(
        self, replacements: dict[str, str], decimal_separator: str, date_keys: dict[str, str]
    ) -> None:
        """date_keys holds the normalized spelling of each key that may be a date."""
        self._exact = _index_keys(replacements, lambda key: compose_text(key.strip()))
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
        self,
        texts: pa.Array,
        numbers: pa.Array | None,
        dates: pa.Array | None,
        problems: Problems,
        is_literal: pa.Array | None,
    ) -> pa.Array:
        """Return each text's replacement or NULL. numbers and dates hold the normalized texts.

        is_literal is None unless texts are open text. There a symbol matches only in its own case,
        and is refused if it matches in another, unless is_literal says that it is meant as written.
        """
        folded = _fold_texts(texts)
        if is_literal is not None:
            is_symbol = match_texts(texts, _SYMBOL_PATTERN)
            self._reject_symbols(texts, folded, pc.and_not(is_symbol, is_literal), problems)
            folded = pc.if_else(is_symbol, None, folded)
        found = pa.nulls(len(texts), pa.string())
        is_match = found.is_valid()
        for (keys, replacements), spellings in (
            (self._exact, texts),
            (self._folded, folded),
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

    def _reject_symbols(
        self, texts: pa.Array, folded: pa.Array, is_checked: pa.Array, problems: Problems
    ) -> None:
        keys, replacements = self._folded
        is_variant = pc.and_not(pc.is_in(folded, keys), pc.is_in(texts, self._exact[0]))
        is_unchanged = pc.equal(replacements.take(pc.index_in(folded, keys)), texts)
        is_exempt = pc.or_(is_unchanged.fill_null(False), pc.equal(texts, _SODIUM))
        cause = (
            "matches an entry of null_values or [values] only in another letter case, which may "
            "be another symbol; in a mapping, add its exact spelling there, or list the column in "
            "verbatim_columns"
        )
        is_ambiguous = pc.and_not(pc.and_(is_checked, is_variant), is_exempt)
        problems.reject_texts(texts, is_ambiguous, cause, is_ambiguous=True)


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
