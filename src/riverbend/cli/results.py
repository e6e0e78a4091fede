"""Printing a combined table with its noise intervals."""

import math
from collections.abc import Mapping, Sequence
from typing import TYPE_CHECKING, Any

from riverbend.cli.output import (
    FormattedNumber,
    OutputFormat,
    print_csv,
    print_json,
    print_note,
    print_table,
    print_text,
)

if TYPE_CHECKING:
    from riverbend.client.result import Result

Rows = Sequence[Mapping[str, Any]]
_MAX_DECIMAL_PLACES = 9


def print_result(result: "Result", output_format: OutputFormat) -> None:
    """Print a result, and always say who contributed and who did not."""
    run = result.run
    if output_format == "json":
        fields = ("state", "columns", "rows", "intervals", "contributors", "excluded", "partials")
        print_json(
            {"id": run.id, "request_id": run.request_id}
            | {"parameters": run.parameters, "epsilon": run.epsilon}
            | {name: getattr(result, name) for name in fields}
        )
        return
    if result.contributors:
        print_estimates(result.columns, result.rows, result.intervals, output_format)
    print_line = print_text if output_format == "table" else print_note
    print_line(
        f"\nRun {run.id} is {result.state}: {len(result.contributors)} of {len(run.datasets)} "
        f"hospitals contributed, each at epsilon {run.epsilon:f}."
    )
    if result.contributors:
        print_line(f"Contributors: {', '.join(result.contributors)}")
    for owner, reason in result.excluded.items():
        print_line(f"Excluded: {owner} ({reason})")


def print_estimates(
    columns: Sequence[str], rows: Rows, intervals: Rows, output_format: OutputFormat
) -> None:
    """Print rows as CSV or as a table, with the 95% interval beside each noised value."""
    cells_by_header: dict[str, Sequence[object]] = {}

    def add_column(header: str, cells: Sequence[object]) -> None:
        while header in columns or header in cells_by_header:
            header += "_"
        cells_by_header[header] = cells

    for name in columns:
        values = cells_by_header[name] = [row[name] for row in rows]
        if not any(name in row for row in intervals):
            continue
        ranges = [row.get(name) or (None, None) for row in intervals]
        if output_format == "csv":
            add_column(f"{name}_low", [low for low, _ in ranges])
            add_column(f"{name}_high", [high for _, high in ranges])
            continue
        places = _choose_decimal_places(values, ranges)
        cells_by_header[name] = [_format_number(value, places) for value in values]
        add_column(f"{name} 95% interval", [_format_range(item, places) for item in ranges])
    headers = list(cells_by_header)
    output_rows = [
        dict(zip(headers, cells, strict=True))
        for cells in zip(*cells_by_header.values(), strict=True)
    ]
    (print_csv if output_format == "csv" else print_table)(output_rows, headers)


def _choose_decimal_places(values: Sequence[object], ranges: Sequence[tuple[Any, Any]]) -> int:
    """Return the places that show two digits of the narrowest interval. More would be noise."""
    if all(value is None or isinstance(value, int) for value in values):
        return 0
    widths = [high - low for low, high in ranges if low is not None and high is not None]
    narrowest = min((width for width in widths if 0 < width < math.inf), default=0.01)
    return min(max(1 - math.floor(math.log10(narrowest)), 0), _MAX_DECIMAL_PLACES)


def _format_number(value: Any, places: int) -> object:
    if value is None or isinstance(value, str | bool) or not hasattr(value, "__float__"):
        return value
    return FormattedNumber(f"{value:,}" if isinstance(value, int) else f"{value:z,.{places}f}")


def _format_range(interval: tuple[Any, Any], places: int) -> object:
    if None in interval:
        return None
    return FormattedNumber(" to ".join(str(_format_number(end, places)) for end in interval))
