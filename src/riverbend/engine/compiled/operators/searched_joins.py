"""Aggregates over the matches of a join without listing them.

The right rows are sorted by the keys of all equalities and by one more key, so that each left
row's matches are a range. This covers what query/analysis/join_search.py promises.
"""

from collections.abc import Sequence
from functools import partial, reduce

from msgspec.structs import replace

from riverbend.engine.compiled.ir.masks import FALSE, TRUE, Mask, intersect_masks
from riverbend.engine.compiled.ir.packing import Codec
from riverbend.engine.compiled.ir.values import (
    MAX_INTEGER,
    Value,
    compute_maximum,
    compute_minimum,
    select_value,
    to_boolean,
    to_value,
)
from riverbend.engine.compiled.operators.groups import list_aggregate_inputs
from riverbend.engine.compiled.operators.join_conditions import (
    Comparison,
    JoinSides,
    Search,
    plan_search,
)
from riverbend.engine.compiled.operators.merged_joins import merge_matches
from riverbend.engine.compiled.operators.ranges import (
    MAX_UNORDERED_STEP_COUNT,
    SearchTable,
    Target,
    UnorderedTable,
    create_packing,
    create_range_query,
    encode_bound,
    pack_target,
)
from riverbend.engine.compiled.operators.rows import (
    RANK,
    Needed,
    Rows,
    compute_columns,
    test_conditions,
)
from riverbend.engine.compiled.operators.sorting import is_sorted_by, sort_rows
from riverbend.engine.compiled.scalars.expressions import (
    COMPARISONS,
    Row,
    coalesce_values,
    evaluate,
)
from riverbend.model.expressions import (
    BOOLEAN,
    INTEGER,
    Column,
    Expression,
    Operation,
)
from riverbend.model.relations import Aggregate, SortKey
from riverbend.query.builders import split_connective

# Whether a left row has a match. Its aggregate is the count, of which only the sign is read.
MATCH_COUNT = Column("#match count", INTEGER)
EXISTENCE = Aggregate(MATCH_COUNT, "count")


def _name_key(comparison: Comparison, index: int) -> Expression:
    """Return the expression under which the sorted rows hold the key of comparison."""
    (_, node), *others = comparison.key
    is_plain = not (others or comparison.dictionary) and node.type.kind not in ("double", "boolean")
    return node if is_plain else Column(f"#search key {index}", INTEGER)


class SortedRows:
    """The right rows in the order of a search's keys, and then of RANK if that is needed.

    With needed None, only test_match is called, and the rows are sorted only if that needs it.
    """

    def __init__(self, rows: Rows, search: Search, needed: Needed | None) -> None:
        comparisons = [*search.equalities, *search.bounds[:1]]
        nodes = [_name_key(item, index) for index, item in enumerate(comparisons)]

        def list_keys(row: Row) -> list[Value]:
            return [item.evaluate_side(item.key, row) for item in comparisons]

        def add_keys(row: Row) -> Row:
            keys = (key.with_validity(TRUE) for key in list_keys(row))
            return row.add_values(dict(zip(nodes, keys, strict=True)))

        def encode_keys(row: Row) -> list[Value]:
            return list(map(Codec.encode_value, self._codecs, (evaluate(x, row) for x in nodes)))

        rows = rows.filter_rows(search.right_conditions)
        if any(key.valid != TRUE for key in rows.probe_row(list_keys)):
            rows = rows.select_rows(lambda row: intersect_masks(x.valid for x in list_keys(row)))
        rows, nodes_and_rank = rows.map_rows(add_keys), [*nodes, *[RANK] * (RANK in (needed or ()))]
        keys = list(map(SortKey, nodes_and_rank))
        self._codecs = [Codec(value) for value in rows.probe_values(nodes)]
        is_one_word = not create_packing(rows.probe_row(encode_keys)).word_indexes[-1]
        self._intervals: UnorderedTable | SearchTable | None = None
        if needed is None and is_one_word and rows.max_step_count <= MAX_UNORDERED_STEP_COUNT:
            self._intervals = UnorderedTable(rows, encode_keys)
            return
        tests_intervals = needed is None and is_one_word
        is_ready = (rows.is_dense or tests_intervals) and is_sorted_by(rows, keys)
        self.rows = rows if is_ready else sort_rows(rows, keys, needed or ())
        # By these, the rows with equal keys of the equalities ascend.
        self.ascending = nodes_and_rank[len(search.equalities) :]
        self._table = SearchTable(self.rows, encode_keys)
        self._intervals = self._table if tests_intervals else None

    def test_match(self, search: Search, row: Row) -> Mask:
        """Return the lanes in which a left row has a match."""
        if not self._intervals:
            return Value.__lt__(*self.find_range(search, row))
        can_match, *sides = self._list_targets(search, row)
        starts, ends = ([pack_target(self._intervals.packing, x)[0] for x in y] for y in sides)
        start, end = reduce(compute_maximum, starts, to_value(0)), reduce(compute_minimum, ends)
        return can_match & self._intervals.test_interval(start, end)

    def find_range(self, search: Search, row: Row) -> tuple[Value, Value]:
        """Return the first step that matches a left row, and the step after the last."""
        can_match, starts, ends = self._list_targets(search, row)
        counts = self._table.count_rows(*starts, *ends)
        start = reduce(compute_maximum, counts[: len(starts)], to_value(0))
        end = reduce(compute_minimum, counts[len(starts) :])
        return start, select_value(can_match, compute_maximum(start, end), start)

    def _list_targets(self, search: Search, row: Row) -> tuple[Mask, list[Target], list[Target]]:
        """Return the lanes that can have a match, and the starts and the ends of the matches."""
        codecs, can_match, codes = self._codecs, test_conditions(search.left_conditions, row), []
        for comparison, codec in zip(search.equalities, codecs, strict=False):
            value, key = comparison.evaluate_side(comparison.bound, row), codec.template
            can_match &= value.valid & (value >= key.low) & (value <= key.high)
            codes.append(codec.encode_value(value))
        starts, ends, remaining = list[Target](), list[Target](), codecs[len(codes) :]
        for comparison in search.bounds:
            value = comparison.evaluate_side(comparison.bound, row)
            can_match &= value.valid
            includes_equal = comparison.operator in ("greater", "less_equal")
            code, mask = encode_bound(codecs[-1], value, includes_equal)
            (ends if comparison.operator.startswith("less") else starts).append(
                ([*codes, code], mask)
            )
        if codes and not starts:
            starts.append(([*codes, *(to_value(0) for _ in remaining)], FALSE))
        if not ends:
            ends.append(([*codes, *(to_value(codec.max_code) for codec in remaining)], TRUE))
        return can_match, starts, ends


def _aggregate_ranges(sides: JoinSides, search: Search, aggregates: Sequence[Aggregate]) -> Rows:
    if list(aggregates) == [EXISTENCE]:
        test_match = partial(SortedRows(sides.right, search, None).test_match, search)
        return compute_columns(
            sides.left, lambda row: {MATCH_COUNT: to_boolean(test_match(row)).with_range(0, 1)}
        )
    right, queries = SortedRows(sides.right, search, list_aggregate_inputs(aggregates)), {}
    for item in aggregates:
        order_by = (*item.order_by, SortKey(RANK)) if item.function == "first" else ()
        aggregate = replace(item, order_by=order_by)
        queries[item.output] = create_range_query(right.rows, aggregate, right.ascending)

    def compute_results(row: Row) -> dict[Expression, Value]:
        start, end = right.find_range(search, row)
        return {output: query(start, end) for output, query in queries.items()}

    return compute_columns(sides.left, compute_results)


def _test_extremes(sides: JoinSides, search: Search, other: Comparison) -> Rows:
    """A range has a row that satisfies one more comparison if one of its extremes does."""
    key = Column("#compared key", INTEGER)
    names = {"less": ["min"], "greater": ["max"], "not": ["min", "max"]}[
        other.operator.split("_")[0]
    ]
    extremes = [Aggregate(Column(f"#{name}", INTEGER), name, key) for name in names]  # type: ignore[arg-type]
    right = sides.right.define_columns({key: partial(other.evaluate_side, other.key)})

    def count_matches(row: Row) -> Value:
        bound, has_match = other.evaluate_side(other.bound, row), FALSE
        for value in (evaluate(item.output, row) for item in extremes):
            has_match |= COMPARISONS[other.operator](value, bound) & value.valid & bound.valid
        return to_boolean(has_match).with_range(0, 1)

    rows = _aggregate_ranges(sides._replace(right=right), search, extremes)
    return rows.define_columns({MATCH_COUNT: count_matches})


def _subtract_equals(
    sides: JoinSides, search: Search, other: Comparison, aggregates: Sequence[Aggregate]
) -> Rows:
    """Counts and sums with one `<>` are those without it, less those with an equality."""

    def get_column(item: Aggregate, name: str, is_equal: bool) -> Column:
        return Column(f"{item.output.name}#{name} {is_equal}", INTEGER)

    def list_parts(is_equal: bool) -> list[Aggregate]:
        # The count of an Accumulator or a range query skips the rows whose argument is NULL.
        names = (("count", "sum")[: 1 + (item.function == "sum")] for item in aggregates)
        return [
            replace(item, output=get_column(item, name, is_equal), function=name)
            for item, functions in zip(aggregates, names, strict=True)
            for name in functions
        ]

    def subtract_parts(item: Aggregate, name: str, row: Row) -> Value:
        total, equal = (
            coalesce_values(evaluate(get_column(item, name, flag), row), to_value(0))
            for flag in (False, True)
        )
        difference = (total - equal).with_range(total.low, total.high).with_validity(TRUE)
        has_bound = other.evaluate_side(other.bound, row).valid
        if name == "count":
            return select_value(has_bound, difference, 0)
        return difference.mask_lanes(subtract_parts(item, "count", row) > 0)

    right = sides.right.select_rows(lambda row: other.evaluate_side(other.key, row).valid)
    rows = _aggregate_ranges(sides._replace(right=right), search, list_parts(False))
    search = search._replace(equalities=[*search.equalities, other._replace(operator="equal")])
    rows = _aggregate_ranges(sides._replace(left=rows), search, list_parts(True))
    return rows.define_columns(
        {item.output: partial(subtract_parts, item, item.function) for item in aggregates}
    )


def _can_subtract(aggregate: Aggregate, right: Rows) -> bool:
    if aggregate.function != "sum" or not aggregate.argument:
        return aggregate.function == "count"
    (value,) = right.probe_values([aggregate.argument])
    return bool(2 * max(-value.low, value.high) * right.max_step_count <= MAX_INTEGER)


def search_matches(
    sides: JoinSides, conditions: Sequence[Expression], aggregates: Sequence[Aggregate]
) -> Rows | None:
    """Return the left rows with aggregates over their matches, unless no search gives them."""
    if any(
        False in sides.find_sides(*(node for node in list_aggregate_inputs([item]) if node != RANK))
        or item.function not in ("count", "sum", "min", "max", "first")
        for item in aggregates
    ):
        return None
    if not (search := plan_search(sides, conditions)):
        return None
    others = search.others
    if not others:
        if list(aggregates) == [EXISTENCE] and (rows := merge_matches(sides, search, MATCH_COUNT)):
            return rows
        return _aggregate_ranges(sides, search, aggregates)
    if len(others) > 1:
        return None
    if list(aggregates) == [EXISTENCE]:
        return _test_extremes(sides, search, others[0])
    if others[0].operator == "not_equal" and all(_can_subtract(x, sides.right) for x in aggregates):
        return _subtract_equals(sides, search, others[0], aggregates)
    return None


def split_aggregates(
    sides: JoinSides, aggregates: Sequence[Aggregate]
) -> dict[tuple[Expression, ...], list[Aggregate]]:
    """Return aggregates by those parts of their conditions that read the left row."""
    groups: dict[tuple[Expression, ...], list[Aggregate]] = {}
    for item in aggregates:
        conditions = split_connective("and", item.condition)
        own = [x for x in conditions if False not in sides.find_sides(x)]
        condition = Operation("and", tuple(own), BOOLEAN) if own[1:] else next(iter(own), None)
        moved = tuple(x for x in conditions if x not in own)
        groups.setdefault(moved, []).append(replace(item, condition=condition))
    return groups
