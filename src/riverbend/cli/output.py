"""Data on stdout as a table, JSON or CSV; notes and progress on stderr.

Users' text is never interpreted: not as Rich markup, a terminal control sequence or a formula.
"""

import contextlib
import re
import sys
import threading
import time
from collections.abc import Callable, Iterator, Mapping, Sequence
from typing import Literal

import msgspec

from riverbend.system.text import escape_prose
from riverbend.views.blocks import Block, Fields
from riverbend.views.formatting import SHORT_ID_LENGTH, Table, format_csv
from riverbend.views.terminal import format_blocks

OutputFormat = Literal["table", "json", "csv"]
Row = Mapping[str, object]
# Receives the description of a step, its completed count and its total (0 if unknown).
ProgressCallback = Callable[[str, int, int], None]

_ID_COLUMNS = {"id", "request_id", "run_id"}
_PROGRESS_DELAY_SECONDS = 1.0
_PROGRESS_LOG_INTERVAL_SECONDS = 3.0


def print_text(text: str = "") -> None:
    """Print text, which may have several lines, on stdout."""
    print(escape_prose(text, multiline=True), flush=True)


def print_note(text: str) -> None:
    """Print a remark on stderr, where it does not disturb a program that reads the data."""
    print(escape_prose(text, multiline=True), file=sys.stderr, flush=True)


def print_json(document: object) -> None:
    """Print document as ASCII JSON. Decimals become strings, so that they stay exact."""
    import json

    text = msgspec.json.format(msgspec.json.encode(document).decode(), indent=2)
    # msgspec leaves these characters unescaped, and a terminal would interpret some of them.
    print(re.sub(r"[^\x00-\x7e]+", lambda match: json.dumps(match[0])[1:-1], text), flush=True)


def print_rows(rows: Sequence[Row], columns: Sequence[str], output_format: OutputFormat) -> None:
    """Print rows. A table has the given columns and short ids; JSON and CSV have every field."""
    if output_format == "json":
        print_json(rows)
    elif output_format == "csv":
        print_csv(rows, list(rows[0]) if rows else columns)
    else:
        id_columns = _ID_COLUMNS.intersection(columns)
        short_rows = [
            {**row, **{name: str(row[name])[:SHORT_ID_LENGTH] for name in id_columns}}
            for row in rows
        ]
        print_table(short_rows, columns)


def print_record(record: Row, output_format: OutputFormat) -> None:
    """Print one record: as a JSON object, a CSV row, or one labelled line per field."""
    if output_format == "json":
        print_json(record)
    elif output_format == "csv":
        print_csv([record], list(record))
    else:
        print_blocks([Fields(record)])


def print_csv(rows: Sequence[Row], columns: Sequence[str]) -> None:
    """Print the given columns of rows as CSV with a header."""
    print(format_csv(rows, columns), end="", flush=True)


def print_table(rows: Sequence[Row], columns: Sequence[str]) -> None:
    """Print aligned columns, one line per row."""
    print_blocks([Table(rows, columns)])


def print_blocks(blocks: Sequence[Block]) -> None:
    """Print the parts of a report."""
    print(format_blocks(blocks), flush=True)


class _ProgressDisplay(threading.Thread):
    """Shows the latest step once a wait has become noticeable, so a fast command stays silent."""

    def __init__(self, description: str) -> None:
        super().__init__(daemon=True)
        self.finished = threading.Event()
        self._step = (description, 0, 0)

    def update_step(self, description: str, completed: int, total: int) -> None:
        self._step = (escape_prose(description), completed, total)

    def run(self) -> None:
        if self.finished.wait(_PROGRESS_DELAY_SECONDS):
            return
        if sys.stderr.isatty():
            self._draw_bar()
        else:
            self._log_lines()

    def _draw_bar(self) -> None:
        from rich import progress
        from rich.console import Console

        bar = progress.Progress(
            progress.SpinnerColumn(),
            progress.TextColumn("{task.description}", markup=False),
            progress.BarColumn(),
            progress.TaskProgressColumn(),
            progress.TimeElapsedColumn(),
            console=Console(stderr=True),
            transient=True,
            redirect_stdout=False,
            auto_refresh=False,
        )
        with bar:
            bar.add_task("", total=None)
            [task] = bar.tasks
            while not self.finished.wait(0.1):
                task.description, task.completed, total = self._step
                task.total = total or None
                bar.refresh()

    def _log_lines(self) -> None:
        start_time = time.monotonic() - _PROGRESS_DELAY_SECONDS
        while True:
            description, completed, total = self._step
            count = f": {completed:,} of {total:,}" if total else ""
            print_note(f"{description}{count} ({time.monotonic() - start_time:.0f} s)")
            if self.finished.wait(_PROGRESS_LOG_INTERVAL_SECONDS):
                return


@contextlib.contextmanager
def show_progress(description: str) -> Iterator[ProgressCallback]:
    """Show a bar on a terminal, or else a line every few seconds, while the block runs."""
    display = _ProgressDisplay(description)
    display.start()
    try:
        yield display.update_step
    finally:
        display.finished.set()
        display.join()
