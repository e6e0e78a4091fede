"""Constants, parameters and other expressions that read no column."""

import contextlib
import contextvars
import functools
from collections.abc import Iterator, Mapping, Sequence
from dataclasses import replace
from typing import Any, NamedTuple

from riverbend.engine.compiled.ir.derived import Derived, Dictionary, derive_parameters
from riverbend.engine.compiled.ir.function import UnsupportedPlanError
from riverbend.engine.compiled.ir.inputs import pass_number
from riverbend.engine.compiled.ir.masks import FALSE, TRUE
from riverbend.engine.compiled.ir.values import (
    MAX_DOUBLE,
    MAX_INTEGER,
    Value,
    to_boolean,
    to_value,
)
from riverbend.engine.compiled.scalars.texts import list_distinct_values
from riverbend.model import expressions
from riverbend.model.expressions import (
    MAX_DATE,
    MIN_DATE,
    Call,
    Column,
    Constant,
    Expression,
    Operation,
    Parameter,
    encode_value,
)
from riverbend.model.scalars import parse_scalar
from riverbend.model.statistic import ParameterDomain
from riverbend.query.plan import Plan
from riverbend.query.render.evaluation import evaluate_constants
from riverbend.query.render.expression_sql import Parameters

_TYPE_RANGES: dict[str, tuple[Any, Any]] = {
    "boolean": (0, 1),
    "date": (MIN_DATE, MAX_DATE),
    "double": (-MAX_DOUBLE, MAX_DOUBLE),
}
# The results of these functions count characters, or are code points.
_COUNTING_FUNCTIONS, _MAX_COUNT = ("length", "strpos", "ascii"), 2**31 - 2
_domains = contextvars.ContextVar[Mapping[str, ParameterDomain]]("parameter_domains")
_text_call_seconds = contextvars.ContextVar[float]("text_call_seconds")
get_text_call_seconds = _text_call_seconds.get


@contextlib.contextmanager
def declare_plan(plan: Plan, domains: Mapping[str, ParameterDomain]) -> Iterator[None]:
    """Lower the enclosed expressions of plan for any parameters within domains."""
    if plan.table_bytes is None:
        raise UnsupportedPlanError("its lookup tables could need too much memory")
    token = _domains.set(domains)
    _text_call_seconds.set(plan.text_call_seconds)
    try:
        yield
    finally:
        _domains.reset(token)


class Leaves(NamedTuple):
    """What an expression reads, in the order of first use."""

    columns: tuple[Column, ...]
    parameters: tuple[Parameter, ...]


@functools.lru_cache(4096)
def find_leaves(node: Expression) -> Leaves:
    """Return the columns and the parameters of node."""
    if isinstance(node, Operation | Call):
        parts = list(map(find_leaves, node.arguments))
        columns = dict.fromkeys(item for part in parts for item in part.columns)
        parameters = dict.fromkeys(item for part in parts for item in part.parameters)
        return Leaves(tuple(columns), tuple(parameters))
    if isinstance(node, Parameter) and not node.codes:
        return Leaves((), (node,))
    return Leaves((node,) if isinstance(node, Column) else (), ())


def derive_parameters_of(*nodes: Expression) -> Derived[Parameters]:
    """Return the run's values of the parameters that nodes read."""
    return derive_parameters(item.name for node in nodes for item in find_leaves(node).parameters)


def compute_uniforms(nodes: Sequence[Expression], parameters: Parameters) -> list[Any]:
    """Return the values of nodes, which read no column. A list parameter gives all its items."""
    computed = [node for node in nodes if isinstance(node, Operation | Call)]
    results = iter(evaluate_constants(computed, parameters) if computed else ())
    values: list[expressions.Value] = []
    for node in nodes:
        if isinstance(node, Parameter):
            value = node.codes or parameters[node.name]
            items = value if isinstance(value, tuple) else (value,)
            values += (encode_value(item, node.type) for item in items)
        else:
            values.append(node.value if isinstance(node, Constant) else next(results))
    return values


def derive_uniforms(nodes: Sequence[Expression]) -> Derived[list[Any]]:
    """Return compute_uniforms for the run."""
    return Derived(compute_uniforms, tuple(nodes), derive_parameters_of(*nodes))


def list_declared_values(parameter: Parameter) -> list[Any]:
    """Return the values that parameter can have, or else the two ends of its range."""
    domain = _domains.get()[parameter.name]
    texts = domain.values or (domain.minimum, domain.maximum)
    scalars = (parse_scalar(domain.type, text, parameter.name) for text in texts)
    return [encode_value(scalar, parameter.type) for scalar in scalars]


def has_listed_values(parameter: Parameter) -> bool:
    """Tell whether list_declared_values returns all values of parameter."""
    return bool(_domains.get()[parameter.name].values)


def count_max_items(node: Expression) -> int:
    """Return the most distinct values that one option of `in` can have."""
    if not (isinstance(node, Parameter) and node.is_list):
        return 1
    if node.codes:
        return len(node.codes)
    domain = _domains.get()[node.name]
    return min(domain.max_items, len(domain.values or ()) or domain.max_items)


def find_public_range(node: Expression) -> tuple[Any, Any]:
    """Return a range of the values of node, which is no text, without evaluating it."""
    if isinstance(node, Parameter) and node.type.kind != "boolean":
        values = list_declared_values(node)
        return min(values), max(values)
    if isinstance(node, Constant) and node.type.kind != "boolean":
        number = (float if node.type.kind == "double" else int)(node.value or 0)
        return number, number
    if isinstance(node, Call) and node.function in _COUNTING_FUNCTIONS:
        return 0, _MAX_COUNT
    return _TYPE_RANGES.get(node.type.kind, (-MAX_INTEGER, MAX_INTEGER))


def _get_number(values: Sequence[Any]) -> Any:
    return values[0] or 0


def _has_value(values: Sequence[Any]) -> bool:
    return values[0] is not None


def pass_condition(condition: Derived[bool]) -> Value:
    """Return a Boolean that the host derives."""
    if condition.is_static:
        return replace(to_boolean(TRUE if condition.compute_static() else FALSE), is_uniform=True)
    return replace(to_boolean(~pass_number(condition, 0, 1).equals(0)), is_uniform=True)


def lower_uniform(node: Expression) -> Value:
    """Return the value of node, which reads no column and which the host evaluates."""
    values, kind = derive_uniforms([node]), node.type.kind
    if kind == "text":
        dictionary = Dictionary.create(Derived(list_distinct_values, values), 1, 1)
        value = replace(to_value(0), dictionary=dictionary)
    elif kind == "boolean":
        value = pass_condition(Derived(_get_number, values))
    else:
        value = pass_number(Derived(_get_number, values), *find_public_range(node))
    if isinstance(node, Parameter):
        return value
    return value.with_validity(pass_condition(Derived(_has_value, values)).is_true)
