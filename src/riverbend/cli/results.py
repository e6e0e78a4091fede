"""Printing a combined table with its noise intervals."""

from collections.abc import Sequence
from typing import TYPE_CHECKING

from riverbend.cli.output import (
    OutputFormat,
    print_csv,
    print_json,
    print_note,
    print_table,
    print_text,
)
from riverbend.views.formatting import Rows
from riverbend.views.results import INTERVAL_NAME, INTERVAL_NOTE, tabulate_estimates

if TYPE_CHECKING:
    from riverbend.client.result import Result


def print_result(result: "Result", output_format: OutputFormat) -> None:
    """Print a result, and always say who contributed and who did not."""
    run = result.run
    if output_format == "json":
        fields = ("state", "columns", "rows", "intervals", "contributors", "excluded", "partials")
        print_json(
            {"id": run.id, "request_id": run.request_id}
            | {"parameters": run.parameters, "epsilon": run.epsilon, "interval_kind": INTERVAL_NAME}
            | {name: getattr(result, name) for name in fields}
        )
        return
    if result.contributors and output_format == "csv":
        print(result.to_csv(), end="", flush=True)
    elif result.contributors:
        print_estimates(result.columns, result.rows, result.intervals, output_format)
        print_text(f"\n{INTERVAL_NOTE}")
    print_line = print_text if output_format == "table" else print_note
    print_line(
        f"\nRun {run.id} is {result.state}: {len(result.contributors)} of {len(run.datasets)} "
        f"hospitals contributed, each at epsilon {run.epsilon:f}."
    )
    if result.contributors:
        print_line(f"Contributors: {', '.join(result.contributors)}")
    for line in (*result.caveats.list_exclusions(), *result.caveats.cutoff_notices):
        print_line(line)


def print_estimates(
    columns: Sequence[str], rows: Rows, intervals: Rows, output_format: OutputFormat
) -> None:
    """Print rows as CSV or as a table, with the noise interval beside each noised value."""
    output_rows, headers = tabulate_estimates(
        columns, rows, intervals, is_csv=output_format == "csv"
    )
    (print_csv if output_format == "csv" else print_table)(output_rows, headers)
