"""A quantile of each run of rows, with DuckDB's arithmetic."""

from riverbend.engine import _kernels as kernels
from riverbend.engine._kernels import Vector
from riverbend.engine.operators.ordering import sort_rows
from riverbend.engine.operators.rows import Rows
from riverbend.engine.scalars.doubles import create_number, to_formula
from riverbend.engine.scalars.encodings import ANY_INTEGER, get_integer_encoding
from riverbend.engine.scalars.formulas import Formula
from riverbend.engine.scalars.operands import Operand, create_column

_RUN_LENGTH = create_column(get_integer_encoding(0, 2**31, False))


class Quantile:
    """A bound quantile_disc or, if is_continuous, quantile_cont of argument / 10**scale."""

    def __init__(self, argument: Operand, fraction: float, is_continuous: bool, scale: int) -> None:
        self._argument = argument
        count, one, share = to_formula(_RUN_LENGTH), create_number(1), create_number(fraction)
        self._result: Formula | None = None
        # The values at the ranks, which are counted from 0.
        self._columns = [create_column(argument.encoding) for _ in range(1 + is_continuous)]
        if is_continuous:
            rank = Formula("multiply", Formula("subtract", count, one), share)
            ranks = [Formula("floor", rank), Formula("ceil", rank)]
            weight = Formula("subtract", rank, ranks[0])
            low, high = (to_formula(column, scale) for column in self._columns)
            # DuckDB fuses this multiplication and addition, which decides the last bit.
            value = Formula(
                "fma", low, Formula("subtract", one, weight), Formula("multiply", high, weight)
            )
            self._result = Formula("encode", value)
        else:
            later = Formula("floor", Formula("subtract", count, Formula("multiply", count, share)))
            rank = Formula("subtract", Formula("subtract", count, later), one)
            ranks = [Formula("select", Formula("less", later, count), rank, create_number(0))]
        self._ranks = [Formula("encode_integer", item) for item in ranks]

    def compute_result(self, rows: Rows) -> Vector:
        """Return the codes of the quantile of each run."""
        vectors, run_count = {_RUN_LENGTH: rows.run_lengths}, rows.count_runs()
        ordered = sort_rows(rows, [self._argument])
        for column, rank in zip(self._columns, self._ranks, strict=True):
            codes = rank.compute_vector(run_count, vectors.__getitem__)
            indexes = kernels.combine_values(32, codes, 1, rows.offsets, 1, ANY_INTEGER.base, 0)
            if ordered:
                indexes = kernels.gather_values(ordered.permutation, indexes)
            vectors[column] = kernels.gather_values(rows.get_vector(self._argument), indexes)
        if self._result is None:
            return vectors[self._columns[0]]
        return self._result.compute_vector(run_count, vectors.__getitem__)
