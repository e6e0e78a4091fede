"""The sampling variance of a fit, and what an uncertain information matrix adds to it."""

import math

import numpy as np

from riverbend.inference.estimates import Z_95
from riverbend.inference.intervals import bound_selected_divisor
from riverbend.inference.periods import Array
from riverbend.inference.rounds import PooledRounds, build_information_basis
from riverbend.model.design import Sum

# A fit has converged if noise leaves each coefficient's variance this relative error at most.
MAX_INFORMATION_ERROR = 0.35
# From this noised correlation on, a coefficient gets another's whole factor in share_factors.
_FULL_SHARE_CORRELATION = 0.5


def estimate_dispersion(pooled: PooledRounds, information: Array, step: Array) -> float:
    """Return the residuals' variance over the one that the information matrix assumes."""
    family = pooled.design.model.family
    if family not in ("linear", "poisson"):
        return 1.0
    squares, deviation = pooled.get_sum(Sum("squares")), pooled.get_deviation(Sum("squares"))
    total = max(pooled.get_sum(Sum("information")), 1)
    if family == "poisson":
        return 1 + math.sqrt(max(max(squares - total, 0) ** 2 - deviation**2, 0)) / total
    remainder = step - pooled.last.residual_coefficients
    squares = max(squares - float(remainder @ information @ remainder), deviation)
    return float(squares / max(total - step.size, 1))


def estimate_sampling_covariance(
    pooled: PooledRounds, information: Array, dispersion: float, transform: Array
) -> Array:
    """Return the covariance of the features' coefficients without noise.

    Linear and Poisson models have the sandwich estimate, since the dispersion can differ between
    patients. A Poisson model's variances are shrunk toward those of one dispersion as far as noise
    explains the difference, and no direction has less than the Poisson variance, which few events
    would otherwise give it. `transform` gives the terms' coefficients from the features'.
    """
    inverse = np.linalg.inv(information)
    if not pooled.design.has_sandwich:
        return dispersion * inverse
    basis = inverse @ build_information_basis(pooled.design, "squares") @ inverse
    sandwich = np.tensordot(pooled.sums, basis, 1)
    if pooled.design.model.family == "linear":
        # The residuals are those of the first round's coefficients, whose error adds to them.
        sandwich -= (pooled.get_sum(Sum("squares")) / information[0, 0] - dispersion) * inverse
        covariance = _raise_dispersions(sandwich, information, dispersion)
        # That matrix gives the correlations. A term's variance is at least that of one dispersion,
        # since a rare level has few residuals, and at least the deviation of its own noise.
        noise = pooled.variances @ _compute_term_variances(basis, transform) ** 2
        candidates = _compute_term_variances(np.stack([sandwich, dispersion * inverse]), transform)
        variances = np.maximum(candidates.max(0), np.sqrt(noise))
        factors = np.sqrt(variances / _compute_term_variances(covariance, transform))
        scaling = np.linalg.solve(transform, factors[:, None] * transform)
        scaled: Array = scaling @ covariance @ scaling.T
        return scaled
    noise = pooled.variances @ np.diagonal(basis, axis1=1, axis2=2) ** 2
    differences = sandwich - dispersion * inverse
    gains = np.sqrt(1 - noise / np.maximum(np.diag(differences) ** 2, noise))
    covariance = dispersion * inverse + differences * np.outer(gains, gains)
    return _raise_dispersions(covariance, information, 1)


def _compute_term_variances(covariances: Array, transform: Array) -> Array:
    """Return the terms' variances for each covariance matrix of the features' coefficients."""
    return np.diagonal(transform @ covariances @ transform.T, axis1=-2, axis2=-1)


def _raise_dispersions(covariance: Array, information: Array, minimum: float) -> Array:
    """Return `covariance` with at least `minimum` times the model's variance in each direction."""
    root = np.linalg.cholesky(information)
    eigenvalues, eigenvectors = np.linalg.eigh(root.T @ covariance @ root)
    factor = np.linalg.solve(root.T, eigenvectors)
    result: Array = factor * np.maximum(eigenvalues, minimum) @ factor.T
    return result


def compute_fieller_factors(
    step: Array, variances: Array, uncertainties: Array, noise: Array
) -> Array:
    """Return the factors by which each coefficient's interval must grow to reach Fieller's limits.

    The step is a score divided by an information whose relative error is `uncertainties`, so noise
    that inflates the information shortens both the step and its interval. `variances` are those of
    the delta method, and `noise` is the part of them that the score's noise causes.
    """
    errors = np.clip(uncertainties, 1e-6, MAX_INFORMATION_ERROR)
    threshold = 1 / MAX_INFORMATION_ERROR
    shares = 1 - errors * [bound_selected_divisor(1 / error, threshold, Z_95) for error in errors]
    squared_margins = Z_95**2 * np.maximum(variances - (errors * step) ** 2, noise)
    roots = np.sqrt((shares * step) ** 2 + (1 - shares**2) * squared_margins)
    margins = (shares**2 * np.abs(step) + roots) / (1 - shares**2)
    factors: Array = np.maximum(margins / Z_95 / np.sqrt(variances), 1)
    return factors


def share_factors(factors: Array, inverse: Array) -> Array:
    """Return factors with each one's excess over 1 passed on to the correlated coefficients.

    If noise shortens the step of one, they take up the rest. `inverse` is that of the information.
    """
    deviations = np.sqrt(np.diag(inverse))
    correlations = np.abs(inverse) / np.outer(deviations, deviations)
    shares = np.clip((correlations / _FULL_SHARE_CORRELATION) ** 2, correlations, 1)
    shared: Array = 1 + (shares * (factors - 1)).max(1)
    return shared
