"""Parses text columns, whose values are mostly codes, and identifiers."""

import re
import unicodedata
from collections import Counter
from collections.abc import Iterable

import pyarrow as pa
import pyarrow.compute as pc

from riverbend.importing.distinct_values import (
    AmbiguousValueError,
    DistinctValues,
    Problems,
    has_match,
    match_texts,
)
from riverbend.importing.evidence import Evidence, TableEvidence
from riverbend.importing.numbers import LARGE_INTEGER_PATTERN, has_exact_decimals
from riverbend.model.codes import FLOAT_INTEGER_PATTERN, LETTER_CODE_PATTERN, list_code_spellings
from riverbend.model.schema import Column
from riverbend.system.errors import InvalidRequestError

# Spaces, and the invisible characters that copying leaves around a value.
_PADDING_PATTERN = r"[\t\r\n\pZ\p{Cf}]+"
# ICD-9 has codes such as 250.0, but none with more digits before the point.
_LONG_FLOAT_INTEGER_PATTERN = r"(-?[1-9]\d{3,})[.,]0+"
_THOUSANDS_PATTERN = r"-?[1-9]\d{0,2}([.,]\d{3})+"
_DOTTED_CODE = "dotted code"
_NUMERIC_CODE_PATTERN = re.compile(r"[0-9]{3}\.[0-9]{1,2}")
# The codes E000 to E030 and E800 to E999 of ICD-9, with the dot at the position of ICD-10.
_EXTERNAL_CAUSE_PATTERN = r"(?i)E(0[0-2]|[89]\d)\.\d\d?|E03\.0"
_UUID_PATTERN = r"(?i)\{?[0-9a-f]{8}(-?[0-9a-f]{4}){3}-?[0-9a-f]{12}\}?"
_TOTAL_WORD_PATTERN = (
    r"((grand |sub)?tota(ls?|le|al|lt)( général| general| geral)?|(gesamt|zwischen)?summe|"
    r"gesamt(ergebnis)?|insgesamt|sum|summa|suma|soma|razem|celkem|toplam|yhteensä|összesen|"
    r"ergebnis|итого?|всего|合計|合计|总计|総計|集計|汇总|합계)"
)
# A spreadsheet labels a subtotal with its group, as in "7 Total" or "Total 7".
_TOTAL_PATTERN = rf"(?i)(.+ )?{_TOTAL_WORD_PATTERN} ?:?|{_TOTAL_WORD_PATTERN} ?:? .+"
# Two or more characters, with no digit and with a letter that is no hexadecimal digit.
_WORD_PATTERN = r"\D+[^\PLa-fA-F]\D*|[^\PLa-fA-F]\D+"
# More identifiers without a digit than this are a naming scheme, not labels.
_MAX_LABEL_COUNT = 3


class TextParser:
    """Parses one text column of one file."""

    def __init__(
        self, column: Column, evidence: Evidence, is_verbatim: bool, has_numeric_codes: bool
    ) -> None:
        self._column = column
        self._evidence = evidence
        self._is_verbatim = is_verbatim
        self._has_numeric_codes = has_numeric_codes
        self._declared_values = index_spellings(column.values)
        try:
            match_texts(pa.array([""]), column.pattern)
        except pa.ArrowInvalid as error:
            raise InvalidRequestError(f"the pattern of column {column.name}: {error}") from None

    def parse_values(
        self, texts: pa.Array, source_type: pa.DataType, problems: Problems
    ) -> pa.Array:
        """Return the canonical spelling of texts."""
        if self._column.values:
            return problems.parse_texts(texts, self._find_declared_value, pa.string())
        if source_type != pa.string() and not self._is_verbatim:
            texts = problems.reject_texts(
                texts,
                match_texts(texts, r"-?\d+\.\d+"),
                "is stored as a number, in which codes such as 250.1 and 250.10 are equal; export "
                "it as text, or list the column in verbatim_columns",
                is_ambiguous=True,
            )
        is_open = not self._column.pattern or self._column.import_rules.allows_other_text
        if is_open and self._is_verbatim:
            return texts
        if is_open or self._has_numeric_codes:
            texts = _reject_rounded_numbers(texts, self._evidence, problems)
            texts = self.restore_numeric_codes(texts, problems)
        return self._apply_pattern(texts, problems) if self._column.pattern else texts

    def _find_declared_value(self, text: str) -> str:
        column = self._column
        integer = re.sub(f"^{FLOAT_INTEGER_PATTERN}$", r"\1", text)
        if (
            text not in self._declared_values
            and re.fullmatch(_THOUSANDS_PATTERN, text)
            and re.sub("[.,]", "", text) in self._declared_values
        ):
            raise AmbiguousValueError(
                f"may have a thousands separator; in a mapping, translate it under "
                f"[values.{column.name}]"
            )
        for spelling in (text, fold_text(text), integer):
            if spelling in self._declared_values:
                return self._declared_values[spelling]
        listed_values = ", ".join(column.values[:10]) + (", ..." if column.values[10:] else "")
        raise ValueError(
            f"is not one of {listed_values}; translate it under [values.{column.name}] in a mapping"
        )

    def restore_numeric_codes(self, texts: pa.Array, problems: Problems) -> pa.Array:
        """Read 99213.0 as 99213, and 470.0 as 470 if the column was exported as floats."""
        if not has_match(texts, FLOAT_INTEGER_PATTERN):
            return texts
        if self._has_numeric_codes:
            return _remove_fraction(texts, FLOAT_INTEGER_PATTERN)
        restored = _remove_fraction(texts, _LONG_FLOAT_INTEGER_PATTERN)
        is_ambiguous = match_texts(restored, FLOAT_INTEGER_PATTERN)
        if not is_ambiguous.true_count:
            return restored
        facts = self._evidence.count_facts(_list_code_facts)
        fractions = pa.array(list(facts), pa.string())
        is_float = pc.and_(is_ambiguous, pc.is_in(_get_fractions(texts), fractions))
        # With both proofs a value stays ambiguous, or one patient's code could switch its reading.
        if facts[_DOTTED_CODE]:
            is_ambiguous = is_float
        elif facts and not self._evidence.table.count_facts(_list_code_facts)[_DOTTED_CODE]:
            restored = pc.if_else(
                is_float, _remove_fraction(texts, FLOAT_INTEGER_PATTERN), restored
            )
            is_ambiguous = pc.and_not(is_ambiguous, is_float)
        cause = (
            "may be a code with a dot, or an integer code exported as a float; in a mapping, list "
            "the column in verbatim_columns or in integer_code_columns"
        )
        return problems.reject_texts(restored, is_ambiguous, cause, is_ambiguous=True)

    def _apply_pattern(self, texts: pa.Array, problems: Problems) -> pa.Array:
        """Replace each text that does not match the pattern with its one spelling that does."""
        column = self._column
        is_match = match_texts(texts, column.pattern)
        others = texts.filter(pc.invert(is_match)).unique()
        spellings = pa.array(map(list_code_spellings, others.to_pylist()), pa.list_(pa.string()))
        is_candidate = match_texts(spellings.flatten(), column.pattern)
        candidates: list[list[str]] = [[] for _ in range(len(others))]
        for index, spelling in zip(
            spellings.value_parent_indices().filter(is_candidate).to_pylist(),
            spellings.flatten().filter(is_candidate).to_pylist(),
            strict=True,
        ):
            candidates[index].append(spelling)
        repairs = pa.array([c[0] if len(c) == 1 else None for c in candidates], pa.string())
        values = pc.if_else(is_match, texts, repairs.take(pc.index_in(texts, others)))
        is_ambiguous = pc.and_not(match_texts(values, _EXTERNAL_CAUSE_PATTERN), is_match)
        is_ambiguous = pc.and_not(is_ambiguous, pc.match_substring(texts, ".")).fill_null(False)
        if is_ambiguous.true_count and self._evidence.table.count_facts(_list_icd9_facts):
            cause = (
                "may be a code of ICD-10, or an external cause of ICD-9, whose dot follows the "
                "fourth character; export the codes with their dots, or give each such code with "
                f"its dot under [values.{column.name}] in a mapping"
            )
            texts = problems.reject_texts(texts, is_ambiguous, cause, is_ambiguous=True)
        if column.import_rules.allows_other_text:
            return pc.coalesce(values, texts)
        cause = (
            f"does not match the column's pattern {column.pattern}; correct the export, or "
            f"translate it under [values.{column.name}] in a mapping"
        )
        return problems.reject_texts(values, pc.and_(texts.is_valid(), values.is_null()), cause)


def parse_identifiers(texts: pa.Array, evidence: Evidence, problems: Problems) -> pa.Array:
    """Undo the formatting of numbers and UUIDs, which would split one patient in two."""
    if (is_uuid := match_texts(texts, _UUID_PATTERN)).true_count:
        digits = pc.replace_substring(pc.ascii_trim(pc.ascii_lower(texts), "{}"), "-", "")
        texts = pc.if_else(is_uuid, digits, texts)
    if not is_uuid.false_count:
        return texts
    is_total = match_texts(texts, _TOTAL_PATTERN)
    texts = problems.reject_texts(texts, is_total, "marks a row of totals; remove that row")
    texts = _reject_labels(texts, evidence, problems)
    if not has_match(texts, r"-?\d+([.,]|[eE]\+).*"):
        return texts
    texts = _reject_rounded_numbers(texts, evidence, problems)
    texts = problems.reject_texts(
        texts,
        match_texts(texts, _THOUSANDS_PATTERN),
        "may be a number with a thousands separator; export it without one, or list the column "
        "in verbatim_columns",
        is_ambiguous=True,
    )
    return _remove_fraction(texts, r"(-?\d+)[.,]0+")


def group_spellings(texts: Iterable[str]) -> list[list[str]]:
    """Return the groups of texts that differ only in letter case, or in the dot of a code."""
    groups: dict[str, list[str]] = {}
    for text in sorted(texts):
        key = fold_text(text.replace(".", "") if is_code(text) else text)
        groups.setdefault(key, []).append(text)
    return [group for group in groups.values() if len(group) > 1]


def list_restored_numbers(table: TableEvidence) -> set[str]:
    """Return the texts such as 1000 that the files write only as 1000.0, beside ones like 2.5."""
    written, restored = set(), set()
    for file in table.files:
        has_fractions = file.count_facts(_list_code_facts)[_DOTTED_CODE]
        for text in file.count_facts(_list_undotted_codes):
            digits = re.split("[.,]", text)[0]
            if has_fractions and digits != text:
                restored.add(digits)
            else:
                written.add(digits)
    return restored - written


def _list_undotted_codes(values: DistinctValues) -> set[str]:
    return set(values.texts.filter(match_texts(values.texts, r"\d{4,5}([.,]0+)?")).to_pylist())


def is_code(text: str) -> bool:
    """Return whether text has the form of a code such as E11.9 or 250.00."""
    return bool(LETTER_CODE_PATTERN.fullmatch(text) or _NUMERIC_CODE_PATTERN.fullmatch(text))


def index_spellings(values: tuple[str, ...]) -> dict[str, str]:
    """Return each value by its own spelling and, if no other value shares it, its folded one."""
    values_by_folded_text: dict[str, list[str]] = {}
    for value in values:
        values_by_folded_text.setdefault(fold_text(value), []).append(value)
    unique = {text: group[0] for text, group in values_by_folded_text.items() if len(group) == 1}
    return unique | {value: value for value in values}


def normalize_texts(texts: pa.Array) -> pa.Array:
    """Return texts without padding, in Unicode's form NFC."""
    if not pc.string_is_ascii(texts).false_count:
        return pc.ascii_trim(texts, " \t\r\n")
    pattern = f"^{_PADDING_PATTERN}|{_PADDING_PATTERN}$"
    return compose_texts(pc.replace_substring_regex(texts, pattern, ""))


def compose_texts(texts: pa.Array) -> pa.Array:
    """Return texts in Unicode's form NFC."""
    others = pc.if_else(pc.string_is_ascii(texts), None, texts)
    return pc.coalesce(Problems().parse_texts(others, compose_text, pa.string()), texts)


def compose_text(text: str) -> str:
    """Return text in Unicode's form NFC."""
    return unicodedata.normalize("NFC", text)


def fold_text(text: str) -> str:
    """Return text without differences of case and Unicode composition."""
    return compose_text(text).casefold()


def _reject_labels(texts: pa.Array, evidence: Evidence, problems: Problems) -> pa.Array:
    """Refuse a word among numbered identifiers, which labels a total in whatever language."""
    is_word = match_texts(texts, _WORD_PATTERN)
    if not 0 < len(texts.filter(is_word).unique()) <= _MAX_LABEL_COUNT:
        return texts
    kinds = Counter(kind for kind, _ in evidence.count_facts(_sample_identifiers))
    if not kinds["numbered"]:
        kinds = Counter(kind for kind, _ in evidence.table.count_facts(_sample_identifiers))
    if kinds["irregular"] or kinds["word"] > min(_MAX_LABEL_COUNT, kinds["numbered"]):
        return texts
    cause = (
        "is a word among numbered identifiers, and may mark a row of totals or an unknown value; "
        "correct or remove that row, or list the column in verbatim_columns"
    )
    return problems.reject_texts(texts, is_word, cause, is_ambiguous=True)


def _sample_identifiers(values: DistinctValues) -> list[tuple[str, str]]:
    """Return a few identifiers of each kind, with that kind."""
    texts = values.texts.unique()
    is_word = match_texts(texts, _WORD_PATTERN)
    is_numbered = match_texts(texts, rf"\D*\d[\d.-]*|[[:xdigit:]]{{16,}}|{_UUID_PATTERN}")
    is_irregular = pc.invert(pc.or_(is_word, is_numbered))
    masks = {"word": is_word, "numbered": is_numbered, "irregular": is_irregular}
    return [
        (kind, text)
        for kind, mask in masks.items()
        for text in texts.filter(mask)[: _MAX_LABEL_COUNT + 1].to_pylist()
    ]


def _reject_rounded_numbers(texts: pa.Array, evidence: Evidence, problems: Problems) -> pa.Array:
    float_pattern = f"{LARGE_INTEGER_PATTERN}[.,]0+"
    if has_match(texts, float_pattern) and has_exact_decimals(evidence):
        float_pattern = f"{LARGE_INTEGER_PATTERN}[.,]0"
    for pattern, cause in (
        (r"-?\d([.,]\d+)?[eE]\+\d+|-?\d[.,]\d+[eE]\d+", "is in scientific notation"),
        (float_pattern, "was exported as a float"),
    ):
        cause += ", which drops digits and merges values; export it as text"
        texts = problems.reject_texts(texts, match_texts(texts, pattern), cause, is_ambiguous=True)
    return texts


def _remove_fraction(texts: pa.Array, pattern: str) -> pa.Array:
    return pc.replace_substring_regex(texts, f"^{pattern}$", r"\1")


def _get_fractions(texts: pa.Array) -> pa.Array:
    return pc.ascii_ltrim(texts, "-0123456789")


def _list_icd9_facts(values: DistinctValues) -> list[bool]:
    """Return [True] if a text is a numeric code of ICD-9, and no placeholder such as 999."""
    codes = values.texts.filter(match_texts(values.texts, r"\d{3}(\.?\d{1,2})?"))
    return [True] * bool(match_texts(codes, r"(000|999).*").false_count)


def _list_code_facts(values: DistinctValues) -> list[str]:
    """Return the fractions that floats have, such as ".0", and _DOTTED_CODE if a code has a dot."""
    texts = values.texts
    floats = texts.filter(match_texts(texts, _LONG_FLOAT_INTEGER_PATTERN))
    others = texts.filter(pc.invert(match_texts(texts, FLOAT_INTEGER_PATTERN)))
    fractions: list[str] = _get_fractions(floats).unique().to_pylist()
    return fractions + [_DOTTED_CODE] * has_match(others, r".*\d\.\d.*")
