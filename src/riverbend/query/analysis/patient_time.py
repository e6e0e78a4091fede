"""Estimates the CPU time that one large patient can add to a scan, from the plan and the schema.

A cost class ignores how many expressions a plan has, and how far constant tables multiply its rows.
The factors were measured in journal/review-of-privacy.md.
"""

import re
from collections import Counter

from riverbend.model.expressions import (
    DOUBLE,
    TEXT,
    Call,
    Constant,
    Expression,
    Operation,
    get_column_names,
    walk_expression,
)
from riverbend.model.relations import (
    Group,
    Join,
    Relation,
    Values,
    Window,
    get_inputs,
    get_output_names,
    walk_relation,
)
from riverbend.query import limits
from riverbend.query.analysis.cardinality import ROW_COUNT, CardinalityAnalysis, evaluate_bound
from riverbend.query.analysis.costs import sorts_rows
from riverbend.query.analysis.inference import DomainInference
from riverbend.query.analysis.join_search import is_searched
from riverbend.query.analysis.lookup_tables import LookupTables
from riverbend.query.builders import split_connective
from riverbend.query.plan import Aggregation, CostClass
from riverbend.query.rewriting import list_expressions

# The rows of the patient, in a plan whose work is linear and in one over pairs.
_ROW_COUNT, _PAIRED_ROW_COUNT = 4096, 1500
# All times are in nanoseconds. These are per row.
_SIMPLE_TIME, _DOUBLE_TIME, _OPERATOR_TIME, _SORT_TIME, _TEXT_TIME = 0.25, 4, 2, 30, 1000
_FUNCTION_TIMES = {
    **dict.fromkeys(("integer_divide", "modulo"), 2),
    **dict.fromkeys(("ln", "exp", "power", "log2", "log10"), 15),
    **dict.fromkeys(("year", "month", "day", "add_months", "remainder"), 30),
    **dict.fromkeys(("make_date", "date_sub", "date_trunc", "date_part", "last_day"), 100),
}
# Within DuckDB a text is no Python object.
_DUCKDB_TEXT_TIME = 50
# DuckDB raises and catches an exception for each row that it has to pad with an empty text.
_EXCEPTION_TIME = 16_000
# Up to this many rows stay in the processor's caches, and take half of those times.
_MAX_CACHED_ROW_COUNT = 2**17
# The kernels skip a block without selected rows, so one row can cause a whole call.
_KERNEL_CALL_TIME, _DUCKDB_CALL_TIME = 500, 2_000_000
# The units for which engine/scalars/calls.py evaluates a date function without DuckDB.
_NATIVE_UNITS = {
    "date_sub": ("month", "quarter", "year"),
    "date_trunc": ("week", "month", "quarter", "year"),
    "date_part": ("quarter", "dow", "isodow"),
    "last_day": (),
}


class PatientTime:
    """The estimate for one aggregation, for a patient whose rows all pass every filter."""

    def __init__(
        self,
        aggregation: Aggregation,
        cost_class: CostClass,
        uses_duckdb: bool,
        cardinalities: CardinalityAnalysis,
        inference: DomainInference,
    ) -> None:
        self._aggregation = aggregation
        self._row_count = _PAIRED_ROW_COUNT if cost_class.endswith("_pairs") else _ROW_COUNT
        self._uses_duckdb = uses_duckdb
        self._cardinalities = cardinalities
        self._tables = LookupTables(aggregation.input, inference)
        self._row_counts: dict[int, int] = {}

    def estimate_seconds(self) -> float:
        """Return the sum over all operators and expressions."""
        relation = self._aggregation.input
        time = self._time_expressions(self._aggregation, self._count_rows(relation))
        return (time + sum(map(self._time_operator, walk_relation(relation)))) / 1e9

    def _time_operator(self, relation: Relation) -> float:
        row_count = sum(map(self._count_rows, get_inputs(relation)))
        if isinstance(relation, Join) and _binds_constant_rows(relation):
            time = self._time_expressions(relation, self._count_rows(relation.left))
            time *= self._count_rows(relation.right) if self._reads_several_columns(relation) else 1
            return time + _weigh_rows(self._count_rows(relation)) * _OPERATOR_TIME
        if isinstance(relation, Join) and not is_searched(relation):
            row_count = self._count_pairs(relation)
        time = self._time_expressions(relation, row_count)
        if not isinstance(relation, Group | Join | Window):
            return time
        functions = relation.functions if isinstance(relation, Window) else relation.aggregates
        row_time = _OPERATOR_TIME * max(len(functions), 1) + _SORT_TIME * sorts_rows(relation)
        return time + _weigh_rows(row_count) * row_time

    def _reads_several_columns(self, join: Join) -> bool:
        sources = self._tables.find_sources(join.condition) if join.condition else ()
        return len({column.name for column in sources} - get_output_names(join.right)) > 1

    def _count_rows(self, relation: Relation) -> int:
        if id(relation) not in self._row_counts:
            count = evaluate_bound(self._cardinalities.count_rows(relation), self._row_count)
            if isinstance(relation, Join):
                count = min(count, self._count_pairs(relation))
            elif inputs := get_inputs(relation):
                count = min(count, sum(map(self._count_rows, inputs)))
            self._row_counts[id(relation)] = min(count, limits.MAX_PATIENT_RELATION_ROWS)
        return self._row_counts[id(relation)]

    def _count_pairs(self, join: Join) -> int:
        left_count = self._count_rows(join.left)
        if isinstance(join.right, Values):
            return left_count * _count_constant_matches(join, join.right)
        bound = self._cardinalities.count_pairs(join)
        # A join of three tables covers as many combinations of rows as one of two.
        while bound >= ROW_COUNT**3:
            bound //= ROW_COUNT
        pair_count = left_count * self._count_rows(join.right)
        return min(pair_count, evaluate_bound(bound, self._row_count))

    def _time_expressions(self, part: Aggregation | Relation, row_count: int) -> float:
        binds_constant_rows = isinstance(part, Join) and _binds_constant_rows(part)
        times: dict[Expression, float] = {}
        stack = list_expressions(part)
        while stack:
            node = stack.pop()
            if not isinstance(node, Operation | Call) or node in times:
                continue
            if not self._tables.find_sources(node):
                continue
            call_time, row_time = _get_times(node, self._uses_duckdb)
            if not self._uses_duckdb and self._tables.has_table(node, binds_constant_rows):
                exception_count = sum(map(_may_raise, walk_expression(node)))
                call_time = _KERNEL_CALL_TIME + exception_count * _DUCKDB_CALL_TIME
                row_time = _SIMPLE_TIME
            else:
                stack += node.arguments
            times[node] = call_time + _weigh_rows(row_count) * row_time
        return sum(times.values())


def _binds_constant_rows(join: Join) -> bool:
    return (
        isinstance(join.right, Values)
        and len(join.right.rows) <= limits.MAX_BOUND_CONSTANT_ROWS
        and join.kind != "aggregate"
    )


def _weigh_rows(row_count: int) -> float:
    return row_count - min(row_count, _MAX_CACHED_ROW_COUNT) / 2


def _get_times(node: Operation | Call, uses_duckdb: bool) -> tuple[int, float]:
    """Return the time per call and per row of an expression that has no lookup table."""
    text_time = _DUCKDB_TEXT_TIME if uses_duckdb else _TEXT_TIME
    duckdb_call_time = _KERNEL_CALL_TIME if uses_duckdb else _DUCKDB_CALL_TIME
    if isinstance(node, Operation):
        if node.operator == "like":
            return _KERNEL_CALL_TIME, text_time
        default_time = _DOUBLE_TIME if node.type == DOUBLE else _SIMPLE_TIME
        return _KERNEL_CALL_TIME, _FUNCTION_TIMES.get(node.operator, default_time)
    if _may_raise(node):
        return _DUCKDB_CALL_TIME, _EXCEPTION_TIME
    if TEXT in (node.type, node.arguments[-1].type):
        return duckdb_call_time, text_time
    unit, units = node.arguments[0], _NATIVE_UNITS.get(node.function)
    is_native = units is None or (isinstance(unit, Constant) and unit.value in units)
    return _KERNEL_CALL_TIME if is_native else duckdb_call_time, _FUNCTION_TIMES[node.function]


def _may_raise(node: Expression) -> bool:
    if not isinstance(node, Call) or node.function not in ("lpad", "rpad"):
        return False
    return not (isinstance(padding := node.arguments[2], Constant) and padding.value)


def _count_constant_matches(join: Join, table: Values) -> int:
    """Return a bound on the rows of `table` that the join pairs with one left row."""
    counts = [len(table.rows)]
    for part in split_connective("and", join.condition):
        if not isinstance(part, Operation | Call) or len(part.arguments) != 2:
            continue
        name = part.operator if isinstance(part, Operation) else part.function
        is_prefix_test = name in ("like", "starts_with") and _binds_constant_rows(join)
        other, column = part.arguments
        if name == "equal" and other in table.columns:
            other, column = column, other
        if (
            (name == "equal" or is_prefix_test)
            and column in table.columns
            and get_column_names(other).isdisjoint(get_output_names(table))
        ):
            items = [row[table.columns.index(column)] for row in table.rows]
            counts.append(_count_overlaps(items, is_prefix_test))
    return max(min(counts), 1)


def _count_overlaps(items: list[Expression], is_prefix_test: bool) -> int:
    """Return a bound on how many of `items`, which are values or patterns, one value matches."""
    texts = [str(item.value) for item in items if isinstance(item, Constant)]
    counts = Counter(re.split("[%_]", text)[0] if is_prefix_test else text for text in texts)
    totals = (
        sum(counts[text[:end]] for end in range(len(text) + 1)) if is_prefix_test else count
        for text, count in counts.items()
    )
    return max(totals, default=0) + len(items) - len(texts)
