"""Answer times under a schema without a row limit, where a patient can have 100,000 rows."""

import pytest

from tests.simulation import timing_campaign

CASE = timing_campaign.COVERED_CASES["linear, the largest patient"]._replace(
    patient_seconds=0.0005, bound_seconds=0.000650500125
)


@pytest.mark.parametrize("strategy", timing_campaign.STRATEGIES)
def test_best_distinguisher_of_a_linear_plan_stays_within_its_bound(strategy):
    log_ratios = timing_campaign.list_log_ratios(CASE, strategy, trial_count=40)
    assert timing_campaign.compute_accuracy(log_ratios) < 0.61
