"""The benchmarks' workload has the stated shape, and their checks find each kind of error."""

import argparse
import collections
import datetime
import math
from decimal import Decimal

import numpy as np
import pytest
from msgspec.structs import replace

from benchmarks import options
from benchmarks.latency import compute_percentile
from benchmarks.ledgers import compare_debits
from benchmarks.load import Outcome
from benchmarks.measurement import BurstRecord
from benchmarks.values import check_mean_noise
from benchmarks.workload import ApprovedStatistic, Traffic, find_request_files, plan_burst
from riverbend.client.models import Debit
from riverbend.engine.synthetic import split_row_counts
from riverbend.model.request_file import load_request_draft
from riverbend.model.statistic import encode_parameters

ROW_COUNTS = {
    f"hospital-{number:02}/visits": row_count
    for number, row_count in enumerate(split_row_counts(1_200_000_000, 40, 0), start=1)
}
STATISTICS = [
    ApprovedStatistic(
        path.stem,
        path.parent.name,
        path.stem,
        [f"{path.stem}-{number}" for number in range(50)],
        load_request_draft(path).statistic.parameters,
    )
    for path in find_request_files(["*"])
]
RUNS = plan_burst(Traffic(), STATISTICS, ROW_COUNTS, 0)
RUN = replace(RUNS[0], datasets=["a/visits", "b/visits"])
OUTCOME = Outcome(
    run=RUN, state="complete", run_id="1", latency_seconds=2.0, partials={"a": [5], "b": [6]}
)
EXCLUDED = replace(OUTCOME, state="incomplete", partials={"b": [6]}, excluded={"a": "deadline"})
DEBIT = Debit(
    position=1,
    run_id="1",
    request_id=RUN.request_id,
    researcher=RUN.researcher,
    parameters=RUN.parameters,
    year=2027,
    epsilon=RUN.epsilon,
    state="settled",
    is_escrow=True,
    recorded_at=datetime.datetime(2027, 1, 1),
    partial=[5],
)


def test_burst_has_the_stated_mix():
    categories = collections.Counter(run.category for run in RUNS)
    assert categories == {"single_pass": 250, "patient_level": 150, "temporal": 100}
    assert collections.Counter(len(run.datasets) for run in RUNS) == {12: 400, 3: 75, 40: 25}
    assert len({run.statistic for run in RUNS}) >= 30
    assert all(0 <= run.offset_seconds <= 1 for run in RUNS)
    assert all(Decimal("0.005") <= run.epsilon <= Decimal("0.02") for run in RUNS)


def test_burst_is_skewed():
    datasets = collections.Counter(dataset for run in RUNS for dataset in run.datasets)
    ordered = sorted(ROW_COUNTS, key=ROW_COUNTS.get)
    assert datasets[ordered[-1]] > 5 * datasets[ordered[0]]
    for field in ("statistic", "researcher"):
        counts = sorted(collections.Counter(getattr(run, field) for run in RUNS).values())
        assert counts[-1] > 5 * counts[len(counts) // 2]


def test_datasets_of_a_large_network_are_drawn_by_size():
    row_counts = {f"hospital-{number}/visits": 1 + 9 * (number % 2) for number in range(1000)}
    runs = plan_burst(Traffic(all_hospitals_share=0), STATISTICS, row_counts, 0)
    assert {len(set(run.datasets)) for run in runs} == {3, 12}
    counts = collections.Counter(row_counts[dataset] for run in runs for dataset in run.datasets)
    assert 8 < counts[10] / counts[1] < 12


def test_parameters_are_valid_fresh_and_reproducible():
    domains = {statistic.name: statistic.parameters for statistic in STATISTICS}
    for run in RUNS:
        assert encode_parameters(domains[run.statistic], run.parameters) == run.parameters
    assert plan_burst(Traffic(), STATISTICS, ROW_COUNTS, 0) == RUNS
    runs = RUNS + plan_burst(Traffic(), STATISTICS, ROW_COUNTS, 1)
    assert len({(run.statistic, str(run.parameters)) for run in runs}) > 800


@pytest.mark.parametrize(
    ("option_text", "expected_seeds"),
    [("", [0, 1, 2]), ("--traffic-seed 11", [11, 12, 13]), ("--traffic-seed 5 9", [5, 9, 5])],
)
def test_each_burst_has_the_mix_of_its_traffic_seed(option_text, expected_seeds):
    def count_statistics(traffic, burst_index):
        runs = plan_burst(traffic, STATISTICS, ROW_COUNTS, burst_index)
        return collections.Counter(run.statistic for run in runs)

    parser = argparse.ArgumentParser()
    options.add_traffic_options(parser)
    arguments = options.parse_arguments(parser, option_text.split())
    mixes = [count_statistics(options.build_traffic(arguments, n), n) for n in range(3)]
    assert mixes == [count_statistics(Traffic(seed=seed), 7) for seed in expected_seeds]
    assert mixes[0] != mixes[1]


def test_matching_ledgers_have_no_problem():
    assert compare_debits("a", [DEBIT], [OUTCOME]) == []
    assert compare_debits("a", [replace(DEBIT, state="voided")], [EXCLUDED]) == []


@pytest.mark.parametrize(
    ("debits", "outcome", "expected"),
    [
        ([], OUTCOME, "no debit"),
        ([DEBIT, DEBIT], OUTCOME, "2 debits"),
        ([replace(DEBIT, partial=[4])], OUTCOME, "differs"),
        ([replace(DEBIT, epsilon=Decimal(1))], OUTCOME, "differs"),
        ([replace(DEBIT, state="held")], OUTCOME, "differs"),
        ([DEBIT], EXCLUDED, "received no partial"),
        ([], replace(EXCLUDED, excluded={}), "silently omits"),
    ],
)
def test_ledger_discrepancy_is_found(debits, outcome, expected):
    (problem,) = compare_debits("a", debits, [outcome])
    assert expected in problem


def test_failed_or_incomplete_run_is_infinitely_late():
    refused = replace(OUTCOME, state="refused", error="OverloadedError", partials={})
    record = BurstRecord(outcomes=[OUTCOME, EXCLUDED, refused], debits={}, ledger_problems=[])
    assert record.list_latencies() == [2.0, math.inf, math.inf]
    assert len(record.list_problems()) == 2
    assert replace(record, unhealthy_hospital="b").list_latencies() == [2.0, math.inf, math.inf]
    assert replace(record, unhealthy_hospital="a", allows_refusals=True).list_latencies() == [2, 2]


def test_percentile_is_nearest_rank():
    assert [compute_percentile(range(1, 501), percent) for percent in (50, 99)] == [250, 495]


def test_missing_or_excess_noise_is_found():
    noise_sum = np.abs(np.random.default_rng(0).laplace(size=10_000)).sum()
    assert check_mean_noise(noise_sum, 10_000) == []
    assert check_mean_noise(0.0, 10_000)
    assert check_mean_noise(1.2 * noise_sum, 10_000)
