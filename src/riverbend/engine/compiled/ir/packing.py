"""Packs values into few unsigned words, whose lexicographic order is that of the values."""

from collections.abc import Sequence
from dataclasses import dataclass, replace

from riverbend.engine.compiled.ir.function import apply_operation, cast_vector
from riverbend.engine.compiled.ir.masks import FALSE, TRUE, Mask
from riverbend.engine.compiled.ir.values import (
    Value,
    apply_bits,
    choose_element,
    format_constant,
    select_value,
    to_boolean,
    to_value,
)

# No finite double has a greater magnitude as an integer.
_MAX_DOUBLE_BITS = 0x7FEF_FFFF_FFFF_FFFF
_WORD_BITS = 32


def _flip_negative(operand: str) -> str:
    signs = apply_operation("ashr", "i64", operand, format_constant(63, "i64"))
    flips = apply_operation("lshr", "i64", signs, format_constant(1, "i64"))
    return apply_operation("xor", "i64", operand, flips)


def to_integer(value: Value) -> Value:
    """Return an integer that is ordered like value, which has any type."""
    if value.element == "i1":
        return value.with_range(0, 1)
    if value.element != "double":
        return value
    # Adding zero turns -0.0 into 0.0.
    operand = apply_operation("fadd", "double", value.operand, "zeroinitializer")
    operand = _flip_negative(cast_vector("bitcast", operand, "double", "i64"))
    return Value(operand, "i64", -_MAX_DOUBLE_BITS - 1, _MAX_DOUBLE_BITS, value.valid)


@dataclass(frozen=True, eq=False)
class Codec:
    """Maps the values of the type and the range of template to codes from 0, in a sort order."""

    template: Value
    is_descending: bool = False
    has_nulls_first: bool = False

    @property
    def _limits(self) -> tuple[int, int]:
        if self.template.element == "double":
            return -_MAX_DOUBLE_BITS - 1, _MAX_DOUBLE_BITS
        return self.template.low, self.template.high

    @property
    def value_codes(self) -> range:
        """The codes other than that of NULL."""
        first = self.has_nulls_first and self.template.valid != TRUE
        return range(first, first + self._limits[1] - self._limits[0] + 1)

    @property
    def max_code(self) -> int:
        """The greatest code."""
        return self._limits[1] - self._limits[0] + (self.template.valid != TRUE)

    @property
    def _null_code(self) -> int:
        return 0 if self.has_nulls_first else self.max_code

    @property
    def _origin(self) -> int:
        low, high = self._limits
        return high + self.value_codes.start if self.is_descending else low - self.value_codes.start

    def encode_value(self, value: Value) -> Value:
        """Return the code of value, which is within the template's range."""
        element = choose_element(0, self.max_code)
        operand, origin = to_integer(value).convert(element), format_constant(self._origin, element)
        if self.is_descending:
            operand = apply_operation("sub", element, origin, operand)
        elif self._origin:
            operand = apply_operation("sub", element, operand, origin)
        if self.template.valid != TRUE:
            null_code = format_constant(self._null_code, element)
            operand = value.valid.select_operand(element, operand, null_code)
        return Value(operand, element, 0, self.max_code)

    def decode_value(self, code: Value) -> Value:
        """Return the value of code."""
        template, element = self.template, choose_element(*self._limits)
        valid = TRUE if template.valid == TRUE else ~code.equals(self._null_code)
        operand, origin = code.convert(element), format_constant(self._origin, element)
        if self.is_descending or self._origin:
            operation = "sub" if self.is_descending else "add"
            operand = apply_operation(operation, element, origin, operand)
        if template.element == "i1":
            return to_boolean(Value(operand, element).equals(1), valid)
        if template.element == "double":
            operand = cast_vector("bitcast", _flip_negative(operand), "i64", "double")
            element = "double"
        return replace(
            template, operand=operand, element=element, valid=valid, planes=(), is_uniform=False
        )


class Packing:
    """The positions of codes within words. The first code has the highest bits of word 0."""

    def __init__(self, max_codes: Sequence[int]) -> None:
        self._max_codes = max_codes
        self.word_indexes: list[int] = []
        self._word_bit_counts: list[int] = []
        ends = []
        for bit_count in (code.bit_length() for code in max_codes):
            counts = self._word_bit_counts
            if not counts or counts[-1] + bit_count > _WORD_BITS * (1 + (counts[-1] > _WORD_BITS)):
                counts.append(0)
            counts[-1] += bit_count
            self.word_indexes.append(len(counts) - 1)
            ends.append(counts[-1])
        self._shifts = [
            self._word_bit_counts[word] - end
            for word, end in zip(self.word_indexes, ends, strict=True)
        ]

    def get_max_word(self, word_index: int) -> int:
        """Return the word with all bits of its codes set."""
        return (1 << self._word_bit_counts[word_index]) - 1

    def pack_codes(self, codes: Sequence[Value]) -> list[Value]:
        """Return the words of codes. Those of the codes that are left off at the end are 0."""
        words = [to_value(0)] * len(self._word_bit_counts)
        for code, index, shift in zip(codes, self.word_indexes, self._shifts, strict=False):
            if code.high:
                high = self.get_max_word(index)
                code = apply_bits("shl", code, shift, high) if shift else code
                words[index] = (
                    apply_bits("or", words[index], code, high) if words[index].high else code
                )
        return [
            word.with_range(0, self.get_max_word(index)).forget_order()
            for index, word in enumerate(words)
        ]

    def unpack_code(self, word: Value, code_index: int) -> Value:
        """Return one code, from the word word_indexes[code_index]."""
        max_code, shift = self._max_codes[code_index], self._shifts[code_index]
        if not max_code:
            return to_value(0)
        all_ones = (1 << max_code.bit_length()) - 1
        if shift:
            word = apply_bits("lshr", word, shift, word.high >> shift)
        if word.high > all_ones:
            word = apply_bits("and", word, all_ones, all_ones)
        return word.with_range(0, max_code)


def test_words_less(left: Sequence[Value], right: Sequence[Value]) -> Mask:
    """Return the lanes in which left precedes right lexicographically."""
    is_less = FALSE
    for first, second in zip(reversed(left), reversed(right), strict=True):
        is_less = (first < second) | (FALSE if is_less == FALSE else is_less & first.equals(second))
    return is_less


def select_words(mask: Mask, if_true: Sequence[Value], if_false: Sequence[Value]) -> list[Value]:
    """Return if_true in the lanes of mask, and if_false in the others."""
    return [select_value(mask, *pair) for pair in zip(if_true, if_false, strict=True)]
