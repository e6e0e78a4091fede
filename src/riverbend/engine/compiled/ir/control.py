"""Scalar integers, which all lanes share, and the loops and branches that they control."""

import contextlib
from collections.abc import Iterator
from dataclasses import dataclass

from riverbend.engine.compiled.ir.function import (
    LOAD_CYCLES,
    SCALAR_CYCLES,
    STORE_CYCLES,
    Lines,
    add_cycles,
    append_line,
    call_intrinsic,
    emit,
    emit_effect,
    emit_in_entry,
    get_function,
)

# The last iteration of a loop, or a branch on values, may be mispredicted.
_MISPREDICTION_CYCLES = 15


@dataclass(frozen=True)
class Scalar:
    """A 64-bit integer. A condition is 0 or 1, and comparisons and divisions are unsigned."""

    operand: str
    # Whether it is a tile's number of stored steps, which no value of a row affects.
    is_fixed: bool = False

    def _apply(self, operation: str, other: "Scalar | int") -> "Scalar":
        return Scalar(emit(f"{operation} i64 {self}, {other}", SCALAR_CYCLES))

    def _compare(self, predicate: str, other: "Scalar | int") -> "Scalar":
        return widen_scalar(emit(f"icmp {predicate} i64 {self}, {other}", SCALAR_CYCLES), "i1")

    def __str__(self) -> str:
        return self.operand

    def __add__(self, other: "Scalar | int") -> "Scalar":
        return self._apply("add", other)

    def __sub__(self, other: "Scalar | int") -> "Scalar":
        return self._apply("sub", other)

    def __mul__(self, other: "Scalar | int") -> "Scalar":
        return self._apply("mul", other)

    def __floordiv__(self, other: int) -> "Scalar":
        return self._apply("udiv", other)

    def __and__(self, other: "Scalar | int") -> "Scalar":
        return self._apply("and", other)

    def __or__(self, other: "Scalar | int") -> "Scalar":
        return self._apply("or", other)

    def __xor__(self, other: "Scalar | int") -> "Scalar":
        return self._apply("xor", other)

    def __lshift__(self, other: "Scalar | int") -> "Scalar":
        return self._apply("shl", other)

    def __rshift__(self, other: "Scalar | int") -> "Scalar":
        return self._apply("lshr", other)

    def __lt__(self, other: "Scalar | int") -> "Scalar":
        return self._compare("ult", other)

    def __gt__(self, other: "Scalar | int") -> "Scalar":
        return self._compare("ugt", other)

    def equals(self, other: "Scalar | int") -> "Scalar":
        """Return the condition that both are equal."""
        return self._compare("eq", other)

    def limit(self, maximum: "Scalar | int") -> "Scalar":
        """Return the lesser of this and maximum."""
        operands = ("i64", self.operand), ("i64", str(maximum))
        return Scalar(call_intrinsic("llvm.umin.i64", "i64", SCALAR_CYCLES, *operands))

    def choose(self, if_true: "Scalar | int", if_false: "Scalar | int") -> "Scalar":
        """Return if_true if this condition holds, without a branch."""
        text = f"select i1 {self.format_condition()}, i64 {if_true}, i64 {if_false}"
        return Scalar(emit(text, SCALAR_CYCLES))

    def count_bits(self) -> "Scalar":
        """Return the number of set bits."""
        return Scalar(call_intrinsic("llvm.ctpop.i64", "i64", SCALAR_CYCLES, ("i64", self.operand)))

    def compute_bit_length(self) -> "Scalar":
        """Return what int.bit_length does."""
        operands = ("i64", self.operand), ("i1", "false")
        return Scalar("64") - Scalar(call_intrinsic("llvm.ctlz.i64", "i64", 1, *operands))

    def format_condition(self) -> str:
        """Return an operand of type i1 that tells whether this is not 0."""
        return emit(f"icmp ne i64 {self}, 0", 0)

    def truncate(self, element: str) -> str:
        """Return an operand of the integer type element."""
        return self.operand if element == "i64" else emit(f"trunc i64 {self} to {element}", 0)


ZERO, ONE = Scalar("0", is_fixed=True), Scalar("1", is_fixed=True)


def widen_scalar(operand: str, element: str) -> Scalar:
    """Return an unsigned operand of the integer type element."""
    return Scalar(operand if element == "i64" else emit(f"zext {element} {operand} to i64", 0))


def compute_address(base: str, index: Scalar | int, stride: int) -> str:
    """Return the address that is index * stride bytes after base."""
    return emit(f"getelementptr [{stride} x i8], ptr {base}, i64 {index}", 0)


def load_scalar(address: str, element: str = "i64") -> Scalar:
    """Return the unsigned integer at address."""
    operand = emit_effect(f"load {element}, ptr {address}, align 1", LOAD_CYCLES)
    return widen_scalar(operand, element)


def store_scalar(value: Scalar, address: str, element: str = "i64") -> None:
    """Store value as the integer type element."""
    append_line(f"store {element} {value.truncate(element)}, ptr {address}, align 1", STORE_CYCLES)


class Variable:
    """A mutable operand of any type, which LLVM keeps in registers."""

    def __init__(self, type_name: str, initial: str, initializer: Lines | None = None) -> None:
        """initializer receives the first store, which is otherwise emitted here."""
        self._type_name = type_name
        with emit_in_entry():
            self._address = emit_effect(f"alloca {type_name}", 0)
        lines = get_function().lines if initializer is None else initializer
        lines.append(f"store {type_name} {initial}, ptr {self._address}")

    def read_operand(self) -> str:
        """Return the current operand."""
        return emit_effect(f"load {self._type_name}, ptr {self._address}", 0)

    def write_operand(self, operand: str) -> None:
        """Replace the operand."""
        append_line(f"store {self._type_name} {operand}, ptr {self._address}")


class Counter(Variable):
    """A mutable Scalar."""

    def __init__(self, initial: Scalar = ZERO, initializer: Lines | None = None) -> None:
        super().__init__("i64", initial.operand, initializer)

    def read_count(self) -> Scalar:
        """Return the current count."""
        return Scalar(self.read_operand())

    def write_count(self, count: Scalar) -> None:
        """Replace the count."""
        self.write_operand(count.operand)


@contextlib.contextmanager
def open_preheader() -> Iterator[None]:
    """Initialize here the registers that the enclosed code creates outside its own loops."""
    function = get_function()
    function.preheaders.append([])
    function.lines.append(function.preheaders[-1])
    yield
    function.preheaders.pop()


@contextlib.contextmanager
def scale_frequency(factor: float, is_fixed: bool = False) -> Iterator[None]:
    """Count the enclosed code factor times. is_fixed says that no row's values affect that."""
    function = get_function()
    saved = function.frequency, function.depends_on_values
    function.frequency *= factor
    function.depends_on_values |= not is_fixed
    yield
    function.frequency, function.depends_on_values = saved


@contextlib.contextmanager
def _open_scope() -> Iterator[None]:
    scopes = get_function().scopes
    scopes.append({})
    yield
    scopes.pop()


def _branch_unless(condition: Scalar, label: str) -> None:
    body = get_function().create_name("b")
    append_line(f"br i1 {condition.format_condition()}, label %{body}, label %{label}", 0.5)
    append_line(f"{body}:")


@contextlib.contextmanager
def branch_if(condition: Scalar) -> Iterator[None]:
    """Execute the enclosed code only if condition holds."""
    end = get_function().create_name("b")
    _branch_unless(condition, end)
    with _open_scope(), scale_frequency(1, condition.is_fixed):
        yield
    append_line(f"br label %{end}\n{end}:")


class Loop:
    """The loop that loop_until_exit is emitting."""

    def __init__(self) -> None:
        self.end_label = get_function().create_name("b")

    def exit_unless(self, condition: Scalar) -> None:
        """Leave the loop unless condition holds."""
        _branch_unless(condition, self.end_label)


@contextlib.contextmanager
def loop_until_exit(max_count: float, is_fixed: bool = False) -> Iterator[Loop]:
    """Repeat the enclosed code. max_count is its largest mean trip count, for the cost."""
    head, loop = get_function().create_name("b"), Loop()
    add_cycles(0 if is_fixed else _MISPREDICTION_CYCLES)
    with open_preheader():
        append_line(f"br label %{head}\n{head}:")
        with _open_scope(), scale_frequency(max_count, is_fixed):
            yield loop
    append_line(f"br label %{head}, !llvm.loop !0\n{loop.end_label}:")


@contextlib.contextmanager
def loop_over(count: Scalar, max_count: float, is_reversed: bool = False) -> Iterator[Scalar]:
    """Yield each index below count, which is at most max_count on average."""
    counter = Counter(count if is_reversed else ZERO)
    with loop_until_exit(max_count, count.is_fixed) as loop:
        index = counter.read_count()
        loop.exit_unless(index > 0 if is_reversed else index < count)
        following = index + (-1 if is_reversed else 1)
        counter.write_count(following)
        yield following if is_reversed else index
