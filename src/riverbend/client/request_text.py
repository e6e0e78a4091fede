"""Everything that a request's id covers, as text that two requests can be compared by."""

import difflib

from riverbend.client.base import BaseClient
from riverbend.client.models import Request
from riverbend.protocol.epsilon import format_epsilon
from riverbend.protocol.scalars import format_scalar
from riverbend.protocol.statistic import KeyDomain, ParameterDomain


def list_declarations(request: Request) -> list[str]:
    """Return one line for each declared parameter, bound and key. No value is abbreviated."""
    statistic = request.document.draft.statistic
    lines = [
        f"parameter {name}: {_describe_parameter(domain)}"
        for name, domain in sorted(statistic.parameters.items())
    ]
    lines += [
        f"bounds of {name}: {format_scalar(bounds.low)} to {format_scalar(bounds.high)}"
        for name, bounds in sorted(statistic.bounds.items())
    ]
    lines += [f"key {name}: {_describe_key(key)}" for name, key in sorted(statistic.keys.items())]
    return lines


def diff_requests(old: Request, new: Request) -> list[str]:
    """Return the lines of a unified diff from old to new. They hold users' text, unescaped."""
    old_lines, new_lines = _list_lines(old), _list_lines(new)
    return list(difflib.unified_diff(old_lines, new_lines, old.id, new.id, lineterm=""))


async def find_earlier_request(client: BaseClient, request: Request) -> Request | None:
    """Return the author's latest earlier request with the same title, or else with any title."""
    summaries = await client.list_requests(author=request.author, before=request.id, limit=100)
    candidates = [item for item in summaries if item.title == request.title] or summaries
    return await client.get_request(candidates[0].id) if candidates else None


def _list_lines(request: Request) -> list[str]:
    draft = request.document.draft
    return [
        f"title: {request.title}",
        f"author: {request.author}",
        *(f"purpose: {line}" for line in request.purpose.split("\n")),
        f"revision: {draft.revision}",
        *(f"dataset: {name}" for name in draft.datasets),
        *(f"collaborator: {name}" for name in draft.collaborators),
        f"epsilon: {format_epsilon(draft.epsilon)}",
        f"max_runs: {draft.max_runs}",
        f"max_rows_per_patient: {draft.statistic.max_rows_per_patient}",
        f"columns read: {', '.join(request.document.columns_read)}",
        *list_declarations(request),
        *(f"sql: {line}" for line in request.sql.split("\n")),
    ]


def _describe_values(domain: ParameterDomain | KeyDomain) -> str:
    if domain.values is not None:
        return "one of " + ", ".join(
            repr(value) if domain.type == "text" else value for value in domain.values
        )
    return f"from {domain.minimum} to {domain.maximum}" if domain.type else "inferred"


def _describe_parameter(domain: ParameterDomain) -> str:
    type_name = f"decimal of scale {domain.scale}" if domain.type == "decimal" else domain.type
    if domain.is_list:
        type_name = f"a list of up to {domain.max_items} items, each {type_name}"
    return f"{type_name}, {_describe_values(domain)}"


def _describe_key(key: KeyDomain) -> str:
    step = f" by {key.step}" if key.step else ""
    return _describe_values(key) + step + (", or NULL" if key.includes_null else "")
