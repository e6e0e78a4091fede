"""The parts of a request's report that the terminal, the console and notebooks share."""

import re
from collections.abc import Sequence
from decimal import Decimal

from riverbend.aggregator.description import ErrorEstimate
from riverbend.model.scalars import format_scalar
from riverbend.model.statistic import KeyDomain, ParameterDomain, Statistic
from riverbend.views.blocks import Section
from riverbend.views.formatting import format_value


def describe_cost(epsilon: Decimal, max_runs: int) -> str:
    """Return the epsilon of one run and of all."""
    total_epsilon = (epsilon * max_runs).normalize()
    return f"epsilon {epsilon:f} per run and dataset; {total_epsilon:f} for all {max_runs} runs"


def build_noise_section(errors: Sequence[ErrorEstimate]) -> Section:
    """Return the expected noise of each aggregate."""
    lines = [f"{error.name}: {error.describe_margin()}" for error in errors]
    return Section("Expected noise (95%, per cell, if every dataset contributes)", lines)


def list_parameters(statistic: Statistic) -> list[tuple[str, ParameterDomain]]:
    """Return the author's parameters as the SQL first names them. A request stores them sorted."""
    names = re.findall(r"\$(\w+)", statistic.sql.lower())
    indexes = {name: index for index, name in enumerate(dict.fromkeys(names))}
    items = sorted(statistic.own_parameters.items())
    return sorted(items, key=lambda item: indexes.get(item[0].lower(), len(indexes)))


def list_declarations(statistic: Statistic) -> list[str]:
    """Return one line for each declaration beside the SQL. No value is abbreviated."""
    lines = [
        f"parameter {name}: {_describe_parameter(domain)}"
        for name, domain in list_parameters(statistic)
    ]
    if model := statistic.model:
        lines[:0] = [f"{model.family} model: {model.formula}", f"rounds: {model.round_count}"]
        lines[2:2] = ["stop_early: false"] if model.runs_all_rounds else []
        if model.outcomes:
            lines.insert(0, f"comparison with overlap weights of: {', '.join(model.outcomes)}")
    if analysis := statistic.analysis:
        entries = analysis.get_entries().items()
        lines[:0] = [f"{analysis.section}.{key}: {format_value(value)}" for key, value in entries]
    lines += [
        f"bounds of {name}: {format_scalar(bounds.low)} to {format_scalar(bounds.high)}"
        for name, bounds in sorted(statistic.bounds.items())
    ]
    lines += [f"key {name}: {_describe_key(key)}" for name, key in sorted(statistic.keys.items())]
    weights = sorted((statistic.weights or {}).items())
    lines += [f"weight of {name}: {weight}" for name, weight in weights]
    for name, sql in (statistic.cohorts or {}).items():
        lines += [f"cohort {name}: {line}" for line in sql.split("\n")]
    for name, codes in (statistic.code_lists or {}).items():
        lines.append(f"code list {name}: {', '.join(map(repr, codes))}")
    if statistic.max_row_norm:
        lines.append(f"max_row_norm: {format_scalar(statistic.max_row_norm)}")
    return [*lines, f"noise: {statistic.noise}"] if statistic.noise else lines


def _describe_values(domain: ParameterDomain | KeyDomain) -> str:
    if domain.values is not None:
        return "one of " + ", ".join(
            repr(value) if domain.type == "text" else value for value in domain.values
        )
    step = f" by {domain.step}" if domain.step else ""
    return f"from {domain.minimum} to {domain.maximum}{step}" if domain.type else "inferred"


def _describe_parameter(domain: ParameterDomain) -> str:
    type_name = f"decimal of scale {domain.scale}" if domain.type == "decimal" else domain.type
    if domain.is_list:
        type_name = f"a list of up to {domain.max_items} items, each {type_name}"
    return f"{type_name}, {_describe_values(domain)}"


def _describe_key(key: KeyDomain) -> str:
    return _describe_values(key) + (", or NULL" if key.includes_null else "")
