"""Aggregates over the matches of a join without listing them.

The right rows are sorted by the keys of all equalities and by one more key, so that each left
row's matches are a range. This covers what query/analysis/join_search.py promises.
"""

from collections.abc import Collection, Sequence
from functools import partial, reduce
from typing import NamedTuple

from msgspec.structs import replace

from riverbend.engine.compiled.ir.derived import Dictionary
from riverbend.engine.compiled.ir.masks import FALSE, TRUE, intersect_masks
from riverbend.engine.compiled.ir.packing import Codec, to_integer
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
from riverbend.engine.compiled.operators.ranges import (
    SearchTable,
    Target,
    create_range_query,
    encode_bound,
)
from riverbend.engine.compiled.operators.rows import (
    RANK,
    Rows,
    compute_columns,
    list_columns,
    test_conditions,
)
from riverbend.engine.compiled.operators.sorting import is_sorted_by, sort_rows
from riverbend.engine.compiled.scalars.expressions import (
    COMPARISONS,
    Row,
    coalesce_values,
    evaluate,
)
from riverbend.engine.compiled.scalars.text_tests import MIRRORED_COMPARISONS
from riverbend.engine.compiled.scalars.texts import merge_dictionaries, recode_text
from riverbend.model.expressions import (
    BOOLEAN,
    COMPARISON_OPERATORS,
    INTEGER,
    Column,
    Expression,
    Operation,
    is_shifted_date,
)
from riverbend.model.relations import Aggregate, SortKey
from riverbend.query.builders import split_connective

# Whether a left row has a match. Its aggregate is the count, of which only the sign is read.
MATCH_COUNT = Column("#match count", INTEGER)
EXISTENCE = Aggregate(MATCH_COUNT, "count")
# A sum of expressions, each with the sign 1 or -1.
_Terms = tuple[tuple[int, Expression], ...]


class _Comparison(NamedTuple):
    """`key operator bound`, where key reads only the right row, and bound only the left one."""

    key: _Terms
    operator: str
    bound: _Terms
    # That of both sides, if they are texts.
    dictionary: Dictionary | None = None

    def evaluate_side(self, terms: _Terms, row: Row) -> Value:
        """Return the value of key or bound as an integer."""
        values = [evaluate(node, row) for _, node in terms]
        if self.dictionary:
            return recode_text(values[0], self.dictionary)
        if len(terms) == 1 and terms[0][0] > 0:
            return to_integer(values[0])
        total = to_value(0)
        for (sign, _), value in zip(terms, values, strict=True):
            total = total + value if sign > 0 else total - value
        return total


class JoinSides(NamedTuple):
    """The inputs of a join."""

    left: Rows
    right: Rows
    right_columns: Collection[Expression]

    def find_sides(self, *nodes: Expression | None) -> set[bool]:
        """Return False if nodes read a left column, and True if they read a right one."""
        return {column in self.right_columns for column in list_columns(*nodes)}

    def split_conditions(
        self, conditions: Sequence[Expression]
    ) -> tuple[list[Expression], list[Expression], list[Expression]]:
        """Return those that read no right column, only right columns, and both sides."""
        parts: tuple[list[Expression], list[Expression], list[Expression]] = [], [], []
        for condition in conditions:
            sides = self.find_sides(condition)
            parts[len(sides) if True in sides else 0].append(condition)
        return parts


def _list_terms(node: Expression, sign: int, sides: JoinSides, splits_dates: bool) -> _Terms:
    if isinstance(node, Operation) and node.operator in ("add", "subtract"):
        found = sides.find_sides(node)
        is_shift = splits_dates and True in found and is_shifted_date(node)
        if node.type.kind != "double" and (len(found) == 2 or is_shift):
            signs = sign, sign if node.operator == "add" else -sign
            parts = map(
                partial(_list_terms, sides=sides, splits_dates=splits_dates), node.arguments, signs
            )
            return tuple(term for part in parts for term in part)
    return ((sign, node),)


def _solve_comparison(node: Expression, sides: JoinSides, splits_dates: bool) -> _Comparison | None:
    if not isinstance(node, Operation) or node.operator not in COMPARISON_OPERATORS:
        return None
    terms = [
        term
        for argument, sign in zip(node.arguments, (1, -1), strict=True)
        for term in _list_terms(argument, sign, sides, splits_dates)
    ]
    if any(len(sides.find_sides(item)) == 2 for _, item in terms):
        return None
    key = [term for term in terms if True in sides.find_sides(term[1])]
    sign, operator = key[0][0], node.operator
    comparison = _Comparison(
        tuple((item_sign * sign, item) for item_sign, item in key),
        operator if sign > 0 else MIRRORED_COMPARISONS.get(operator, operator),
        tuple((-term[0] * sign, term[1]) for term in terms if term not in key),
    )

    def check_pair(left: Row, right: Row) -> _Comparison | None:
        """Moving a term to the other side is exact only if no sum can overflow."""
        pair = left.add_readers(right.columns)
        values = {item: evaluate(item, pair).with_validity(TRUE) for _, item in terms}
        if dictionaries := [value.dictionary for value in values.values() if value.dictionary]:
            return comparison._replace(dictionary=merge_dictionaries(dictionaries))
        pair = pair.add_values(values)
        sums = [comparison.evaluate_side(side, pair) for side in (comparison.key, comparison.bound)]
        sums += (evaluate(argument, pair) for argument in node.arguments)
        return comparison if all(value.valid == TRUE for value in sums) else None

    return sides.left.probe_row(lambda left: sides.right.probe_row(partial(check_pair, left)))


def _name_key(key: _Terms, dictionary: Dictionary | None, index: int) -> Expression:
    """Return the expression under which the sorted rows hold a key."""
    node = key[0][1]
    is_plain = len(key) == 1 and not dictionary and node.type.kind not in ("double", "boolean")
    return node if is_plain else Column(f"#search key {index}", INTEGER)


class _Search(NamedTuple):
    """The bounds have one key. A left row matches nothing unless left_conditions hold."""

    equalities: Sequence[_Comparison]
    bounds: Sequence[_Comparison]
    left_conditions: Sequence[Expression]


def _aggregate_ranges(sides: JoinSides, search: _Search, aggregates: Sequence[Aggregate]) -> Rows:
    comparisons = [*search.equalities, *search.bounds[:1]]
    nodes = [_name_key(item.key, item.dictionary, i) for i, item in enumerate(comparisons)]

    def prepare_row(row: Row) -> Row:
        keys = [item.evaluate_side(item.key, row) for item in comparisons]
        row = row.select_lanes(intersect_masks(key.valid for key in keys))
        return row.add_values(
            {x: key.with_validity(TRUE) for x, key in zip(nodes, keys, strict=True)}
        )

    right = sides.right.map_rows(prepare_row)
    if any(
        value.valid != TRUE for value in sides.right.probe_row(partial(_list_keys, comparisons))
    ):
        right = right.select_rows(lambda _: TRUE)
    inputs = list_aggregate_inputs(aggregates)
    tie_keys = [SortKey(RANK)] * (RANK in inputs)
    keys = [*map(SortKey, nodes), *tie_keys]
    if not (right.is_dense and is_sorted_by(right, keys)):
        right = sort_rows(right, keys, inputs)
    codecs = [Codec(value) for value in right.probe_values(nodes)]
    table = SearchTable(
        right,
        lambda row: [c.encode_value(evaluate(x, row)) for c, x in zip(codecs, nodes, strict=True)],
    )
    ascending = [key.expression for key in keys[len(search.equalities) :]]
    aggregates = [
        replace(item, order_by=(*item.order_by, *tie_keys)) if item.function == "first" else item
        for item in aggregates
    ]
    queries = {item.output: create_range_query(right, item, ascending) for item in aggregates}

    def compute_results(row: Row) -> dict[Expression, Value]:
        start, end = _find_range(table, codecs, search, row)
        return {output: query(start, end) for output, query in queries.items()}

    return compute_columns(sides.left, compute_results)


def _list_keys(comparisons: Sequence[_Comparison], row: Row) -> list[Value]:
    return [item.evaluate_side(item.key, row) for item in comparisons]


def _find_range(
    table: SearchTable, codecs: Sequence[Codec], search: _Search, row: Row
) -> tuple[Value, Value]:
    can_match, codes = test_conditions(search.left_conditions, row), []
    for comparison, codec in zip(search.equalities, codecs, strict=False):
        value, key = comparison.evaluate_side(comparison.bound, row), codec.template
        can_match &= value.valid & (value >= key.low) & (value <= key.high)
        codes.append(codec.encode_value(value))
    starts, ends = list[Target](), list[Target]()
    for comparison in search.bounds:
        value = comparison.evaluate_side(comparison.bound, row)
        can_match &= value.valid
        includes_equal = comparison.operator in ("greater", "less_equal")
        code, mask = encode_bound(codecs[-1], value, includes_equal)
        (ends if comparison.operator.startswith("less") else starts).append(([*codes, code], mask))
    if codes and not starts:
        starts.append(([*codes, *(to_value(0) for _ in codecs[len(codes) :])], FALSE))
    if not ends:
        ends.append(([*codes, *(to_value(codec.max_code) for codec in codecs[len(codes) :])], TRUE))
    counts = table.count_rows(*starts, *ends)
    start = reduce(compute_maximum, counts[: len(starts)], to_value(0))
    end = reduce(compute_minimum, counts[len(starts) :])
    return start, select_value(can_match, compute_maximum(start, end), start)


def _test_extremes(sides: JoinSides, search: _Search, other: _Comparison) -> Rows:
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
    sides: JoinSides, search: _Search, other: _Comparison, aggregates: Sequence[Aggregate]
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
    left_conditions, right_conditions, links = sides.split_conditions(conditions)
    sides = sides._replace(right=sides.right.filter_rows(right_conditions))
    solved = (
        _solve_comparison(x, sides, True) or _solve_comparison(x, sides, False) for x in links
    )
    comparisons = [item for item in solved if item]
    if len(comparisons) < len(links):
        return None
    equalities = [item for item in comparisons if item.operator == "equal"]
    orderings = [item for item in comparisons if item.operator in MIRRORED_COMPARISONS]
    keys = [(item.key, item.dictionary) for item in orderings]
    bounds = [x for x in orderings if (x.key, x.dictionary) == max(keys, key=keys.count)]
    search = _Search(equalities, bounds, left_conditions)
    others = [item for item in comparisons if item not in (*equalities, *bounds)]
    if not others:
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
