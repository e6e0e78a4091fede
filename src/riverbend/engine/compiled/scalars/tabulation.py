"""Evaluates an expression in DuckDB once for each possible input, and looks up its results."""

import contextlib
import functools
import itertools
import logging
import math
import time
from collections.abc import Callable, Mapping, Sequence
from dataclasses import replace
from typing import Any, NamedTuple

import numpy as np

from riverbend.engine.compiled.ir.derived import (
    Cost,
    Derived,
    Dictionary,
    count_mapping_cost,
    count_pass_cost,
    declare_cost,
)
from riverbend.engine.compiled.ir.inputs import pass_number
from riverbend.engine.compiled.ir.masks import TRUE, intersect_masks
from riverbend.engine.compiled.ir.packing import Codec
from riverbend.engine.compiled.ir.values import Value, restrict_range, to_boolean, to_value
from riverbend.engine.compiled.scalars.dates import count_months
from riverbend.engine.compiled.scalars.lookups import look_up, test_entries
from riverbend.engine.compiled.scalars.texts import encode_texts, list_distinct_values
from riverbend.engine.compiled.scalars.uniforms import (
    derive_parameters_of,
    find_public_range,
    get_text_call_seconds,
)
from riverbend.model.expressions import (
    COMPARISON_OPERATORS,
    Call,
    Column,
    Constant,
    Expression,
    Operation,
)
from riverbend.query.functions import MAX_TABLE_SIZE
from riverbend.query.render.evaluation import evaluate_expression
from riverbend.query.render.expression_sql import Parameters
from riverbend.system.errors import InvalidRequestError

_logger = logging.getLogger(__name__)
# The most time of passing one value to or from DuckDB, and of a simple operation for each argument.
TRANSFER_SECONDS, _ARGUMENT_SECONDS = 1.5e-6, 5e-9
# DuckDB raises and catches an exception for each row on which these or a date's function give NULL.
_RAISING_OPERATORS = (
    *("add", "subtract", "multiply", "integer_divide", "modulo", "abs", "add_months"),
    *("sqrt", "ln", "log2", "log10", "round_product"),
)
_EXCEPTION_SECONDS = 1e-4
# Beside its rows, a query takes at most this long, plus this many times a query without rows.
_QUERY_SECONDS, _QUERY_FACTOR = 5e-4, 2
# These are NULL exactly if an argument is, given that their integers are small constants.
_TOTAL_FUNCTIONS = (
    *("like", "upper", "lower", "reverse", "length", "trim", "ltrim", "rtrim", "concat", "replace"),
    *("contains", "starts_with", "ends_with", "strpos", "regexp_matches", "regexp_full_match"),
    *("left", "right", "substring", "split_part", "not", "in", *COMPARISON_OPERATORS),
)


class Domain(NamedTuple):
    """The possible values of a Value, with NULL first if it is one, and its position among them."""

    position: Value
    values: Derived[Sequence[Any]]
    nominal_size: int


def _count_prepending_cost(arguments: Sequence[Any], lengths: Sequence[int]) -> Cost:
    return count_pass_cost(arguments, [lengths[0] + 1])


@declare_cost(_count_prepending_cost)
def _prepend_null(values: Sequence[Any]) -> list[Any]:
    return [None, *values]


def find_domain(value: Value) -> Domain | None:
    """Return the domain of value, unless it is too large for a table."""
    values: Derived[Sequence[Any]]
    if value.dictionary:
        values, size = value.dictionary.texts, value.dictionary.nominal_size
        value = replace(value, low=0)
    elif value.element == "double" or value.high - value.low >= MAX_TABLE_SIZE:
        return None
    else:
        values, size = Derived(range, value.low, value.high + 1), value.high - value.low + 1
    index = Codec(value, has_nulls_first=True).encode_value(value)
    if value.valid == TRUE:
        return Domain(replace(index, planes=value.planes), values, size)
    return Domain(index, Derived(_prepend_null, values), size + 1)


def evaluate_entries(
    evaluate: Callable[[Sequence[Any]], list[Any]], entries: Sequence[Any], default: Any
) -> list[Any]:
    """Return evaluate(entries), with default for each entry on which DuckDB raises an error.

    No expression should raise one. But a run that failed for one patient's text would reveal it.
    """
    try:
        return evaluate(entries)
    except InvalidRequestError:
        # An error without entries occurs on any data.
        evaluate([])
    if len(entries) > 1:
        halves = entries[: len(entries) // 2], entries[len(entries) // 2 :]
        return [result for half in halves for result in evaluate_entries(evaluate, half, default)]
    # DuckDB also reports an interrupt as an error, which a second attempt does not have.
    with contextlib.suppress(InvalidRequestError):
        return evaluate(entries)
    _logger.error("DuckDB raised an error for one entry of a lookup table, which is now NULL")
    return [default]


def count_evaluation_seconds(node: Expression) -> float:
    """Return the most time in which DuckDB evaluates node on one row."""
    if not isinstance(node, Operation | Call):
        return 0.0
    durations = list(map(count_evaluation_seconds, node.arguments))
    name = node.operator if isinstance(node, Operation) else node.function
    if name == "case":
        durations = [*durations[:-1:2], max(*durations[1::2], durations[-1])]
    is_simple = isinstance(node, Operation) and name != "like"
    own_seconds = len(node.arguments) * _ARGUMENT_SECONDS
    if name in _RAISING_OPERATORS or (isinstance(node, Call) and node.type.kind == "date"):
        own_seconds += _EXCEPTION_SECONDS
    return sum(durations) + own_seconds + (0 if is_simple else get_text_call_seconds())


def count_query_cost(evaluate_nothing: Callable[[], object], seconds: float, length: int) -> Cost:
    """Return the cost of a query whose rows take seconds. Its public part is measured."""
    start_time = time.thread_time()
    evaluate_nothing()
    return Cost(
        _QUERY_SECONDS + _QUERY_FACTOR * (time.thread_time() - start_time) + seconds, length
    )


def _count_product_cost(arguments: Sequence[Any], lengths: Sequence[int]) -> Cost:
    fields, sizes = arguments[:4], lengths[4:]
    entry_seconds = fields[2] + TRANSFER_SECONDS * (len(sizes) + 1)
    evaluate_nothing = functools.partial(_evaluate_product, *fields, *[[]] * len(sizes))
    return count_query_cost(evaluate_nothing, math.prod(sizes) * entry_seconds, math.prod(sizes))


@declare_cost(_count_product_cost)
def _evaluate_product(
    node: Expression,
    names: Sequence[str],
    _evaluation_seconds: float,
    parameters: Parameters,
    *domains: Sequence[Any],
) -> list[Any]:
    def evaluate(rows: Sequence[Any]) -> list[Any]:
        columns = {name: [row[index] for row in rows] for index, name in enumerate(names)}
        return evaluate_expression(node, columns, parameters)

    return evaluate_entries(evaluate, list(itertools.product(*domains)), None)


def tabulate_expression(node: Expression, inputs: Mapping[Column, Value]) -> Value | None:
    """Return the value of node, which reads inputs, unless they have too many combinations."""
    domains = [domain for value in inputs.values() if (domain := find_domain(value))]
    nominal_size = math.prod(domain.nominal_size for domain in domains)
    if len(domains) < len(inputs) or nominal_size > MAX_TABLE_SIZE + 1:
        return None
    index = domains[0].position
    for domain in domains[1:]:
        size = pass_number(Derived(len, domain.values), 0, domain.position.high + 1)
        index = index * size + domain.position
    names = tuple(column.name for column in inputs)
    arguments = node, names, count_evaluation_seconds(node), derive_parameters_of(node)
    results = Derived(_evaluate_product, *arguments, *(domain.values for domain in domains))
    (column, source), *others = inputs.items()
    if column.type.kind == "date" and not others and source.valid == TRUE and results.is_static:
        index, results = _reduce_dates(source, results) or (index, results)
    if not _is_total(node):
        return look_up_results(index, results, [node], nominal_size)
    value = look_up_results(index, results, [node], nominal_size, is_total=True)
    return value.with_validity(intersect_masks(item.valid for item in inputs.values()))


def _take_entries(entries: Sequence[Any], indexes: Sequence[int]) -> list[Any]:
    return [entries[index] for index in indexes]


def _reduce_dates(date: Value, results: Derived[Any]) -> tuple[Value, Derived[Any]] | None:
    """Return an index and a shorter table, if results follow from the weekday or the month."""
    entries = results.compute_static()
    if entries[7:] == entries[:-7]:
        return (date - date.low) % 7, Derived(_take_entries, results, range(len(entries))[:7])
    months = np.arange(date.low, date.high + 1).astype("M8[D]").astype("M8[M]")
    starts = 0, *(np.flatnonzero(months[1:] != months[:-1]) + 1).tolist()
    changes = (index for index in range(1, len(entries)) if entries[index] != entries[index - 1])
    if not set(starts).issuperset(changes):
        return None
    month = count_months(date)
    return month - month.low, Derived(_take_entries, results, starts)


def _is_total(node: Expression) -> bool:
    """Tell whether node is NULL exactly where one of its columns is."""
    if isinstance(node, Constant):
        return node.value is not None and (
            not isinstance(node.value, int) or abs(node.value) < 2**30
        )
    if not isinstance(node, Operation | Call):
        return True
    name = node.operator if isinstance(node, Operation) else node.function
    has_variable_integer = isinstance(node, Call) and any(
        item.type.kind == "integer" and not isinstance(item, Constant) for item in node.arguments
    )
    return (
        name in _TOTAL_FUNCTIONS
        and not has_variable_integer
        and all(map(_is_total, node.arguments))
    )


def _mark_values(results: Sequence[Any]) -> list[bool]:
    return [item is not None for item in results]


@declare_cost(count_mapping_cost)
def _replace_nulls(entries: Sequence[Any], results: Sequence[Any], null_entry: int) -> list[Any]:
    pairs = zip(entries, results, strict=True)
    return [null_entry if result is None else entry for entry, result in pairs]


def look_up_results(
    index: Value,
    results: Derived[Any],
    nodes: Sequence[Expression],
    nominal_size: int,
    is_total: bool = False,
) -> Value:
    """Return results[index], which are values of nodes. With is_total, none is read as NULL."""
    low: Any
    high: Any
    kind, entries, dictionary = nodes[0].type.kind, results, None
    if results.is_static:
        is_total |= None not in results.compute_static()
    if kind == "text":
        texts = Derived(list_distinct_values, results)
        dictionary = Dictionary.create(texts, index.high + 1, nominal_size)
        entries, low, high = Derived(encode_texts, results, texts), 0, dictionary.max_size - 1
    elif results.is_static and kind != "boolean":
        numbers = list_distinct_values(results.compute_static()) or [0]
        low, high = map(float if kind == "double" else int, (numbers[0], numbers[-1]))
    else:
        lows, highs = zip(*map(find_public_range, nodes), strict=True)
        low, high = min(lows), max(highs)
    # NULL is one more number, if that needs no wider type than a second table would.
    has_null_entry = not is_total and kind != "double" and high < 2**62
    entries = Derived(_replace_nulls, entries, results, high + 1 if has_null_entry else low)
    if kind == "boolean" and is_total:
        return to_boolean(test_entries(index, entries))
    value = look_up(index, entries, low, high + has_null_entry)
    if has_null_entry:
        value = restrict_range(value, low, high)
    elif not is_total:
        value = value.with_validity(test_entries(index, Derived(_mark_values, results)))
    if kind == "boolean":
        return to_boolean(value.equals(to_value(1)), value.valid)
    return replace(value, dictionary=dictionary, is_uniform=False)
