"""What a model's request would release and need, worked out without spending any budget."""

from collections.abc import Mapping, Sequence
from typing import TYPE_CHECKING

from msgspec.structs import replace

from riverbend.aggregator.description import ErrorEstimate, estimate_errors
from riverbend.model.analyses import Analysis, Survival
from riverbend.model.design import (
    FIT_ID,
    LAST_PERIOD,
    CohortSize,
    build_design,
)
from riverbend.model.release import ReleaseSpec
from riverbend.model.request_file import RequestDraft
from riverbend.model.scalars import format_scalar
from riverbend.model.schema import Schema
from riverbend.model.statistic import Statistic, decode_parameters, encode_parameters
from riverbend.system.text import format_count

if TYPE_CHECKING:
    import numpy
    from numpy.typing import NDArray

    from riverbend.engine.reference.executor import ReferenceStatistic
    from riverbend.inference.estimates import Estimates

_FAMILY_DESCRIPTIONS = {
    "linear": "A linear regression: how the mean of {0.outcome} depends on",
    "logistic": "A logistic regression: how the odds of {0.outcome} depend on",
    "poisson": "A Poisson regression: how the rate of {0.outcome} depends on",
    "cox": "A Cox regression: how the hazard of {0.outcome} over {0.time} depends on",
}


def complete_draft(draft: RequestDraft, schema: Schema) -> RequestDraft:
    """Return the draft of a request file with its statistic as complete_statistic gives it."""
    from riverbend.query.compiler import complete_statistic

    return replace(draft, statistic=complete_statistic(draft.statistic, schema))


def describe_model(
    statistic: Statistic, release: ReleaseSpec, cohort: Sequence[str] = ()
) -> list[str]:
    """Return what a fit releases, in plain words. cohort says which patients it counts."""
    design = build_design(statistic)
    terms = [
        f"{name} ({', '.join(map(format_scalar, design.levels[name]))})"
        if name in design.levels
        else name
        for name in design.formula.terms
    ]
    periods = f" Some are split into {LAST_PERIOD + 1} periods of follow-up." * bool(
        design.period_sums
    )
    if entry := design.formula.entry:
        periods += f" Others are split by the period of {entry}, when her follow-up starts."
    subject, arms = _FAMILY_DESCRIPTIONS[design.model.family].format(design.formula), []
    if outcomes := ", ".join(design.formula.compared_columns):
        treatment = design.formula.outcome
        subject = (
            f"A comparison of {outcomes} between patients with and without {treatment}, who are "
            f"weighted by a logistic regression of {treatment} on"
        )
        arms = [
            "Every round has the size and the covariates' sums of each of the two groups. Only the "
            f"last round weights them, and only it has the sums of {outcomes}."
        ]
    lines = [
        f"{subject} {', '.join(terms)}. These are the author's names for columns of the SQL.",
        *cohort,
        f"One fit takes {format_count(design.model.round_count, 'round')}, and counts as one run. "
        "Its rounds together spend the request's epsilon, and the hospital answers each only once.",
        f"A round releases {release.value_count:,} sums over all selected patients, each with "
        f"{release.mechanism.capitalize()} noise. They add up products of these columns and of the "
        f"model's predictions.{periods} No patient's row or prediction leaves.",
        *arms,
        "A patient adds at most one clamped value to each sum, so the noise hides her whatever "
        "coefficients the researcher sends.",
    ]
    counts = dict.fromkeys(item.label for item in release.cutoff_components)
    return lines + [f"It also counts, with noise, the patients with {label}." for label in counts]


def describe_analysis(analysis: Analysis) -> str:
    """Return what a declared analysis releases, in plain words."""
    if isinstance(analysis, Survival):
        competition = f", with {analysis.competing_event}" if analysis.competing_event else ""
        entries = " or began" if analysis.entry else ""
        text = (
            f"A life table: for each of {format_count(analysis.period_count, 'period')} of "
            f"{format_count(analysis.period_days, 'day')} after {analysis.start}, the number of "
            f"patients whose follow-up ended{entries} then: with {analysis.event}{competition} or "
            "without an event"
        )
    else:
        text = f"A rate: sums of {analysis.events}, {analysis.person_years} and their products"
    groups = f", by {', '.join(analysis.by)}" if analysis.by else ""
    return f"{text}{groups}. These are the author's names for columns of the SQL."


def list_output_columns(statistic: Statistic, release: ReleaseSpec) -> list[str]:
    """Return the columns of a result, or the covariates of a fit."""
    items = build_design(statistic).covariates if statistic.model else release.columns
    return [item.name for item in items]


def estimate_run_errors(draft: RequestDraft, release: ReleaseSpec) -> list[ErrorEstimate]:
    """Return the expected noise of each aggregate. A model's sums mean nothing to its author."""
    if draft.statistic.model:
        return []
    return estimate_errors(release, draft.epsilon, len(draft.datasets))


def estimate_needed_size(draft: RequestDraft, release: ReleaseSpec) -> CohortSize | None:
    """Return the cohort that a fit needs if every dataset contributes, or None without a model."""
    if not draft.statistic.model:
        return None
    from riverbend.inference.regression import estimate_cohort_size

    return estimate_cohort_size(draft.statistic, release, draft.epsilon, len(draft.datasets))


def dry_run_model(
    draft: RequestDraft,
    release: ReleaseSpec,
    prepared: "ReferenceStatistic",
    parameters: Mapping[str, object],
) -> "Estimates":
    """Return a fit's coefficients or differences, if every dataset has the rows of prepared."""
    from riverbend.inference.coefficients import tabulate_coefficients
    from riverbend.inference.comparisons import check_overlap, compare_outcomes
    from riverbend.inference.simulation import simulate_rounds

    statistic, count = draft.statistic, len(draft.datasets)

    def compute_totals(values: dict[str, str]) -> "NDArray[numpy.int64]":
        domains = statistic.parameters
        encoded = encode_parameters(domains, {**parameters, **values, FIT_ID: "0"})
        return prepared.execute(decode_parameters(domains, encoded)) * count

    rounds, estimate = simulate_rounds(statistic, release, compute_totals, draft.epsilon, count)
    if (design := build_design(statistic)).arm_sums:
        estimate = check_overlap(design, rounds[-1], estimate)
    table = tabulate_coefficients(design.model, estimate, [])
    if design.arm_sums:
        return compare_outcomes(design, rounds, estimate, table.notices).differences
    return table
