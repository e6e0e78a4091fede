"""Finds the ranges whose ends a run's parameters can reverse, so that no row passes."""

import collections
import itertools
from collections.abc import Iterator, Mapping
from typing import NamedTuple

from riverbend.model.expressions import (
    Constant,
    Expression,
    Operation,
    Parameter,
    get_column_names,
    list_distinct_nodes,
)
from riverbend.model.parameter_ranges import ParameterRange
from riverbend.model.relations import (
    Filter,
    Group,
    Join,
    Relation,
    UnionAll,
    get_inputs,
    walk_relation,
)
from riverbend.model.scalars import parse_scalar
from riverbend.model.statistic import ParameterDomain
from riverbend.query.analysis.unmatched_conditions import has_switch
from riverbend.query.builders import (
    is_operation,
    make_add,
    make_constant,
    split_connective,
    substitute_expressions,
)
from riverbend.query.plan import Plan
from riverbend.query.render.evaluation import evaluate_constants
from riverbend.query.rewriting import list_expressions

_MAX_CORNER_COUNT = 64
_SHIFTS = ("add", "subtract", "add_months")


class _Limit(NamedTuple):
    """subject is above, or else below, base shifted as value is shifted from 0."""

    subject: Expression
    base: Expression | None
    value: Expression
    is_lower: bool
    is_strict: bool


def list_parameter_ranges(
    plan: Plan, domains: Mapping[str, ParameterDomain]
) -> tuple[ParameterRange, ...]:
    """Return the ranges that some values of the parameters in domains leave empty.

    A range that every row must meet may have a constant end. Any other can be empty on purpose, as
    a band between two cut points is, so each of its parameters must be only that end of ranges.
    """
    required_ranges, conjunctions = [], []
    for aggregation in plan.aggregations if domains else ():
        tests = list(_list_required_tests(aggregation.input))
        required_ranges.append(list(itertools.starmap(_make_range, _pair_limits(tests))))
        for root in list_expressions((aggregation, *_walk_included_rows(aggregation.input))):
            conjunctions += _list_conjunctions(root)
    ranges = [
        item
        for item in itertools.chain(*required_ranges[:1])
        if all(item in items for items in required_ranges)
    ]
    cell_tests = list(_list_cell_tests(plan.release.output))
    ranges += itertools.starmap(_make_range, _pair_limits(cell_tests))
    roles = collections.defaultdict[str, set[bool]](set)
    for limit in (item for tests in conjunctions for test in tests for item in _list_limits(test)):
        for name in _list_parameter_names(limit.value):
            roles[name].add(limit.is_lower)
    for low, high in (pair for tests in conjunctions for pair in _pair_limits(tests)):
        ends = [_list_parameter_names(low.value), _list_parameter_names(high.value)]
        if all(ends) and all(len(roles[name]) == 1 for names in ends for name in names):
            # Equal ends are the usual way to switch such a range off.
            ranges.append(ParameterRange(low.value, high.value, is_strict=False))
    return tuple(item for item in dict.fromkeys(ranges) if _can_be_empty(item, domains))


def _list_required_tests(node: Relation) -> Iterator[Expression]:
    """Yield the conditions without whose rows node has none."""
    is_optional = isinstance(node, Join) and node.kind not in ("inner", "semi")
    if isinstance(node, Filter | Join) and not is_optional:
        yield from split_connective("and", node.condition)
    for child in () if isinstance(node, UnionAll) else get_inputs(node)[: 2 - is_optional]:
        yield from _list_required_tests(child)


def _list_cell_tests(node: Relation, is_joined: bool = False) -> Iterator[Expression]:
    """Yield the filters of an output plan without whose rows its result has no value."""
    if isinstance(node, Filter):
        yield from split_connective("and", node.condition)
    # A total has a row even if its input has none.
    if isinstance(node, UnionAll) or (is_joined and isinstance(node, Group) and not node.keys):
        return
    is_join = isinstance(node, Join)
    for child in get_inputs(node)[:1]:
        yield from _list_cell_tests(child, is_joined or is_join)


def _walk_included_rows(root: Relation) -> list[Relation]:
    """Return the relations of root, without the joins that exclude rows and their right inputs."""
    nodes = list(walk_relation(root))
    expressions = list_distinct_nodes(*list_expressions(tuple(nodes)))
    negated_names = get_column_names(*(item for item in expressions if is_operation(item, "not")))
    excluded_ids = {
        id(item)
        for node in nodes
        if isinstance(node, Join)
        and (node.kind == "anti" or (node.mark is not None and node.mark.name in negated_names))
        for item in (node, *walk_relation(node.right))
    }
    return [node for node in nodes if id(node) not in excluded_ids]


def _list_conjunctions(root: Expression) -> list[list[Expression]]:
    """Return the conjuncts of each condition in root, unless parameters alone can skip it."""
    parts = [part for part in split_connective("and", root) if not has_switch(part)]
    nodes = list_distinct_nodes(*parts)
    # An empty range is the usual way to exclude nothing.
    excluded = set(list_distinct_nodes(*(node for node in nodes if is_operation(node, "not"))))
    return [parts, *(split_connective("and", node) for node in nodes if node not in excluded)]


def _list_limits(test: Expression) -> Iterator[_Limit]:
    if not isinstance(test, Operation):
        return
    operator = test.operator.removesuffix("_equal")
    if operator not in ("less", "greater"):
        return
    is_strict, (first, second) = operator == test.operator, test.arguments
    for subject, value, is_lower in (
        (first, second, operator == "greater"),
        (second, first, operator == "less"),
    ):
        base = value
        while isinstance(base, Operation) and base.operator in _SHIFTS:
            if get_column_names(base.arguments[1]):
                break
            base = base.arguments[0]
        if not get_column_names(value):
            yield _Limit(subject, None, value, is_lower, is_strict)
        elif get_column_names(subject) and base.type.kind not in ("text", "identifier", "boolean"):
            shift = substitute_expressions(value, {base: Constant(0, base.type)})
            yield _Limit(subject, base, shift, is_lower, is_strict)


def _pair_limits(tests: list[Expression]) -> Iterator[tuple[_Limit, _Limit]]:
    limits = [limit for test in tests for limit in _list_limits(test)]
    for low, high in itertools.product(limits, repeat=2):
        if low[:2] == high[:2] and low.is_lower and not high.is_lower:
            yield low, high


def _make_range(low: _Limit, high: _Limit) -> ParameterRange:
    start = low.value
    if low.is_strict and high.is_strict and low.subject.type.kind in ("integer", "date"):
        # No whole number lies between adjacent ones.
        start = make_add(start, make_constant(1))
    return ParameterRange(start, high.value, low.is_strict or high.is_strict)


def _list_parameter_names(expression: Expression) -> list[str]:
    return [node.name for node in list_distinct_nodes(expression) if isinstance(node, Parameter)]


def _can_be_empty(item: ParameterRange, domains: Mapping[str, ParameterDomain]) -> bool:
    """Try the least and the greatest value of each parameter."""
    names = item.parameter_names
    if not names or not all(name in domains and not domains[name].is_list for name in names):
        return False
    if 2 ** len(names) > _MAX_CORNER_COUNT:
        return True
    ends = []
    for name in names:
        texts = domains[name].values or (domains[name].minimum, domains[name].maximum)
        values = sorted(parse_scalar(domains[name].type, text, name) for text in texts)
        ends.append((values[0], values[-1]))
    corners = (dict(zip(names, corner, strict=True)) for corner in itertools.product(*ends))
    return any(item.is_empty(*evaluate_constants([item.low, item.high], c)) for c in corners)
