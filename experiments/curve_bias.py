"""Compare the bias and error of monotone survival curves. See journal/implied-ranges.md."""

import numpy as np
from scipy.optimize import isotonic_regression

BIN_COUNT, TRIAL_COUNT, NOISE_SCALE = 250, 1500, 4
SHOWN_BINS = [0, 3, 12, 62, 125, 187]


def print_trials(first_death_count, death_share):
    """Print each estimator's bias and root mean squared error in thousandths, by bin."""
    deaths = np.full(BIN_COUNT, 12.0 * death_share)
    deaths[0] = first_death_count
    at_risk = 3000 - 12 * np.arange(BIN_COUNT)
    noise = np.random.default_rng(0).laplace(0, NOISE_SCALE, (TRIAL_COUNT, BIN_COUNT))
    expected, curves = (
        np.cumprod(1 - deaths / at_risk),
        np.cumprod(1 - (deaths + noise) / at_risk, 1),
    )
    variances = np.cumsum(2 * (NOISE_SCALE / at_risk) ** 2)
    weights = np.arange(1, BIN_COUNT + 1) / variances
    fits = [isotonic_regression(curve, weights=weights, increasing=False).x for curve in curves]
    estimates = {"unrestricted": curves, "isotonic": np.minimum(fits, 1)}
    for factor in (1, 1.5, 2):
        caps = np.minimum.accumulate(curves + factor * np.sqrt(variances - variances[0]), 1)
        estimates[f"capped at {factor}"] = np.minimum(estimates["isotonic"], caps)
    is_near_one = estimates["isotonic"] > 1 - np.sqrt(variances)
    is_raised = np.logical_and.accumulate(is_near_one, 1)
    estimates["raised to 1"] = np.where(is_raised, 1, estimates["isotonic"])
    print(f"{first_death_count} deaths in bin 0, and {death_share:.0%} of later exits")
    for name, values in estimates.items():
        errors = 1000 * (values - expected)[:, SHOWN_BINS]
        pairs = zip(errors.mean(0), np.sqrt((errors**2).mean(0)), strict=True)
        print(f"  {name:14}", *(f"{bias:+5.1f} ({error:4.1f})" for bias, error in pairs))


if __name__ == "__main__":
    for arguments in ((15, 0.04), (0, 0), (180, 0), (15, 0.3)):
        print_trials(*arguments)
