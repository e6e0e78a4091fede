"""HTML for notebooks. Every value is escaped, and invisible characters are spelled out."""

from collections.abc import Iterable, Mapping, Sequence
from typing import TYPE_CHECKING, Any

import msgspec

from riverbend.system.text import escape_for_terminal
from riverbend.views.formatting import (
    SHORT_ID_LENGTH,
    Rows,
    format_value,
    is_number,
)
from riverbend.views.results import INTERVAL_NOTE, tabulate_estimates

if TYPE_CHECKING:
    from riverbend.client.estimates import DryRun, RequestCheck
    from riverbend.client.models import Dataset, Request, Spending
    from riverbend.client.releases import Release
    from riverbend.client.result import Result

_MAX_ROWS = 100
_MAX_LIST_ITEMS = 8


def render_result(result: "Result") -> str:
    """Return a result's table, and who contributed and who did not."""
    run = result.run
    return _join_parts(
        _render_text(result.request.draft.title, "h4"),
        _render_text(
            f"Run {run.id[:SHORT_ID_LENGTH]} is {result.state}: {len(result.contributors)} of "
            f"{len(run.datasets)} hospitals contributed, each at epsilon {run.epsilon:f}."
        ),
        *map(_render_text, result.caveats.list_exclusions()),
        _render_section("Cut off", result.caveats.cutoff_notices),
        _render_table(*tabulate_estimates(result.columns, result.rows, result.intervals)),
        _render_text(INTERVAL_NOTE),
        _render_fields({"parameters": run.parameters, "contributors": result.contributors}),
    )


def render_request(request: "Request") -> str:
    """Return a request's code, what it releases, and its decisions."""
    from riverbend.aggregator.description import describe_release
    from riverbend.client.request_text import list_declarations

    names = ("id", "state", "author", "purpose", "epsilon", "max_runs", "run_count")
    fields = {name: getattr(request, name) for name in names}
    decisions = [
        {"dataset": name, **msgspec.structs.asdict(decision)}
        for name, decision in request.decisions.items()
    ]
    return _join_parts(
        _render_text(request.title, "h4"),
        _render_fields(fields | {"columns_read": request.document.columns_read}),
        _render_text(request.sql, "pre"),
        _render_section("Declarations", list_declarations(request)),
        _render_section("Release", describe_release(request.document.release)),
        _render_table(decisions),
    )


def render_check(check: "RequestCheck") -> str:
    """Return a request's cost and expected error."""
    names = ("epsilon_per_run", "max_runs", "total_epsilon", "columns_read", "columns")
    margins = [f"{error.name}: {error.describe_margin()}" for error in check.errors]
    return _join_parts(
        _render_text(check.title, "h4"),
        _render_fields({"datasets": len(check.datasets)} | {n: getattr(check, n) for n in names}),
        _render_section("Warnings", check.warnings),
        _render_section("Release", check.summary),
        _render_section("Expected noise (95%, per cell, if every dataset contributes)", margins),
    )


def render_dry_run(dry_run: "DryRun") -> str:
    """Return a table on synthetic data, and what the request's limits cut off from it."""
    return _join_parts(
        _render_text(
            f"These numbers are synthetic: {dry_run.dataset_count} datasets of "
            f"{dry_run.row_count:,} rows. Nothing was spent."
        ),
        _render_table(*tabulate_estimates(dry_run.columns, dry_run.rows, dry_run.intervals)),
        _render_section("Cut off", [cutoff.describe_share() for cutoff in dry_run.cutoffs]),
    )


def render_dataset(dataset: "Dataset") -> str:
    """Return a dataset's budget and columns."""
    columns = [
        {"column": item.name, "type": item.get_type_name(), "domain": item.describe_domain()}
        for item in dataset.schema.columns
    ]
    return _join_parts(_render_fields(_summarize_item(dataset)), _render_table(columns))


def render_spending(spending: "Spending") -> str:
    """Return a budget, and its spending by day and by researcher."""
    tables = [
        _render_table([{scope: key, "spent": total} for key, total in totals.items()])
        for scope, totals in (("day", spending.by_day), ("researcher", spending.by_researcher))
    ]
    return _join_parts(render_record(spending.budget), *tables)


def render_release(release: "Release") -> str:
    """Return a debit, and each value that was released for it."""
    fields = msgspec.structs.asdict(release.debit)
    del fields["partial"]
    return _join_parts(
        _render_text(release.request.draft.title, "h4"),
        _render_fields(fields),
        *map(_render_table, release.tables),
    )


def render_record(record: msgspec.Struct) -> str:
    """Return one labelled row for each field that is set."""
    return _join_parts(_render_fields(msgspec.structs.asdict(record)))


def render_list(items: Sequence[msgspec.Struct]) -> str:
    """Return one row for each item."""
    rows = [_summarize_item(item) for item in items[:_MAX_ROWS]]
    columns = [name for name in (rows[0] if rows else ()) if any(row[name] for row in rows)]
    return _join_parts(_render_table(rows, columns, len(items)))


def _summarize_item(item: msgspec.Struct) -> dict[str, Any]:
    fields = msgspec.structs.asdict(item)
    if budget := fields.pop("budget", None):
        fields["table"] = fields.pop("schema").table
        fields |= {n: getattr(budget, n) for n in ("year", "accountant", "limit", "remaining")}
    for name, value in fields.items():
        if name in ("id", "run_id", "request_id"):
            fields[name] = value[:SHORT_ID_LENGTH]
        elif isinstance(value, list) and len(value) > _MAX_LIST_ITEMS:
            fields[name] = [*value[:_MAX_LIST_ITEMS], f"... ({len(value):,})"]
    return fields


def _escape_value(value: object) -> str:
    import html

    return html.escape(escape_for_terminal(format_value(value), multiline=True))


def _join_parts(*parts: str) -> str:
    # These classes keep MathJax from typesetting the text between two dollar signs.
    return f'<div class="tex2jax_ignore mathjax_ignore">{"".join(parts)}</div>'


def _render_text(text: str, tag: str = "p") -> str:
    return f"<{tag}>{_escape_value(text)}</{tag}>"


def _render_section(heading: str, lines: Iterable[str]) -> str:
    items = "".join(_render_text(line, "li") for line in lines)
    return f"{_render_text(heading, 'b')}<ul>{items}</ul>" if items else ""


def _render_cell(value: object, tag: str = "td", is_numeric: bool = False) -> str:
    alignment = "right" if is_numeric else "left"
    return f'<{tag} style="text-align: {alignment}">{_escape_value(value)}</{tag}>'


def _render_fields(fields: Mapping[str, object]) -> str:
    rows = (
        f"<tr>{_render_cell(name.replace('_', ' '), 'th')}{_render_cell(value)}</tr>"
        for name, value in fields.items()
        if format_value(value)
    )
    return f"<table>{''.join(rows)}</table>"


def _render_table(rows: Rows, columns: Sequence[str] = (), total_count: int = 0) -> str:
    if not rows:
        return _render_text("No rows.")
    total_count, rows = total_count or len(rows), rows[:_MAX_ROWS]
    numeric = {name: any(is_number(row[name]) for row in rows) for name in columns or rows[0]}
    header = "".join(_render_cell(name, "th", numeric[name]) for name in numeric)
    body = "".join(
        f"<tr>{''.join(_render_cell(row[name], 'td', numeric[name]) for name in numeric)}</tr>"
        for row in rows
    )
    note = f"The first {len(rows)} of {total_count:,} rows." if total_count > len(rows) else ""
    table = f"<table><thead><tr>{header}</tr></thead><tbody>{body}</tbody></table>"
    return table + (note and _render_text(note))
