"""A plan's patient_seconds covers the kernels that take many times as long as a simple operator."""

import time

import numpy as np
import pyarrow as pa
import pytest

from riverbend.engine.executor import prepare_statistic
from riverbend.engine.synthetic import generate_batches
from riverbend.protocol.schema import load_default_schema
from riverbend.query.compiler import compile_statistic
from riverbend.storage.snapshot import open_snapshot
from riverbend.storage.writer import write_snapshot
from tests.query.harness import make_statistic

SCHEMA = load_default_schema()
COLUMNS = ("systolic_bp", "hba1c", "total_cost", "age", "length_of_stay")
OVER = "OVER (PARTITION BY patient_id ORDER BY admit_date"
ROWS = "(SELECT {} AS x FROM visits) WHERE x > 2"
MATCHES = """visits a WHERE 2 < (SELECT {} FROM visits b WHERE b.patient_id = a.patient_id
    AND b.admit_date BETWEEN a.admit_date - 730 AND a.admit_date)"""
OTHER_DAY = "a.patient_id = b.patient_id AND a.sex = b.sex AND a.admit_date <> b.admit_date"
CASES = [
    (f"visits a WHERE EXISTS (FROM visits b WHERE {OTHER_DAY})", ""),
    (f"visits a JOIN visits b ON {OTHER_DAY} GROUP BY a.visit_type, b.visit_type", ""),
    (ROWS, f"max({{c}}) {OVER} RANGE INTERVAL 365 DAY PRECEDING)"),
    (ROWS, f"min({{c}}) {OVER} ROWS BETWEEN 1 FOLLOWING AND UNBOUNDED FOLLOWING)"),
    (
        ROWS,
        f"sum({{c}}) {OVER} RANGE BETWEEN INTERVAL 9{{i}} DAY PRECEDING\n"
        "AND INTERVAL 70{i} DAY FOLLOWING)",
    ),
    (ROWS, f"stddev({{c}}) {OVER} RANGE INTERVAL 36{{i}} DAY PRECEDING)"),
    (ROWS, f"ntile(1{{i}}) {OVER})"),
    (ROWS, "(total_cost::INT + {i}) // (age + {i})"),
    (ROWS, "(total_cost::INT - age * {i}) % 8"),
    (MATCHES, "max(b.{c}) - min(b.{c})"),
    (MATCHES, "count(*) FILTER (b.{c} = a.{c})"),
]


@pytest.fixture(scope="module")
def snapshots(tmp_path_factory):
    """Return snapshots of one patient, with 100 rows and with the most that SCHEMA admits."""
    table = pa.Table.from_batches(generate_batches(SCHEMA, SCHEMA.patient_row_limit, 0))
    patient_ids = pa.array(np.zeros(len(table), np.int64))
    table = table.set_column(table.column_names.index("patient_id"), "patient_id", patient_ids)
    directory = tmp_path_factory.mktemp("snapshots")
    return [
        open_snapshot(directory / write_snapshot(rows.to_batches(), SCHEMA, directory))
        for rows in (table.slice(0, 100), table)
    ]


@pytest.mark.serial
@pytest.mark.parametrize(("source", "term"), CASES, ids=[term[:20] for _, term in CASES])
def test_padding_covers_the_largest_patient_in_costly_kernels(snapshots, source, term):
    terms = " + ".join(term.format(c=name, i=index) for index, name in enumerate(COLUMNS, 1))
    plan = compile_statistic(
        make_statistic(f"SELECT count(*) FROM {source.format(terms)}", 100_000), SCHEMA
    )

    def measure_seconds(snapshot):
        statistic, times = prepare_statistic(plan, snapshot), [time.thread_time()]
        for _ in range(30):
            statistic.execute({})
            times.append(time.thread_time())
        return np.diff(times).min()

    small_seconds, large_seconds = map(measure_seconds, snapshots)
    assert large_seconds - small_seconds < plan.patient_seconds < 0.02
