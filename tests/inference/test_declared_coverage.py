"""Some cases of benchmarks/coverage.py, whose results are in the docs."""

import numpy as np
import pytest

from benchmarks.coverage import CASES, measure_coverage
from riverbend import inference
from tests.inference.results import draw_patients, run_statistic


@pytest.mark.parametrize(
    ("name", "regime"),
    [
        ("survival_falling_hazard", "mixed"),
        ("incidence_delayed_entry", "mixed"),
        ("survival_small_early_risk_set", "sampling"),
        ("incidence_small_early_risk_set", "sampling"),
        ("rate_repeated_events", "sampling"),
        ("rate_early_events", "sampling"),
        ("table_one", "noisy"),
    ],
)
def test_intervals_cover_the_population(name, regime):
    """Of 400 trials, 92% is almost three standard errors below 95%."""
    shares = measure_coverage(CASES[name], regime, 400, seed=0)
    assert all(covered >= 0.92 for covered, *_ in shares.values()), shares


def test_table_one_shows_no_imbalance_that_is_only_noise():
    random, rows = np.random.default_rng(0), []
    for _ in range(100):
        patients = draw_patients("means", 3000, random, has_effect=False)
        patients["age"] = patients["age"] // 3 + 24
        result = run_statistic("means", patients, 0.2, 3, random)
        means = {"mean_age": "age_deviation"}
        table = inference.build_table_one(result, "patients", group="treated", means=means)
        rows.append(row := table.rows[-1])
        assert row["deviation"] != 0
        if row["standardized_difference_low"] <= 0 <= row["standardized_difference_high"]:
            assert "neither balance nor imbalance" in table.notices[-1]
    for name, expected in (("standardized_difference", 0), ("deviation", 5.8)):
        assert np.mean([r[f"{name}_low"] <= expected <= r[f"{name}_high"] for r in rows]) >= 0.93
    assert all(row["standardized_difference"] is None for row in rows)
