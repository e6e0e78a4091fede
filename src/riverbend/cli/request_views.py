"""Printing requests, checks and dry runs."""

import textwrap
from collections.abc import Sequence
from decimal import Decimal
from typing import TYPE_CHECKING

import msgspec

from riverbend.aggregator.description import ErrorEstimate, describe_release, estimate_errors
from riverbend.cli.output import (
    OutputFormat,
    print_json,
    print_note,
    print_record,
    print_table,
    print_text,
)
from riverbend.cli.results import print_estimates
from riverbend.client.models import Dataset, Request
from riverbend.client.request_text import list_declarations
from riverbend.system.text import escape_for_terminal
from riverbend.views.formatting import format_value

if TYPE_CHECKING:
    from riverbend.client.estimates import DryRun, RequestCheck

_MAX_NOTED_NAME_COUNT = 10


def describe_request(request: Request) -> dict[str, object]:
    """Return a request's fields, with amounts as epsilon."""
    draft = request.document.draft
    fields = msgspec.structs.asdict(request)
    del fields["document"]
    return fields | {
        "collaborators": draft.collaborators,
        "revision": draft.revision,
        "max_rows_per_patient": draft.statistic.max_rows_per_patient,
        "columns_read": request.document.columns_read,
        "declarations": list_declarations(request),
        "summary": describe_release(request.document.release),
    }


def print_request_state(request: Request, output_format: OutputFormat) -> None:
    """Print a request's id and state, and what has to happen next."""
    if output_format != "table":
        print_record(describe_request(request), output_format)
        return
    print_text(f"Request {request.id} is {request.state}.")
    if request.state == "pending":
        print_text(f"{request.count_approvals()} of {len(request.datasets)} datasets are approved.")
    for dataset, decision in request.decisions.items():
        if decision.state in ("rejected", "revoked"):
            reason = f": {escape_for_terminal(decision.reason)}" if decision.reason else "."
            print_text(f"{dataset} was {decision.state} by {decision.data_owner}{reason}")


def print_collaborator_note(request: Request) -> None:
    """Ask the author to check the collaborators' names while no approval depends on them."""
    names = request.document.draft.collaborators
    if names and request.state == "pending":
        suffix = ", ..." if len(names) > _MAX_NOTED_NAME_COUNT else ""
        print_text(
            f"Collaborators: {', '.join(names[:_MAX_NOTED_NAME_COUNT])}{suffix}. Check that "
            "their certificates have these names. The hub cannot, and a change is a new request."
        )


def print_request(request: Request, datasets: list[Dataset], output_format: OutputFormat) -> None:
    """Print all that a data owner needs for a decision."""
    if output_format != "table":
        print_record(describe_request(request), output_format)
        return
    draft, release = request.document.draft, request.document.release
    record = {
        "id": request.id,
        "state": request.state,
        "title": request.title,
        "purpose": request.purpose,
        "author": request.author,
        "collaborators": draft.collaborators or "none",
        "submitted": request.submitted_at,
        "cost": _describe_cost(request.epsilon, request.max_runs),
        "runs": f"{request.run_count} of {request.max_runs}",
        "rows_per_patient": f"at most {draft.statistic.max_rows_per_patient}",
        "columns_read": request.document.columns_read or "none",
    }
    print_record(record, output_format)
    # Indented, so that no line of the SQL can pass for a part of this report.
    print_text("\nSQL\n" + textwrap.indent(request.sql.strip("\n"), "  "))
    _print_section("Declarations", list_declarations(request))
    _print_section("Release", describe_release(release))
    _print_errors(estimate_errors(release, draft.epsilon, len(draft.datasets)))
    remaining = {dataset.name: dataset.budget.remaining for dataset in datasets}
    rows = [
        {"dataset": name, "decision": item.state, "budget_remaining": remaining.get(name)}
        | msgspec.structs.asdict(item)
        for name, item in request.decisions.items()
    ]
    print_text()
    print_table(rows, ["dataset", "budget_remaining", "decision", "data_owner", "reason"])


def print_check(
    check: "RequestCheck", datasets: list[Dataset], output_format: OutputFormat
) -> None:
    """Print a request's cost against the remaining budgets, and its expected error."""
    remaining = {dataset.name: dataset.budget.remaining for dataset in datasets}
    if output_format != "table":
        print_record(msgspec.structs.asdict(check) | {"budget_remaining": remaining}, output_format)
        return
    scarcest = min(remaining, key=remaining.__getitem__)
    record = {
        "title": check.title,
        "datasets": len(check.datasets),
        "cost": _describe_cost(check.epsilon_per_run, check.max_runs),
        "least_budget_left": f"{remaining[scarcest]:f}, at {scarcest}",
        "columns_read": check.columns_read or "none",
        "output_columns": check.columns,
    }
    print_record(record, output_format)
    _print_section("Release", check.summary)
    _print_errors(check.errors)
    notes = [
        f"{dataset.name} has epsilon {dataset.budget.remaining:f} left, too little for one run."
        for dataset in datasets
        if dataset.budget.remaining < dataset.budget.compute_charge(check.epsilon_per_run)
    ]
    notes += [
        f"{dataset.name} uses the zCDP accountant, so its budget is charged differently."
        for dataset in datasets
        if dataset.budget.accountant == "zcdp"
    ]
    if check.fallback_reason:
        notes.append(f"Hospitals would use DuckDB, which is slower: {check.fallback_reason}")
    _print_section("Notes", notes)
    _print_section("Warnings", check.warnings)
    print_text("\nThe request is valid. Nothing was submitted or spent.")


def print_dry_run(dry_run: "DryRun", output_format: OutputFormat) -> None:
    """Print a result on synthetic data, and what the request's limits cut off from it."""
    if output_format == "json":
        print_json(dry_run)
        return
    print_estimates(dry_run.columns, dry_run.rows, dry_run.intervals, output_format)
    if output_format == "table":
        _print_section("Cut off", [cutoff.describe_share() for cutoff in dry_run.cutoffs])
    parameters = f", with {format_value(dry_run.parameters)}" if dry_run.parameters else ""
    print_note(
        f"\nThese numbers are synthetic: {dry_run.dataset_count} datasets of "
        f"{dry_run.row_count:,} rows{parameters}. Nothing was spent."
    )


def _describe_cost(epsilon: Decimal, max_runs: int) -> str:
    total_epsilon = (epsilon * max_runs).normalize()
    return f"epsilon {epsilon:f} per run and dataset; {total_epsilon:f} for all {max_runs} runs"


def _print_errors(errors: Sequence[ErrorEstimate]) -> None:
    lines = [f"{error.name}: {error.describe_margin()}" for error in errors]
    _print_section("Expected noise (95%, per cell, if every dataset contributes)", lines)


def _print_section(heading: str, lines: Sequence[str]) -> None:
    if lines:
        print_text("\n".join(["", heading, *(f"  {escape_for_terminal(line)}" for line in lines)]))
