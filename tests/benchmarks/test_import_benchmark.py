import re

from benchmarks import imports

ARGUMENTS = ["--rows", "3000", "--repeats", "1", "--cores", "1000"]


def test_every_step_is_reported(capsys):
    assert imports.main(ARGUMENTS) == 0
    assert len(re.findall(r"(parquet|csv) \w+: .* MB, .*x DuckDB", capsys.readouterr().out)) == 6


def test_snapshot_that_differs_from_its_input_fails(monkeypatch):
    write_table = imports.pq.write_table
    monkeypatch.setattr(imports.pq, "write_table", lambda rows, path: write_table(rows[1:], path))
    assert imports.main([*ARGUMENTS, "--steps", "snapshot"]) == 1
