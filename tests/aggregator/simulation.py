"""Seeded stand-ins for the owners' noise, whose real distribution tests/privacy checks."""

import numpy as np
from scipy import stats

from riverbend.privacy.sensitivity import compute_noise_scales

# Simulated intervals have a coverage within two points of 95%; see journal/intervals.md.
MIN_COVERAGE, MAX_COVERAGE = 0.93, 0.97
FALSE_ALARM_RATE = 1e-9


def simulate_partials(release, exact_values, epsilon, owner_count, generator):
    """Return owner_count noised partials whose exact values add up to exact_values."""
    scales = np.concatenate(
        [
            np.full(table.cell_count * component.bin_count, scale)
            for table, row in zip(
                release.tables, compute_noise_scales(release, epsilon), strict=True
            )
            for component, scale in zip(table.components, row, strict=True)
        ]
    )
    samples = generator.geometric(-np.expm1(-1 / scales), (2, owner_count, len(scales)))
    partials = samples[0] - samples[1]
    partials[0] += exact_values
    return partials.tolist()


def assert_coverage(hits, name, may_overcover=False):
    """Fail if independent trials are incompatible with a coverage of about 95%."""
    hit_count, trial_count = sum(hits), len(hits)
    message = f"{name}: {hit_count} of {trial_count} intervals cover the exact value"
    assert stats.binom.cdf(hit_count, trial_count, MIN_COVERAGE) > FALSE_ALARM_RATE, message
    if not may_overcover:
        assert stats.binom.sf(hit_count - 1, trial_count, MAX_COVERAGE) > FALSE_ALARM_RATE, message
