"""Printing requests, checks and dry runs."""

from collections.abc import Sequence
from typing import TYPE_CHECKING, NamedTuple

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
from riverbend.client.model_checks import describe_model, estimate_run_errors
from riverbend.client.models import Dataset, Request, RequestSummary, format_run_count
from riverbend.client.review_notes import ReviewNotes, load_review_notes
from riverbend.client.reviews import Review, review_request
from riverbend.client.synchronous import Client
from riverbend.model.request_file import ALL_RESEARCHERS
from riverbend.system.text import escape_prose
from riverbend.views.blocks import Block, Code, Fields, Section
from riverbend.views.formatting import (
    SHORT_ID_LENGTH,
    FormattedNumber,
    Table,
    format_amount,
    format_value,
)
from riverbend.views.requests import (
    build_code_sections,
    build_noise_section,
    describe_cost,
    list_declarations,
)
from riverbend.views.results import format_result_csv
from riverbend.views.terminal import format_blocks
from riverbend.views.terms import describe_terms

if TYPE_CHECKING:
    from riverbend.client.estimates import DryRun, RequestCheck

_MAX_NOTED_NAME_COUNT = 10
_REQUEST_SEPARATOR = f"\n\n{'=' * 80}\n\n"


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


def describe_state(request: Request | RequestSummary) -> str:
    """Return the state, or "revoked" or "partly revoked" in place of "integrated"."""
    if request.state != "integrated" or request.unknown_decision_count:
        return request.state
    if isinstance(request, Request):
        approval_count, dataset_count = request.count_approvals(), len(request.datasets)
    else:
        approval_count, dataset_count = request.approval_count, request.dataset_count
    if approval_count == dataset_count:
        return request.state
    return "partly revoked" if approval_count else "revoked"


def print_request_state(request: Request, output_format: OutputFormat) -> None:
    """Print a request's id and state, and what has to happen next."""
    if output_format != "table":
        print_record(describe_request(request), output_format)
        return
    print_text(f"Request {request.id} is {describe_state(request)}.")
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


class _ReviewedRequest(NamedTuple):
    request: Request
    datasets: list[Dataset]
    review: Review
    notes: ReviewNotes


def _review_requests(client: Client, requests: Sequence[Request]) -> list[_ReviewedRequest]:
    with show_progress("Reviewing the code"):
        names = sorted({name for request in requests for name in request.datasets})
        datasets = client.list_datasets(names)
        notes = client.run_coroutine(load_review_notes(client.asynchronous, requests))
        return [
            _ReviewedRequest(
                item, datasets, review_request(item, datasets, client.group), notes[item.id]
            )
            for item in requests
        ]


def _describe_review(item: _ReviewedRequest) -> dict[str, object]:
    if item.notes.omission_warning:
        print_note(item.notes.omission_warning)
    same_code = item.notes.same_code
    return {
        **describe_request(item.request),
        **item.review._asdict(),
        # A review without a plan has none.
        "columns_read": item.request.document.columns_read,
        "comments": [msgspec.structs.asdict(comment) for comment in item.notes.comments],
        "same_code": same_code and {"id": same_code.request.id, "decision": same_code.decision},
    }


def print_request(client: Client, request: Request, output_format: OutputFormat) -> None:
    """Print all that a data owner needs for a decision."""
    if output_format == "table":
        print_text(format_requests(client, [request]))
    else:
        print_record(_describe_review(*_review_requests(client, [request])), output_format)


def print_requests(
    client: Client, requests: Sequence[Request], output_format: OutputFormat
) -> None:
    """Print what print_request does for each of requests, as one list."""
    if output_format == "table":
        print_text(format_requests(client, requests))
    else:
        print_rows(
            list(map(_describe_review, _review_requests(client, requests))), ["id"], output_format
        )


def format_requests(client: Client, requests: Sequence[Request]) -> str:
    """Return the report of each request as terminal text."""
    items = _review_requests(client, requests)
    return _REQUEST_SEPARATOR.join(format_blocks(_list_blocks(item, client.name)) for item in items)


def _list_note_blocks(notes: ReviewNotes, reader: str) -> list[Block]:
    blocks: list[Block] = []
    if same_code := notes.same_code:
        other_id = same_code.request.id[:SHORT_ID_LENGTH]
        blocks += [
            same_code.describe_decision(reader),
            Section(f"Changes from that request, {other_id}", same_code.changes),
        ]
    for comment in notes.comments:
        author = f"{comment.author} of {comment.hospital}" if comment.hospital else comment.author
        blocks.append(
            Section(
                f"Comment by {author}, {format_value(comment.received_at)}",
                comment.text.split("\n"),
            )
        )
    return [*blocks, notes.omission_warning]


def _list_blocks(reviewed: _ReviewedRequest, reader: str) -> list[Block]:
    request, datasets, review, notes = reviewed
    draft, release = request.document.draft, request.document.release
    record = {
        "id": request.id,
        "state": describe_state(request),
        "title": request.title,
        "purpose": request.purpose,
        "author": request.author,
        "collaborators": draft.collaborators or "none",
        **{key: text for key, text in draft.get_terms().items() if isinstance(text, str)},
        "submitted": request.submitted_at,
        "cost": describe_cost(request.epsilon, request.max_runs),
        "runs": f"{format_run_count(request)} of {request.max_runs}",
        "rows_per_patient": f"at most {draft.statistic.max_rows_per_patient}",
        "columns_read": request.document.columns_read or "none",
    }
    if draft.all_researchers:
        record["collaborators"] = "all researchers"
        record["cost"] = f"{record['cost']} of one researcher"
        record["runs"] = f"{format_run_count(request)}; at most {request.max_runs} per researcher"
    budgets = {dataset.name: dataset.budget for dataset in datasets}
    rows = []
    for name, item in request.decisions.items():
        amounts: dict[str, object] = dict.fromkeys(("charge_per_run", "budget_left"))
        if budget := budgets.get(name):
            charge = budget.compute_charge(request.epsilon, 1, release)
            amounts["charge_per_run"] = FormattedNumber(format_amount(charge))
            spendable = budget.get_spendable(bool(draft.paced))
            amounts["budget_left"] = FormattedNumber(format_amount(spendable))
        rows.append(
            {"dataset": name, "decision": item.state, **amounts, **msgspec.structs.asdict(item)}
        )
    return [
        Fields(record),
        Section("What an approval permits", describe_terms(draft)),
        Code("SQL", request.sql),
        Section("Declarations", list_declarations(draft.statistic)),
        Section("Release", review.summary),
        *build_code_sections(review.codes),
        build_noise_section(estimate_run_errors(draft, release)),
        Section("Warnings", review.warnings),
        Table(
            rows, ["dataset", "charge_per_run", "budget_left", "decision", "data_owner", "reason"]
        ),
        *_list_note_blocks(notes, reader),
    ]


def print_check(
    check: "RequestCheck", datasets: list[Dataset], output_format: OutputFormat
) -> None:
    """Print a request's cost against the remaining budgets, and its expected error."""
    remaining = {item.name: check.get_spendable(item.budget) for item in datasets}
    if output_format != "table":
        fields = msgspec.structs.asdict(check)
        del fields["release"]
        print_record(fields | {"budget_remaining": remaining}, output_format)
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
        text = format_result_csv(dry_run.columns, dry_run.rows, dry_run.intervals, dry_run.caveats)
        print(text, end="", flush=True)
    else:
        print_blocks(dry_run.list_blocks())
    print_note(f"\n{dry_run.describe_data()}")
