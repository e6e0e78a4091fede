"""Expression graphs that compile to programs of the kernel compute_doubles."""

from collections.abc import Callable
from typing import Any, Protocol

from riverbend.engine import _kernels as kernels
from riverbend.engine._kernels import Vector
from riverbend.engine.lazy import cached_property
from riverbend.engine.vectors import Instruction, create_program


class FormulaSource(Protocol):
    """An input of a program. The caller of compute_vector supplies its codes."""

    tokens: frozenset[object]


# A source, and the table in which its codes are looked up, if any.
_Input = tuple[FormulaSource, Vector | None]


class Formula:
    """An instruction of compute_doubles. It reads either other formulas, or `source` and numbers.

    With a table, it reads table[code] for each code of source.
    """

    def __init__(
        self,
        opcode: str,
        *arguments: "Formula",
        source: FormulaSource | None = None,
        table: Vector | None = None,
        numbers: tuple[int, ...] = (),
    ) -> None:
        self.opcode = opcode
        self.arguments = arguments
        self.source = source
        self.table = table
        self.numbers = numbers
        own_tokens = source.tokens if source else frozenset()
        self.tokens: frozenset[object] = own_tokens.union(*[item.tokens for item in arguments])

    @cached_property
    def _program(self) -> tuple[Vector, list[_Input]]:
        """The instructions, of which equal ones are merged, and the sources that they read."""
        instructions: dict[Instruction, int] = {}
        sources: dict[_Input, int] = {}
        indexes: dict[Formula, int] = {}
        pending = [self]
        while pending:
            formula = pending[-1]
            if missing := [item for item in formula.arguments if item not in indexes]:
                pending += missing
                continue
            fields = [indexes[item] for item in formula.arguments]
            if formula.source:
                fields.append(sources.setdefault((formula.source, formula.table), len(sources)))
            instruction = formula.opcode, (*fields, *formula.numbers)
            indexes[pending.pop()] = instructions.setdefault(instruction, len(instructions))
        return create_program(instructions), list(sources)

    def compute_vector(
        self, length: int, get_vector: Callable[[Any], Vector], bit_width: int = 64
    ) -> Vector:
        """Return the bits of the results or, for a bit_width of 1, where they are not zero."""
        program, sources = self._program
        inputs = [
            kernels.gather_values(table, get_vector(source)) if table else get_vector(source)
            for source, table in sources
        ]
        return kernels.compute_doubles(length, bit_width, program, *inputs)
