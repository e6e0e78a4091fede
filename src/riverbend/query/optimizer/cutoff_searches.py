"""Turns the cut-off tests of a join's pairs into searches, so that no test reads every pair.

A patient has a pair outside the bounds of `b.x - a.x` if a semi join with `b.x > a.x + high`, or
one with `b.x < a.x + low`, has a row. The kernels then list only the pairs that the bound keeps.
"""

import itertools
import math

from msgspec.structs import replace

from riverbend.model.expressions import (
    COMPARISON_OPERATORS,
    Constant,
    Expression,
    Operation,
    get_column_names,
)
from riverbend.model.relations import Join, Project, get_output_names
from riverbend.query import builders as build
from riverbend.query.analysis.inference import DomainInference
from riverbend.query.analysis.join_search import is_searched, list_cutoff_searches
from riverbend.query.analysis.overflow import EXACT_KINDS
from riverbend.query.optimizer.shared_expressions import MAX_REPEATED_NODES, count_nodes
from riverbend.query.plan import Aggregation, CutoffTest

# Each search adds to the plan's padding, which has to stay well below that of listed pairs.
_MAX_SEARCH_COUNT = 8
# The sum of two such terms cannot overflow.
_MAX_TERM = 2**61


def add_cutoff_searches(aggregation: Aggregation, inference: DomainInference) -> Aggregation:
    """Return `aggregation` with CutoffTest.search_conditions, if that gives it a bounded join."""
    projects, join = [], aggregation.input
    while isinstance(join, Project):
        projects.append(join)
        join = join.input
    if not isinstance(join, Join):
        return aggregation

    def rewrite_test(test: CutoffTest) -> CutoffTest:
        if (condition := test.condition) is None:
            return test
        for project in projects:
            definitions: dict[Expression, Expression] = {
                item.output: item.expression for item in project.definitions
            }
            condition = build.substitute_expressions(condition, definitions)
            if count_nodes(condition) > MAX_REPEATED_NODES:
                return test
        return replace(test, search_conditions=_list_alternatives(condition, join, inference))

    samples = tuple(
        replace(sample, cutoff_tests=tuple(map(rewrite_test, sample.cutoff_tests)))
        for sample in aggregation.samples
    )
    rewritten = replace(aggregation, samples=samples)
    searches = list_cutoff_searches(rewritten)
    is_useful = 0 < len(searches) <= _MAX_SEARCH_COUNT and all(map(is_searched, searches))
    return rewritten if is_useful else aggregation


def _list_alternatives(
    condition: Expression, join: Join, inference: DomainInference
) -> tuple[Expression, ...]:
    """Return conjunctions of which one is TRUE wherever `condition` is, or () if too many."""
    factors = [
        [_isolate_term(item, join, inference) for item in build.split_connective("or", part)]
        if _reads_both_sides(part, join)
        else [part]
        for part in build.split_connective("and", condition)
    ]
    if math.prod(map(len, factors)) > _MAX_SEARCH_COUNT:
        return ()
    return tuple(itertools.starmap(build.make_and, itertools.product(*factors)))


def _isolate_term(test: Expression, join: Join, inference: DomainInference) -> Expression:
    """Return `x - y < c` as `x < y + c`, and `x + y < c` as `x < c - y`, if nothing overflows."""
    match test:
        case Operation(operator, (Operation("add" | "subtract", (x, y)) as total, Constant() as c)):
            types = {(item.type.kind, item.type.scale) for item in (x, y, total, c)}
            is_exact = len(types) == 1 and total.type.kind in EXACT_KINDS
            if operator in COMPARISON_OPERATORS and is_exact and _reads_both_sides(total, join):
                domains = (inference.infer_domain(item, join) for item in (x, y, c))
                if all(d.is_bounded and max(-d.low, d.high) <= _MAX_TERM for d in domains):
                    limit = Operation("add", (y, c), total.type)
                    if total.operator == "add":
                        limit = Operation("subtract", (c, y), total.type)
                    return replace(test, arguments=(x, limit))
    return test


def _reads_both_sides(expression: Expression, join: Join) -> bool:
    names, right_names = get_column_names(expression), get_output_names(join.right)
    return bool(names & right_names and names - right_names)
