"""One patient moves no component by more than its L2 sensitivity, with or without clipping."""

import collections
import datetime
import math
import os
import random

import numpy as np
import pyarrow
import pytest
from msgspec.structs import replace

from riverbend.client.estimates import dry_run_draft
from riverbend.client.request_text import format_revised_request
from riverbend.engine.executor import prepare_statistic
from riverbend.engine.reference.executor import ReferenceStatistic
from riverbend.engine.synthetic import generate_batches
from riverbend.model.release import validate_release
from riverbend.model.request_file import load_request_draft, parse_request_text
from riverbend.privacy.noise import add_noise
from riverbend.privacy.sensitivity import compute_squared_sensitivity
from riverbend.query.compiler import compile_statistic
from riverbend.storage.snapshot import open_snapshot
from riverbend.storage.writer import write_snapshot
from riverbend.system.errors import InvalidRequestError
from tests.aggregator.test_examples import EXAMPLE_PATHS, choose_first_parameters
from tests.privacy.releases import COUNT
from tests.privacy.test_gaussian_noise import build_gaussian_release
from tests.privacy.test_neighbours import EXTREME_VALUES, PITFALLS, SCHEMA
from tests.privacy.test_request_file import DIABETES_TABLE
from tests.query.harness import allow_overflow

BY_TYPE = "SELECT visit_type, count(*) AS n, sum(age) AS x FROM visits GROUP BY visit_type"
WEEKLY_VOLUME = next(path for path in EXAMPLE_PATHS if path.stem == "weekly_emergency_volume")


def load_draft(sql, **fields):
    defaults = {"parameters": {}, "keys": {}, "bounds": {}, "max_rows_per_patient": 40}
    return load_request_draft(
        DIABETES_TABLE | defaults | {"sql": sql, "noise": "gaussian"} | fields
    )


@pytest.fixture(scope="module")
def batches():
    return list(generate_batches(SCHEMA, 5_000, 1))


@pytest.fixture(scope="module")
def snapshots(batches, tmp_path_factory):
    """The other patients, and the same with one whose rows are spread, or all equal."""
    generator, directory = random.Random(0), tmp_path_factory.mktemp("neighbours")
    spread = {name: generator.choices(values, k=300) for name, values in EXTREME_VALUES.items()}
    equal = {name: values[-1:] * 300 for name, values in EXTREME_VALUES.items()}
    equal["admit_date"] = [datetime.date(2024, 1, 1)] * 300
    patients = [
        [pyarrow.RecordBatch.from_pydict(item, batches[0].schema)] for item in (spread, equal)
    ]
    return [
        open_snapshot(directory / write_snapshot(batches + patient, SCHEMA, directory))
        for patient in ([], *patients)
    ]


@allow_overflow()
def measure_neighbours(statistic, snapshots):
    """Return each patient's squared L2 change of each component, as a share of its bound."""
    plan, parameters = (
        compile_statistic(statistic, SCHEMA),
        choose_first_parameters(statistic.parameters),
    )
    validate_release(plan.release)
    base, *neighbours = (prepare_statistic(plan, item).execute(parameters) for item in snapshots)
    expected = ReferenceStatistic(plan, snapshots[1]).execute(parameters)
    assert neighbours[0].tolist() == expected.tolist()
    shares = []
    for values in neighbours:
        differences = iter((values - base).tolist())
        shares.append(
            [
                sum(next(differences) ** 2 for _ in range(table.cell_count * item.bin_count))
                / (compute_squared_sensitivity(item) * item.exact_unit**2)
                for table in plan.release.tables
                for item in table.components
            ]
        )
    return np.array(shares)


@pytest.mark.parametrize("path", EXAMPLE_PATHS, ids=lambda path: path.stem)
def test_a_clipped_example_respects_its_sensitivity(path, snapshots):
    table = parse_request_text(path.read_text()) | {"noise": "gaussian", "max_row_norm": 1.7}
    assert measure_neighbours(load_request_draft(table).statistic, snapshots).max() <= 1


@pytest.mark.parametrize("max_row_norm", [None, 2.3])
@pytest.mark.parametrize(("sql", "bounds"), PITFALLS, ids=range(len(PITFALLS)))
def test_a_pitfall_respects_its_sensitivity(sql, bounds, max_row_norm, snapshots):
    draft = load_draft(sql, bounds={"x": bounds}, max_row_norm=max_row_norm)
    assert measure_neighbours(draft.statistic, snapshots).max() <= 1


@pytest.mark.parametrize(("max_row_norm", "min_share"), [(None, 1), (2.5, 0.98)])
def test_the_sensitivities_are_reached(max_row_norm, min_share, snapshots):
    sql = BY_TYPE.replace("count(*)", "count(DISTINCT patient_id) AS p, count(*)")
    fields = {"bounds": {"x": [0, 110]}, "max_rows_per_patient": 3, "max_row_norm": max_row_norm}
    shares = measure_neighbours(load_draft(sql, **fields).statistic, snapshots).max(axis=0)[:3]
    assert min_share <= shares.min() and shares.max() <= 1


def test_a_patient_far_past_the_norm_contributes_nothing(snapshots):
    draft = load_draft(BY_TYPE, max_rows_per_patient=300, max_row_norm=1)
    assert measure_neighbours(draft.statistic, snapshots)[1].tolist() == [0, 0, 1]


def test_clipped_totals_follow_the_definition(batches, snapshots):
    rows_by_patient = collections.defaultdict(list)
    for row in pyarrow.Table.from_batches(batches).to_pylist():
        rows_by_patient[row["patient_id"]].append(row)
    counts, sums, clipped_count = collections.Counter(), collections.Counter(), 0
    for rows in rows_by_patient.values():
        norm = math.hypot(*collections.Counter(row["visit_type"] for row in rows).values())
        factor = min(math.floor(4.5 * 256 / norm), 256)
        clipped_count += factor < 256
        for row in rows:
            counts[row["visit_type"]] += factor
            sums[row["visit_type"]] += factor * row["age"]
    draft = load_draft(BY_TYPE, max_rows_per_patient=5_000, max_row_norm=4.5)
    plan = compile_statistic(draft.statistic, SCHEMA)
    keys = plan.release.tables[0].keys[0].values
    expected = [*(counts[key] for key in keys), *(sums[key] for key in keys), clipped_count]
    assert 0 < clipped_count < len(rows_by_patient)
    assert prepare_statistic(plan, snapshots[0]).execute({}).tolist() == expected


def test_a_clipped_component_is_released_in_whole_rows():
    component = replace(COUNT, max_contributions=100, max_norm=640)
    release = build_gaussian_release([component], cell_count=40_000)
    values = add_noise(release, [1_000 * 256 + 128] * 40_000, 10**8, os.urandom(32))
    assert np.mean(values) == pytest.approx(1_000.5, abs=6 * 25 / 200)
    assert np.std(values) == pytest.approx(25, rel=0.025)


@pytest.mark.parametrize(
    "fields",
    [{"noise": "laplace", "max_row_norm": 2}, *({"max_row_norm": n} for n in (0, 0.5, 1e9, "x"))],
)
def test_an_invalid_norm_is_refused(fields):
    with pytest.raises(InvalidRequestError, match="max_row_norm"):
        load_draft(BY_TYPE, **fields)


def test_a_revision_keeps_the_noise_the_norm_and_the_weights():
    draft = load_draft(BY_TYPE, max_row_norm=3.4, weights={"n": 4})
    revised = load_request_draft(parse_request_text(format_revised_request(draft)))
    assert revised.statistic == draft.statistic


def test_a_dry_run_proposes_the_least_bounds_with_two_percent_bias():
    table = parse_request_text(WEEKLY_VOLUME.read_text()) | {"noise": "gaussian"}

    def measure_bias(bound, norm=None):
        draft = load_request_draft(table | {"max_rows_per_patient": bound, "max_row_norm": norm})
        cutoffs = dry_run_draft(draft, SCHEMA, row_count=100_000).cutoffs[1:]
        return sum(item.affected_count for item in cutoffs) / cutoffs[0].total_count

    proposal = dry_run_draft(load_request_draft(table), SCHEMA, row_count=100_000).proposal
    bound, wide_bound = proposal.max_rows_per_patient, proposal.clipped_max_rows
    assert measure_bias(bound) <= 0.02 < measure_bias(bound - 1)
    norm = float(proposal.max_row_norm)
    assert measure_bias(wide_bound, norm) <= 0.02 < measure_bias(wide_bound, round(norm - 0.1, 1))
    assert norm < bound / 2


@pytest.mark.parametrize(
    "sql",
    [
        "SELECT count(DISTINCT patient_id) AS n FROM visits",
        "SELECT count(*) AS n FROM visits WHERE length_of_stay > 300",
    ],
)
def test_nothing_is_proposed_without_a_bound_or_without_rows(sql):
    assert dry_run_draft(load_draft(sql), SCHEMA, row_count=5_000).proposal is None


@pytest.mark.parametrize("total", ["count(*) FILTER (visit_count > 20)", "sum(visit_count)"])
def test_a_proposal_covers_a_total_that_large_patients_dominate(total):
    def propose_bound(columns, **keys):
        rows = "SELECT count(*) OVER (PARTITION BY patient_id) AS visit_count FROM visits"
        draft = load_draft(f"SELECT {columns} FROM ({rows})", **keys)
        return dry_run_draft(draft, SCHEMA, row_count=50_000).proposal.max_rows_per_patient

    keys = {"bounds": {"total": [0, 1000]}} if total.startswith("sum") else {}
    assert propose_bound(f"count(*) AS n, {total} AS total", **keys) > propose_bound(
        "count(*) AS n"
    )
