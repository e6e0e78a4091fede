"""The sampling variance of a fit, and what an uncertain information matrix adds to it."""

import math
from statistics import NormalDist

import numpy as np

from riverbend.inference.estimates import Z_95
from riverbend.inference.periods import Array
from riverbend.inference.rounds import PooledRounds, build_information_basis
from riverbend.model.design import Sum

# A fit has converged if noise leaves each coefficient's variance this relative error at most.
MAX_INFORMATION_ERROR = 0.35
# The least information that an interval allows for, in deviations of its noise. A cohort with less
# passes the test of MAX_INFORMATION_ERROR in under 1% of its fits.
_MIN_INFORMATION = 0.5


def estimate_dispersion(pooled: PooledRounds, step: Array) -> float:
    """Return the residuals' variance over the one that the information matrix assumes."""
    family = pooled.design.model.family
    if family not in ("linear", "poisson"):
        return 1.0
    squares, deviation = pooled.get_sum(Sum("squares")), pooled.get_deviation(Sum("squares"))
    total = max(pooled.get_sum(Sum("information")), 1)
    if family == "poisson":
        return 1 + math.sqrt(max(max(squares - total, 0) ** 2 - deviation**2, 0)) / total
    squares = max(squares - float(step @ pooled.score), deviation)
    return float(squares / max(total - step.size, 1))


def estimate_sampling_covariance(
    pooled: PooledRounds, information: Array, dispersion: float
) -> Array:
    """Return the covariance of the features' coefficients without noise.

    A Poisson model has the sandwich estimate, since its dispersion can differ between patients.
    Each variance is shrunk toward that of one dispersion as far as noise explains the difference.
    No direction has less than the Poisson variance, which few events would otherwise give it.
    """
    inverse = np.linalg.inv(information)
    if not pooled.design.has_sandwich:
        return dispersion * inverse
    basis = inverse @ build_information_basis(pooled.design, "squares") @ inverse
    differences = np.tensordot(pooled.sums, basis, 1) - dispersion * inverse
    noise = pooled.variances @ np.diagonal(basis, axis1=1, axis2=2) ** 2
    gains = np.sqrt(1 - noise / np.maximum(np.diag(differences) ** 2, noise))
    root = np.linalg.cholesky(information)
    covariance = dispersion * inverse + differences * np.outer(gains, gains)
    eigenvalues, eigenvectors = np.linalg.eigh(root.T @ covariance @ root)
    factor = np.linalg.solve(root.T, eigenvectors)
    result: Array = factor * np.maximum(eigenvalues, 1) @ factor.T
    return result


def _bound_information(observed: float) -> float:
    """Return the lower 95% limit of an information, given that it has passed the test.

    Both are in deviations of its noise. A weak cohort passes only if noise has inflated it.
    """
    compute_share, threshold = NormalDist().cdf, 1 / MAX_INFORMATION_ERROR
    low, high = _MIN_INFORMATION, observed
    for _ in range(50):
        middle = (low + high) / 2
        is_low = compute_share(middle - observed) < 0.025 * compute_share(middle - threshold)
        low, high = (middle, high) if is_low else (low, middle)
    return low


def compute_fieller_factors(
    step: Array, variances: Array, uncertainties: Array, noise: Array
) -> Array:
    """Return the factors by which each coefficient's interval must grow to reach Fieller's limits.

    The step is a score divided by an information whose relative error is `uncertainties`, so noise
    that inflates the information shortens both the step and its interval. `variances` are those of
    the delta method, and `noise` is the part of them that the score's noise causes.
    """
    errors = np.clip(uncertainties, 1e-6, MAX_INFORMATION_ERROR)
    shares = 1 - errors * [_bound_information(1 / error) for error in errors]
    squared_margins = Z_95**2 * np.maximum(variances - (errors * step) ** 2, noise)
    roots = np.sqrt((shares * step) ** 2 + (1 - shares**2) * squared_margins)
    margins = (shares**2 * np.abs(step) + roots) / (1 - shares**2)
    factors: Array = np.maximum(margins / Z_95 / np.sqrt(variances), 1)
    return factors
