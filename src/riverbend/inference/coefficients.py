"""A model's estimate as tables, and the sentences that describe it."""

import math
from collections.abc import Sequence
from dataclasses import replace

from riverbend.inference.estimates import INTERVAL_NOTE, Estimates, compute_p_value
from riverbend.inference.regression import ModelEstimate
from riverbend.model.design import LAST_PERIOD
from riverbend.model.formula import Model, parse_formula

RATIO_NAMES = {"logistic": "Odds ratio", "poisson": "Rate ratio", "cox": "Hazard ratio"}
_METHODS = {
    "linear": "linear model {} was fitted by least squares, with sandwich variances",
    "logistic": "logistic model {} was fitted by maximum likelihood",
    "poisson": "Poisson model {} was fitted by maximum likelihood, with sandwich variances",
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
    rows, (lows, highs) = [], estimate.compute_limits().tolist()
    for index, term in enumerate(estimate.terms):
        value = float(estimate.coefficients[index])
        error = math.sqrt(estimate.covariance[index, index])
        rows.append(
            {"term": term, "estimate": value, "low": lows[index]}
            | {"high": highs[index], "p_value": compute_p_value(value / error)}
            | {"standard_error": error}
            | {"noise_share": float(estimate.noise_covariance[index, index]) / error**2}
        )
    failures = [f"There is no estimate, because {estimate.failure}."] if estimate.failure else []
    if indexes := sorted({index for index, _ in estimate.unbounded_ends}):
        terms = ", ".join(estimate.terms[index] for index in indexes)
        failures.append(
            f"Noise hides how few events a level has, so {terms} can "
            "lie arbitrarily far from the estimate. Report the interval, and not the estimate or "
            "its standard error. A larger epsilon or merged levels give two finite limits."
        )
    counts = [
        f"About {count.value:,.0f} patients {_COUNT_NOTICES[kind]}."
        for kind, count in estimate.counts.items()
        if kind in _COUNT_NOTICES and count.value > max(4 * count.deviation, 0.5)
    ]
    description = _METHODS[model.family].format(model.formula)
    if parse_formula(model).is_stratified:
        description += ". Each hospital had its own baseline hazard"
    if estimate.has_one_dispersion:
        description = description.replace("sandwich variances", "one dispersion for all patients")
        bias = "It can also be biased if sql caps the count. " * (model.family == "poisson")
        failures.append(
            "This fit of Riverbend 0.4 assumes one dispersion for all patients, and its intervals "
            f"are too narrow for a term whose patients vary more. {bias}"
            "Fit it again after `riverbend request resubmit`."
        )
    method = f"The {description}. {INTERVAL_NOTE}"
    return Estimates("Coefficients", method, ["term"], rows, [*failures, *counts, *notices])


def exponentiate_coefficients(model: Model, coefficients: Estimates) -> Estimates:
    """Return odds, rate or hazard ratios, without the intercept. A linear model's are unchanged."""
    rows = coefficients.rows[model.family != "cox" :]
    if model.family == "linear":
        return replace(coefficients, rows=rows)
    rows = [
        {"term": row["term"]}
        | {
            name: math.exp(row[name]) if row[name] < 700 else math.inf
            for name in ("estimate", "low", "high")
        }
        | {"p_value": row["p_value"]}
        for row in rows
    ]
    return replace(coefficients, title=f"{RATIO_NAMES[model.family]}s", rows=rows, style="ratio")
