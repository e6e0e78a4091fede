"""One Boolean for each lane."""

import functools
import operator
from collections.abc import Iterable
from dataclasses import dataclass

from riverbend.engine.compiled.ir.control import ONE, Scalar, widen_scalar
from riverbend.engine.compiled.ir.function import (
    OPERATION_CYCLES,
    Element,
    apply_operation,
    broadcast_operand,
    count_registers,
    emit,
    format_type,
    get_function,
)


@dataclass(frozen=True)
class Mask:
    """Operations on the constants TRUE and FALSE emit nothing."""

    operand: str

    def __and__(self, other: "Mask") -> "Mask":
        if self in (FALSE, other) or other == TRUE:
            return self
        if self == TRUE or other == FALSE:
            return other
        return Mask(apply_operation("and", "i1", self.operand, other.operand))

    def __or__(self, other: "Mask") -> "Mask":
        if self in (TRUE, other) or other == FALSE:
            return self
        if self == FALSE or other == TRUE:
            return other
        return Mask(apply_operation("or", "i1", self.operand, other.operand))

    def __invert__(self) -> "Mask":
        if self in (TRUE, FALSE):
            return FALSE if self == TRUE else TRUE
        # Most processors merge the negation into the next instruction.
        return Mask(apply_operation("xor", "i1", self.operand, TRUE.operand, weight=0.5))

    def select_operand(self, element: Element, if_true: str, if_false: str) -> str:
        """Return a vector with if_true in the set lanes, and if_false in the others."""
        if self in (TRUE, FALSE) or if_true == if_false:
            return if_true if self == TRUE else if_false
        vector = format_type(element)
        text = f"select {format_type('i1')} {self.operand}, {vector} {if_true}, {vector} {if_false}"
        return emit(text, OPERATION_CYCLES * count_registers(element))

    def select_mask(self, if_true: "Mask", if_false: "Mask") -> "Mask":
        """Return if_true in the set lanes, and if_false in the others."""
        return if_true if if_true == if_false else (self & if_true) | (~self & if_false)

    def hide_constant(self) -> "Mask":
        """Return the same lanes in a mask that does not compare equal to TRUE."""
        return (
            Mask(apply_operation("freeze", "i1", self.operand, weight=0)) if self == TRUE else self
        )

    def pack_bits(self) -> Scalar:
        """Return an integer whose bit i is lane i."""
        lane_count = get_function().lane_count
        if lane_count == 1:
            # LLVM 22.1 fails an assertion on some bitcasts of <1 x i1>.
            return widen_scalar(emit(f"extractelement <1 x i1> {self.operand}, i32 0", 0), "i1")
        text = f"bitcast {format_type('i1')} {self.operand} to i{lane_count}"
        return widen_scalar(emit(text, count_registers("i1")), f"i{lane_count}")

    def test_any(self) -> Scalar:
        """Return the condition that a lane is set."""
        return self.pack_bits() > 0

    def test_needed(self) -> Scalar:
        """Return the condition under which to run code that only the set lanes need."""
        return self.test_any() if get_function().skips_steps else ONE


TRUE, FALSE = Mask("splat (i1 true)"), Mask("zeroinitializer")


def intersect_masks(masks: Iterable[Mask]) -> Mask:
    """Return the lanes that are set in all masks."""
    return functools.reduce(operator.and_, masks, TRUE)


def unite_masks(masks: Iterable[Mask]) -> Mask:
    """Return the lanes that are set in one of masks."""
    return functools.reduce(operator.or_, masks, FALSE)


def broadcast_condition(condition: Scalar) -> Mask:
    """Return all lanes if condition holds, and otherwise none."""
    return Mask(broadcast_operand(condition.format_condition(), "i1"))


def unpack_bits(bits: Scalar) -> Mask:
    """Return the mask whose lane i is bit i of bits."""
    function = get_function()
    lanes, word = range(function.lane_count), f"i{function.lane_count}"
    if function.lane_count == 1:
        return broadcast_condition(bits & 1)
    if function.instruction_set == "avx512":
        return Mask(emit(f"bitcast {word} {bits.truncate(word)} to {format_type('i1')}", 0.5))
    # Without mask registers, LLVM would expand the bits one lane at a time.
    byte_type = f"<{len(lanes) // 8} x i8>"
    source = emit(f"bitcast {word} {bits.truncate(word)} to {byte_type}", 0.5)
    order = f"{format_type('i32')} <{', '.join(f'i32 {lane // 8}' for lane in lanes)}>"
    spread = emit(f"shufflevector {byte_type} {source}, {byte_type} poison, {order}", 1)
    tests = f"<{', '.join(f'i8 {1 << lane % 8}' for lane in lanes)}>"
    selected = apply_operation("and", "i8", spread, tests)
    return Mask(apply_operation("icmp eq", "i8", selected, tests))
