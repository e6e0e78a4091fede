"""An upper bound on the memory that DuckDB needs for one patient, from the plan alone.

DuckDB is the executor of last resort, so the bound decides which patients an aggregation leaves
out. Bounds are polynomials in the patient's row count, in the encoding of cardinality.py. The
factors are measured by tests/query/test_sql_memory.py.
"""

from collections.abc import Iterable
from typing import Protocol

from riverbend.model.expressions import (
    TEXT,
    Call,
    Column,
    Expression,
    Operation,
    get_column_names,
)
from riverbend.model.relations import (
    Aggregate,
    Group,
    Join,
    Relation,
    Scan,
    UnionAll,
    Values,
    Window,
    get_columns,
    get_inputs,
    list_column_sources,
    walk_relation,
)
from riverbend.model.schema import MAX_TEXT_BYTES
from riverbend.query import limits
from riverbend.query.analysis.cardinality import STREAMING_AGGREGATES, holds_pairs
from riverbend.query.analysis.text_lengths import TextLengthCheck
from riverbend.query.plan import Aggregation
from riverbend.query.rewriting import list_expressions

_VALUE_BYTES = 8
_TEXT_HEADER_BYTES = 16
_CHARACTER_BYTES = 4
# A row's hash, pointers and validity flags in a hash table or a sort.
_ROW_OVERHEAD_BYTES = 64
_AGGREGATE_STATE_BYTES = 32
# A window function's result and its segment tree or merge sort tree, for each row.
_WINDOW_FUNCTION_BYTES = 128
# A sort holds its input, its sorted runs and its output.
_SORT_COPY_COUNT = 3
# DuckDB evaluates an expression on this many rows at a time.
_VECTOR_LENGTH = 2048


class RowCounts(Protocol):
    """Bounds for one patient."""

    def count_rows(self, relation: Relation) -> int:
        """Return a bound on the rows of `relation`."""

    def count_pairs(self, join: Join) -> int:
        """Return a bound on the matching pairs of rows of `join`."""


class MemoryAnalysis:
    """Adds up what each operator of one aggregation stores, since all may be alive at once."""

    def __init__(
        self, aggregation: Aggregation, cardinalities: RowCounts, texts: TextLengthCheck
    ) -> None:
        self._aggregation = aggregation
        self._cardinalities = cardinalities
        self._texts = texts
        # The (characters, bytes) of the longest text of each column.
        self._text_sizes: dict[str, tuple[int, int]] = {}
        # The bytes of the intermediate results of all expressions: for one row, and for all rows.
        self._scratch_row_bytes = self._scratch_bytes = 0
        self._expression_bytes = 0
        # The vectors that compute_patient_bytes has omitted.
        self.omitted_bytes = 0
        # The characters, bytes and scratch bytes of each expression that has been measured.
        self._measurements: dict[Expression, tuple[int, int, int]] = {}

    def compute_patient_bytes(self) -> int:
        """Return the bound. It omits scratch vectors that fit in MAX_SCRATCH_BYTES."""
        aggregation, root = self._aggregation, self._aggregation.input
        relations = list(walk_relation(root))
        for relation in reversed(relations):
            self._add_scratch(relation, self._count_evaluated_rows(relation))
            self._define_columns(relation)
        self._add_scratch(aggregation, self._count_rows(root))
        names = get_column_names(*list_expressions(aggregation))
        byte_count = self._estimate_relation(root, names) + self._estimate_contribution_bound()
        # Each branch of a union has its own copy of the vectors of the operators above it.
        copy_count = 1 + sum(
            len(item.inputs) - 1 for item in relations if isinstance(item, UnionAll)
        )
        self.omitted_bytes = self._scratch_row_bytes * copy_count * _VECTOR_LENGTH
        if self.omitted_bytes > limits.MAX_SCRATCH_BYTES:
            byte_count, self.omitted_bytes = byte_count + self._scratch_bytes, 0
        return byte_count

    def _count_rows(self, relation: Relation) -> int:
        return self._cardinalities.count_rows(relation)

    def _count_evaluated_rows(self, relation: Relation) -> int:
        if isinstance(relation, Join):
            return self._count_rows(relation.left) * self._count_rows(relation.right)
        return sum(map(self._count_rows, get_inputs(relation)))

    def _add_scratch(self, part: Relation | Aggregation, row_count: int) -> None:
        if isinstance(part, Values):
            return
        self._expression_bytes = 0
        for expression in list_expressions(part):
            self._measure_text(expression)
        if isinstance(part, Group | Join):
            # Each aggregate with a FILTER copies the arguments of all aggregates.
            self._expression_bytes += len(part.aggregates) ** 2 * _VALUE_BYTES
        self._scratch_row_bytes += self._expression_bytes
        self._scratch_bytes += self._expression_bytes * row_count

    def _measure_text(self, expression: Expression | None) -> tuple[int, int]:
        """Return bounds on the characters and bytes of a text, and count its scratch vectors."""
        if expression is None:
            return 0, 0
        if isinstance(expression, Column):
            return self._text_sizes.get(expression.name, (0, 0))
        if expression in self._measurements:
            length, byte_count, scratch_bytes = self._measurements[expression]
            self._expression_bytes += scratch_bytes
            return length, byte_count
        earlier_bytes = self._expression_bytes
        arguments = expression.arguments if isinstance(expression, Operation | Call) else ()
        sizes = [self._measure_text(argument) for argument in arguments]
        length = byte_count = 0
        if expression.type == TEXT:
            length = int(self._texts.bound_length(expression, [size[0] for size in sizes]))
            byte_count = length * _CHARACTER_BYTES
            if isinstance(expression, Operation):
                byte_count = max(size[1] for size in sizes)
        if arguments:
            # An operation only chooses a text. A call builds one in an arena that doubles.
            built_bytes = 2 * byte_count if isinstance(expression, Call) else 0
            self._expression_bytes += _TEXT_HEADER_BYTES + built_bytes
        self._measurements[expression] = length, byte_count, self._expression_bytes - earlier_bytes
        return length, byte_count

    def _define_columns(self, relation: Relation) -> None:
        for column, sources in list_column_sources(relation):
            sizes = [self._measure_text(source) for source in sources]
            if column.type == TEXT:
                lengths, byte_counts = zip(*sizes or [(MAX_TEXT_BYTES,) * 2], strict=True)
                self._text_sizes[column.name] = max(lengths), max(byte_counts)

    def _measure_values(self, expressions: Iterable[Expression]) -> int:
        return sum(
            _TEXT_HEADER_BYTES + self._measure_text(item)[1] if item.type == TEXT else _VALUE_BYTES
            for item in expressions
        )

    def _measure_row(self, relation: Relation, names: set[str]) -> int:
        """Return the bytes of the patient, the order key and the named columns of one row."""
        columns = (column for column in get_columns(relation) if column.name in names)
        return (1 + _count_order_columns(relation)) * _VALUE_BYTES + self._measure_values(columns)

    def _estimate_relation(self, relation: Relation, output_names: set[str]) -> int:
        """Return the bytes that relation and its inputs store. Its parent reads output_names."""
        names = output_names | get_column_names(*list_expressions(relation))
        byte_count = sum(self._estimate_relation(item, names) for item in get_inputs(relation))
        match relation:
            case Scan():
                byte_count += self._count_rows(relation) * self._measure_row(relation, names)
            case Window():
                row_bytes = self._measure_row(relation, names)
                row_bytes += self._measure_values(list_expressions(relation))
                function_bytes = _SORT_COPY_COUNT * row_bytes + _WINDOW_FUNCTION_BYTES
                byte_count += self._count_rows(relation) * len(relation.functions) * function_bytes
            case Group():
                key_bytes = self._measure_row(relation, get_column_names(*get_columns(relation)))
                byte_count += self._estimate_groups(relation, key_bytes, relation.input)
            case Join():
                byte_count += self._estimate_join(relation, names)
        return byte_count

    def _estimate_join(self, join: Join, names: set[str]) -> int:
        left_bytes, right_bytes = (self._measure_row(side, names) for side in get_inputs(join))
        # DuckDB builds its hash table on either input. A constant table is not the patient's.
        byte_count = self._count_rows(join.left) * (2 * left_bytes + _ROW_OVERHEAD_BYTES)
        if not isinstance(join.right, Values):
            byte_count += self._count_rows(join.right) * (2 * right_bytes + _ROW_OVERHEAD_BYTES)
        if join.kind == "aggregate":
            key_bytes = self._measure_row(join, get_column_names(*get_columns(join)))
            byte_count += self._estimate_groups(join, key_bytes, join.right)
        elif holds_pairs(join):
            read_names = get_column_names(join.condition)
            pair_bytes = sum(self._measure_row(side, read_names) for side in get_inputs(join))
            byte_count += self._cardinalities.count_pairs(join) * (pair_bytes + _ROW_OVERHEAD_BYTES)
        return byte_count

    def _estimate_groups(self, relation: Group | Join, row_bytes: int, source: Relation) -> int:
        """Return the bytes of a hash table of groups, and of the values that aggregates collect."""
        order_count = _count_order_columns(source)
        state_count = len(relation.aggregates) + order_count**2
        group_bytes = 2 * row_bytes + state_count * _AGGREGATE_STATE_BYTES + _ROW_OVERHEAD_BYTES
        if isinstance(relation, Join):
            input_count = self._cardinalities.count_pairs(relation)
        else:
            input_count = self._count_rows(source)
        key_bytes = row_bytes
        if isinstance(relation, Group):
            key_bytes = _VALUE_BYTES + self._measure_values(key.output for key in relation.keys)
        input_bytes = sum(
            self._measure_collected_value(aggregate, key_bytes, order_count)
            for aggregate in relation.aggregates
        )
        return self._count_rows(relation) * group_bytes + input_count * input_bytes

    def _measure_collected_value(
        self, aggregate: Aggregate, key_bytes: int, order_count: int
    ) -> int:
        if aggregate.function in STREAMING_AGGREGATES:
            return 0
        value_bytes = self._measure_values(list_expressions(aggregate))
        if aggregate.function == "count_distinct":
            return 2 * (key_bytes + value_bytes) + _ROW_OVERHEAD_BYTES
        if aggregate.function == "first":
            value_bytes += order_count * _VALUE_BYTES
        return _SORT_COPY_COUNT * value_bytes

    def _estimate_contribution_bound(self) -> int:
        """Return the bytes of the windows that choose a patient's rows and cells."""
        aggregation, root = self._aggregation, self._aggregation.input
        row_bytes = self._measure_row(root, set()) + len(aggregation.contributions) * _VALUE_BYTES
        for key in aggregation.table.keys:
            # Only rows whose keys have a cell are stored.
            texts = [value.encode() for value in key.values if isinstance(value, str)]
            row_bytes += _TEXT_HEADER_BYTES + max(map(len, texts)) if texts else _VALUE_BYTES
        kinds = {component.kind == "patient_count" for component in aggregation.table.components}
        copy_count = _SORT_COPY_COUNT + len(kinds) - 1
        copy_count += any(sample.cutoff_tests for sample in aggregation.samples)
        copy_count += 2 * _SORT_COPY_COUNT * bool(aggregation.max_norm)
        return self._count_rows(root) * (copy_count * row_bytes + _ROW_OVERHEAD_BYTES)


def _count_order_columns(relation: Relation) -> int:
    """Return the length of the row order key, which model/relations.py defines."""
    counts = [_count_order_columns(item) for item in get_inputs(relation)] or [1]
    if isinstance(relation, UnionAll):
        return 1 + max(counts)
    is_expanding = isinstance(relation, Join) and relation.kind in ("inner", "left")
    return sum(counts) if is_expanding else counts[0]
