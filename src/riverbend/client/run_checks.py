"""Checks a run's parameters against the datasets' schemas, before anything is charged."""

import contextlib
import functools

from riverbend.client.range_checks import refuse_empty_ranges
from riverbend.model.parameter_ranges import ParameterRange
from riverbend.model.schema import Schema
from riverbend.model.statistic import STATISTIC_VERSION, EncodedParameters, Statistic
from riverbend.protocol.encoding import decode, encode
from riverbend.query.analysis.unmatched_conditions import refuse_unmatched_conditions
from riverbend.query.analysis.unmatched_texts import list_unmatched_parameters
from riverbend.query.analysis.warnings import truncate_warnings
from riverbend.query.compiler import compile_statistic
from riverbend.query.impossible_filters import refuse_impossible_filters
from riverbend.query.parameter_ranges import list_parameter_ranges
from riverbend.query.plan import Plan
from riverbend.query.unmatched_keys import refuse_unmatched_keys
from riverbend.system.errors import InvalidRequestError


def check_run_texts(
    statistic: Statistic,
    schemas: dict[str, Schema],
    parameters: EncodedParameters,
    lists_warnings: bool = True,
) -> list[str]:
    """Refuse an unmatched condition, or return a warning for each unmatched text in parameters.

    The warnings examine every item of a list. The refusal ends at the first that matches.
    """
    texts = {
        name: (value,) if isinstance(value, str) else tuple(value)
        for name, value in parameters.items()
        if name in statistic.own_parameters and statistic.parameters[name].type == "text"
    }
    plans = _check_conditions(encode(statistic), tuple(schemas.items()), tuple(texts.items()))
    for name in list(plans)[:1]:
        refuse_empty_ranges(_list_ranges(encode(statistic), schemas[name]), statistic, parameters)
    if statistic.version != STATISTIC_VERSION:
        _check_earlier_statistic(encode(statistic), tuple((name, schemas[name]) for name in plans))
    if not lists_warnings:
        return []
    warnings = (list_unmatched_parameters(plans[name], schemas[name], texts) for name in plans)
    return truncate_warnings(set().union(*warnings))


@functools.lru_cache(maxsize=128)
def _check_conditions(
    encoded_statistic: bytes,
    schemas: tuple[tuple[str, Schema], ...],
    texts: tuple[tuple[str, tuple[str, ...]], ...],
) -> dict[str, Plan]:
    """Refuse an unmatched condition, or return the plan of each distinct schema, by dataset."""
    plans = {}
    for schema, dataset in {schema: name for name, schema in schemas}.items():
        # The review of the request reports a schema that refuses the SQL.
        with contextlib.suppress(InvalidRequestError):
            plans[dataset] = _compile_plan(encoded_statistic, schema)
    refuse_unmatched_conditions(plans, dict(schemas), dict(texts))
    return plans


@functools.lru_cache(maxsize=128)
def _check_earlier_statistic(
    encoded_statistic: bytes, schemas: tuple[tuple[str, Schema], ...]
) -> None:
    """Apply the rules that an earlier release did not apply when it submitted the request."""
    statistic = decode(encoded_statistic, Statistic)
    refuse_unmatched_keys(statistic, dict(schemas))
    refuse_impossible_filters(statistic, dict(schemas).values())


@functools.lru_cache(maxsize=128)
def _compile_plan(encoded_statistic: bytes, schema: Schema) -> Plan:
    return compile_statistic(decode(encoded_statistic, Statistic), schema)


@functools.lru_cache(maxsize=128)
def _list_ranges(encoded_statistic: bytes, schema: Schema) -> tuple[ParameterRange, ...]:
    domains = decode(encoded_statistic, Statistic).own_parameters
    return list_parameter_ranges(_compile_plan(encoded_statistic, schema), domains)
