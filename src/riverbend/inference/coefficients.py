"""A model's estimate as tables, and the sentences that describe it."""

import math
from collections.abc import Sequence
from dataclasses import replace

from riverbend.inference.estimates import INTERVAL_NOTE, Z_95, Estimates, compute_p_value
from riverbend.inference.regression import ModelEstimate
from riverbend.model.design import LAST_PERIOD
from riverbend.model.formula import Model

RATIO_NAMES = {"logistic": "Odds ratio", "poisson": "Rate ratio", "cox": "Hazard ratio"}
_METHODS = {
    "linear": "linear model {} was fitted by least squares",
    "logistic": "logistic model {} was fitted by maximum likelihood",
    "poisson": "Poisson model {} was fitted by maximum likelihood, with quasi-Poisson variances",
    "cox": "Cox model {} was fitted by maximum likelihood, with a baseline hazard that is constant "
    f"in each of at most {LAST_PERIOD} adaptive periods, and Efron's method for tied whole times",
}
_COUNT_NOTICES = {
    "incomplete": "lack a value or have an unlisted level, and are left out",
    "clamped": "have a value outside [bounds], which is clamped",
    "limited": "have so high a risk that the fit limits their weight or follow-up",
}


def tabulate_coefficients(
    model: Model, estimate: ModelEstimate, notices: Sequence[str]
) -> Estimates:
    """Return a row for each term, or no rows if the fit has not converged."""
    rows = []
    for index, term in enumerate(estimate.terms):
        value = float(estimate.coefficients[index])
        error = math.sqrt(estimate.covariance[index, index])
        rows.append(
            {"term": term, "estimate": value, "low": value - Z_95 * error}
            | {"high": value + Z_95 * error, "p_value": compute_p_value(value / error)}
            | {"standard_error": error}
            | {"noise_share": float(estimate.noise_covariance[index, index]) / error**2}
        )
    failures = [f"There is no estimate, because {estimate.failure}."] if estimate.failure else []
    counts = [
        f"About {count.value:,.0f} patients {_COUNT_NOTICES[kind]}."
        for kind, count in estimate.counts.items()
        if kind in _COUNT_NOTICES and count.value > max(4 * count.deviation, 0.5)
    ]
    method = f"The {_METHODS[model.family].format(model.formula)}. {INTERVAL_NOTE}"
    return Estimates("Coefficients", method, ["term"], rows, [*failures, *counts, *notices])


def exponentiate_coefficients(model: Model, coefficients: Estimates) -> Estimates:
    """Return odds, rate or hazard ratios, without the intercept. A linear model's are unchanged."""
    rows = coefficients.rows[model.family != "cox" :]
    if model.family == "linear":
        return replace(coefficients, rows=rows)
    rows = [
        {"term": row["term"]}
        | {name: math.exp(min(row[name], 700)) for name in ("estimate", "low", "high")}
        | {"p_value": row["p_value"]}
        for row in rows
    ]
    return replace(coefficients, title=f"{RATIO_NAMES[model.family]}s", rows=rows, style="ratio")
