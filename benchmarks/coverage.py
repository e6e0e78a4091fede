"""The coverage of the intervals of declared curves and rates, and of Table 1, on drawn cohorts.

Each trial draws new patients from a population whose values are known. DuckDB executes the SQL that
the compiler generates, and the noise and the estimators are those of the product.
"""

import argparse
import collections
import functools
import itertools
import math
from collections.abc import Callable, Iterator
from typing import NamedTuple

import duckdb
import numpy as np
import pyarrow

from riverbend import inference
from riverbend.aggregator.totals import add_partials
from riverbend.client.estimator_checks import LocalResult
from riverbend.client.model_checks import complete_draft
from riverbend.model.epsilon import parse_epsilon
from riverbend.model.request_file import load_request_draft
from riverbend.model.schema import Column, Schema
from riverbend.privacy.noise import add_noise
from riverbend.query.compiler import compile_statistic, lower_statistic

# Patients, epsilon and hospitals. Sampling error dominates, is like the noise, or is far below it.
REGIMES = {"sampling": (20_000, 20, 3), "mixed": (10_000, 1, 3), "noisy": (30_000, 0.1, 12)}
_RANGES = dict.fromkeys(("day_0", "event_day", "other_day", "last_day", "entry_day"), 10**6)
_RANGES |= {"stays": 10**4, "days": 1825, "age": 110, "treated": 1, "is_rare": 1, "is_common": 1}
_SCHEMA = Schema(
    table="patients",
    privacy_unit="patient_id",
    one_row_per_patient=True,
    columns=(
        Column(name="patient_id", type="identifier"),
        *(
            Column(name=name, type="integer", minimum=0, maximum=high, nullable="_day" in name)
            for name, high in _RANGES.items()
        ),
    ),
)
_SURVIVAL = {"start": "day_0", "event": "event_day", "end": "last_day"}
_SURVIVAL |= {"period_days": 90, "period_count": 20}
_EVENT_DAYS, _OTHER_DAYS = 4000, 2500
_RATE_SQL = "SELECT stays, days / 365.25 AS years FROM patients"


class Case(NamedTuple):
    """A request, its patients, and each label with its interval and the population's value."""

    fields: dict
    draw_patients: Callable
    list_intervals: Callable[[LocalResult], Iterator[tuple]]


def _draw_follow_up(size, random, shape=1.0, censoring_days=3000, entry_share=0.0):
    days = {"day_0": np.zeros(size), "event_day": _EVENT_DAYS * random.weibull(shape, size)}
    days["other_day"] = random.exponential(_OTHER_DAYS, size)
    days["last_day"] = random.exponential(censoring_days, size)
    days["entry_day"] = random.uniform(1, 900, size) * (random.random(size) < entry_share)
    return {name: np.minimum(values, 10**6).astype(int) for name, values in days.items()}


def _list_curve_intervals(estimate_curve, compute_expected, result):
    for row in estimate_curve(result).rows:
        if row["period"] in (0, 5, 11, 19):
            yield (
                f"period {row['period']}",
                row["low"],
                row["high"],
                compute_expected(row["day"] + 1),
            )


def _define_survival(shape=1.0, options=None, **population):
    return Case(
        {"sql": "SELECT * FROM patients", "survival": _SURVIVAL | (options or {})},
        functools.partial(_draw_follow_up, shape=shape, **population),
        functools.partial(
            _list_curve_intervals,
            inference.estimate_survival,
            lambda days: math.exp(-((days / _EVENT_DAYS) ** shape)),
        ),
    )


def _compute_incidence(days):
    hazard = 1 / _EVENT_DAYS + 1 / _OTHER_DAYS
    return (1 - math.exp(-hazard * days)) / hazard / _EVENT_DAYS


def _define_incidence(options, **population):
    case = _define_survival(options={"competing_event": "other_day"} | options, **population)
    arguments = inference.estimate_cumulative_incidence, _compute_incidence
    return case._replace(list_intervals=functools.partial(_list_curve_intervals, *arguments))


def _draw_repeated_events(size, random):
    """A gamma frailty of variance 2 multiplies a rate of 0.2 a year."""
    days = random.integers(30, 1826, size)
    means = 0.2 * days / 365.25 * random.gamma(0.5, 2, size)
    return {"days": days, "stays": random.poisson(means)}


def _draw_early_events(size, random):
    """Three in ten have the event on day 10, and the others none in 1,825 days."""
    has_event = random.random(size) < 0.3
    return {"days": np.where(has_event, 10, 1825), "stays": has_event.astype(int)}


def _define_rate(draw_patients, expected, sql=_RATE_SQL, bounds=None):
    def list_intervals(result):
        table = inference.estimate_rate(result)
        yield "rate", table["low"], table["high"], expected

    fields = {"sql": sql, "rate": {"events": "stays", "person_years": "years"}, "bounds": bounds}
    return Case(fields, draw_patients, list_intervals)


def _draw_characteristics(size, random):
    treated = (random.random(size) < 0.3).astype(int)
    return {
        "treated": treated,
        "age": random.integers(20, 80, size) + 3 * treated,
        "stays": np.minimum(random.geometric(0.25, size), 60),
        "is_common": (random.random(size) < 0.4 + 0.05 * treated).astype(int),
        "is_rare": (random.random(size) < 0.02).astype(int),
    }


def _list_table_intervals(result):
    means = {"mean_age": "sd_age", "mean_stays": "sd_stays"}
    arguments = {"group": "treated", "proportions": ["common", "rare"], "means": means}
    deviations = {"mean_age": math.sqrt((60**2 - 1) / 12), "mean_stays": math.sqrt(12)}
    differences = {"mean_age": 3 / deviations["mean_age"], "mean_stays": 0, "rare": 0}
    differences["common"] = 0.05 / math.sqrt((0.4 * 0.6 + 0.45 * 0.55) / 2)
    for row in inference.build_table_one(result, "n", **arguments).rows:
        name = row["characteristic"]
        for column, values in (("deviation", deviations), ("standardized_difference", differences)):
            if row["treated"] and name in values:
                yield f"{column} {name}", row[f"{column}_low"], row[f"{column}_high"], values[name]


_TABLE_ONE = {
    "sql": """SELECT treated, count(*) AS n, count_if(is_common = 1) AS common,
        count_if(is_rare = 1) AS rare, avg(age) AS mean_age, stddev(age) AS sd_age,
        avg(stays) AS mean_stays, stddev(stays) AS sd_stays FROM patients GROUP BY treated""",
    "bounds": {"age": [18, 90], "stays": [0, 60]},
    "max_rows_per_patient": 1,
}
CASES = {
    "survival": _define_survival(),
    "survival_falling_hazard": _define_survival(0.5, censoring_days=1000),
    "survival_delayed_entry": _define_survival(options={"entry": "entry_day"}, entry_share=0.5),
    "survival_single_days": _define_survival(options={"period_days": 1, "period_count": 20}),
    "incidence": _define_incidence({}),
    "incidence_delayed_entry": _define_incidence({"entry": "entry_day"}, entry_share=0.5),
    "survival_small_early_risk_set": _define_survival(
        0.7, {"entry": "entry_day"}, entry_share=0.9994
    ),
    "incidence_small_early_risk_set": _define_incidence({"entry": "entry_day"}, entry_share=0.999),
    "rate_repeated_events": _define_rate(_draw_repeated_events, 0.2, bounds={"stays": [0, 40]}),
    "rate_early_events": _define_rate(
        _draw_early_events,
        0.3 * 365.25 / (0.3 * 10 + 0.7 * 1825),
        _RATE_SQL.replace("stays", "stays > 0 AS stays"),
    ),
    "table_one": Case(_TABLE_ONE, _draw_characteristics, _list_table_intervals),
}


def _read_exact_values(release, rows):
    """Return the components behind `rows`, the generated SQL's result on the exact data."""
    values = []
    for index, table in enumerate(release.aggregate_tables):
        names = [key.name for key in table.keys]
        selected = (row for row in rows if (row.get("outcome") == "entered") == bool(index))
        cells = {tuple(row[name] for name in names): row for row in selected}
        components = {}
        for measure in table.measures:
            for keys in itertools.product(*(key.values for key in table.keys)):
                totals = _convert_measure(table, measure, cells.get(keys))
                for number, total in zip(measure.component_indexes, totals, strict=False):
                    components.setdefault(number, {}).setdefault(keys, total)
        values += (round(x) for number in sorted(components) for x in components[number].values())
    return values + [0] * len(release.cutoff_components)


def _convert_measure(table, measure, row):
    component = table.components[measure.component_indexes[-1]]
    if measure.function in ("count", "sum"):
        return [float(row[measure.name]) * 10**component.scale if row else 0]
    name = component.label
    count, mean = row["n"], 2 * row[f"mean_{name}"] - component.lower - component.upper
    square = mean**2 + 4 * row[f"sd_{name}"] ** 2 * (count - 1) / count
    offset = (component.upper - component.lower) ** 2 // 2
    return [count, count * mean, count * (square - offset)]


def measure_coverage(case, regime, trial_count, seed):
    """Return, by label, the shares of the intervals that cover and that are finite."""
    size, epsilon, hospital_count = REGIMES[regime]
    source = {"title": "t", "purpose": "p", "datasets": ["a/b"], "epsilon": epsilon, "max_runs": 1}
    draft = complete_draft(load_request_draft(source | case.fields), _SCHEMA)
    release, units = compile_statistic(draft.statistic, _SCHEMA).release, parse_epsilon(epsilon)
    sql = lower_statistic(draft.statistic, _SCHEMA)[1].sql("duckdb")
    database, random = duckdb.connect(config={"threads": 1}), np.random.default_rng(seed)
    outcomes = collections.defaultdict(list)
    for _ in range(trial_count):
        database.register("patients", pyarrow.table(case.draw_patients(size, random)))
        cursor = database.execute(sql)
        names = [column[0] for column in cursor.description]
        rows = [dict(zip(names, row, strict=True)) for row in cursor.fetchall()]
        values = _read_exact_values(release, rows)
        partials = [
            add_noise(release, np.multiply(values, index == 0), units, random.bytes(32))
            for index in range(hospital_count)
        ]
        result = LocalResult(draft, add_partials(release, partials, units), {})
        for label, low, high, expected in case.list_intervals(result):
            outcomes[label].append((low <= expected <= high, high - low < math.inf, high - low))
    return {
        label: (*np.mean(items, 0)[:2], np.median(items, 0)[2]) for label, items in outcomes.items()
    }


def main():
    """Print a row for each case, regime and estimate."""
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--trials", type=int, default=400)
    parser.add_argument("--seed", type=int, default=0)
    parser.add_argument("--cases", nargs="+", choices=CASES, default=list(CASES))
    parser.add_argument("--regimes", nargs="+", choices=REGIMES, default=list(REGIMES))
    options = parser.parse_args()
    print(
        "| Case | Regime | Estimate | Covered | Finite | Median width |\n|---|---|---|--:|--:|--:|"
    )
    for name, regime in itertools.product(options.cases, options.regimes):
        shares = measure_coverage(CASES[name], regime, options.trials, options.seed)
        for label, (covered, finite, width) in shares.items():
            cells = f"{covered:.1%} | {finite:.1%} | {width:.3g}"
            print(f"| {name} | {regime} | {label} | {cells} |", flush=True)


if __name__ == "__main__":
    main()
