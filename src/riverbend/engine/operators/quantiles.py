"""A quantile of each span of rows, with DuckDB's arithmetic."""

from riverbend.engine import _kernels as kernels
from riverbend.engine._kernels import Vector
from riverbend.engine.operators.order_statistics import find_ranked_rows
from riverbend.engine.operators.ordering import sort_rows
from riverbend.engine.operators.rows import Rows
from riverbend.engine.scalars.doubles import create_number, to_formula
from riverbend.engine.scalars.encodings import ANY_INTEGER, get_integer_encoding
from riverbend.engine.scalars.formulas import Formula
from riverbend.engine.scalars.operands import Operand, create_column
from riverbend.engine.vectors import add_vectors, concatenate_vectors

_SPAN_LENGTH = create_column(get_integer_encoding(0, 2**31, False))


class Quantile:
    """A bound quantile_disc or, if is_continuous, quantile_cont of argument / 10**scale."""

    def __init__(self, argument: Operand, fraction: float, is_continuous: bool, scale: int) -> None:
        self._argument = argument
        count, one, share = to_formula(_SPAN_LENGTH), create_number(1), create_number(fraction)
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
        """Return the codes of the quantile of each span."""
        indexes = [
            add_vectors(item, rows.offsets) for item in self._compute_ranks(rows.span_lengths)
        ]
        if ordered := sort_rows(rows, [self._argument]):
            indexes = [kernels.gather_values(ordered.permutation, item) for item in indexes]
        return self._interpolate_rows(rows, indexes, rows.span_lengths)

    def reduce_ranges(self, rows: Rows, lows: Vector, highs: Vector) -> Vector:
        """Return the codes of the quantile of each nonempty range, which lies within one span."""
        lengths = add_vectors(highs, lows, -1)
        queries = [(lows, highs, ranks) for ranks in self._compute_ranks(lengths)]
        found = find_ranked_rows(
            rows, self._argument, *map(concatenate_vectors, zip(*queries, strict=True))
        )
        count = lengths.length
        indexes = [
            kernels.slice_vector(found, index * count, count, 0) for index in range(len(queries))
        ]
        return self._interpolate_rows(rows, indexes, lengths)

    def _compute_ranks(self, lengths: Vector) -> list[Vector]:
        codes = (rank.compute_vector(lengths.length, lambda _: lengths) for rank in self._ranks)
        return [add_vectors(item, ANY_INTEGER.base) for item in codes]

    def _interpolate_rows(self, rows: Rows, indexes: list[Vector], lengths: Vector) -> Vector:
        values = [kernels.gather_values(rows.get_vector(self._argument), item) for item in indexes]
        if self._result is None:
            return values[0]
        vectors = {_SPAN_LENGTH: lengths, **dict(zip(self._columns, values, strict=True))}
        return self._result.compute_vector(lengths.length, vectors.__getitem__)
