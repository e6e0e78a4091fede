import re

import pyarrow.parquet as pq

from benchmarks import imports

ARGUMENTS = ["--rows", "3000", "--repeats", "1", "--cores", "1000"]


def test_every_step_is_reported(capsys):
    assert imports.main(ARGUMENTS) == 0
    assert len(re.findall(r"(parquet|csv) \w+: .* MB, .*x DuckDB", capsys.readouterr().out)) == 6


def test_snapshot_that_differs_from_its_input_fails(monkeypatch):
    measure_process = imports.measure_process

    def drop_row_and_measure(arguments):
        (path,) = arguments[2].iterdir()
        pq.write_table(pq.read_table(path)[1:], path)
        return measure_process(arguments)

    monkeypatch.setattr(imports, "measure_process", drop_row_and_measure)
    assert imports.main([*ARGUMENTS, "--steps", "snapshot"]) == 1
