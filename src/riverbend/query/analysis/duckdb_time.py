"""Estimates the CPU time that one patient can add to a scan in DuckDB, which padding has to hide.

She can change the time of her whole bucket (engine/reference/buckets.py), so that is counted.
It changes no release. `python -m benchmarks.patient_time` compares it with measurements.
"""

from collections.abc import Sequence

from riverbend.model.expressions import Call, Constant, Operation, Parameter, walk_expression
from riverbend.model.relations import (
    Aggregate,
    Group,
    Join,
    Relation,
    Window,
    get_inputs,
    list_scans,
    walk_relation,
)
from riverbend.model.schema import Schema
from riverbend.query.analysis.cardinality import (
    STREAMING_AGGREGATES,
    CardinalityAnalysis,
    holds_pairs,
)
from riverbend.query.analysis.inference import DomainInference
from riverbend.query.analysis.patient_time import PatientTime
from riverbend.query.analysis.pattern_checks import estimate_compilation_time
from riverbend.query.analysis.text_lengths import TextLengthCheck
from riverbend.query.plan import Aggregation
from riverbend.query.rewriting import list_expressions

# All times are in nanoseconds. Decoding and copying a stored row, and each of its columns:
_READ_TIME, _COLUMN_TIME = 100, 30
# For each bucket, each statement is planned again, and returns its cells.
_CHUNK_TIME, _STATEMENT_TIME, _VALUE_TIME = 7e6, 7e6, 15_000
_OPERATOR_PLANNING_TIME, _FUNCTION_PLANNING_TIME, _NODE_PLANNING_TIME = 200_000, 800_000, 300_000
_LITERAL_TIME = 20_000
# For a row of a hash table or a sort, for each of its functions, and for each node of expressions.
_BOUND_TIME, _GROUP_TIME, _WINDOW_TIME, _FUNCTION_TIME, _NODE_TIME = 200, 100, 1700, 30, 7
# For a pair that a join tests, for each of its nodes and aggregates, and for a pair that it keeps.
_PAIR_TIME, _PAIR_NODE_TIME, _PAIR_AGGREGATE_TIME, _HELD_PAIR_TIME = 5, 2, 10, 100
# DuckDB compiles a pattern when it binds, copies and starts an expression.
_PATTERN_COMPILATION_COUNT = 4
# A patient who takes more of a bucket's time has her own bucket.
MAX_SHARED_WEIGHT = 1 / 8
# If she overfills her bucket, it splits into more than this many with a probability below 1e-5.
MAX_SPLIT_COUNT = 4
# The rows of a bucket may take at least this many times its planning time.
_MIN_CAPACITY_RATIO = 2
# Times are convex between these and the row limits, so linear interpolation is an upper bound.
_SAMPLED_ROW_COUNTS = 1, 128


def estimate_duckdb_time(
    cardinalities: CardinalityAnalysis,
    inference: DomainInference,
    texts: TextLengthCheck,
    schema: Schema,
    aggregations: Sequence[Aggregation],
) -> tuple[float, tuple[tuple[int, float], ...]]:
    """Return a plan's duckdb_patient_seconds and duckdb_weights."""

    def estimate_time(model: type[_DuckdbTime], row_count: int) -> float:
        arguments = row_count, True, cardinalities, inference, texts, schema
        times = (model(item, *arguments).estimate_total_time() for item in aggregations)
        return _CHUNK_TIME + sum(times)

    row_limit = max(table.get_patient_row_limit() for table in schema.list_tables())
    row_counts = {*_SAMPLED_ROW_COUNTS, row_limit, *(x.max_unchecked_rows for x in aggregations)}
    planning_time = estimate_time(_PlanningTime, 0)
    row_times = {
        count: max(estimate_time(_DuckdbTime, count) - planning_time, 0)
        for count in sorted(row_counts)
        if 0 < count <= row_limit
    }
    # Buckets are as large as they can be without exceeding the time of the largest patient.
    own_time, split_time = planning_time + max(row_times.values()), MAX_SPLIT_COUNT * planning_time
    max_weight = 1 + MAX_SHARED_WEIGHT
    capacity = max(_MIN_CAPACITY_RATIO * planning_time, (own_time - split_time) / max_weight)
    weights = tuple((count, time / capacity) for count, time in row_times.items())
    return (split_time + max_weight * capacity) / 1e9, weights


class _DuckdbTime(PatientTime):
    """Each statement of an aggregation evaluates its input again."""

    def estimate_total_time(self) -> float:
        aggregation = self._aggregation
        row_count = self._count_rows(aggregation.input)
        statement_count = len(aggregation.samples) + aggregation.counts_without_cell
        time = _STATEMENT_TIME + row_count * _BOUND_TIME * (1 + bool(aggregation.max_norm))
        time = (time + self._estimate_input_time(aggregation.input)) * statement_count
        time += self._estimate_part_time(aggregation, row_count, len(aggregation.contributions))
        time += aggregation.table.value_count * _VALUE_TIME
        for inputs, _ in aggregation.resolve_row_limits():
            time += _STATEMENT_TIME + sum(map(self._estimate_input_time, inputs))
        # She is read even if a row limit leaves her out.
        scans = list_scans(aggregation.input)
        columns = {(scan.table_index, name) for scan in scans for name in scan.sources}
        return time + self._row_count * (_READ_TIME + _COLUMN_TIME * len(columns))

    def _estimate_input_time(self, root: Relation) -> float:
        return sum(map(self._estimate_relation_time, walk_relation(root)))

    def _estimate_relation_time(self, node: Relation) -> float:
        row_count, function_count = sum(map(self._count_rows, get_inputs(node))), 0
        time: float = _OPERATOR_PLANNING_TIME
        if isinstance(node, Window):
            time += row_count * _WINDOW_TIME * len(node.functions)
            function_count = len(node.functions)
        elif isinstance(node, Group):
            time += row_count * _GROUP_TIME * (1 + sum(map(_sorts_values, node.aggregates)))
            function_count = len(node.aggregates)
        elif isinstance(node, Join):
            time += row_count * _GROUP_TIME
            # A test for any row of the same patient ends at the first one.
            if node.condition or node.kind not in ("semi", "anti", "mark"):
                row_count = self._count_pairs(node)
            time += row_count * (_PAIR_TIME + _PAIR_AGGREGATE_TIME * len(node.aggregates))
            time += row_count * _HELD_PAIR_TIME * holds_pairs(node)
        return time + self._estimate_part_time(node, row_count, function_count)

    def _estimate_part_time(
        self, part: Aggregation | Relation, row_count: int, function_count: int
    ) -> float:
        node_time = _PAIR_NODE_TIME if isinstance(part, Join) else _NODE_TIME
        time: float = function_count * (_FUNCTION_PLANNING_TIME + row_count * _FUNCTION_TIME)
        for node in (node for root in list_expressions(part) for node in walk_expression(root)):
            if isinstance(node, Operation | Call):
                time += _NODE_PLANNING_TIME + row_count * node_time
            elif isinstance(node, Constant | Parameter):
                time += _LITERAL_TIME * max(len(getattr(node, "codes", ())), 1)
            if isinstance(node, Call) and node.function.startswith("regexp"):
                patterns = map(str, self._list_values(node.arguments[1]))
                time += _PATTERN_COMPILATION_COUNT * max(map(estimate_compilation_time, patterns))
        return time + self._estimate_expression_time(part, row_count)


class _PlanningTime(_DuckdbTime):
    """The time of a bucket without patients, which includes the rows of constant tables."""

    def _count_rows(self, relation: Relation) -> int:
        return 0 if any(list_scans(relation)) else super()._count_rows(relation)

    def _count_pairs(self, join: Join) -> int:
        return 0 if any(list_scans(join)) else super()._count_pairs(join)


def _sorts_values(aggregate: Aggregate) -> bool:
    return aggregate.function not in STREAMING_AGGREGATES
