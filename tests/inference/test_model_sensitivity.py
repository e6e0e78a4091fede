"""No coefficients let one patient move a sum by more than its stated sensitivity."""

import itertools
import random
from decimal import Decimal

import numpy as np
import pyarrow
import pytest

from benchmarks.models import compile_model
from riverbend.engine import executor
from riverbend.engine.reference import executor as reference
from riverbend.model.design import MAX_PARAMETER_MAGNITUDE, build_design
from riverbend.privacy.sensitivity import compute_sensitivity
from riverbend.storage.snapshot import open_snapshot
from riverbend.storage.writer import write_snapshot
from tests.data.samples import write_schema

COLUMNS = "\n".join(
    f'{name} = {{ type = "integer", min = -1000000, max = 1000000, nullable = true }}'
    for name in "abc"
)
# It can overflow and divide by 0, and has a row for each of a patient's rows.
SQL = """SELECT a > 0 AS event, a AS outcome, b AS days, exp(c) / b AS size, abs(c) % 3 AS level,
    c - 1 AS entry FROM events"""
RESPONSES = {
    "linear": "outcome ~",
    "logistic": "event ~",
    "poisson": "outcome ~ offset(log(days)) +",
    "cox": "Surv(days, event) ~",
}
BOUNDS = {"outcome": [0, 5], "days": [0, 100], "size": [-1, 3]}
ROW_VALUES = (None, -(10**6), -1, 0, 1, 2, 50, 100, 700, 10**6)
EXTREMES = ("0", "0.000000001", "1", "50", "710", str(MAX_PARAMETER_MAGNITUDE))


@pytest.fixture(scope="module")
def neighbours(tmp_path_factory):
    """A schema, a snapshot, and copies of it with one more patient each."""
    directory, source = tmp_path_factory.mktemp("neighbours"), random.Random(0)
    schema = write_schema(directory, COLUMNS)

    def write_rows(rows):
        arrays = [pyarrow.array(column, pyarrow.int64()) for column in zip(*rows, strict=True)]
        batch = pyarrow.record_batch(arrays, ["person", *"abc"])
        return open_snapshot(directory / write_snapshot([batch], schema, directory))

    rows = [(person, *source.choices(ROW_VALUES, k=3)) for person in range(60)]
    patients = [[(10**6, 10**6, 700)], [(1, 0, 1)], [(0, 100, 2)] * 500, [(-1, 1, -(10**6))]]
    patients += [[source.choices(ROW_VALUES, k=3) for _ in range(count)] for count in (1, 2, 300)]
    others = [write_rows(rows + [(99, *row) for row in patient]) for patient in patients]
    return schema, write_rows(rows), others


def generate_parameters(names, source):
    """Yield extreme values, and moderate ones among which a few are extreme."""
    for extreme_share, sign_count in itertools.product((1, 1, 0.5, 0.2, 0.05, 0), (1, 2, 2)):
        yield {
            name: source.choice((1, -1)[:sign_count])
            * Decimal(
                source.choice(EXTREMES)
                if source.random() < extreme_share
                else f"{source.uniform(0, 3):.9f}"
            )
            for name in names
        }
    # Unordered edges that spread the patients over the periods.
    for _ in range(2):
        yield {
            name: Decimal(f"{source.uniform(0, 10**6 if 'edge' in name else 3):.9f}")
            for name in names
        }


@pytest.mark.parametrize(
    ("family", "response"), [*RESPONSES.items(), ("cox", "Surv(entry, days, event) ~")]
)
def test_hostile_coefficients_stay_within_the_sensitivity(neighbours, family, response):
    schema, snapshot, others = neighbours
    formula = f"{response} size + C(level)"
    bounds = {name: ends for name, ends in BOUNDS.items() if name in formula}
    fields = {"bounds": bounds, "max_rows_per_patient": 1}
    statistic, plan = compile_model(family, formula, SQL, schema, **fields)
    components = [
        (t.cell_count, compute_sensitivity(c)) for t in plan.release.tables for c in t.components
    ]
    sizes, sensitivities = np.transpose(components)
    prepared = [executor.prepare_statistic(plan, item) for item in (snapshot, *others)]
    names, largest_share = build_design(statistic).list_numeric_parameters(), 0
    for index, parameters in enumerate(generate_parameters(names, random.Random(family))):
        values, *other_values = (item.execute(parameters) for item in prepared)
        for other in other_values:
            changes = np.add.reduceat(np.abs(other - values), sizes.cumsum() - sizes)
            assert (changes <= sensitivities).all(), parameters
            largest_share = max(largest_share, changes[0] / sensitivities[0])
        if index % 9 == 1:
            expected = reference.prepare_statistic(plan, snapshot).execute(parameters)
            assert values.tolist() == expected.tolist()
    assert largest_share == 1
