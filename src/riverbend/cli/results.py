"""Printing a combined table with its noise intervals."""

from typing import TYPE_CHECKING

from riverbend.cli.output import (
    OutputFormat,
    print_blocks,
    print_json,
    print_note,
)
from riverbend.views.results import INTERVAL_NAME
from riverbend.views.terminal import format_blocks

if TYPE_CHECKING:
    from riverbend.client.result import Result
    from riverbend.client.result_table import ResultTable


def describe_result(result: "ResultTable") -> dict[str, object]:
    """Return the fields that every result has in JSON."""
    run = result.run
    fields = ("state", "columns", "rows", "intervals", "noise_intervals", "contributors")
    return (
        {"id": run.id, "request_id": run.request_id}
        | {"parameters": run.parameters, "epsilon": run.epsilon, "interval_kind": INTERVAL_NAME}
        | {
            name: getattr(result, name)
            for name in (*fields, "excluded", "charges", "cutoff_counts", "cutoff_notices")
        }
    )


def print_result(result: "Result", output_format: OutputFormat) -> None:
    """Print a result, and always say who contributed and who did not."""
    if output_format == "json":
        names: tuple[str, ...] = (
            "is_provisional",
            "epsilons",
            "draws",
            "accuracy",
            "partials",
            "is_resumed",
        )
        names += ("generation", "other_generations", "is_published")
        names += ("estimates",) if result.estimates else ()
        fields = describe_result(result) | {name: getattr(result, name) for name in names}
        versions = {owner: item._asdict() for owner, item in result.data_versions.items()}
        print_json(fields | {"data_versions": versions})
    else:
        print_table_or_csv(result, output_format)


def print_table_or_csv(result: "ResultTable", output_format: OutputFormat) -> None:
    """Print the rows of a result, and its remarks."""
    if output_format == "table":
        print_blocks(result.list_blocks())
        return
    if result.contributors:
        print(result.to_csv(), end="", flush=True)
    print_note(format_blocks(result.list_remarks()))
