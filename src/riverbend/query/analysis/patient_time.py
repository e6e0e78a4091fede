"""The nominal CPU time of one large patient, from the plan and the schema.

It decides the row limits, which are part of approved releases, so its factors must not change.
They were measured in journal/review-of-privacy.md. Padding uses other figures: the counted cycles
of a compiled scan, or duckdb_time.py.
"""

import math
from collections.abc import Sequence

from riverbend.model.expressions import (
    DOUBLE,
    TEXT,
    Call,
    Constant,
    Expression,
    Operation,
    Value,
    get_column_names,
    walk_expression,
)
from riverbend.model.relations import (
    Group,
    Join,
    Relation,
    Scan,
    Values,
    Window,
    get_inputs,
    get_output_names,
    walk_relation,
)
from riverbend.model.schema import Schema
from riverbend.query import limits
from riverbend.query.analysis.cardinality import ROW_COUNT, CardinalityAnalysis, evaluate_bound
from riverbend.query.analysis.constant_matches import count_constant_matches
from riverbend.query.analysis.costs import sorts_rows
from riverbend.query.analysis.inference import DomainInference
from riverbend.query.analysis.join_search import is_searched
from riverbend.query.analysis.lookup_tables import LookupTables
from riverbend.query.analysis.pattern_checks import estimate_compilation_time, measure_regexp
from riverbend.query.analysis.sort_costs import MERGE_TIME, SortCosts, find_first_row_markers
from riverbend.query.analysis.text_lengths import TextLengthCheck
from riverbend.query.functions import MAX_TABLE_SIZE
from riverbend.query.limits import MAX_PATIENT_ROW_COUNT
from riverbend.query.plan import Aggregation, CostClass
from riverbend.query.rewriting import list_expressions

_ROW_COUNT = 4096
# The lowest estimate, for that many rows, as measured on the costliest ordinary plan of each class.
_CLASS_SECONDS: dict[CostClass, float] = {
    "single_pass": 0.0000625,
    "linear": 0.00025,
    "duckdb": 0.0016,
    "enumerated_pairs": 0.45,
    "sorted_pairs": 2.057,
}
# The largest patient whom an import admits takes this long to read, filter, aggregate and verify.
# She is read even if a row limit leaves her out.
_READ_SECONDS, _DUCKDB_READ_SECONDS = 0.0004, 0.02
# All times are in nanoseconds. These are per row.
_SIMPLE_TIME, _DOUBLE_TIME, _OPERATOR_TIME, _TEXT_TIME = 0.25, 4, 2, 1000
_SLIDING_DISTINCT_TIME = 300
# L2 clipping groups each sample's rows, and adds each component again for each bit of the factors.
_CLIPPED_SAMPLE_TIME, _CLIPPED_COMPONENT_TIME = 15, 10
# Over this many rows, each aggregate after the two of a mean waits this long for main memory.
_MIN_UNCACHED_AGGREGATE_ROWS, _UNCACHED_AGGREGATE_TIME = 2**20, 22
_FUNCTION_TIMES = {
    **dict.fromkeys(("integer_divide", "modulo"), 2),
    **dict.fromkeys(("ln", "exp", "power", "log2", "log10"), 15),
    **dict.fromkeys(("year", "month", "day", "add_months", "remainder", "round_product"), 30),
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
# Per character of a text, and for a regular expression also per element of the pattern.
_CHARACTER_TIME = 10
# The characters of a stored code.
_CODE_LENGTH = 8
# These may compare each character of their first text with each of their second, in this time.
_SEARCH_FUNCTIONS = (
    "like",
    "trim",
    "ltrim",
    "rtrim",
    "replace",
    "split_part",
    "strpos",
    "contains",
)
_COMPARISON_TIME = 2
# The units for which a date function counts no call of DuckDB.
_NATIVE_UNITS = {
    "date_sub": ("month", "quarter", "year"),
    "date_trunc": ("week", "month", "quarter", "year"),
    "date_part": ("quarter", "dow", "isodow"),
    "last_day": (),
}


def estimate_patient_seconds(
    cardinalities: CardinalityAnalysis,
    inference: DomainInference,
    texts: TextLengthCheck,
    schema: Schema,
    cost_class: CostClass,
    uses_duckdb: bool,
    aggregations: Sequence[Aggregation],
) -> float:
    """Return the time of the plan's cost class, or of its operators if they take longer."""

    def estimate_seconds(row_count: int) -> float:
        arguments = row_count, uses_duckdb, cardinalities, inference, texts, schema
        return sum(PatientTime(item, *arguments).estimate_seconds() for item in aggregations)

    has_pairs = cost_class.endswith("_pairs")
    share = limits.MAX_ENUMERATED_PAIRS / _ROW_COUNT**2 if has_pairs else 1
    seconds = _DUCKDB_READ_SECONDS if uses_duckdb else _READ_SECONDS
    seconds += estimate_seconds(MAX_PATIENT_ROW_COUNT)
    return max(seconds, _CLASS_SECONDS[cost_class] * share)


def estimate_text_call_seconds(
    cardinalities: CardinalityAnalysis,
    inference: DomainInference,
    texts: TextLengthCheck,
    schema: Schema,
    aggregations: Sequence[Aggregation],
) -> float:
    """Return the most time that DuckDB takes for one call of any function of aggregations."""
    arguments = _ROW_COUNT, False, cardinalities, inference, texts, schema
    return max(PatientTime(item, *arguments).estimate_call_seconds() for item in aggregations)


class PatientTime:
    """The estimate for one aggregation, for a patient whose rows all pass every filter."""

    def __init__(
        self,
        aggregation: Aggregation,
        row_count: int,
        uses_duckdb: bool,
        cardinalities: CardinalityAnalysis,
        inference: DomainInference,
        texts: TextLengthCheck,
        schema: Schema,
    ) -> None:
        self._aggregation = aggregation
        self._row_count = row_count
        self._uses_duckdb = uses_duckdb
        self._cardinalities = cardinalities
        self._tables = LookupTables(aggregation.input, inference)
        markers = () if uses_duckdb else find_first_row_markers(aggregation)
        self._sorts = SortCosts(schema, self._tables, cardinalities, markers)
        self._inference = inference
        self._texts = texts
        self._row_counts: dict[int, int] = {}
        nodes = list(walk_relation(aggregation.input))
        # The ids of the relations whose row counts have a product of at most max_row_product.
        self._limited_ids = {tuple(id(nodes[i]) for i in item) for item in aggregation.row_limits}
        # The lengths of the texts that the SQL builds from a code. Inputs precede their operators.
        self._lengths: dict[Expression, int] = {}
        self._max_length = _CODE_LENGTH
        for part in reversed([aggregation, *walk_relation(aggregation.input)]):
            lengths = list(map(self._measure_text, list_expressions(part)))
            self._max_length = max([self._max_length, *lengths])

    def estimate_seconds(self) -> float:
        """Return the sum over all operators and expressions."""
        relation = self._aggregation.input
        time = self._estimate_expression_time(self._aggregation, self._count_rows(relation))
        if self._aggregation.max_norm:
            row_time = _CLIPPED_SAMPLE_TIME * len(self._aggregation.samples)
            row_time += _CLIPPED_COMPONENT_TIME * len(self._aggregation.contributions)
            time += row_time * self._count_rows(relation)
        # Each lookup table has an entry for a code that only she has.
        time += sum(map(self._estimate_text_time, self._lengths))
        return (time + sum(map(self._estimate_operator_time, walk_relation(relation)))) / 1e9

    def estimate_call_seconds(self) -> float:
        """Return the time of the costliest call of a function, on one row."""
        times = (
            _EXCEPTION_TIME * _may_raise(node) + self._estimate_text_time(node)
            for node in self._lengths
        )
        return (_DUCKDB_TEXT_TIME + max(times, default=0)) / 1e9

    def _measure_text(self, node: Expression) -> int:
        if node in self._lengths:
            return self._lengths[node]
        if isinstance(node, Operation | Call):
            lengths = list(map(self._measure_text, node.arguments))
            if isinstance(node, Operation):
                length = max(lengths)
            elif node.type == TEXT and any(item.type == TEXT for item in node.arguments):
                length = int(self._texts.bound_length(node, lengths))
            else:
                length = _CODE_LENGTH
        elif node.type == TEXT and not get_column_names(node):
            length = int(self._texts.bound_length(node, ()))
        else:
            length = self._max_length
        self._lengths[node] = min(max(length, 0), limits.MAX_TEXT_LENGTH) * (node.type == TEXT)
        return self._lengths[node]

    def _list_values(self, argument: Expression) -> tuple[Value, ...]:
        if isinstance(argument, Constant):
            return (argument.value,)
        return self._inference.infer_domain(argument, None).list_values(argument.type) or (None,)

    def _measure_pattern(self, argument: Expression) -> int:
        return max(measure_regexp(str(item)) for item in self._list_values(argument))

    def _estimate_repeated_compilation_time(self, node: Expression) -> int:
        """Without a lookup table, the kernels compile a pattern for each block that has a row."""
        if self._uses_duckdb or not (isinstance(node, Call) and node.function.startswith("regexp")):
            return 0
        patterns = self._list_values(node.arguments[1])
        return max(estimate_compilation_time(str(item)) for item in patterns)

    def _estimate_text_time(self, node: Expression) -> int:
        """Return the time of one evaluation that grows with the lengths of its text and pattern."""
        match node:
            case Operation("like" as name, arguments) | Call(name, arguments):
                length = max(self._lengths[node], self._lengths[arguments[0]])
                if name.startswith("regexp"):
                    length *= self._measure_pattern(arguments[1])
                    options = self._list_values(arguments[3]) if name == "regexp_replace" else ()
                    if any("g" in str(item) for item in options):
                        # Each match may read the rest of the text.
                        length *= max((self._lengths[arguments[0]] - _CODE_LENGTH) // 2, 1)
                elif name.endswith("like_escape") or (name == "like" and self._uses_duckdb):
                    # DuckDB tries every combination of the wildcards' positions.
                    patterns = self._list_values(arguments[1])
                    count = max(str(item).rstrip("%").count("%") for item in patterns)
                    length = math.comb(length + count, count)
                if name in _SEARCH_FUNCTIONS or name.endswith("like_escape"):
                    return length * max(
                        _CHARACTER_TIME, self._lengths[arguments[1]] * _COMPARISON_TIME
                    )
                return length * _CHARACTER_TIME
        return 0

    def _estimate_operator_time(self, relation: Relation) -> float:
        row_count = sum(map(self._count_rows, get_inputs(relation)))
        if isinstance(relation, Join) and _binds_constant_rows(relation):
            time = self._estimate_expression_time(relation, self._count_rows(relation.left))
            time *= self._count_rows(relation.right) if self._reads_several_columns(relation) else 1
            return time + _weigh_rows(self._count_rows(relation)) * _OPERATOR_TIME
        if isinstance(relation, Join) and not is_searched(relation):
            row_count = self._count_pairs(relation)
        time = self._estimate_expression_time(relation, row_count)
        if not isinstance(relation, Group | Join | Window):
            return time
        functions = relation.functions if isinstance(relation, Window) else relation.aggregates
        row_time = _OPERATOR_TIME * max(len(functions), 1)
        sort_time = self._sorts.estimate_row_time(relation)
        if row_count > _MIN_UNCACHED_AGGREGATE_ROWS:
            row_time += max(len(functions) - 2, 0) * _UNCACHED_AGGREGATE_TIME
            # Pairs repeat each value in runs, which merge more quickly.
            sort_time //= 2
        row_time += max(sort_time, MERGE_TIME * self._uses_duckdb * sorts_rows(relation))
        if isinstance(relation, Window):
            names = [item.function for item in relation.functions if item.frame.start]
            time += names.count("count_distinct") * row_count * _SLIDING_DISTINCT_TIME
        return time + _weigh_rows(row_count) * row_time

    def _has_argument_table(self, node: Operation | Call) -> bool:
        """Tell whether the kernels tabulate node over the codes of its one variable argument."""
        variables = [item for item in node.arguments if self._tables.find_sources(item)]
        if self._uses_duckdb or variables[1:] or _may_raise(node):
            return False
        return self._tables.count_results(variables[0]) <= MAX_TABLE_SIZE // 2

    def _reads_several_columns(self, join: Join) -> bool:
        sources = self._tables.find_sources(join.condition) if join.condition else ()
        return len({column.name for column in sources} - get_output_names(join.right)) > 1

    def _count_rows(self, relation: Relation) -> int:
        if id(relation) not in self._row_counts:
            count = evaluate_bound(self._cardinalities.count_rows(relation), self._row_count)
            if isinstance(relation, Join):
                count = min(count, self._count_pairs(relation))
            elif isinstance(relation, Scan):
                count = self._apply_limit(count, relation)
            elif inputs := get_inputs(relation):
                count = min(count, sum(map(self._count_rows, inputs)))
            self._row_counts[id(relation)] = min(count, limits.MAX_PATIENT_RELATION_ROWS)
        return self._row_counts[id(relation)]

    def _apply_limit(self, count: int, *inputs: Relation) -> int:
        is_limited = tuple(map(id, inputs)) in self._limited_ids
        is_limited |= len(inputs) == 1 and self._aggregation.limits_stored_rows
        return min(count, self._aggregation.max_row_product) if is_limited else count

    def _count_pairs(self, join: Join) -> int:
        return self._apply_limit(self._count_unlimited_pairs(join), *get_inputs(join))

    def _count_unlimited_pairs(self, join: Join) -> int:
        left_count = self._count_rows(join.left)
        if isinstance(join.right, Values):
            is_bound = _binds_constant_rows(join)
            return left_count * count_constant_matches(join.condition, join.right, is_bound)
        bound = self._cardinalities.count_pairs(join)
        # A join of three tables covers as many combinations of rows as one of two.
        while bound >= ROW_COUNT**3:
            bound //= ROW_COUNT
        pair_count = left_count * self._count_rows(join.right)
        return min(pair_count, evaluate_bound(bound, self._row_count))

    def _estimate_expression_time(self, part: Aggregation | Relation, row_count: int) -> float:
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
            elif self._has_argument_table(node):
                call_time, row_time = _KERNEL_CALL_TIME, _SIMPLE_TIME
                stack += node.arguments
            else:
                row_time = max(row_time, self._estimate_text_time(node))
                call_time += self._estimate_repeated_compilation_time(node)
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
