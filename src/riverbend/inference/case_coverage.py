"""Decides whether the branches of a CASE without ELSE cover every time from 0 on."""

import itertools
import math
import operator
from collections.abc import Callable, Mapping
from typing import Any

import numpy as np
from sqlglot import exp

from riverbend.inference.periods import Array
from riverbend.query.analysis.domains import Domain
from riverbend.query.syntax.parsing import unwrap_parentheses

_MAX_ASSIGNMENT_COUNT = 10_000
_OPERATORS: dict[type[exp.Expr], Callable[[Array, float], Any]] = {
    exp.LT: operator.lt,
    exp.LTE: operator.le,
    exp.GT: operator.gt,
    exp.GTE: operator.ge,
    exp.EQ: operator.eq,
    exp.NEQ: operator.ne,
}
# Evaluates a condition for each assignment, given the values for the text of each variable.
_Condition = Callable[[Mapping[str, Array]], Any]
# By its text, each variable and the numbers that it is compared with.
_Thresholds = dict[str, tuple[exp.Expr, set[float]]]


def is_exhaustive(
    case: exp.Case, infer_domain: Callable[[exp.Expr], Domain] = lambda _: Domain()
) -> bool:
    """Return whether some WHEN holds for all operands that are neither NULL nor negative."""
    thresholds: _Thresholds = {}
    tests = (case.this.eq(item.this) if case.this else item.this for item in case.args["ifs"])
    conditions = [_compile_condition(test, thresholds) for test in tests]
    samples = [_list_samples(sorted(items), infer_domain(n)) for n, items in thresholds.values()]
    if math.prod(map(len, samples)) > _MAX_ASSIGNMENT_COUNT:
        return False
    assignments = np.reshape(list(itertools.product(*samples)), (-1, len(samples)))
    values = dict(zip(thresholds, assignments.T, strict=True))
    return bool(np.any([condition(values) for condition in conditions], 0).all())


def _list_samples(thresholds: list[float], domain: Domain) -> list[float]:
    """Return a value of domain at, between and above the ascending thresholds, where it has one."""
    limits = sorted(
        {*thresholds, *(end for end in (domain.low, domain.high) if math.isfinite(end))}
    )
    samples = [*limits, *((low + high) / 2 for low, high in itertools.pairwise(limits))]
    samples.append(limits[-1] + 1)
    if domain.is_integral:
        samples = list({convert(item) for item in samples for convert in (math.floor, math.ceil)})
    return [item for item in samples if max(domain.low, 0) <= item <= domain.high]


def _compile_condition(node: exp.Expr, thresholds: _Thresholds) -> _Condition:
    """Return node as a function, and add the numbers that it compares each variable with."""
    node = unwrap_parentheses(node)
    if isinstance(node, exp.Between):
        low, high = node.args["low"], node.args["high"]
        node = exp.and_(node.this >= low, node.this <= high)
    if isinstance(node, exp.And | exp.Or | exp.Not):
        parts = [_compile_condition(item, thresholds) for item in node.iter_expressions()]
        combine = np.any if isinstance(node, exp.Or) else np.all
        is_negated = isinstance(node, exp.Not)
        return lambda values: combine([part(values) for part in parts], 0) != is_negated
    # Any other condition is a variable of its own, which is 0 where it is false.
    variable, threshold, compare = node, 0.0, _OPERATORS[exp.NEQ]
    if type(node) in _OPERATORS and node.expression.is_number:
        variable, threshold = unwrap_parentheses(node.this), float(node.expression.to_py())
        compare = _OPERATORS[type(node)]
    name = variable.sql().lower()
    thresholds.setdefault(name, (variable, {0.0}))[1].add(max(threshold, 0))
    return lambda values: compare(values[name], threshold)
