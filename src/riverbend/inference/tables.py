"""A study's table of baseline characteristics, and its attrition."""

import math
from collections.abc import Mapping, Sequence
from typing import Any

import numpy as np

from riverbend.aggregator.implied_ranges import fit_monotonic
from riverbend.inference.cells import (
    MIN_DETECTION_DEVIATIONS,
    Columns,
    Noised,
    NoisedTable,
    list_names,
    list_notices,
    read_groups,
    sum_column,
)
from riverbend.inference.estimates import INTERVAL_NOTE, Z_95, Estimates
from riverbend.inference.measures import estimate_mean, estimate_proportion
from riverbend.system.errors import InvalidRequestError

_COUNT_NOTE = "The interval of a number of patients covers the privacy noise."


def _tabulate_count(count: Noised, estimate: float) -> dict[str, Any]:
    margin = Z_95 * math.sqrt(count.variance)
    values = estimate, min(count.value - margin, estimate), max(count.value + margin, estimate)
    return {k: max(round(v), 0) for k, v in zip(("estimate", "low", "high"), values, strict=True)}


def build_table_one(
    result: NoisedTable,
    total: str,
    *,
    group: str | None = None,
    proportions: Columns = None,
    means: Mapping[str, str] | None = None,
) -> Estimates:
    """Return a row for each characteristic and group, starting with the number of patients.

    `proportions` are counts of patients. `means` maps each AVG column to its STDDEV column, which
    gives `deviation`. standardized_difference compares a group with the first.
    """
    keys, groups = read_groups(result, group, False, [total])
    rows = []
    for values, cells in groups:
        count = sum_column(cells, total)
        row = {"characteristic": total} | values | _tabulate_count(count, count.value)
        rows.append(row | {"deviation": None} | _compare_rows(row, row, keys))
    parts = {}
    for name in list_names(proportions):
        parts[name] = estimate_proportion(result, name, total, by=group).rows
    for name, deviation in (means or {}).items():
        parts[name] = estimate_mean(result, name, deviation, total, by=group).rows
        for row, (_, [cell]) in zip(parts[name], groups, strict=True):
            row["deviation"] = cell.row[deviation]
    for name, part in parts.items():
        rows += [
            {"characteristic": name, **row, "deviation": row.get("deviation")}
            | _compare_rows(row, part[0], keys)
            for row in part
        ]
    method = f"Characteristics are proportions or means. {INTERVAL_NOTE} {_COUNT_NOTE}"
    return Estimates("Table 1", method, ["characteristic", *keys], rows, list_notices(result))


def _compare_rows(
    row: Mapping[str, Any], reference: Mapping[str, Any], keys: Sequence[str]
) -> dict[str, float | None]:
    difference = None
    if row is not reference and None not in (row["estimate"], reference["estimate"]):
        variance = sum(
            item["deviation"] ** 2
            if "deviation" in item
            else item["estimate"] - item["estimate"] ** 2
            for item in (row, reference)
        )
        if variance:
            difference = (row["estimate"] - reference["estimate"]) / math.sqrt(variance / 2)
    return {"standardized_difference": difference} if keys else {}


def build_attrition(result: NoisedTable, counts: Columns, *, step: str | None = None) -> Estimates:
    """Return the patients who remain after each step, which never rise, and those `removed` by it.

    The steps are the columns `counts` in order or, for one column, the values of the key `step`.
    """
    names = list_names(counts)
    if not names or (step and len(names) > 1):
        raise InvalidRequestError(
            "counts must name a column for each step, or one column with step"
        )
    _, groups = read_groups(result, step, False, names)
    labels = [values[step] for values, _ in groups] if step else names
    totals = [sum_column(cells, name) for _, cells in groups for name in names]
    values, variances = np.transpose(totals)
    margins = MIN_DETECTION_DEVIATIONS * np.sqrt(variances[1:] + variances[:-1])
    if (rises := np.diff(values) > margins).any():
        raise InvalidRequestError(
            f"the step {labels[rises.argmax() + 1]} has more patients than noise can explain; "
            "each step must count a subset of the one before it"
        )
    estimates = fit_monotonic(values, variances, is_increasing=False)
    rows: list[dict[str, Any]] = []
    for label, total, estimate in zip(labels, totals, estimates, strict=True):
        row = {"step": label} | _tabulate_count(total, estimate)
        rows.append(row | {"removed": rows[-1]["estimate"] - row["estimate"] if rows else None})
    method = f"Counts were made non-increasing by isotonic regression. {_COUNT_NOTE}"
    return Estimates("Attrition", method, ["step"], rows, list_notices(result))
