"""A scan of under a second meets the default deadline, also over an index with many values."""

from unittest.mock import Mock

import numpy as np
import pyarrow as pa

from riverbend.engine import executor
from riverbend.model.schema import Column, Index, Schema
from riverbend.query.compiler import compile_statistic
from riverbend.storage.snapshot import open_snapshot
from riverbend.storage.writer import write_snapshot
from tests.console.studies import approve_study, run_study, submit_study
from tests.query.harness import make_statistic

COLUMNS = Column("patient_id", "identifier"), Column("code", "integer", maximum=2**31 - 1)
SCHEMA = Schema("visits", "patient_id", COLUMNS, indexes=(Index("code"),))
SQL = "SELECT COUNT(DISTINCT patient_id) FROM visits WHERE code > 0"


def test_blocks_over_many_partitions_do_not_shrink_from_run_to_run(tmp_path, monkeypatch):
    numbers = np.arange(150_000)
    batches = pa.table({"patient_id": numbers // 5, "code": numbers + 1}).to_batches()
    snapshot = open_snapshot(tmp_path / write_snapshot(batches, SCHEMA, tmp_path))
    prepared = executor.prepare_statistic(compile_statistic(make_statistic(SQL), SCHEMA), snapshot)
    monkeypatch.setattr(executor, "_add_block", add_block := Mock(wraps=executor._add_block))
    for run_count in range(1, 7):
        prepared.execute({}, 0, 8)
        assert add_block.call_count == run_count


def test_first_run_over_many_partitions_meets_the_default_deadline(create_cluster, tmp_path):
    path = tmp_path / "visits.csv"
    path.write_text("patient_id,code\n" + "".join(f"{n // 5},{n + 1}\n" for n in range(150_000)))
    cluster = create_cluster(hospital_count=1, schema=SCHEMA, data_files=[str(path)])
    request = approve_study(cluster, submit_study(cluster, sql=SQL))
    assert run_study(cluster, request).excluded == {}
