import csv
import io
import json
import os
import pty
import subprocess
import sys
from decimal import Decimal

import pytest

from riverbend.cli.output import print_csv, print_record, print_rows, print_table
from riverbend.views.results import tabulate_estimates

HOSTILE_TEXTS = ["\x1b[2Jcleared", "=1+1", "[bold]x[/bold]", "a\u202eb", "line\nbreak", "\x9b31m"]
ROWS = [{"title": text, "change": -5} for text in HOSTILE_TEXTS]


def test_table_keeps_one_line_per_row_and_interprets_nothing(capsys):
    print_rows(ROWS, ["title", "change"], "table")
    lines = capsys.readouterr().out.splitlines()
    assert len(lines) == len(ROWS) + 2
    assert all(line.isprintable() for line in lines)
    assert lines[4].startswith("[bold]x[/bold]")


def test_table_aligns_wide_characters_and_shortens_only_ids(capsys):
    rows = [{"id": "a" * 64, "title": "糖尿病", "n": 5}, {"id": "b" * 64, "title": "x", "n": 1000}]
    print_rows(rows, ["id", "title", "n"], "table")
    assert capsys.readouterr().out.splitlines()[2:] == [
        "aaaaaaaaaaaa  糖尿病     5",
        "bbbbbbbbbbbb  x       1000",
    ]


def test_csv_neutralizes_formulas_but_keeps_negative_numbers(capsys):
    print_rows(ROWS, [], "csv")
    output = capsys.readouterr().out
    rows = list(csv.DictReader(io.StringIO(output)))
    assert [row["change"] for row in rows] == ["-5"] * len(ROWS)
    assert rows[1]["title"] == "'=1+1"
    assert rows[4]["title"] == "line\nbreak"
    assert output.replace("\n", "").isprintable()


def test_json_is_exact_and_ascii(capsys):
    text_rows = [*ROWS, {"title": "\x7f\\糖\U0001f600"}]
    print_rows([*text_rows, {"epsilon": Decimal("0.000000001"), "high": float("inf")}], [], "json")
    output = capsys.readouterr().out
    assert output.isascii() and output.replace("\n", "").isprintable()
    *rows, numbers = json.loads(output)
    assert rows == text_rows
    assert Decimal(numbers["epsilon"]) == Decimal("1e-9")
    assert numbers["high"] is None


def test_multiline_value_cannot_pass_for_another_field(capsys):
    print_record({"purpose": "study\nstate    integrated", "state": "pending"}, "table")
    lines = capsys.readouterr().out.splitlines()
    assert [line for line in lines if line.startswith("state")] == ["state    pending"]


@pytest.mark.parametrize(
    ("value", "interval", "expected_cells"),
    [
        (12345, (12300, 12390), "12,345 12,300 to 12,390"),
        (4.123456, (4.01, 4.25), "4.12 4.01 to 4.25"),
        (-0.00001, (-0.2, 0.2), "0.00 -0.20 to 0.20"),
        (0.004, (0.0, 1.0), "0.0040 0.0000 to 1.0000"),
        (0.00014, (0.00013, float("inf")), "0.00014 0.00013 to inf"),
        (-0.0004, (-float("inf"), float("inf")), "-0.00040 -inf to inf"),
        (Decimal("1234.56"), (Decimal(1000), Decimal(1500)), "1,235 1,000 to 1,500"),
        (None, None, ""),
    ],
)
def test_estimates_show_no_more_digits_than_the_interval_supports(
    capsys, value, interval, expected_cells
):
    print_table(*tabulate_estimates(["mean"], [{"mean": value}], [{"mean": interval}]))
    assert capsys.readouterr().out.split("\n")[2].split() == expected_cells.split()


def test_interval_columns_never_replace_an_output_column(capsys):
    rows = [{"n": 5, "n_low": "key"}]
    print_csv(*tabulate_estimates(["n", "n_low"], rows, [{"n": (1, 9)}], is_csv=True))
    assert capsys.readouterr().out == "n,n_low_,n_high,n_low\n5,1,9,key\n"


WAITING_PROGRAM = """
import sys
from riverbend.cli.output import show_progress
with show_progress("first") as on_progress:
    on_progress("Reading [red]rows", 1, 4)
    sys.stdin.read()
"""


@pytest.mark.parametrize(
    ("open_stream", "expected_text"),
    [(os.pipe, b"Reading [red]rows: 1 of 4"), (pty.openpty, b"25%")],
)
def test_long_wait_shows_progress_on_stderr(open_stream, expected_text):
    reader, writer = open_stream()
    with subprocess.Popen(
        [sys.executable, "-c", WAITING_PROGRAM],
        stdin=subprocess.PIPE,
        stdout=subprocess.PIPE,
        stderr=writer,
        env={"TERM": "xterm", "LANG": "C.UTF-8"},
    ) as process:
        os.close(writer)
        output = b""
        while expected_text not in output:
            chunk = os.read(reader, 4096)
            assert chunk, output
            output += chunk
        assert process.communicate()[0] == b""
    os.close(reader)
    assert b"Reading [red]rows" in output
    assert process.returncode == 0
