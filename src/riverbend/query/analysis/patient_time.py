"""Estimates the CPU time that one large patient can add to a scan, from the plan and the schema.

A cost class ignores how many expressions a plan has, and how far constant tables multiply its rows.
The factors were measured in journal/review-of-privacy.md.
"""

import math
import re
from collections.abc import Sequence

from msgspec.structs import replace

from riverbend.model.expressions import (
    DOUBLE,
    TEXT,
    Call,
    Column,
    Constant,
    Expression,
    Operation,
    Value,
    get_column_names,
    list_distinct_nodes,
    walk_expression,
)
from riverbend.model.relations import (
    Group,
    Join,
    Relation,
    Scan,
    UnionAll,
    Values,
    Window,
    get_inputs,
    get_output_names,
    walk_relation,
)
from riverbend.model.schema import Schema
from riverbend.query import limits
from riverbend.query.analysis import kernel_costs
from riverbend.query.analysis.cardinality import ROW_COUNT, CardinalityAnalysis, evaluate_bound
from riverbend.query.analysis.constant_matches import count_constant_matches
from riverbend.query.analysis.costs import sorts_rows
from riverbend.query.analysis.inference import DomainInference
from riverbend.query.analysis.join_search import has_ranked_pairs, is_searched, list_search_keys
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
# What a patient of any size adds by changing the method for her block: as the only one with a
# NULL, with two values of a key, or over a bound. Each group, window, join, union, sample and
# stored number adds the second value. benchmarks/patient_time.py measures these, and the next.
_METHOD_SECONDS, _OPERATOR_METHOD_SECONDS = 0.00009, 0.00002
# The binary searches of a join, for each of its left rows. A union's merge takes half of this.
_SEARCH_SECONDS = 16e-9
# A FILTER that reads the left row sorts and searches again, by the join's keys and by its own.
_FILTER_SEARCH_FACTOR = 2
# The search for each pair that the bound on rows keeps.
_RANKED_PAIR_SECONDS = 40e-9
# An idle hospital pads a run to at least this many times the estimate, and needs this much besides.
_MIN_PADDING_RATIO, _RUN_OVERHEAD_SECONDS = 43, 2
# The least padding often overruns. So an estimate that it does not fit into the default deadline
# gets a deadline for the usual padding.
_USUAL_PADDING_RATIO, _MAX_DEFAULT_PATIENT_SECONDS = 86, 0.65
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
# Per entry of a lookup table over a dictionary: for a text function, and for a comparison or a test
# of a prefix, which is searched for.
_TEXT_ENTRY_TIME, _SEARCHED_ENTRY_TIME = 500, 20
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
# The units for which engine/scalars/calls.py evaluates a date function without DuckDB.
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
        return sum(_PatientTime(item, *arguments).estimate_seconds() for item in aggregations)

    has_pairs = cost_class.endswith("_pairs")
    share = limits.MAX_ENUMERATED_PAIRS / _ROW_COUNT**2 if has_pairs else 1
    seconds = _DUCKDB_READ_SECONDS if uses_duckdb else _READ_SECONDS
    seconds += estimate_seconds(MAX_PATIENT_ROW_COUNT)
    return max(seconds, _CLASS_SECONDS[cost_class] * share)


def estimate_covered_seconds(
    cardinalities: CardinalityAnalysis,
    inference: DomainInference,
    texts: TextLengthCheck,
    schema: Schema,
    cost_class: CostClass,
    uses_duckdb: bool,
    aggregations: Sequence[Aggregation],
) -> float:
    """Return the time that padding has to hide: that of the costliest patient whom schema admits.

    Unlike estimate_patient_seconds, it chooses no row limit, so it never changes a release.
    """
    row_count = max(table.get_patient_row_limit() for table in schema.list_tables())
    arguments = row_count, uses_duckdb, cardinalities, inference, texts, schema
    times = [
        _PatientTime(aggregation, *arguments, ranks_pairs=True) for aggregation in aggregations
    ]
    read_seconds = _READ_SECONDS * row_count / MAX_PATIENT_ROW_COUNT
    seconds = _DUCKDB_READ_SECONDS if uses_duckdb else read_seconds
    seconds += _METHOD_SECONDS + sum(item.estimate_method_seconds() for item in times)
    seconds += sum(item.estimate_seconds() + item.estimate_own_text_seconds() for item in times)
    share = float(cost_class == "duckdb")
    if cost_class.endswith("_pairs"):
        pair_count = max(item.count_listed_pairs() for item in times)
        share = min(pair_count, limits.MAX_ENUMERATED_PAIRS) / _ROW_COUNT**2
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
    return max(_PatientTime(item, *arguments).estimate_call_seconds() for item in aggregations)


def has_ranked_join(
    cardinalities: CardinalityAnalysis,
    inference: DomainInference,
    texts: TextLengthCheck,
    schema: Schema,
    aggregation: Aggregation,
) -> bool:
    """Return whether the kernels list only the kept pairs of aggregation's bounded join."""
    if not aggregation.find_bounded_join():
        return False
    arguments = _ROW_COUNT, False, cardinalities, inference, texts, schema
    return _PatientTime(aggregation, *arguments, ranks_pairs=True).ranked_join is not None


def compute_min_deadline_seconds(patient_seconds: float) -> int:
    """Return the deadline that a run needs at an idle hospital, before any overrun."""
    is_long = patient_seconds > _MAX_DEFAULT_PATIENT_SECONDS
    ratio = _USUAL_PADDING_RATIO if is_long else _MIN_PADDING_RATIO
    return math.ceil(ratio * patient_seconds + _RUN_OVERHEAD_SECONDS)


class _PatientTime:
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
        ranks_pairs: bool = False,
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
        # The join of which the kernels list only the pairs that the bound keeps.
        self.ranked_join = None
        join = aggregation.find_bounded_join() if ranks_pairs and not uses_duckdb else None
        if join and has_ranked_pairs(join, lambda key: self._sorts.is_sorted(key, join.right)):
            self.ranked_join = join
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

    def estimate_method_seconds(self) -> float:
        """Return the time of her costly kernels, and of the block methods that she can change."""
        nodes = list(walk_relation(self._aggregation.input))
        count = sum(isinstance(node, Group | Join | UnionAll | Window) for node in nodes)
        # A block that has an outlier of a narrow array decodes that array.
        scans = (node for node in nodes if isinstance(node, Scan))
        count += len(
            {
                name
                for scan in scans
                for name, column in zip(scan.sources, scan.columns, strict=True)
                if column.type != TEXT
            }
        )
        seconds = (count + len(self._aggregation.samples)) * _OPERATOR_METHOD_SECONDS
        for node in nodes:
            match node:
                case Join() if not isinstance(node.right, Values):
                    seconds += self._estimate_join_seconds(node)
                case UnionAll():
                    seconds += self._count_rows(node) * _SEARCH_SECONDS / 2
                case Window():
                    time = kernel_costs.estimate_window_time(node)
                    seconds += self._count_rows(node) * time / 1e9
        return seconds + sum(map(self._estimate_arithmetic_seconds, (self._aggregation, *nodes)))

    def _estimate_join_seconds(self, join: Join) -> float:
        left_count, right_count = map(self._count_rows, get_inputs(join))
        if right_count <= 1:
            return 0
        if left_count <= 1:
            return left_count * _SEARCH_SECONDS

        def estimate_search_seconds(condition: Expression | None) -> float:
            keys = list_search_keys(replace(join, condition=condition))
            sort_time = self._sorts.estimate_search_time(keys, join.right)
            return left_count * _SEARCH_SECONDS + _weigh_rows(right_count) * sort_time / 1e9

        seconds = estimate_search_seconds(join.condition)
        if is_searched(join):
            conditions = kernel_costs.list_filter_conditions(join)
            seconds += _FILTER_SEARCH_FACTOR * sum(map(estimate_search_seconds, conditions))
            time = kernel_costs.estimate_aggregate_time(join)
            seconds += max(left_count, right_count) * time / 1e9
        elif join is self.ranked_join:
            pair_count = min(self._aggregation.max_rows, self._count_pairs(join))
            seconds += pair_count * _RANKED_PAIR_SECONDS
        return seconds

    def _estimate_arithmetic_seconds(self, part: Aggregation | Relation) -> float:
        is_bound = isinstance(part, Join) and _binds_constant_rows(part)
        if isinstance(part, Join) and not is_searched(part):
            row_count = self._count_pairs(part)
        else:
            inputs = (part.input,) if isinstance(part, Aggregation) else get_inputs(part)
            row_count = sum(map(self._count_grouped_rows, inputs))
        time = 0
        for node in set(list_distinct_nodes(*list_expressions(part))):
            row_time = kernel_costs.estimate_arithmetic_time(node, self._tables)
            sources = self._tables.find_sources(node) if row_time else ()
            if sources and not self._tables.has_table(node, is_bound):
                # The kernels evaluate the equal rows of a join once.
                time += row_time * min(row_count, self._row_count ** len(sources))
        return time / 1e9

    def _count_grouped_rows(self, relation: Relation) -> int:
        """Like _count_rows, but a group has one row for each value of its keys, and for NULL."""
        count = self._count_rows(relation)
        keys = [key.expression for key in relation.keys] if isinstance(relation, Group) else []
        if not keys or not all(isinstance(key, Column) and key.type != TEXT for key in keys):
            return count
        return int(min(count, math.prod(self._tables.count_results(key) + 1 for key in keys)))

    def count_listed_pairs(self) -> int:
        """Return the most pairs of her rows that any join may list."""
        joins = (node for node in walk_relation(self._aggregation.input) if isinstance(node, Join))
        counts = (
            self._count_pairs(item) for item in joins if self._uses_duckdb or not is_searched(item)
        )
        return max(counts, default=0)

    def estimate_call_seconds(self) -> float:
        """Return the time of the costliest call of a function, on one row."""
        times = (
            _EXCEPTION_TIME * _may_raise(node) + self._estimate_text_time(node)
            for node in self._lengths
        )
        return (_DUCKDB_TEXT_TIME + max(times, default=0)) / 1e9

    def estimate_own_text_seconds(self) -> float:
        """Return the time of the entries in lookup tables for the texts that only she has."""
        time = 0.0
        for part in (self._aggregation, *walk_relation(self._aggregation.input)):
            is_bound = isinstance(part, Join) and _binds_constant_rows(part)
            copy_count = self._count_rows(part.right) if isinstance(part, Join) and is_bound else 1
            for node in list_distinct_nodes(*list_expressions(part)):
                if isinstance(node, Operation | Call) and not self._uses_duckdb:
                    entry_count = self._tables.count_entries_per_text(node, copy_count)
                    time += entry_count and entry_count * self._estimate_entry_time(node)
        return time * limits.MAX_OWN_TEXT_COUNT / 1e9

    def _estimate_entry_time(self, node: Operation | Call) -> float:
        if all(item.type != TEXT for item in (node, *node.arguments)):
            return _SIMPLE_TIME
        match node:
            case Operation("like", (Column(), pattern)) if all(
                re.fullmatch("[^%_]*%*", item) if isinstance(item, str) else False
                for item in self._list_values(pattern)
            ):
                return _SEARCHED_ENTRY_TIME
            case Call("starts_with", (Column(), _)):
                return _SEARCHED_ENTRY_TIME
            case Operation(operator) if operator != "like":
                return _SEARCHED_ENTRY_TIME
        # On a stored code, a pattern was measured to take at most the time of one character.
        is_code = self._lengths[node.arguments[0]] <= _CODE_LENGTH
        time = self._estimate_text_time(node) / (_CODE_LENGTH if is_code else 1)
        return time + (_EXCEPTION_TIME if _may_raise(node) else _TEXT_ENTRY_TIME)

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
        if join is self.ranked_join:
            count = max(self._aggregation.max_rows, *map(self._count_rows, get_inputs(join)))
            return min(count, self._count_unlimited_pairs(join))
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
