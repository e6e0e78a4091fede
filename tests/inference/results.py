"""Results of real statistics on resampled patients, with the product's noise and aggregator."""

import dataclasses
import functools

import numpy as np

from riverbend import inference
from riverbend.aggregator.combine import combine_partials
from riverbend.aggregator.totals import add_partials
from riverbend.model.epsilon import parse_epsilon
from riverbend.privacy.noise import add_noise
from riverbend.views.results import Caveats
from tests.query.harness import compile_sql

PATIENTS = """(SELECT bool_or(sex = 'F') AS treated, bool_or(discharge_status = 'died') AS died,
    least(max(length_of_stay), 59) AS month, least(max(age) // 30, 2) AS band, max(age) AS age
    FROM visits GROUP BY patient_id)"""
# The aggregates of each statistic, and its keys after `treated`.
STATISTICS = {
    "counts": ("count_if(died) AS deaths, count(*) AS patients", []),
    "rates": ("count_if(died) AS deaths, sum(month) AS months", ["band"]),
    "life_table": ("count_if(died) AS deaths, count(*) AS patients", ["month"]),
    "means": ("count(*) AS patients, avg(age) AS mean_age, stddev(age) AS age_deviation", []),
}

estimate_stated_survival = functools.partial(
    inference.estimate_survival, is_follow_up_complete=True
)


@dataclasses.dataclass
class SimulatedResult:
    release: object
    columns: list
    rows: list
    noise_intervals: list
    caveats: Caveats
    totals: object
    cutoff_counts: tuple = ()

    def list_plan_inputs(self, owner=None):
        return [(self.totals, {})]


@functools.cache
def compile_release(name):
    aggregates, keys = STATISTICS[name]
    sql = f"SELECT {', '.join(['treated', *keys])}, {aggregates} FROM {PATIENTS} GROUP BY ALL"
    return compile_sql(sql, 1).release


def compute_exact_values(release, patients):
    """Return the components of one of STATISTICS. patients has an array for each column."""
    [table] = release.tables
    shape = [len(key.values) for key in table.keys]
    cells = np.ravel_multi_index([patients[key.name].astype(int) for key in table.keys], shape)
    values = []
    for item in table.components:
        if item.kind == "count":
            weights = patients["died"] if "died" in item.label else None
        elif item.kind == "sum":
            weights = patients["month"]
        else:
            weights = 2 * patients["age"] - item.lower - item.upper
            if item.kind == "centered_square":
                weights = weights**2 - (item.upper - item.lower) ** 2 // 2
        values.append(np.bincount(cells, weights, table.cell_count))
    return np.concatenate(values).round().astype(np.int64)


def release_values(release, values, epsilon=10**6, hospital_count=1, random=None):
    """Return the result for the exact totals `values`, with the noise of each hospital."""
    units, random = parse_epsilon(epsilon), random or np.random.default_rng(0)
    partials = [
        add_noise(release, np.multiply(values, index == 0), units, random.bytes(32))
        for index in range(hospital_count)
    ]
    table = combine_partials(release, partials, units, {})
    caveats, totals = Caveats(hospital_count, {}), add_partials(release, partials, units)
    return SimulatedResult(release, table.columns, table.rows, table.intervals, caveats, totals)


def run_statistic(name, patients, *arguments):
    release = compile_release(name)
    return release_values(release, compute_exact_values(release, patients), *arguments)


RISKS, MEAN_AGES = (0.1, 0.16), (49.5, 52.5)
MONTHLY_RATES, RATE_RATIO = np.array([0.001, 0.003, 0.008]), 1.5
MONTHLY_HAZARD = 0.01


def draw_patients(name, size, random, has_effect=True):
    """Return patients for a statistic. Without has_effect, both groups are alike."""
    treated = random.random(size) < 0.3
    index, band = (treated & has_effect).astype(int), random.choice(3, size, p=[0.5, 0.3, 0.2])
    patients = {"treated": treated, "band": band, "age": random.integers(20, 80, size) + 3 * index}
    # Censoring differs by group, also without an effect.
    limits = np.minimum(random.exponential(np.where(treated, 40, 80)), 59)
    if name == "rates":
        times = random.exponential(1 / (MONTHLY_RATES[band] * RATE_RATIO**index))
    elif name == "life_table":
        times, limits = random.geometric(MONTHLY_HAZARD * RATE_RATIO**index) - 1, limits // 1
    else:
        return patients | {"died": random.random(size) < np.take(RISKS, index)}
    return patients | {"died": times <= limits, "month": np.minimum(times, limits)}
