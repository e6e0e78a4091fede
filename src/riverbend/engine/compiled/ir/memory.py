"""Registers that loops carry, and arrays in scratch memory. Every index is clamped."""

from dataclasses import replace

from riverbend.engine.compiled.ir.control import (
    Scalar,
    Variable,
    compute_address,
    load_scalar,
    store_scalar,
)
from riverbend.engine.compiled.ir.function import (
    LOAD_CYCLES,
    STORE_CYCLES,
    Element,
    append_line,
    apply_operation,
    broadcast_operand,
    cast_vector,
    count_registers,
    emit,
    emit_effect,
    emit_in_entry,
    format_call,
    format_type,
    get_bit_count,
    get_function,
)
from riverbend.engine.compiled.ir.masks import FALSE, TRUE, Mask
from riverbend.engine.compiled.ir.values import Value, choose_element, format_constant, to_boolean

_GATHER_CYCLES_PER_LANE = 2.5
# An array over this size may not be in the first-level cache, which doubles the cost of an access.
_MAX_CACHED_BYTES = 32 << 10
# A gather of 16-bit elements reads 32 bits.
GATHER_PADDING_BYTES = 2
# An offset from a step, and the number of consecutive steps that share one clamped index.
Group = tuple[int, int]


class Register:
    """A mutable Value with the type and the range of template.

    It is initialized before the innermost loop or open_preheader around its creation: to NULL if
    template can be NULL, and otherwise to initial.
    """

    def __init__(self, template: Value, initial: float = 0) -> None:
        initializer, self._template = get_function().preheaders[-1], template
        self._initial = template.with_operand(format_constant(initial, template.element))
        self._operand = Variable(format_type(template.element), self._initial.operand, initializer)
        self._valid = None
        if template.valid != TRUE:
            self._initial = self._initial.with_validity(FALSE)
            self._valid = Variable(format_type("i1"), FALSE.operand, initializer)

    def read_value(self) -> Value:
        """Return the current value."""
        valid = Mask(self._valid.read_operand()) if self._valid else TRUE
        return self._template.with_operand(self._operand.read_operand(), valid)

    def write_value(self, value: Value, mask: Mask = TRUE) -> None:
        """Replace the lanes of mask. value must be within the template's range there."""
        element, old = self._template.element, self.read_value()
        operand = value.operand if element == value.element else value.convert(element)
        self._operand.write_operand(mask.select_operand(element, operand, old.operand))
        if self._valid:
            self._valid.write_operand(mask.select_mask(value.valid, old.valid).operand)

    def reset_lanes(self, mask: Mask) -> None:
        """Give the lanes of mask their initial value again."""
        if mask != FALSE:
            self.write_value(self._initial, mask)

    def add_value(self, value: Value, mask: Mask = TRUE) -> None:
        """Add an integer in the lanes of mask."""
        element = self._template.element
        operands = self._operand.read_operand(), value.convert(element)
        self.write_value(
            self._initial.with_operand(apply_operation("add", element, *operands)), mask
        )


def create_integer_register(low: int, high: int, initial: int = 0) -> Register:
    """Return a Register of an integer from low to high."""
    return Register(Value("", choose_element(low, high), low, high), initial)


class MaskRegister(Register):
    """A mutable Mask, which is empty at first."""

    def __init__(self) -> None:
        super().__init__(to_boolean(FALSE))

    def read_mask(self) -> Mask:
        """Return the current mask."""
        return self.read_value().is_true

    def write_mask(self, mask: Mask) -> None:
        """Replace the mask."""
        self.write_value(to_boolean(mask))

    def set_lanes(self, mask: Mask) -> None:
        """Add the lanes of mask."""
        self.write_mask(self.read_mask() | mask)


def allocate_scratch(byte_count: int) -> str:
    """Return the address of byte_count bytes, whose content is arbitrary when a call starts."""
    offset = get_function().reserve_scratch(byte_count)
    with emit_in_entry():
        return compute_address("%scratch", offset, 1)


def load_vector(address: str, element: Element, weight: float = 1) -> str:
    """Return the vector at address."""
    cycles = weight * LOAD_CYCLES * count_registers(element)
    return emit_effect(f"load {format_type(element)}, ptr {address}, align 1", cycles)


def store_vector(operand: str, address: str, element: Element, weight: float = 1) -> None:
    """Store a vector at address."""
    cycles = weight * STORE_CYCLES * count_registers(element)
    append_line(f"store {format_type(element)} {operand}, ptr {address}, align 1", cycles)


def clamp_indexes(index: Value, last_index: Scalar | int) -> str:
    """Return a vector of 32-bit indexes from 0 to last_index, whatever the lanes of index hold."""
    last = broadcast_operand(Scalar(str(last_index)).truncate("i32"), "i32")
    return apply_operation("llvm.umin", "i32", index.convert("i32"), last)


def gather_elements(base: str, indexes: str, element: Element) -> str:
    """Return the elements at the 32-bit indexes, which the caller has clamped."""
    lane_count, pointers = get_function().lane_count, format_type("ptr")
    loaded: Element = "i32" if element == "i16" else element
    addresses = emit(f"getelementptr {element}, ptr {base}, {format_type('i32')} {indexes}", 0)
    name = f"llvm.masked.gather.v{lane_count}{'f64' if loaded == 'double' else loaded}"
    arguments = (format_type("i1"), TRUE.operand), (format_type(loaded), "poison")
    call = format_call(
        f"{name}.v{lane_count}p0", format_type(loaded), (pointers, addresses), *arguments
    )
    operand = emit_effect(call, _GATHER_CYCLES_PER_LANE * lane_count)
    return cast_vector("trunc", operand, loaded, element)


class VectorArray:
    """One vector for each step up to max_step_count, inclusive."""

    def __init__(self, element: Element, max_step_count: int) -> None:
        function = get_function()
        self.element, self._max_step_count = element, max_step_count
        has_mask_registers = function.instruction_set == "avx512"
        self._stored: Element = "i8" if element == "i1" and not has_mask_registers else element
        self._stride = function.lane_count * get_bit_count(self._stored) // 8
        byte_count = self._stride * (max_step_count + 1)
        self._base = allocate_scratch(byte_count + GATHER_PADDING_BYTES)
        self._weight = 2 if byte_count > _MAX_CACHED_BYTES + self._stride else 1

    def _locate_step(self, step: Scalar, group: Group = (0, 1)) -> str:
        offset, size = group
        first = compute_address(
            self._base, step.limit(self._max_step_count + 1 - size), self._stride
        )
        return compute_address(first, offset, self._stride) if offset else first

    def store_operand(self, step: Scalar, operand: str) -> None:
        """Store the vector of step."""
        operand = cast_vector("sext", operand, self.element, self._stored)
        store_vector(operand, self._locate_step(step), self._stored, self._weight)

    def load_operand(self, step: Scalar, group: Group = (0, 1)) -> str:
        """Return the vector of step."""
        operand = load_vector(self._locate_step(step, group), self._stored, self._weight)
        if self._stored == self.element:
            return operand
        return apply_operation("icmp slt", self._stored, operand, "zeroinitializer")

    def gather_operand(self, steps: Value) -> str:
        """Return each lane's element at that lane's step. The elements are not Booleans."""
        lane_count = get_function().lane_count
        indexes = clamp_indexes(steps, self._max_step_count)
        indexes = apply_operation("mul", "i32", indexes, format_constant(lane_count, "i32"))
        lanes = f"<{', '.join(f'i32 {lane}' for lane in range(lane_count))}>"
        indexes = apply_operation("add", "i32", indexes, lanes)
        return gather_elements(self._base, indexes, self.element)


class ValueArray:
    """One Value for each step. The first value that is stored sets the type and the range."""

    def __init__(self, max_step_count: int) -> None:
        self._max_step_count = max_step_count
        self._arrays: list[VectorArray] = []

    def store_value(self, step: Scalar, value: Value) -> None:
        """Store the value of step."""
        if not self._arrays:
            self._template = value
            elements: list[Element] = [value.element, "i1"]
            count = 1 if value.valid == TRUE else 2
            self._arrays = [VectorArray(item, self._max_step_count) for item in elements[:count]]
        element = self._template.element
        operand = value.operand if element == value.element else value.convert(element)
        for array, item in zip(self._arrays, (operand, value.valid.operand), strict=False):
            array.store_operand(step, item)

    def load_value(self, step: Scalar, group: Group = (0, 1)) -> Value:
        """Return the value of step."""
        operand, *validity = (array.load_operand(step, group) for array in self._arrays)
        valid = Mask(validity[0]) if validity else TRUE
        return replace(self._template, operand=operand, valid=valid, planes=(), is_uniform=False)

    def gather_value(self, steps: Value) -> Value:
        """Return each lane's value at that lane's step, in an array of numbers without NULL."""
        (array,) = self._arrays
        return self._template.with_operand(array.gather_operand(steps))


class IndexArray:
    """One Scalar below 2**32 for each step."""

    def __init__(self, max_step_count: int) -> None:
        self._max_step_count = max_step_count
        self._base = allocate_scratch(4 * (max_step_count + 1))

    def _locate_step(self, step: Scalar) -> str:
        return compute_address(self._base, step.limit(self._max_step_count), 4)

    def store_index(self, step: Scalar, index: Scalar) -> None:
        """Store the index of step."""
        store_scalar(index, self._locate_step(step), "i32")

    def load_index(self, step: Scalar) -> Scalar:
        """Return the index of step."""
        return load_scalar(self._locate_step(step), "i32")
