"""The function that is being emitted: its instructions, its memory and its counted cost.

No text of the SQL and no parameter reaches the IR. Names are counters, and constants are formatted
from Python numbers. Each instruction states its cost in cycles, which is multiplied by the largest
trip counts of the loops around it.
"""

import collections
import contextlib
import contextvars
import itertools
from collections.abc import Callable, Hashable, Iterator
from typing import Any, Literal, TypeVar

InstructionSet = Literal["avx512", "avx2", "portable"]
Element = Literal["i1", "i8", "i16", "i32", "i64", "double"]
# Instructions, and lists that are filled in later.
Lines = list[Any]
_Result = TypeVar("_Result")

# Per register, on a core that executes two vector instructions or loads in a cycle, or one store.
OPERATION_CYCLES, LOAD_CYCLES, STORE_CYCLES = 0.5, 0.5, 1.0
SCALAR_CYCLES = 0.25
_REGISTER_BITS: dict[InstructionSet, int] = {"avx512": 512, "avx2": 256, "portable": 128}
# This bounds the time of an emission to about a second.
_MAX_NAME_COUNT = 100_000
_PAGE_BYTES = 4096
# The first elements of arrays that are this far apart are in different cache sets.
_ARRAY_GAP_BYTES = 576


class UnsupportedPlanError(Exception):
    """The plan has a construct that the compiler does not lower."""


class ScratchLimitError(Exception):
    """The function would need more than its max_scratch_bytes."""


class Function:
    """The state of one emission. `activate_function` makes it the target of all emitting calls."""

    def __init__(
        self, instruction_set: InstructionSet, lane_count: int, max_scratch_bytes: int
    ) -> None:
        self.instruction_set: InstructionSet = instruction_set if lane_count > 1 else "portable"
        self.lane_count = lane_count
        self.entry: Lines = []
        self.lines: Lines = []
        self.declarations: dict[str, str] = {}
        # The results that may be reused, by the blocks that dominate the current one.
        self.scopes: list[dict[Hashable, Any]] = [{}]
        self.entry_scope: dict[Hashable, Any] = {}
        # The lines before each enclosing loop.
        self.preheaders: list[Lines] = []
        # How often the current block runs for one tile at most, and whether values decide that.
        self.frequency, self.depends_on_values = 1.0, False
        self.fixed_cycles = self.variable_cycles = 0.0
        # The cycles that are spent on each lane separately, for one lane.
        self.lane_cycles = 0.0
        # The part of the fixed and the variable cycles that reads main memory.
        self.read_cycles = 0.0
        # By the frequency of their block: all cycles of one tile, with those of all its lanes.
        self.cycles_by_frequency = collections.defaultdict[float, float](float)
        # The cycles for kept pairs, of which a low tile can have as many as a high one.
        self.kept_pair_cycles = 0.0
        self.is_discarding = False
        # If not, code that no lane needs runs anyway, so that few values affect its time.
        self.skips_steps = True
        # The offset and the size of each scratch array.
        self.scratch_arrays: list[tuple[int, int]] = []
        self.scratch_bytes = self.total_count = 0
        # What the caller passes in each 8-byte entry of %arguments and of %arrays.
        self.arguments: dict[Hashable, int] = {}
        self.arrays: dict[Hashable, int] = {}
        self._max_scratch_bytes = max_scratch_bytes
        self._counter = itertools.count()

    def create_number(self) -> int:
        """Return a number above all earlier ones."""
        if (number := next(self._counter)) > _MAX_NAME_COUNT:
            raise UnsupportedPlanError(f"a kernel has over {_MAX_NAME_COUNT} instructions")
        return number

    def create_name(self, prefix: str) -> str:
        """Return a new name of a value or a block."""
        return f"{prefix}{self.create_number()}"

    def reserve_scratch(self, byte_count: int) -> int:
        """Return the offset of a new array. An unused page follows it, for tests to protect."""
        offset = self.scratch_bytes + len(self.scratch_arrays) * _ARRAY_GAP_BYTES % _PAGE_BYTES
        self.scratch_bytes = -(-(offset + byte_count) // _PAGE_BYTES) * _PAGE_BYTES + _PAGE_BYTES
        if self.scratch_bytes > self._max_scratch_bytes:
            raise ScratchLimitError(f"scratch memory exceeds {self._max_scratch_bytes} bytes")
        self.scratch_arrays.append((offset, byte_count))
        return offset

    def count_cycles(self) -> float:
        """Return the most cycles of one tile so far."""
        return self.fixed_cycles + self.variable_cycles + self.lane_count * self.lane_cycles

    def render_body(self) -> str:
        """Return all instructions."""
        return "\n".join(_flatten_lines([self.entry, self.lines]))


def _flatten_lines(lines: Lines) -> Iterator[str]:
    for line in lines:
        if isinstance(line, str):
            yield line
        else:
            yield from _flatten_lines(line)


_active_function = contextvars.ContextVar[Function]("active_function")
get_function = _active_function.get


@contextlib.contextmanager
def activate_function(function: Function) -> Iterator[None]:
    """Emit into function."""
    token = _active_function.set(function)
    try:
        yield
    finally:
        _active_function.reset(token)


def add_cycles(cycles: float) -> None:
    """Count cycles for each execution of the current block."""
    function = get_function()
    function.cycles_by_frequency[function.frequency] += cycles * function.frequency
    if function.depends_on_values:
        function.variable_cycles += cycles * function.frequency
    else:
        function.fixed_cycles += cycles * function.frequency


def add_lane_cycles(cycles: float) -> None:
    """Count cycles that each execution of the current block may spend on each single lane."""
    function = get_function()
    function.lane_cycles += (total := cycles * function.frequency)
    function.cycles_by_frequency[function.frequency] += total * function.lane_count


def append_line(text: str, cycles: float = 0) -> None:
    """Emit a label, or an instruction without a result."""
    get_function().lines.append(text)
    add_cycles(cycles)


def emit_effect(text: str, cycles: float) -> str:
    """Emit an instruction that reads or writes mutable memory, and return its result."""
    name = get_function().create_name("%v")
    append_line(f"{name} = {text}", cycles)
    return name


def emit(text: str, cycles: float) -> str:
    """Return the result of an instruction that depends only on its operands."""
    return memoize(text, lambda: emit_effect(text, cycles))


def find_memoized(key: Hashable) -> Any:
    """Return the result for key that memoize would reuse, or None."""
    return next((scope[key] for scope in get_function().scopes if key in scope), None)


def memoize(key: Hashable, compute: Callable[[], _Result]) -> _Result:
    """Return compute(), or its result for key in a block that dominates the current one."""
    scopes = get_function().scopes
    result: _Result
    for scope in scopes:
        if key in scope:
            result = scope[key]
            return result
    result = scopes[-1][key] = compute()
    return result


@contextlib.contextmanager
def _redirect_lines(lines: Lines, scopes: list[dict[Hashable, Any]]) -> Iterator[None]:
    function = get_function()
    saved = function.lines, function.scopes, function.frequency
    function.lines, function.scopes, function.frequency = lines, scopes, 0
    yield
    function.lines, function.scopes, function.frequency = saved


class Anchor:
    """A position to which code can be added later, from any block that it dominates."""

    def __init__(self) -> None:
        function = get_function()
        self._lines: Lines = []
        self._scope: dict[Hashable, Any] = {}
        self._cost = function.frequency, function.depends_on_values
        # Of two anchors that dominate a block, the one with the greater number is the later.
        self.number = function.create_number()
        function.lines.append(self._lines)

    def emit_here(self, key: Hashable, compute: Callable[[], _Result]) -> _Result:
        """Return compute(), whose code is emitted at the anchor, once for each key."""
        function = get_function()
        if function.is_discarding:
            return memoize(key, compute)
        saved = function.depends_on_values
        with _redirect_lines(self._lines, [self._scope]):
            function.frequency, function.depends_on_values = self._cost
            result = memoize(key, compute)
        function.depends_on_values = saved
        return result


def emit_in_entry() -> contextlib.AbstractContextManager[None]:
    """Emit into the entry block, which runs once for all tiles of a call."""
    function = get_function()
    return _redirect_lines(function.entry, [function.entry_scope])


@contextlib.contextmanager
def discard_lines() -> Iterator[None]:
    """Discard the emitted code, of which only types and ranges are needed."""
    function = get_function()
    was_discarding, function.is_discarding = function.is_discarding, True
    with _redirect_lines([], [*function.scopes, {}]):
        yield
    function.is_discarding = was_discarding


def get_bit_count(element: Element) -> int:
    """Return the width of one lane."""
    return 64 if element == "double" else int(element[1:])


def count_registers(element: Element) -> float:
    """Return the number of machine registers that hold one vector. A scalar counts as half."""
    function = get_function()
    if function.lane_count == 1:
        return SCALAR_CYCLES / OPERATION_CYCLES
    bit_count = 8 if element == "i1" else get_bit_count(element)
    return max(function.lane_count * bit_count / _REGISTER_BITS[function.instruction_set], 1)


def format_type(element: str) -> str:
    """Return the type of a vector with one element for each lane."""
    return f"<{get_function().lane_count} x {element}>"


def call_intrinsic(name: str, result_type: str, cycles: float, *arguments: tuple[str, str]) -> str:
    """Call a function without side effects. Each of arguments is a type and an operand."""
    return emit(format_call(name, result_type, *arguments), cycles)


def format_call(name: str, result_type: str, *arguments: tuple[str, str]) -> str:
    """Declare a function, and return the instruction that calls it."""
    types = ", ".join(argument_type for argument_type, _ in arguments)
    get_function().declarations[name] = f"declare {result_type} @{name}({types})"
    return f"call {result_type} @{name}({', '.join(map(' '.join, arguments))})"


def apply_operation(operation: str, element: Element, *operands: str, weight: float = 1) -> str:
    """Apply an instruction, or an intrinsic whose name starts with "llvm.", to vectors."""
    vector, cycles = format_type(element), weight * OPERATION_CYCLES * count_registers(element)
    if not operation.startswith("llvm."):
        return emit(f"{operation} {vector} {', '.join(operands)}", cycles)
    suffix = f"v{get_function().lane_count}{'f64' if element == 'double' else element}"
    arguments = ((vector, operand) for operand in operands)
    return call_intrinsic(f"{operation}.{suffix}", vector, cycles, *arguments)


def cast_vector(
    operation: str, operand: str, source: Element, target: Element, weight: float = 2
) -> str:
    """Convert a vector with an instruction such as zext."""
    if source == target:
        return operand
    cycles = weight * OPERATION_CYCLES * max(count_registers(source), count_registers(target))
    return emit(f"{operation} {format_type(source)} {operand} to {format_type(target)}", cycles)


def broadcast_operand(operand: str, element: Element) -> str:
    """Return a vector with the scalar operand in each lane."""
    vector = format_type(element)
    first = emit(f"insertelement {vector} poison, {element} {operand}, i32 0", 0)
    order = f"{format_type('i32')} zeroinitializer"
    return emit(f"shufflevector {vector} {first}, {vector} poison, {order}", OPERATION_CYCLES)


def slice_vector(operand: str, element: str, length: int, lanes: range) -> str:
    """Return some lanes of a vector with length elements."""
    vector = f"<{length} x {element}>"
    order = f"<{len(lanes)} x i32> <{', '.join(f'i32 {lane}' for lane in lanes)}>"
    return emit(f"shufflevector {vector} {operand}, {vector} poison, {order}", 0)
