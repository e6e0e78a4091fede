"""Rewrites of the joins that come from subqueries."""

from msgspec.structs import replace

from riverbend.model.expressions import BOOLEAN, INTEGER, Column, get_column_names
from riverbend.model.relations import (
    Aggregate,
    Definition,
    Filter,
    Group,
    Join,
    Project,
    Relation,
    Values,
    Window,
    WindowFunction,
    get_columns,
    get_inputs,
    get_output_names,
)
from riverbend.query import builders as build
from riverbend.query.binder.scopes import Compilation
from riverbend.query.rewriting import list_expressions, replace_inputs


def rewrite_patient_joins(relation: Relation, compilation: Compilation) -> Relation:
    """Return `relation` with each subquery's join made as cheap as it can be."""
    inputs = [rewrite_patient_joins(item, compilation) for item in get_inputs(relation)]
    relation = replace_inputs(relation, inputs)
    if not isinstance(relation, Join) or relation.kind in ("inner", "left"):
        return relation
    left_names = get_column_names(*list_expressions(relation)) - get_output_names(relation.right)
    if left_names:
        return _push_down_join(relation, relation.left, left_names, compilation) or relation
    if relation.kind == "aggregate" and not isinstance(relation.right, Values):
        return _aggregate_before_join(relation, compilation)
    return relation


def _push_down_join(
    join: Join, target: Relation, left_names: set[str], compilation: Compilation
) -> Relation | None:
    """Return `target` with `join` applied to a smaller table within it that has `left_names`."""
    if not isinstance(target, Filter | Project | Join):
        return None
    inputs = list(get_inputs(target))
    count_rows = compilation.cardinalities.get_cardinality
    side_count = 2 if isinstance(target, Join) and target.kind == "inner" else 1
    for index, side in enumerate(inputs[:side_count]):
        if left_names <= get_output_names(side) and not isinstance(side, Values):
            sunk = _push_down_join(join, side, left_names, compilation)
            if sunk is None and count_rows(side).row_count < count_rows(target).row_count:
                sunk = replace(join, left=side)
            if sunk is not None:
                return replace_inputs(target, [*inputs[:index], sunk, *inputs[index + 1 :]])
    return None


def _aggregate_before_join(join: Join, compilation: Compilation) -> Relation:
    """Return an aggregate join that reads no left column as a left join with one group."""
    aggregates, definitions = [], []
    for item in join.aggregates:
        if item.function.startswith("count"):
            count = compilation.create_column("count", INTEGER)
            definitions.append(
                Definition(item.output, build.make_variadic("coalesce", count, build.ZERO))
            )
            item = replace(item, output=count)
        aggregates.append(item)
    right = join.right if join.condition is None else Filter(join.right, join.condition)
    joined = Join("left", join.left, Group(right, (), tuple(aggregates)))
    return Project(joined, tuple(definitions)) if definitions else joined


def lower_output_joins(relation: Relation, compilation: Compilation) -> Relation:
    """Return the output plan `relation` with inner and left joins only."""
    inputs = [lower_output_joins(item, compilation) for item in get_inputs(relation)]
    join = replace_inputs(relation, inputs)
    if not isinstance(join, Join) or join.kind in ("inner", "left"):
        return join
    row_id = compilation.create_column("row_id", INTEGER)
    is_matched = compilation.create_column("is_matched", BOOLEAN)
    left = Window(join.left, (), (), (WindowFunction(row_id, "row_number"),))
    right = Project(join.right, (Definition(is_matched, build.TRUE),))
    copies: list[tuple[Column, Column]] = [
        (column, compilation.create_column("copy", column.type))
        for column in get_columns(join.left)
    ]
    match_count = compilation.create_column("match_count", INTEGER)
    aggregates = (
        *(Aggregate(copy, "first", column) for column, copy in copies),
        *(
            replace(item, condition=build.make_and(is_matched, item.condition))
            for item in (*join.aggregates, Aggregate(match_count, "count"))
        ),
    )
    key = Definition(compilation.create_column("row_id", INTEGER), row_id)
    group = Group(Join("left", left, right, join.condition), (key,), aggregates)
    # The group hides the left columns, so their names are free to be defined again.
    definitions = [Definition(column, copy) for column, copy in copies]
    has_match = build.make_comparison("greater", match_count, build.ZERO)
    if join.mark is not None:
        definitions.append(Definition(join.mark, has_match))
    rows = Project(group, tuple(definitions))
    if join.kind in ("semi", "anti"):
        return Filter(rows, has_match if join.kind == "semi" else build.make_not(has_match))
    return rows
