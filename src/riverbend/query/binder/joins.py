"""Binds FROM with its joins, and WHERE."""

import itertools
from dataclasses import replace
from typing import Any

from sqlglot import exp

from riverbend.model.expressions import (
    Column,
    Constant,
    Expression,
    Operation,
    get_column_names,
    list_distinct_nodes,
)
from riverbend.model.relations import (
    Join,
    Relation,
    SortKey,
    UnionAll,
    get_output_names,
)
from riverbend.query import builders as build
from riverbend.query.binder.aggregates import AggregateLowering
from riverbend.query.binder.constant_tables import bind_variable_series, flatten_constant_table
from riverbend.query.binder.grouping import SelectItem
from riverbend.query.binder.scopes import (
    SINGLE_ROW,
    BoundQuery,
    Environment,
    Field,
    QueryBlock,
    open_block,
)
from riverbend.query.binder.sources import (
    add_ctes,
    apply_alias,
    bind_table,
    list_select_items,
    name_function_table,
)
from riverbend.query.refusals import RefusalError, locate_refusals
from riverbend.query.syntax.parsing import get_function_name

CELLS_WITH_ROWS = (
    "it combines patients' rows with a value aggregated across patients; obtain that value in one "
    "run and pass it to another as a parameter, or combine the two after aggregating both"
)
_MAX_MERGED_KEYS = 64
_UNLINKED_JOIN = (
    "it pairs different patients' rows; join on {unit}, as in ON a.{unit} = b.{unit} AND ..., "
    "outside any OR"
)
# What an equality consists of, also if it merges keys or takes two NULLs as equal.
_EQUALITY_OPERATORS = ("equal", "cast", "coalesce", "is_null", "and", "or")


def bind_rows(select: exp.Expr, environment: Environment) -> tuple[QueryBlock, list[SelectItem]]:
    """Return the block for the FROM and WHERE of `select`, and its output columns."""
    environment = add_ctes(environment, select)
    joins = select.args.get("joins") or []
    if joins and not select.args.get("from_"):
        raise RefusalError("a join needs FROM", joins[0])
    block = _bind_from(select, joins, environment)
    items = list_select_items(block, select)
    block.named_windows = {item.name.lower(): item for item in select.args.get("windows") or ()}
    if where := select.args.get("where"):
        with locate_refusals(where):
            block.add_filter(block.bind_final(where.this))
    if not block.links.is_connected:
        unit = block.compilation.schema.privacy_unit
        raise RefusalError(_UNLINKED_JOIN.format(unit=unit), joins[block.unlinked_join_index])
    return block, items


def _bind_from(select: exp.Expr, joins: list[exp.Join], environment: Environment) -> QueryBlock:
    block = QueryBlock(environment)
    if select.args.get("from_"):
        block = open_block(bind_table(block, select.args["from_"].this), environment)
    for index, join in enumerate(joins):
        was_connected = block.links.is_connected
        with locate_refusals(join):
            _check_precedence(join, joins[:index])
            if join.side == "FULL":
                block = _bind_full_join(block, _bind_from(select, joins[:index], environment), join)
            elif isinstance(join.this, exp.Lateral):
                _bind_lateral_join(block, join)
            elif series := _find_variable_series(join.this):
                _bind_series_join(block, join, series)
            else:
                _bind_join(block, bind_table(block, join.this), join)
        block.order_by = ()
        if was_connected and not block.links.is_connected:
            block.unlinked_join_index = index
    return block


def _check_precedence(join: exp.Join, earlier_joins: list[exp.Join]) -> None:
    """Refuse a join whose result depends on the rule that a comma binds less tightly than JOIN."""
    has_comma = any(
        {name for name, value in item.args.items() if value} == {"this"} for item in earlier_joins
    )
    if has_comma and (join.side in ("RIGHT", "FULL") or join.method == "NATURAL"):
        raise RefusalError("it applies only to the tables after the comma; move them into a CTE")


def _find_variable_series(table: exp.Expr) -> exp.Expr | None:
    """Return the call if `table` is a series whose ends read columns."""
    is_unnest = isinstance(table, exp.Unnest) and len(table.expressions) == 1
    call: exp.Expr = table.expressions[0] if is_unnest else table.this
    is_series = get_function_name(call) in ("range", "generate_series")
    return call if is_series and call.find(exp.Column) else None


def _bind_series_join(block: QueryBlock, join: exp.Join, series: exp.Expr) -> None:
    if _get_kind(join) != "inner":
        raise RefusalError("a series whose ends are columns needs an inner or a comma join")
    table, is_member = bind_variable_series(block, series)
    _bind_join(block, name_function_table(table, join.this), join)
    block.add_filter(is_member)


def _get_kind(join: exp.Join) -> str:
    if join.method not in ("", "NATURAL", "ASOF") or join.kind == "STRAIGHT_JOIN":
        raise RefusalError("rows have no positions; join with ON")
    if join.kind in ("SEMI", "ANTI") and join.side not in ("", "LEFT"):
        raise RefusalError("swap the two tables")
    return join.kind.lower() if join.kind in ("SEMI", "ANTI") else join.side.lower() or "inner"


def _bind_join(block: QueryBlock, right: BoundQuery, join: exp.Join, kind: str = "") -> None:
    kind = kind or _get_kind(join)
    if {block.level, right.level} == {"patient", "cells"}:
        raise RefusalError(CELLS_WITH_ROWS)
    qualifiers = {item.qualifier for item in block.fields}
    if right.fields[0].qualifier in qualifiers:
        raise RefusalError("two tables have the same name; give each its own alias")
    if block.outer_conditions and kind == "right":
        raise RefusalError("move the conditions on the outer query from ON to WHERE")
    left = BoundQuery(block.relation, block.level, tuple(block.fields))
    if kind == "left":
        right = _project_constants(right, block.environment)
    elif kind == "right":
        left = _project_constants(left, block.environment)
    # `kept` has the rows that an outer join keeps. A constant table must be the other side.
    kept, other = (right, left) if kind == "right" else (left, right)
    if (kept.level, other.level) == ("constant", "patient"):
        if kind != "inner" or join.method == "ASOF":
            raise RefusalError(
                "whether a constant row has a match depends on all patients; use an inner join, "
                "since the result has a row for every group key anyway, and in an ASOF join put "
                "patients' rows first"
            )
        kept, other = other, kept
    other_relation, is_present = other.relation, None
    if (kept.level, other.level) == ("patient", "constant"):
        other_relation, is_present = flatten_constant_table(block.compilation, other.relation)
    is_between_patients = left.level == right.level == "patient"
    if right.level == "patient":
        block.links.add_source(right.relation, right.is_correlated)
    block.level = kept.level if kept.level != "constant" else other.level
    is_inlined = kind == "inner" and other_relation == SINGLE_ROW
    block.relation = (
        kept.relation if is_inlined else Join("inner", kept.relation, other_relation, is_present)
    )
    pairs, outer_names = block.relation, block.links.outer_names
    condition = _bind_join_condition(block, join, kind, left.fields, right.fields)
    if kind == "inner" and join.method != "ASOF":
        block.add_filter(condition)
        return
    if block.relation is not pairs or not outer_names.isdisjoint(get_column_names(condition)):
        raise RefusalError("move the subquery or the outer column out of ON, into a CTE or WHERE")
    if kind in ("inner", "semi"):
        block.links.add_condition(condition)
    elif kind == "right":
        block.links.add_right_join(condition, right.is_correlated)
    elif right.level == "patient":
        block.links.add_left_join(condition, right.is_correlated)
    if is_between_patients and not block.links.is_last_source_linked:
        raise RefusalError(_UNLINKED_JOIN.format(unit=block.compilation.schema.privacy_unit))
    plan_kind: Any = "left" if kind == "right" else kind
    joined = Join(
        plan_kind, kept.relation, other_relation, build.make_condition(is_present, condition)
    )
    block.relation = joined
    if join.method == "ASOF":
        _keep_nearest_match(block, joined, kind)
    elif kind in ("semi", "anti"):
        block.fields = list(left.fields)


def _project_constants(query: BoundQuery, environment: Environment) -> BoundQuery:
    """Return `query` with every field as a column, so that an outer join can make it NULL."""
    block = open_block(query, environment)
    fields = block.project_fields(query.fields, keeps_constants=False)
    return replace(query, relation=block.relation, fields=fields)


def _bind_join_condition(
    block: QueryBlock, join: exp.Join, kind: str, left: tuple[Field, ...], right: tuple[Field, ...]
) -> Expression:
    """Give `block` the fields of both sides, and return the condition of ON or USING."""
    names = [item.name.lower() for item in join.args.get("using") or ()]
    if join.method == "NATURAL":
        right_names = {item.name.lower() for item in right}
        names = [item.name.lower() for item in left if not item.is_hidden]
        names = [name for name in names if name in right_names]
    tests = []
    for index, name in enumerate(names):
        sides = []
        for fields in (left, right):
            block.fields = list(fields)
            if (item := block.find_field(name)) is None:
                raise RefusalError(f"both tables need a column {name}")
            sides.append(item.expression)
        is_nearest = join.method == "ASOF" and index == len(names) - 1
        tests.append(build.make_comparison("greater_equal" if is_nearest else "equal", *sides))

    def hide_shared(fields: tuple[Field, ...]) -> tuple[Field, ...]:
        return tuple(
            replace(item, is_hidden=True) if item.name.lower() in names else item for item in fields
        )

    block.fields = [*hide_shared(left), *right] if kind == "right" else [*left, *hide_shared(right)]
    if join.args.get("on"):
        tests.append(block.bind_final(join.args["on"]))
    return build.make_and(*tests)


def _keep_nearest_match(block: QueryBlock, join: Join, kind: str) -> None:
    """Replace `join` by an ASOF join, in which each left row takes its nearest match."""
    right_names = get_output_names(join.right)
    inequalities = [
        part
        for part in build.split_connective("and", join.condition)
        if isinstance(part, Operation) and part.operator.startswith(("less", "greater"))
    ]
    if len(inequalities) != 1 or kind not in ("inner", "left"):
        raise RefusalError("write ASOF JOIN or ASOF LEFT JOIN, with exactly one inequality")
    first, second = inequalities[0].arguments
    is_right_first = not right_names.isdisjoint(get_column_names(first))
    is_right_smaller = inequalities[0].operator.startswith("less") == is_right_first
    order_by = (SortKey(first if is_right_first else second, descending=is_right_smaller),)
    lowering = AggregateLowering(block, None)
    for index, item in enumerate(block.fields):
        if not right_names.isdisjoint(get_column_names(item.expression)):
            nearest = lowering.add_aggregate("first", item.expression, order_by=order_by)
            block.fields[index] = replace(item, expression=nearest)
    has_match = lowering.add_existence_test()
    aggregates = tuple(lowering.aggregates)
    block.relation = Join("aggregate", join.left, join.right, join.condition, None, aggregates)
    block.links.extend_source(block.relation)
    if kind == "inner":
        block.add_filter(has_match)


def _bind_full_join(block: QueryBlock, copy: QueryBlock, join: exp.Join) -> QueryBlock:
    """Return the left join of `block`, and the unmatched right rows of the join of its `copy`."""
    right = bind_table(block, join.this)
    if (block.level == "patient") != (right.level == "patient") or join.method == "ASOF":
        raise RefusalError("a full join needs patients' rows on both sides or on neither; use LEFT")
    if block.outer_conditions or not block.links.is_connected:
        raise RefusalError("move the tables before the full join into a CTE")
    left_count = len(block.fields)
    _bind_join(block, right, join, "left")
    _bind_join(copy, bind_table(copy, join.this), join, "right")
    assert isinstance(copy.relation, Join)
    unmatched = Join("anti", copy.relation.left, copy.relation.right, copy.relation.condition)
    matched_values = [item.expression for item in block.fields]
    unmatched_values = [
        item.expression if index >= left_count else Constant(None, item.expression.type)
        for index, item in enumerate(copy.fields)
    ]
    fields = list(block.fields)
    # A column of USING is the left table's where there is a left row, and otherwise the right's.
    for index, item in enumerate(block.fields[left_count:], left_count):
        if item.is_hidden and (shared := block.find_field(item.name)):
            fields[block.fields.index(shared)] = replace(shared, is_hidden=True)
            fields.append(Field(shared.name, shared.expression))
            values = build.unify_types([shared.expression, unmatched_values[index]])
            matched_values.append(values[0])
            unmatched_values.append(values[1])
    # Only the branches can show that COALESCE(a.patient_id, b.patient_id) is never NULL.
    for first, second in _pair_patient_keys(block, left_count):
        names = block.fields[first].get_source_names() | block.fields[second].get_source_names()
        fields.append(Field("", matched_values[first], is_hidden=True, merged_names=names))
        key = matched_values[first]
        if block.is_nullable(key):
            key = build.make_variadic("coalesce", key, matched_values[second])
        matched_values.append(key)
        unmatched_values.append(unmatched_values[second])
    columns: list[Column] = [
        block.compilation.create_column(item.name, value.type)
        for item, value in zip(fields, matched_values, strict=True)
    ]
    block.compilation.full_join_columns.update(columns)
    assert isinstance(block.relation, Join)
    equated_names = _find_equated_names(block.relation)
    block.compilation.equated_columns.update(
        column
        for column, value in zip(columns, matched_values, strict=True)
        if get_column_names(value) <= equated_names
    )
    sources = (tuple(matched_values), tuple(unmatched_values))
    union: Relation = UnionAll((block.relation, unmatched), tuple(columns), sources)
    fields = [
        replace(item, expression=column) for item, column in zip(fields, columns, strict=True)
    ]
    if block.links.is_correlated != copy.links.is_correlated:
        raise RefusalError("it reads other patients' rows; match both tables with the outer row")
    query = BoundQuery(union, block.level, tuple(fields), block.links.is_correlated)
    return open_block(query, block.environment)


def _find_equated_names(join: Join) -> set[str]:
    """Return the columns that a conjunct of `join` equates across its sides, without arithmetic."""
    names: set[str] = set()
    sides = get_output_names(join.left), get_output_names(join.right)
    for test in build.split_connective("and", join.condition):
        is_plain = all(
            isinstance(node, Column | Constant)
            or (isinstance(node, Operation) and node.operator in _EQUALITY_OPERATORS)
            for node in list_distinct_nodes(test)
        )
        if is_plain and all(side & get_column_names(test) for side in sides):
            names |= get_column_names(test)
    return names


def _pair_patient_keys(block: QueryBlock, left_count: int) -> list[tuple[int, int]]:
    """Return the indexes of each left and right field that hold the privacy unit."""
    unit_type = block.compilation.patient_type
    indexes = [i for i, item in enumerate(block.fields) if item.expression.type == unit_type]
    pairs = itertools.product(indexes, indexes)
    return [pair for pair in pairs if pair[0] < left_count <= pair[1]][:_MAX_MERGED_KEYS]


def _bind_lateral_join(block: QueryBlock, join: exp.Join) -> None:
    kind, lateral = _get_kind(join), join.this
    is_simple = kind in ("inner", "left") and not join.method and not join.args.get("using")
    if not is_simple or not isinstance(lateral.this, exp.Subquery) or not block.links.is_connected:
        raise RefusalError("write [LEFT] JOIN LATERAL (SELECT ...) ON ..., after joins with ON")
    subquery = block.compilation.binders.bind_subquery(block, lateral.this)
    fields = apply_alias(subquery.fields, lateral if lateral.alias else lateral.this)
    block.fields += fields
    start, saved_relation = len(block.fields) - len(fields), block.relation
    on_condition = block.bind_final(join.args["on"]) if join.args.get("on") else None
    if block.relation is not saved_relation:
        raise RefusalError("move the subquery out of ON, into a CTE or WHERE")
    is_matched = subquery.join_rows(kind, on_condition)
    if kind == "inner":
        block.add_filter(is_matched)
    else:
        fields = tuple(
            replace(item, expression=build.make_case(is_matched, item.expression))
            for item in fields
        )
    block.fields[start:] = block.project_fields(fields, keeps_constants=True)
    block.links.extend_source(block.relation)
