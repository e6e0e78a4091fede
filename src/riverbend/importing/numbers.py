"""Parses numbers and Booleans as spreadsheets and databases export them."""

import decimal
import math
import re
from decimal import Decimal

import pyarrow as pa
import pyarrow.compute as pc

from riverbend.importing.distinct_values import (
    AmbiguousValueError,
    DistinctValues,
    Problems,
    has_match,
    match_texts,
)
from riverbend.importing.evidence import Evidence
from riverbend.model.schema import MAX_PRECISION, Column

_CURRENCY_PATTERN = re.compile(r"^([+-]?)[$€£]\s?|\s?[$€£]$")
_AMBIGUOUS_PATTERN = r"[^\d.,]*[1-9]\d{0,2}[.,]\d{3}[^\d.,]*"
_NUMBER_PATTERNS = {
    point: re.compile(
        rf"(?P<sign>[+-]?)(?=[{point}]?[0-9])"
        rf"(?P<whole>[0-9]*|[1-9][0-9]{{0,2}}(?P<group>[{group}'\u2019\s])[0-9]{{3}}"
        r"(?:(?P=group)[0-9]{3})*)"
        rf"(?:[{point}](?P<fraction>[0-9]*))?(?P<exponent>[eE][+-]?[0-9]{{1,2}})?"
    )
    for point, group in ((".", ","), (",", "."))
}
# A text such as "tubes 1,2" or 1.2.3 shows nothing about the separators of numbers.
_VALID_NUMBER_PATTERN = "|".join(
    rf"[+\x{{2212}}-]?([$€£]\pZ?-?)?(\d*|[1-9]\d{{0,2}}([{group}'\x{{2019}}\pZ]\d{{3}})+)"
    rf"([{point}]\d*)?([eE][+-]?\d\d?)?(\pZ?[$€£])?"
    for point, group in ((".", ","), (",", "."))
)
# A binary float prints with this many digits or more, and a float32 is this close to its decimal.
_FLOAT_DIGIT_COUNT = 15
_FLOAT_TOLERANCE = Decimal("1.2e-7")
_EXACT_CONTEXT = decimal.Context(prec=1000, rounding=decimal.ROUND_HALF_UP)
_MAX_ROUNDED_SCALE = 19
# From here on, %g and spreadsheets round a number to 6 digits and an exponent, or even to 3.
_MIN_ABBREVIATED_NUMBER = 10**6
# From about 2**53 on, a 64-bit float stands for several integers.
LARGE_INTEGER_PATTERN = r"-?(9\d{15}|\d{17,})"
_BOOLEAN_VALUES = {
    **dict.fromkeys(("true", "t", "yes", "y", "1"), 1),
    **dict.fromkeys(("false", "f", "no", "n", "0"), 0),
}


class NumberParser:
    """Parses one integer or decimal column of one file."""

    def __init__(
        self,
        column: Column,
        evidence: Evidence,
        decimal_separator: str,
        delimiter: str,
        may_round: bool,
    ) -> None:
        self._column = column
        self._evidence = evidence
        self._decimal_separator = decimal_separator
        self._may_round = may_round
        has_thousands = max(-column.minimum, column.maximum) >= 1000 * 10**column.scale
        # Whether 1.234 has three decimals, unless a value in any file has a decimal comma.
        self._expects_point = not has_thousands or (delimiter == "," and column.scale >= 3)

    def parse_values(self, values: DistinctValues, problems: Problems) -> pa.Array:
        """Return the stored value of each text."""
        scale = self._column.scale
        texts, separator = self._resolve_separators(values, problems)
        # Arrow parses the plain form, and Python the rest.
        pattern = rf"-?\d{{1,{MAX_PRECISION - scale - 1}}}"
        decimal_count = _MAX_ROUNDED_SCALE if self._may_round else scale
        if separator != ",":
            pattern += rf"(\.\d{{0,{decimal_count}}}0{{0,{_MAX_ROUNDED_SCALE - decimal_count}}})?"
        is_plain = pc.and_not(match_texts(texts, pattern), match_texts(texts, r"-?\d{16,}\.0+"))
        plain_values = pc.if_else(is_plain, texts, None).cast(pa.decimal128(38, decimal_count))
        plain_values = pc.round(plain_values, scale, "half_towards_infinity")
        other_values = problems.parse_texts(
            pc.if_else(is_plain, None, texts),
            lambda text: self._parse_number(text, separator, values.source_type),
            pa.int64(),
        )
        stored_values = plain_values.cast(pa.decimal64(MAX_PRECISION, scale)).view(pa.int64())
        return pc.coalesce(stored_values, other_values)

    def normalize_numbers(self, values: DistinctValues) -> pa.Array:
        """Return each number as normalize_number spells it, and NULL for other texts."""
        texts, separator = self._resolve_separators(values, Problems())
        is_plain = match_texts(texts, r"-?[1-9]\d*" + ("" if separator == "," else r"(\.\d*)?"))
        others = Problems().parse_texts(
            pc.if_else(is_plain, None, texts),
            lambda text: normalize_number(text, separator),
            pa.string(),
        )
        return pc.if_else(is_plain, remove_trailing_zeros(texts), others)

    def _resolve_separators(
        self, values: DistinctValues, problems: Problems
    ) -> tuple[pa.Array, str]:
        """Return the texts and their decimal separator. If that is empty, 1.234 has decimals."""
        texts = values.texts
        separator = self._decimal_separator if values.source_type == pa.string() else "."
        if separator or not (is_ambiguous := match_texts(texts, _AMBIGUOUS_PATTERN)).true_count:
            return texts, separator
        if point := self._infer_separator():
            resolved = pc.replace_substring(texts, "," if point == "." else ".", "")
            resolved = pc.if_else(is_ambiguous, pc.replace_substring(resolved, ",", "."), texts)
            # Without the patient who proves a decimal comma, 1.234 would have decimals.
            is_contradicted = point == "," and self._expects_point
            is_ambiguous = pc.and_(is_ambiguous, pc.match_substring(texts, "."))
            texts, is_ambiguous = resolved, pc.and_(is_ambiguous, is_contradicted)
        cause = 'has a thousands separator or three decimals; set decimal_separator to "." or ","'
        return problems.reject_texts(texts, is_ambiguous, cause, is_ambiguous=True), ""

    def _infer_separator(self) -> str:
        """Return the decimal separator that the file proves, or an empty string."""
        facts = self._evidence.count_facts(self._list_separator_facts)
        points = {point for point in ".," if facts["point", point]}
        proven = {
            point
            for point, group in ((".", ","), (",", "."))
            if (facts["group", group] if facts["ambiguous", group] else facts["fraction", point])
        }
        if proven:
            return min(proven) if len(proven | points) == 1 else ""
        if not points and self._expects_point:
            table_facts = self._evidence.table.count_facts(self._list_separator_facts)
            return "" if table_facts["possible", ","] else "."
        return ""

    def _list_separator_facts(self, values: DistinctValues) -> list[tuple[str, str]]:
        """Return each role that a separator has in values."""
        texts = values.texts.filter(match_texts(values.texts, _VALID_NUMBER_PATTERN))
        is_ambiguous = match_texts(texts, _AMBIGUOUS_PATTERN)
        ambiguous_texts, others = texts.filter(is_ambiguous), texts.filter(pc.invert(is_ambiguous))
        digit_count = 1 if self._column.scale >= 3 else 3
        return [("possible", ",")] * has_match(texts, r".*(,|\..*\.).*") + [
            (role, mark)
            for mark in ".,"
            for role, candidates, pattern in (
                ("ambiguous", ambiguous_texts, f".*[{mark}].*"),
                ("point", others, rf"[^{mark}]*[{mark}]\d[^.,]*"),
                ("fraction", others, rf"[^{mark}]*[{mark}]\d{{{digit_count}}}[^.,]*"),
                ("group", others, rf".*[{mark}]\d{{3}}[.,]\d.*"),
            )
            if has_match(candidates, pattern)
        ]

    def _has_lost_digits(self, text: str, number: Decimal) -> bool:
        """Return whether text is the print of a float that stands for several column values."""
        is_integer = self._column.type == "integer"
        if abs(number) < _MIN_ABBREVIATED_NUMBER or (self._may_round and not is_integer):
            return False
        _, digits, exponent = number.as_tuple()
        if int(exponent) > 0 and len(digits) >= 3:
            return True
        if math.ulp(float(number)) <= 10.0**-self._column.scale:
            return False
        if "e" in text.lower() or (is_integer and exponent == -1):
            return True
        return is_integer and int(exponent) < 0 and not has_exact_decimals(self._evidence)

    def _parse_number(self, text: str, decimal_separator: str, source_type: pa.DataType) -> int:
        """Round away the error of a binary float, if source_type or the digit count shows one."""
        column, may_round = self._column, self._may_round
        number = _parse_decimal(text, decimal_separator)
        is_float = pa.types.is_floating(source_type)
        is_in_range = column.minimum <= number.scaleb(column.scale) <= column.maximum
        if is_in_range and self._has_lost_digits(text, number):
            raise AmbiguousValueError(
                "was exported as a float, and may have lost its last digits; export it with all "
                + ("digits" if column.type == "integer" else "digits, or set round_decimals")
            )
        with decimal.localcontext(_EXACT_CONTEXT):
            scaled = number.scaleb(column.scale)
            rounded = scaled.to_integral_value()
            is_float = is_float or len(scaled.normalize().as_tuple().digits) >= _FLOAT_DIGIT_COUNT
            if not may_round and abs(scaled - rounded) > is_float * abs(scaled) * _FLOAT_TOLERANCE:
                problem = (
                    f"has more than {column.scale} decimals" if column.scale else "is no integer"
                )
                raise ValueError(f"{problem}; set round_decimals to round it")
        # The range check refuses either limit, and both fit an int64.
        return max(-(10**MAX_PRECISION), min(int(rounded), 10**MAX_PRECISION))


def has_exact_decimals(evidence: Evidence) -> bool:
    """Return whether the file has a value such as 10811161000119107.00, which no float prints."""
    return bool(evidence.count_facts(_list_exact_decimal_facts))


def _list_exact_decimal_facts(values: DistinctValues) -> list[str]:
    # A final 0 proves nothing, since spreadsheets round a float to 15 digits.
    texts = values.texts.filter(match_texts(values.texts, r"-?\d{15,37}[1-9][.,]00+"))
    integers = (int(text.rstrip("0")[:-1]) for text in texts.to_pylist())
    return ["exact"] * any(float(integer) != integer for integer in integers)


def _parse_decimal(text: str, decimal_separator: str) -> Decimal:
    text = _CURRENCY_PATTERN.sub(r"\1", text.replace("\u2212", "-"))
    matches = (_NUMBER_PATTERNS[point].fullmatch(text) for point in decimal_separator or ".,")
    match = next(filter(None, matches), None)
    if match is None:
        suffix = f" with the decimal separator {decimal_separator!r}" if decimal_separator else ""
        raise ValueError(f"is not a number{suffix}")
    whole = re.sub("[^0-9]", "", match["whole"])
    return Decimal(f"{match['sign']}0{whole}.{match['fraction'] or ''}{match['exponent'] or ''}")


def normalize_number(text: str, decimal_separators: str) -> str:
    """Return the shortest spelling of text without an exponent, or raise ValueError."""
    return f"{_parse_decimal(text, decimal_separators).normalize(_EXACT_CONTEXT):f}"


def remove_trailing_zeros(texts: pa.Array) -> pa.Array:
    """Return numbers without the zeros at the end of their fraction."""
    return pc.replace_substring_regex(texts, r"\.0*$|(\.\d*[1-9])0+$", r"\1")


def parse_boolean(text: str) -> int:
    """Return the stored value of text."""
    # pandas writes a column of Booleans with missing values as floats.
    spelling = re.sub(r"(?<=^[01])[.,]0+$", "", text.lower())
    if spelling not in _BOOLEAN_VALUES:
        raise ValueError("is not true, false, yes, no, 1 or 0")
    return _BOOLEAN_VALUES[spelling]
