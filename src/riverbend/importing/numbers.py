"""Parses numbers and Booleans as spreadsheets and databases export them."""

import decimal
import re
from decimal import Decimal

import pyarrow as pa
import pyarrow.compute as pc

from riverbend.importing.distinct_values import Evidence, Problems, has_match, match_texts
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
# A binary float prints with this many digits or more, and a float32 is this close to its decimal.
_FLOAT_DIGIT_COUNT = 15
_FLOAT_TOLERANCE = Decimal("1.2e-7")
_EXACT_CONTEXT = decimal.Context(prec=1000, rounding=decimal.ROUND_HALF_UP)
_MAX_ROUNDED_SCALE = 19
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
        # Whether 1.234 has three decimals, unless another value has a decimal comma.
        self._expects_point = not has_thousands or (delimiter == "," and column.scale >= 3)

    def parse_values(
        self, texts: pa.Array, source_type: pa.DataType, problems: Problems
    ) -> pa.Array:
        """Return the stored values of texts, which Arrow printed unless source_type is text."""
        scale = self._column.scale
        separator = self._decimal_separator if source_type == pa.string() else "."
        if not separator and (is_ambiguous := match_texts(texts, _AMBIGUOUS_PATTERN)).true_count:
            separator = self._evidence.find_reading("separator", self._list_separators, texts)
            if not separator:
                cause = (
                    'has a thousands separator or three decimals; set decimal_separator to "." '
                    'or ","'
                )
                texts = problems.reject_texts(texts, is_ambiguous, cause, is_ambiguous=True)
        # Arrow parses the plain form, and Python the rest.
        pattern = rf"-?\d{{1,{MAX_PRECISION - scale - 1}}}"
        decimal_count = _MAX_ROUNDED_SCALE if self._may_round else scale
        if separator != ",":
            pattern += rf"(\.\d{{0,{decimal_count}}}0{{0,{_MAX_ROUNDED_SCALE - decimal_count}}})?"
        is_plain = match_texts(texts, pattern)
        plain_values = pc.if_else(is_plain, texts, None).cast(pa.decimal128(38, decimal_count))
        plain_values = pc.round(plain_values, scale, "half_towards_infinity")
        is_float = pa.types.is_floating(source_type)
        other_values = problems.parse_texts(
            pc.if_else(is_plain, None, texts),
            lambda text: self._parse_number(text, separator, is_float),
            pa.int64(),
        )
        stored_values = plain_values.cast(pa.decimal64(MAX_PRECISION, scale)).view(pa.int64())
        return pc.coalesce(stored_values, other_values)

    def _list_separators(self, texts: pa.Array) -> set[str]:
        """Return the decimal separators that texts prove."""
        is_ambiguous = match_texts(texts, _AMBIGUOUS_PATTERN)
        ambiguous_texts, others = texts.filter(is_ambiguous), texts.filter(pc.invert(is_ambiguous))
        points = {point for point in ".," if has_match(others, rf"[^{point}]*[{point}]\d[^.,]*")}
        if not points and self._expects_point and not has_match(texts, r".*(,|\..*\.).*"):
            return {"."}
        proven = set()
        for point, group in ((".", ","), (",", ".")):
            if has_match(ambiguous_texts, f".*[{group}].*"):
                proof = rf".*[{group}]\d{{3}}[.,]\d.*"
            else:
                proof = rf"[^{point}]*[{point}]\d{{{1 if self._column.scale >= 3 else 3}}}[^.,]*"
            if has_match(others, proof):
                proven.add(point)
        return proven | points if proven else proven

    def _parse_number(self, text: str, decimal_separator: str, is_float: bool) -> int:
        """Round away the error of a binary float, if is_float or the digit count shows one."""
        column, may_round = self._column, self._may_round
        text = _CURRENCY_PATTERN.sub(r"\1", text.replace("\u2212", "-"))
        matches = (_NUMBER_PATTERNS[point].fullmatch(text) for point in decimal_separator or ".,")
        match = next(filter(None, matches), None)
        if match is None:
            suffix = (
                f" with the decimal separator {decimal_separator!r}" if decimal_separator else ""
            )
            raise ValueError(f"is not a number{suffix}")
        whole = re.sub("[^0-9]", "", match["whole"])
        number = Decimal(
            f"{match['sign']}0{whole}.{match['fraction'] or ''}{match['exponent'] or ''}"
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


def parse_boolean(text: str) -> int:
    """Return the stored value of text."""
    if text.lower() not in _BOOLEAN_VALUES:
        raise ValueError("is not true, false, yes, no, 1 or 0")
    return _BOOLEAN_VALUES[text.lower()]
