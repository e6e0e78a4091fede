"""Everything that a request's id covers, as text that two requests can be compared by."""

import collections
import difflib

from riverbend.client.base import BaseClient
from riverbend.client.models import Request
from riverbend.model.epsilon import format_epsilon
from riverbend.model.scalars import format_scalar
from riverbend.model.statistic import KeyDomain, ParameterDomain

# difflib's time is at least quadratic in the lines that match. This many steps take up to 2 s.
_MAX_DIFF_STEPS = 20_000_000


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
    return diff_lines(_list_lines(old, new), _list_lines(new, old), old.id, new.id)


def diff_lines(old: list[str], new: list[str], old_label: str, new_label: str) -> list[str]:
    """Return a unified diff. Past _MAX_DIFF_STEPS, one hunk spans the first to the last change."""
    new_counts = collections.Counter(new)
    match_counts = [new_counts[line] for line in old if line in new_counts]
    # Each matching line can cause one pass over the old lines and over their matches.
    if len(match_counts) * (len(old) + sum(match_counts)) <= _MAX_DIFF_STEPS:
        return list(difflib.unified_diff(old, new, old_label, new_label, lineterm=""))
    if old == new:
        return []
    start = _count_common_prefix(old, new)
    suffix_length = _count_common_prefix(old[start:][::-1], new[start:][::-1])
    removed, added = (lines[start : len(lines) - suffix_length] for lines in (old, new))
    old_range, new_range = (f"{start + bool(lines)},{len(lines)}" for lines in (removed, added))
    return [
        f"--- {old_label}",
        f"+++ {new_label}",
        f"@@ -{old_range} +{new_range} @@",
        *(f"-{line}" for line in removed),
        *(f"+{line}" for line in added),
    ]


def _count_common_prefix(old: list[str], new: list[str]) -> int:
    length = min(len(old), len(new))
    return next((index for index in range(length) if old[index] != new[index]), length)


async def find_earlier_request(client: BaseClient, request: Request) -> Request | None:
    """Return the author's latest earlier request with the same title, or else with any title."""
    summaries = await client.list_requests(author=request.author, before=request.id, limit=100)
    candidates = [item for item in summaries if item.title == request.title] or summaries
    return await client.get_request(candidates[0].id) if candidates else None


def _list_lines(request: Request, other: Request) -> list[str]:
    """Omit the datasets and collaborators that other has too. There can be thousands."""
    draft, other_draft = request.document.draft, other.document.draft
    datasets = sorted(set(draft.datasets).difference(other_draft.datasets))
    collaborators = sorted(set(draft.collaborators).difference(other_draft.collaborators))
    return [
        f"title: {request.title}",
        f"author: {request.author}",
        *(f"purpose: {line}" for line in request.purpose.split("\n")),
        f"revision: {draft.revision}",
        *(f"dataset: {name}" for name in datasets),
        *(f"collaborator: {name}" for name in collaborators),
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
