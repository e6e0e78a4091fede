"""Everything that a request's id covers, as text to compare or to edit."""

import collections
import difflib
from decimal import Decimal

import tomli_w

from riverbend.client.base import BaseClient
from riverbend.client.models import Request
from riverbend.model.epsilon import format_epsilon, to_decimal
from riverbend.model.request_file import ALL_RESEARCHERS, RequestDraft, format_named_tables
from riverbend.model.scalars import Scalar, format_scalar, parse_scalar
from riverbend.model.statistic import KeyDomain, ParameterDomain
from riverbend.views.requests import list_declarations

# difflib's time is at least quadratic in the lines that match. This many steps take up to 2 s.
_MAX_DIFF_STEPS = 20_000_000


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
        *(["collaborators: all researchers"] if draft.all_researchers else []),
        *(f"{key}: {format_scalar(value)}" for key, value in draft.get_terms().items()),
        f"epsilon: {format_epsilon(draft.epsilon)}",
        f"max_runs: {draft.max_runs}",
        f"max_rows_per_patient: {draft.statistic.max_rows_per_patient}",
        f"columns read: {', '.join(request.document.columns_read)}",
        *list_declarations(draft.statistic),
        *(f"sql: {line}" for line in request.sql.split("\n")),
    ]


def format_revised_request(draft: RequestDraft) -> str:
    """Return a request file that differs from draft only by its next revision."""
    statistic = draft.statistic
    fields: dict[str, object] = {
        "title": draft.title,
        "purpose": draft.purpose,
        "revision": draft.revision + 1,
        "datasets": draft.datasets,
        "collaborators": ALL_RESEARCHERS if draft.all_researchers else draft.collaborators,
        **draft.get_terms(),
        "epsilon": _convert_scalar(to_decimal(draft.epsilon)),
        "max_runs": draft.max_runs,
        "max_rows_per_patient": statistic.max_rows_per_patient,
        "noise": statistic.noise,
        "max_row_norm": statistic.max_row_norm and _convert_scalar(statistic.max_row_norm),
        "sql": f"{statistic.sql}\n",
        "parameters": {name: _convert_parameter(p) for name, p in statistic.own_parameters.items()},
        "bounds": {
            name: [_convert_scalar(bounds.low), _convert_scalar(bounds.high)]
            for name, bounds in statistic.bounds.items()
        },
        "keys": {name: _convert_key(key) for name, key in statistic.keys.items()},
        "weights": statistic.weights,
        **format_named_tables(statistic.cohorts or {}, statistic.code_lists or {}),
    }
    if model := statistic.model:
        fields[model.section] = model.get_entries()
    if analysis := statistic.analysis:
        fields[analysis.section] = analysis.get_entries()
    present_fields = {name: value for name, value in fields.items() if value}
    return tomli_w.dumps(present_fields, multiline_strings=True)


def _convert_scalar(value: Scalar) -> Scalar:
    return int(value) if isinstance(value, Decimal) and value == int(value) else value


def _convert_domain(domain: ParameterDomain | KeyDomain) -> dict[str, object]:
    if domain.type is None:
        return {}
    texts = (domain.minimum, domain.maximum) if domain.values is None else domain.values
    values = [_convert_scalar(parse_scalar(domain.type, text, "a value")) for text in texts]
    if domain.values is not None:
        return {"values": values}
    table: dict[str, object] = {"min": values[0], "max": values[1]}
    if step := domain.step:
        table["step"] = step if step.isalpha() else _convert_scalar(Decimal(step))
    return table


def _convert_parameter(domain: ParameterDomain) -> dict[str, object]:
    table = {"type": domain.type + "[]" * domain.is_list, **_convert_domain(domain)}
    if domain.is_list:
        table["max_items"] = domain.max_items
    if domain.type == "decimal":
        table["scale"] = domain.scale
    return table


def _convert_key(key: KeyDomain) -> dict[str, object]:
    table = _convert_domain(key)
    if key.includes_null:
        table["includes_null"] = True
    return table
