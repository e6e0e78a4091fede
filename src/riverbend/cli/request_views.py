"""Printing requests, checks and dry runs."""

from typing import TYPE_CHECKING

import msgspec

from riverbend.aggregator.description import describe_release
from riverbend.cli.output import (
    OutputFormat,
    print_blocks,
    print_json,
    print_note,
    print_record,
    print_rows,
    print_text,
    show_progress,
)
from riverbend.client.affordability import describe_charges
from riverbend.client.comments import CommentThread
from riverbend.client.model_checks import describe_model, estimate_run_errors
from riverbend.client.models import Dataset, Request
from riverbend.client.reviews import review_request
from riverbend.client.synchronous import Client
from riverbend.model.request_file import ALL_RESEARCHERS
from riverbend.system.text import escape_prose
from riverbend.views.blocks import Block, Code, Fields, Section
from riverbend.views.formatting import Table
from riverbend.views.requests import build_noise_section, describe_cost, list_declarations
from riverbend.views.results import format_result_csv
from riverbend.views.terminal import format_blocks
from riverbend.views.terms import describe_terms

if TYPE_CHECKING:
    from riverbend.client.estimates import DryRun, RequestCheck

_MAX_NOTED_NAME_COUNT = 10


def describe_request(request: Request) -> dict[str, object]:
    """Return a request's fields, with amounts as epsilon."""
    draft = request.document.draft
    fields = msgspec.structs.asdict(request)
    del fields["document"]
    return fields | {
        "collaborators": ALL_RESEARCHERS if draft.all_researchers else draft.collaborators,
        **draft.get_terms(),
        "terms": describe_terms(draft),
        "revision": draft.revision,
        "max_rows_per_patient": draft.statistic.max_rows_per_patient,
        "columns_read": request.document.columns_read,
        "declarations": list_declarations(draft.statistic),
        "summary": describe_model(draft.statistic, request.document.release)
        if draft.statistic.model
        else describe_release(request.document.release),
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
            reason = f": {escape_prose(decision.reason)}" if decision.reason else "."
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


def print_request(client: Client, request: Request, output_format: OutputFormat) -> None:
    """Print all that a data owner needs for a decision."""
    if output_format == "table":
        print_text(format_requests(client, [request]))
    else:
        print_record(_describe_reviews(client, [request])[0], output_format)


def print_requests(client: Client, requests: list[Request], output_format: OutputFormat) -> None:
    """Print each of requests as print_request does, but as one list."""
    if output_format == "table":
        print_text(format_requests(client, requests))
    else:
        records = _describe_reviews(client, requests)
        print_rows(records, list(records[0]) if records else ["id"], output_format)


def _describe_reviews(client: Client, requests: list[Request]) -> list[dict[str, object]]:
    threads = client.load_comment_threads(requests)
    return [
        describe_request(item)
        | review_request(item, client.list_datasets(item.datasets), client.group)._asdict()
        | threads[item.id]._asdict()
        for item in requests
    ]


def format_requests(client: Client, requests: list[Request]) -> str:
    """Return the text of each request's review."""
    with show_progress("Calling the hub"):
        threads = client.load_comment_threads(requests)
        reviews = [_list_review_blocks(client, item, threads[item.id]) for item in requests]
    return "\n\n".join(map(format_blocks, reviews))


def _list_review_blocks(client: Client, request: Request, thread: CommentThread) -> list[Block]:
    datasets, costs = client.list_datasets(request.datasets), client.list_run_costs(request.id)
    review = review_request(request, datasets, client.group)
    comments = [
        f"{item.author}{item.hospital and f' of {item.hospital}'}, "
        f"{item.received_at:%Y-%m-%d %H:%M} UTC: {escape_prose(item.text)}"
        for item in thread.comments
    ]
    draft, release = request.document.draft, request.document.release
    record = {
        "id": request.id,
        "state": request.state,
        "title": request.title,
        "purpose": request.purpose,
        "author": request.author,
        "collaborators": draft.collaborators or "none",
        **{key: text for key, text in draft.get_terms().items() if isinstance(text, str)},
        "submitted": request.submitted_at,
        "cost": describe_cost(request.epsilon, request.max_runs),
        **({"charge": describe_charges(costs)} if costs else {}),
        "runs": f"{request.run_count} of {request.max_runs}",
        "rows_per_patient": f"at most {draft.statistic.max_rows_per_patient}",
        "columns_read": request.document.columns_read or "none",
    }
    if draft.all_researchers:
        record["collaborators"] = "all researchers"
        record["cost"] = f"{record['cost']} of one researcher"
        record["runs"] = f"{request.run_count}; at most {request.max_runs} per researcher"
    remaining = {dataset.name: dataset.budget.remaining for dataset in datasets}
    rows = [
        {"dataset": name, "decision": item.state, "budget_remaining": remaining.get(name)}
        | msgspec.structs.asdict(item)
        for name, item in request.decisions.items()
    ]
    return [
        Fields(record),
        Section("What an approval permits", describe_terms(draft)),
        Code("SQL", request.sql),
        Section("Declarations", list_declarations(draft.statistic)),
        Section("Release", review.summary),
        *(Section(heading, lines) for heading, lines in review.codes.items()),
        build_noise_section(estimate_run_errors(draft, release)),
        Section("Warnings", review.warnings),
        Table(rows, ["dataset", "budget_remaining", "decision", "data_owner", "reason"]),
        Section("Comments", [*filter(None, [thread.omission_warning]), *comments]),
    ]


def describe_check(check: "RequestCheck") -> dict[str, object]:
    """Return a check's fields, without its documents."""
    fields = msgspec.structs.asdict(check)
    del fields["release"], fields["request"]
    return fields


def print_check(
    check: "RequestCheck", datasets: list[Dataset], output_format: OutputFormat
) -> None:
    """Print a request's cost against the remaining budgets, and its expected error."""
    remaining = {dataset.name: dataset.budget.remaining for dataset in datasets}
    if output_format != "table":
        print_record(describe_check(check) | {"budget_remaining": remaining}, output_format)
        return
    print_blocks(
        [*check.list_blocks(datasets), "The request is valid. Nothing was submitted or spent."]
    )


def print_dry_run(dry_run: "DryRun", output_format: OutputFormat) -> None:
    """Print a result on synthetic data, and what the request's limits cut off from it."""
    if output_format == "json":
        print_json(dry_run)
        return
    if output_format == "csv":
        arguments = dry_run.columns, dry_run.rows, dry_run.noise_intervals
        text = format_result_csv(*arguments, dry_run.caveats, dry_run.intervals)
        print(text, end="", flush=True)
    else:
        print_blocks(dry_run.list_blocks())
    print_note(f"\n{dry_run.describe_data()}")
