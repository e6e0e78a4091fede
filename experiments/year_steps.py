"""Measure what each feature gains by itself in whole years. See journal/year.md.

Usage: python -m experiments.year_steps CACHE/16000000, after benchmarks.year --cache CACHE.

One call in CALL_WEIGHT is simulated, and its charge is taken from the balance that many times.
"""

import contextlib
import statistics
import sys
from pathlib import Path
from unittest.mock import patch

from benchmarks.year import simulation
from benchmarks.year.__main__ import _DESIGNS, _compute_useful_share
from benchmarks.year.hospitals import Hospital
from benchmarks.year.profiles import load_profiles
from benchmarks.year.questions import TunedRequest
from benchmarks.year.traffic import Scenario
from riverbend.client import accuracy_plans
from riverbend.privacy import pacing

CALL_WEIGHT, NOVEL_SHARE, SEEDS = 25, 0.3, range(3)


class WeightedHospital(Hospital):
    """A researcher's daily total still counts each charge once."""

    def commit_debit(self, call, debit):
        """Charge debit CALL_WEIGHT times."""
        draws, epsilon, charge, rho = debit
        self._daily_charges[call.researcher] -= (CALL_WEIGHT - 1) * charge
        return super().commit_debit(call, (draws, epsilon, CALL_WEIGHT * charge, CALL_WEIGHT * rho))


def unlock_a_week_ahead(amount, year, start_day, day):
    """Return the unlocked amount of the earlier schedule, which ended on December 25."""
    return amount * min(day + 7, 365) // 365


PATCHES = {
    "equal-epsilons": patch.object(
        simulation, "compute_epsilon_factors", lambda limits, *_: [1] * len(limits)
    ),
    "target-of-the-estimate": patch.object(accuracy_plans, "_tighten_target", float),
    "probe-at-a-sixteenth": patch.object(accuracy_plans, "_PACED_PROBE_FRACTION", 1 / 16),
    "no-checkpoint": patch.object(accuracy_plans, "_CHECKPOINT_FRACTION", 0),
    "constant-advance": patch.object(pacing, "_unlock_amount", unlock_a_week_ahead),
}


def print_variants(directory):
    """Print the useful share of each variant, by seed and in December."""
    profiles, requests = load_profiles(["*"], int(directory.name), directory, None), {}
    for name in dict.fromkeys(["full", *PATCHES, *_DESIGNS]):
        design = _DESIGNS.get(name, _DESIGNS["full"])
        if design not in requests:
            requests = {design: [TunedRequest(profile, design) for profile in profiles]}
        scenarios = [Scenario(NOVEL_SHARE, seed, 365, 5000 // CALL_WEIGHT) for seed in SEEDS]
        with PATCHES.get(name, contextlib.nullcontext()):
            outcomes = [
                simulation.simulate_year(requests[design], design, directory, 0, scenario)
                for scenario in scenarios
            ]
        shares = [_compute_useful_share([outcome]) for outcome in outcomes]
        summary = (
            f"{statistics.fmean(shares):.1%}, December {_compute_useful_share(outcomes, 12):.1%}"
        )
        print(f"{name}: {summary}, seeds", *(f"{share:.1%}" for share in shares), flush=True)


if __name__ == "__main__":
    with patch.object(simulation, "Hospital", WeightedHospital):
        print_variants(Path(sys.argv[1]))
