"""What a request would cost and return, worked out locally without spending any budget."""

import functools
import os
from collections.abc import Mapping, Sequence
from decimal import Decimal
from typing import TYPE_CHECKING, Any, Literal

import msgspec

from riverbend.aggregator.cutoffs import (
    CutoffCount,
    combine_cutoff_counts,
    list_cutoff_notices,
    list_extreme_notices,
)
from riverbend.aggregator.description import ErrorEstimate
from riverbend.aggregator.loss_bounds import list_loss_notices
from riverbend.aggregator.totals import add_partials
from riverbend.client import model_checks
from riverbend.client.affordability import RunCost, describe_charges, has_expired
from riverbend.client.bound_proposals import BoundProposal, propose_bounds
from riverbend.client.cutoffs import Cutoff, count_cutoffs
from riverbend.client.models import Dataset
from riverbend.client.result_table import list_estimate_blocks
from riverbend.client.reviews import add_other_warnings, review_statistic
from riverbend.model.catalog_columns import map_catalog_columns
from riverbend.model.design import CohortSize
from riverbend.model.epsilon import to_decimal
from riverbend.model.release import ReleaseSpec
from riverbend.model.request_file import RequestDraft
from riverbend.model.schema import Schema
from riverbend.model.statistic import (
    EncodedParameters,
    check_count,
    decode_parameters,
    encode_parameters,
    get_first_parameters,
)
from riverbend.protocol.documents import RequestDocument
from riverbend.query.plan import CostClass
from riverbend.system.text import format_count
from riverbend.views.blocks import Block, Fields, Section
from riverbend.views.formatting import format_value
from riverbend.views.markup import render_notebook
from riverbend.views.requests import build_noise_section, describe_cost
from riverbend.views.results import Caveats, describe_exclusion, tabulate_estimates

if TYPE_CHECKING:
    from riverbend.client.estimator_checks import LocalResult
    from riverbend.inference.estimates import Estimates

DEFAULT_DRY_RUN_ROWS = 200_000
MAX_DRY_RUN_ROWS = 20_000_000


class RequestCheck(msgspec.Struct, frozen=True, kw_only=True):
    """The cost and accuracy of a valid request. Costs are per dataset, by basic composition."""

    title: str
    datasets: list[str]
    epsilon_per_run: Decimal
    max_runs: int
    total_epsilon: Decimal
    cell_count: int
    # The noised integers in one owner's partial.
    value_count: int
    columns: list[str]
    columns_read: list[str]
    # For a run at the request's epsilon to which every dataset contributes.
    errors: list[ErrorEstimate]
    # For a model, in place of errors.
    cohort_size: CohortSize | None
    summary: list[str]
    # Probable mistakes in the SQL.
    warnings: list[str]
    executor: Literal["kernels", "duckdb"]
    # Why owners would execute it with DuckDB, which is slower; None if they would not.
    fallback_reason: str | None
    cost_class: CostClass
    release: ReleaseSpec
    # By the hospitals' latest reports. Under zCDP a charge differs from epsilon_per_run.
    costs: list[RunCost] = []
    # The columns that an estimator would refuse.
    estimator_notes: list[str] = []
    # As in Review.
    codes: dict[str, list[str]] = {}
    # What max_rows_per_patient can cut off, and the limit that the datasets' row histogram advises.
    row_limit_advice: list[str] = []
    advised_max_rows: int | None = None
    # What a client would submit. It is None in a check without a client.
    request: RequestDocument | None = None

    def list_blocks(self, datasets: Sequence[Dataset] = ()) -> list[Block]:
        """Return the check's report, compared with the budgets of datasets."""
        fields = {
            "title": self.title,
            "datasets": len(self.datasets),
            "cost": describe_cost(self.epsilon_per_run, self.max_runs),
            **({"charge": describe_charges(self.costs)} if self.costs else {}),
            "columns_read": self.columns_read or "none",
            "output_columns": self.columns,
            "executor": self.executor,
            "cost_class": self.cost_class,
        }
        budgets = [dataset.budget for dataset in datasets]
        notes = list(self.estimator_notes)
        if least := min(budgets, key=lambda budget: budget.remaining, default=None):
            fields["least_budget_left"] = f"{least.remaining:f}, at {least.dataset}"
            if least.paced_share:
                fields["least_budget_left"] = (
                    f"{fields['least_budget_left']}; {least.unpaced_remaining:f} unless paced"
                )
        notes += (
            f"{cost.dataset} allows {cost.limit:f} now, too little for one run, which takes "
            f"{cost.charge:f}. {describe_exclusion(cost.reason)}"
            for cost in self.costs
            if cost.reason
        )
        for budget in budgets:
            name = budget.dataset
            if budget.accountant == "zcdp":
                notes.append(
                    f"{name} uses the zCDP accountant, so its charge is not the run's epsilon."
                )
            elif self.release.is_gaussian:
                notes.append(f"{name} uses the basic accountant, which refuses Gaussian noise.")
        if self.fallback_reason:
            notes.append(f"Hospitals would use DuckDB, which is slower: {self.fallback_reason}")
        return [
            Fields(fields),
            Section("Warnings", self.warnings, is_warning=True),
            Section("Notes", notes),
            Section("Row limit", self.row_limit_advice),
            build_noise_section(self.errors),
            Section("Cohort size", [self.cohort_size.describe_need()] if self.cohort_size else []),
            Section("Release", self.summary),
            *(Section(heading, lines) for heading, lines in self.codes.items()),
        ]

    def _repr_html_(self) -> str:
        return render_notebook("", self.list_blocks())


class DryRun(msgspec.Struct, kw_only=True, dict=True):
    """A noised result as if each of dataset_count datasets held one synthetic table.

    An estimator reads it like the result of a run, and refuses the same SQL.
    """

    row_count: int
    dataset_count: int
    parameters: EncodedParameters
    columns: list[str]
    rows: list[dict[str, Any]]
    intervals: list[dict[str, Any]]
    noise_intervals: list[dict[str, Any]]
    # Counted on one copy of the synthetic table. No interval includes these biases.
    cutoffs: list[Cutoff]
    # As in a Result: noised, and over all datasets.
    cutoff_counts: list[CutoffCount]
    cutoff_notices: list[str]
    # The fit of a model, whose rows and notices are also those above.
    coefficients: "Estimates | None" = None
    proposal: BoundProposal | None = None
    # Those of a declared analysis.
    estimates: "list[Estimates]" = []

    def attach_result(self, result: "LocalResult") -> None:
        """Add what an estimator reads. It is in no field, so it is not printed or encoded."""
        from riverbend.inference.declared import list_declared_estimates

        self.release, self.request = result.release, result.request
        self.list_plan_inputs = result.list_plan_inputs
        self.estimates = list_declared_estimates(self)

    @property
    def caveats(self) -> Caveats:
        """What a real result on such data would state."""
        is_detected = any(count.is_detected for count in self.cutoff_counts)
        loss_notices = list_loss_notices(self.cutoff_counts)
        return Caveats(self.dataset_count, {}, self.cutoff_notices, is_detected, loss_notices)

    def describe_data(self) -> str:
        """Return what the numbers were computed from."""
        parameters = f", with {format_value(self.parameters)}" if self.parameters else ""
        return (
            f"These numbers are synthetic: {format_count(self.dataset_count, 'dataset')} of "
            f"{self.row_count:,} rows{parameters}. Nothing was spent."
        )

    def list_blocks(self) -> list[Block]:
        """Return the table, and what the request's limits cut off from it."""
        if self.coefficients:
            return self.coefficients.list_blocks()
        return [
            *list_estimate_blocks(self.estimates),
            tabulate_estimates(self.columns, self.rows, self.noise_intervals, self.intervals),
            self.caveats.get_cutoff_section(),
            Section("Cut off in one dataset, exactly", [c.describe_share() for c in self.cutoffs]),
            Section("Proposed bound", self.proposal.list_sentences() if self.proposal else []),
        ]

    def _repr_html_(self) -> str:
        return render_notebook("", [self.describe_data(), *self.list_blocks()])


def check_draft(
    draft: RequestDraft, schema: Schema, schemas_by_dataset: Mapping[str, Schema] | None = None
) -> RequestCheck:
    """Return the cost and expected error of draft, or raise InvalidRequestError."""
    from riverbend.client.estimator_checks import list_estimator_notes, list_estimator_warnings
    from riverbend.client.synthetic_checks import list_synthetic_warnings
    from riverbend.cohorts.names import describe_codes
    from riverbend.query.compiler import compile_statistic

    draft = model_checks.complete_draft(draft, schema)
    plan = compile_statistic(draft.statistic, schema)
    if draft.catalog:
        map_catalog_columns(plan.release)
    from riverbend.engine.prediction import predict_execution

    duckdb_reason = predict_execution(plan, schema).duckdb_reason
    release, review = plan.release, review_statistic(plan, schema, draft.statistic)
    review = add_other_warnings(review, draft.statistic, schema, schemas_by_dataset or {})
    warnings = [*review.warnings, *list_estimator_warnings(release)]
    warnings += list_synthetic_warnings(draft.statistic, schema)
    if has_expired(draft):
        warnings.append(f"expires_on is {draft.expires_on}, which has passed, so it can never run.")
    return RequestCheck(
        title=draft.title,
        datasets=list(draft.datasets),
        epsilon_per_run=to_decimal(draft.epsilon),
        max_runs=draft.max_runs,
        total_epsilon=to_decimal(draft.epsilon * draft.max_runs),
        cell_count=sum(table.cell_count for table in release.aggregate_tables),
        value_count=release.value_count,
        columns=model_checks.list_output_columns(draft.statistic, release),
        columns_read=list(plan.columns_read),
        errors=model_checks.estimate_run_errors(draft, release),
        cohort_size=model_checks.estimate_needed_size(draft, release),
        summary=review.summary,
        codes=describe_codes(plan, draft.statistic),
        warnings=warnings,
        executor="duckdb" if duckdb_reason else "kernels",
        fallback_reason=duckdb_reason,
        cost_class=plan.cost_class,
        release=release,
        estimator_notes=list_estimator_notes(draft.statistic, release),
    )


def dry_run_draft(
    draft: RequestDraft,
    schema: Schema,
    parameters: Mapping[str, object] | None = None,
    row_count: int = DEFAULT_DRY_RUN_ROWS,
) -> DryRun:
    """Run draft on row_count synthetic rows. An omitted parameter takes its first value."""
    from riverbend.client.estimator_checks import LocalResult
    from riverbend.client.synthetic_checks import open_synthetic_snapshot
    from riverbend.engine.reference.executor import ReferenceStatistic
    from riverbend.privacy.noise import add_noise
    from riverbend.privacy.sampler import KEY_BYTES
    from riverbend.query.compiler import compile_statistic

    check_count(row_count, "row_count", MAX_DRY_RUN_ROWS)
    draft = model_checks.complete_draft(draft, schema)
    plan = compile_statistic(draft.statistic, schema)
    encoded = _complete_parameters(draft, parameters or {})
    decoded = decode_parameters(draft.statistic.own_parameters, encoded)
    create_dry_run = functools.partial(
        DryRun, row_count=row_count, dataset_count=len(draft.datasets), parameters=encoded
    )
    with open_synthetic_snapshot(schema, row_count) as snapshot:
        prepared = ReferenceStatistic(plan, snapshot)
        if draft.statistic.model:
            fit = model_checks.dry_run_model(draft, plan.release, prepared, encoded)
            return create_dry_run(
                columns=fit.columns,
                rows=fit.rows,
                intervals=[{} for _ in fit.rows],
                noise_intervals=[{} for _ in fit.rows],
                cutoffs=[],
                proposal=None,
                cutoff_counts=[],
                cutoff_notices=list(fit.notices),
                coefficients=fit,
            )
        exact_values = prepared.execute(decoded)
        cutoffs = count_cutoffs(plan, snapshot, decoded)
        proposal = propose_bounds(draft.statistic, snapshot, decoded)
    partials = [
        add_noise(plan.release, exact_values, draft.epsilon, os.urandom(KEY_BYTES))
        for _ in draft.datasets
    ]
    totals = add_partials(plan.release, partials, draft.epsilon)
    counts = combine_cutoff_counts(plan.release, partials, draft.epsilon)
    table = LocalResult(draft, totals, decoded, counts)
    dry_run = create_dry_run(
        columns=table.columns,
        rows=table.rows,
        intervals=table.intervals,
        noise_intervals=table.noise_intervals,
        cutoffs=cutoffs,
        proposal=proposal,
        cutoff_counts=table.cutoff_counts,
        cutoff_notices=list_cutoff_notices(table.cutoff_counts)
        + list_extreme_notices(plan.release),
    )
    dry_run.attach_result(table)
    return dry_run


def _complete_parameters(draft: RequestDraft, values: Mapping[str, object]) -> EncodedParameters:
    domains = draft.statistic.own_parameters
    return encode_parameters(domains, {**get_first_parameters(domains), **values})
