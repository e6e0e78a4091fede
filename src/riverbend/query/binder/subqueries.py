"""Decorrelates subqueries into joins with the outer query's rows."""

from collections.abc import Callable, Sequence
from dataclasses import dataclass, replace
from typing import Any

from sqlglot import exp

from riverbend.model.expressions import (
    BOOLEAN,
    Constant,
    Expression,
    Operation,
    get_column_names,
)
from riverbend.model.relations import (
    Aggregate,
    Definition,
    Join,
    Project,
    Relation,
    SortKey,
)
from riverbend.query import builders as build
from riverbend.query.binder.aggregates import AggregateLowering
from riverbend.query.binder.constant_tables import (
    flatten_constant_table,
    list_constant_rows,
)
from riverbend.query.binder.grouping import (
    SelectItem,
    find_select_aggregates,
    lower_calls,
    replace_rows,
)
from riverbend.query.binder.joins import CELLS_WITH_ROWS, bind_rows
from riverbend.query.binder.scopes import SINGLE_ROW, Environment, Field, QueryBlock, open_block
from riverbend.query.binder.selects import bind_fields, bind_having, bind_order_by, get_limit
from riverbend.query.refusals import RefusalError, locate_refusals
from riverbend.query.syntax.parsing import walk_outside_subqueries


@dataclass
class Subquery:
    """A subquery of `outer`. Its `fields` and `condition` may read the outer row.

    If `inner` is given, the subquery's rows are those of `inner` that satisfy `condition`.
    Otherwise it has one row where `condition` is TRUE, and reads only the columns of `outer`.
    """

    outer: QueryBlock
    inner: QueryBlock | None
    fields: tuple[Field, ...]
    condition: Expression

    def add_join(
        self,
        kind: Any,
        test: Expression | None = None,
        link: Expression | None = None,
        **options: Any,
    ) -> None:
        """Join `outer` with the rows that pass `test`. `link` may tie them to the same patient."""
        outer, inner = self.outer, self.inner
        assert inner is not None
        relation: Relation = inner.relation
        is_present = None
        if inner.level == "patient":
            self._check_link(inner, link or test)
        elif outer.level == "patient":
            if inner.level == "cells":
                raise RefusalError(CELLS_WITH_ROWS)
            relation, is_present = flatten_constant_table(outer.compilation, relation)
        elif inner.level == "cells":
            outer.level = "cells"
        if not outer.links.outer_names.isdisjoint(get_column_names(test, link)):
            raise RefusalError("it reads a column from two queries up; move the test one level up")
        condition = build.make_condition(self.condition, is_present, test)
        outer.relation = Join(kind, outer.relation, relation, condition, **options)

    def _check_link(self, inner: QueryBlock, link: Expression | None) -> None:
        unit = inner.compilation.schema.privacy_unit
        if self.outer.level != "patient":
            raise RefusalError(
                "a subquery on patients' rows needs an outer row of one patient; join the two "
                "tables and aggregate with GROUP BY instead"
            )
        if link is not None:
            own_names = get_column_names(*(item.expression for item in self.fields))
            inner.links.outer_names |= get_column_names(link) - own_names
            inner.links.add_condition(link)
        if not inner.links.is_correlated:
            raise RefusalError(
                f"it compares a row with other patients' rows; add WHERE inner.{unit} = "
                f"outer.{unit}, or write {unit} IN (SELECT {unit} ...)"
            )

    def take_first_row(self, order_by: tuple[SortKey, ...]) -> "Subquery":
        """Return the subquery that has only the first row."""
        assert self.inner is not None
        lowering = AggregateLowering(self.inner, None)
        fields = tuple(
            replace(
                item, expression=lowering.add_aggregate("first", item.expression, order_by=order_by)
            )
            for item in self.fields
        )
        has_row = lowering.add_existence_test()
        self.add_join("aggregate", aggregates=tuple(lowering.aggregates))
        return Subquery(self.outer, None, fields, has_row)

    def join_rows(self, kind: str, condition: Expression | None) -> Expression:
        """Join as LATERAL does, and return whether an output row has a row of the subquery."""
        if self.inner is None:
            return build.make_and(self.condition, condition)
        marker = self.outer.compilation.create_column("is_matched", BOOLEAN)
        self.inner.relation = Project(self.inner.relation, (Definition(marker, build.TRUE),))
        self.add_join(kind, condition)
        return marker


def bind_subquery(outer: QueryBlock, node: exp.Expr) -> Subquery:
    """Bind the subquery `node` of `outer`."""
    environment = replace(outer.environment, outer=outer, reads_outer_rows=True)
    select = node
    while isinstance(select, exp.Subquery) and not any(
        map(select.args.get, ("order", "limit", "offset", "with_"))
    ):
        select = select.this
    if _has_simple_shape(select, outer.compilation.schema.privacy_unit, node):
        outer.compilation.count_source()
        with locate_refusals(select):
            subquery = _bind_simple_subquery(outer, select, environment)
        if subquery is not None:
            return subquery
    environment = replace(environment, reads_outer_rows=False)
    query = outer.compilation.binders.bind_query(select, environment)
    return Subquery(
        outer, open_block(query, Environment(outer.compilation)), query.fields, build.TRUE
    )


def _has_simple_shape(select: exp.Expr, privacy_unit: str, node: exp.Expr) -> bool:
    """Return whether conditions on the outer row can be applied after the subquery's FROM."""
    if (
        not isinstance(select, exp.Select)
        or select.args.get("qualify")
        or select.args.get("offset")
    ):
        return False
    group, distinct, limit = (
        select.args.get("group"),
        select.args.get("distinct"),
        get_limit(select),
    )
    if distinct and (distinct.args.get("on") or isinstance(node.parent, exp.Lateral)):
        return False
    keys = (
        [key.name.lower() for key in group.expressions if isinstance(key, exp.Column)]
        if group
        else []
    )
    if group and (keys != [privacy_unit] or len(group.expressions) > 1):
        return False
    roots = [*select.expressions, *filter(None, [select.args.get("order")])]
    parts = [part for root in roots for part in walk_outside_subqueries(root)]
    if any(isinstance(part, exp.Window) for part in parts):
        return False
    return limit is None or limit == exp.Literal.number(1)


def _bind_simple_subquery(
    outer: QueryBlock, select: exp.Expr, environment: Environment
) -> Subquery | None:
    """Return the subquery, or None if it is uncorrelated and is better bound as a whole."""
    inner, items = bind_rows(select, environment)
    calls, has_limit = find_select_aggregates(select), get_limit(select) is not None
    is_grouped = bool(calls or select.args.get("group") or select.args.get("having"))
    if (
        (is_grouped or has_limit)
        and not inner.has_outer_reference
        and not inner.links.is_correlated
    ):
        return None
    subquery = Subquery(outer, inner, (), build.make_and(*inner.outer_conditions))
    if is_grouped:
        return _aggregate_subquery(subquery, select, items)
    subquery.fields = bind_fields(inner, items)
    if inner.relation == SINGLE_ROW:
        return replace(subquery, inner=None)
    if has_limit:
        order_by = bind_order_by(inner, select, items, subquery.fields)
        return subquery.take_first_row(order_by or inner.order_by)
    return subquery


def _aggregate_subquery(
    subquery: Subquery, select: exp.Expr, items: Sequence[SelectItem]
) -> Subquery:
    outer, inner = subquery.outer, subquery.inner
    assert inner is not None
    lowering = AggregateLowering(inner, None)
    results = lower_calls(inner, lowering, find_select_aggregates(select))
    has_row: Expression = build.TRUE
    key_outputs: dict[Expression, Expression] = {}
    if group := select.args.get("group"):
        key = inner.bind(group.expressions[0])
        inner.require_per_patient([key], "group by {unit}")
        key_outputs[key] = Constant(0, key.type)
        has_row = lowering.add_existence_test()
    aggregates: tuple[Aggregate, ...] = tuple(lowering.aggregates)
    subquery.add_join("aggregate", aggregates=aggregates)
    # What follows the aggregation is computed on the outer rows.
    replace_rows(inner, outer.relation, key_outputs, results)
    inner.level, inner.links.outer_names = outer.level, set()
    condition = build.make_and(has_row, bind_having(inner, select))
    fields = bind_fields(inner, items)
    outer.relation = inner.relation
    return Subquery(outer, None, fields, condition)


def is_in_filter(node: exp.Expr) -> bool:
    """Return whether NULL and FALSE have the same effect as the value of the condition `node`."""
    while isinstance(node.parent, exp.And | exp.Or | exp.Paren):
        node = node.parent
    is_when = isinstance(node.parent, exp.If) and node.arg_key == "this"
    is_searched = is_when and node.parent is not None and not _is_simple_case(node.parent.parent)
    return is_searched or isinstance(node.parent, exp.Where | exp.Having | exp.Qualify | exp.Join)


def _is_simple_case(node: exp.Expr | None) -> bool:
    return isinstance(node, exp.Case) and node.this is not None


def bind_exists(block: QueryBlock, node: exp.Expr) -> Expression:
    """Return the value of EXISTS."""
    subquery = bind_subquery(block, node)
    if subquery.inner is None:
        return build.make_is_true(subquery.condition)
    return _add_mark_join(subquery, None)


def _add_mark_join(subquery: Subquery, test: Expression | None) -> Expression:
    mark = subquery.outer.compilation.create_column("has_match", BOOLEAN)
    subquery.add_join("mark", test, mark=mark)
    return mark


def bind_scalar_subquery(block: QueryBlock, node: exp.Expr) -> Expression:
    """Return the value of a subquery that provably has at most one row."""
    subquery = bind_subquery(block, node)
    if len(subquery.fields) != 1:
        raise RefusalError("a subquery that stands for a value must select one column")
    if subquery.fields[0].expression.type == block.compilation.patient_type:
        raise RefusalError("it can only be the outer row's patient; test it with EXISTS")
    if (inner := subquery.inner) is not None:
        row_count = block.compilation.cardinalities.count_matches(
            inner.relation, subquery.condition
        )
        subquery = subquery.take_first_row(())
        if row_count > 1:
            raise RefusalError(
                "it may return several rows, which would be an error that depends on the data; "
                "use an aggregate such as MIN, or ORDER BY ... LIMIT 1"
            )
        return subquery.fields[0].expression
    return build.make_case(subquery.condition, subquery.fields[0].expression)


def bind_any_subquery(
    block: QueryBlock,
    node: exp.Expr,
    compare: Callable[[Sequence[Expression]], Expression],
    is_null_false: bool,
) -> Expression:
    """Return whether `compare` holds for any row of the subquery, in three-valued logic.

    If `is_null_false`, the result may be FALSE instead of NULL.
    """
    subquery = bind_subquery(block, node)
    inner, values = subquery.inner, [item.expression for item in subquery.fields]
    test = block.apply_keys(compare(values))
    if inner is None:
        return build.make_and(build.make_is_true(subquery.condition), test)
    if inner.level == "constant" and block.level == "patient":
        return _test_constant_rows(subquery, inner, test)
    pairs = Join("inner", block.relation, inner.relation, subquery.condition)
    tests = build.split_connective("and", test)
    inference = block.compilation.inference
    nullable = [part for part in tests if inference.infer_domain(part, pairs).is_nullable]
    if is_null_false or not nullable:
        return _add_mark_join(subquery, test)
    link = build.make_condition(*(part for part in tests if part not in nullable))
    is_keyed = any(_is_identifier_test(part) for part in nullable)
    if inner.level == "patient" and is_keyed and not inner.links.is_correlated:
        raise RefusalError(
            "an identifier here may be NULL, and one patient's NULL would change the result for "
            "all others; use EXISTS or NOT EXISTS"
        )
    lowering = AggregateLowering(inner, None)
    has_match, is_unknown = map(lowering.add_existence_test, (test, build.make_is_null(test)))
    subquery.add_join("aggregate", link, test, aggregates=tuple(lowering.aggregates))
    return build.make_case(has_match, build.TRUE, is_unknown, build.NULL, build.FALSE)


def _is_identifier_test(test: Expression) -> bool:
    return isinstance(test, Operation) and test.arguments[0].type.kind == "identifier"


def _test_constant_rows(subquery: Subquery, inner: QueryBlock, test: Expression) -> Expression:
    """Return whether `test` holds for any row of a constant table, as IN where possible."""
    alternatives: list[Expression] = []
    options: dict[Expression, list[Expression]] = {}
    for row in list_constant_rows(inner.compilation, inner.relation):
        is_present = build.make_and(row.condition, subquery.condition)
        is_present = build.substitute_expressions(is_present, row.values)
        row_test = build.substitute_expressions(test, row.values)
        if (
            is_present == build.TRUE
            and isinstance(row_test, Operation)
            and row_test.operator == "equal"
        ):
            options.setdefault(row_test.arguments[0], []).append(row_test.arguments[1])
        else:
            alternatives.append(build.make_and(build.make_is_true(is_present), row_test))
    memberships = (build.make_in(value, items) for value, items in options.items())
    return build.make_connective("or", [*memberships, *alternatives])
