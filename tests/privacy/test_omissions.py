"""A result says so if both executors have raised for many patients."""

import math
import os
import random

import pytest

from riverbend.audit.export import export_ledger, export_result
from riverbend.audit.verify import verify_export
from riverbend.model.epsilon import UNITS_PER_EPSILON
from riverbend.privacy.omissions import detect_omissions
from tests.console.studies import approve_study, run_study, submit_study
from tests.query.harness import compile_sql

ERROR_PATCH = """
import sys

if "riverbend.owner.compute.worker" in sys.orig_argv:
    from riverbend.engine.operators.aggregation import Aggregation
    from riverbend.engine.reference.executor import ReferenceStatistic

    def add_failing_block(self, block, add_block=Aggregation.add_block):
        if block.first_patient < 30 and len(self._aggregation.table.components) == 1:
            raise ValueError
        add_block(self, block)

    def raise_error(*_):
        raise ValueError

    Aggregation.add_block, ReferenceStatistic.execute_patients = add_failing_block, raise_error
"""


def measure_detection_rate(release, omitted_count):
    generator = random.Random(omitted_count)
    keys = (generator.randbytes(32) for _ in range(2000))
    epsilon = UNITS_PER_EPSILON // 10
    return sum(detect_omissions(release, omitted_count, epsilon, key) for key in keys) / 2000


@pytest.mark.parametrize(
    ("sql", "scale"),
    [
        ("SELECT count(DISTINCT patient_id) FROM visits", 10),
        ("SELECT avg(age) FROM visits", 10 * 2 / 0.9),
    ],
)
def test_flag_has_the_noise_of_one_component(sql, scale):
    release = compile_sql(sql, 3).release
    rates = [measure_detection_rate(release, round(scale * n)) for n in (0, 17.42, 18.42, 40)]
    assert rates[0] == 0 and rates[3] == 1
    assert rates[1:3] == pytest.approx([0.5 / math.e, 0.5], abs=0.05)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="each hospital releases only a flag")
@pytest.mark.parametrize("omitted_count", [1, 100])
def test_result_of_forty_hospitals_reports_their_omitted_patients(omitted_count):
    release = compile_sql("SELECT count(DISTINCT patient_id) FROM visits").release
    assert 1 - (1 - measure_detection_rate(release, omitted_count)) ** 40 > 0.95


def test_result_and_its_export_name_the_hospitals(create_cluster, monkeypatch, tmp_path):
    (tmp_path / "sitecustomize.py").write_text(ERROR_PATCH)
    monkeypatch.setenv("PYTHONPATH", str(tmp_path), prepend=os.pathsep)
    cluster = create_cluster()
    results = [
        run_study(cluster, approve_study(cluster, submit_study(cluster, sql=sql, epsilon=10)))
        for sql in (
            "SELECT count(DISTINCT patient_id) AS n FROM visits",
            "SELECT avg(age) AS n FROM visits",
        )
    ]
    assert [result.state for result in results] == ["complete"] * 2
    notice = "left out many patients of hospital-01, hospital-02, hospital-03."
    assert notice in results[0].to_csv() and results[0].caveats.is_cutoff_detected
    assert "left out many" not in results[1].to_csv()
    ca_path = cluster.directory / "authority/ca.pem"
    export_result(results[0], tmp_path / "result.jsonl")
    assert notice in " ".join(verify_export(tmp_path / "result.jsonl", ca_path).notes)
    with cluster.connect("hospital-01-owner-1") as owner:
        export_ledger(owner, tmp_path / "ledger.jsonl")
    verify_export(tmp_path / "ledger.jsonl", ca_path)
    assert (tmp_path / "ledger.jsonl").read_text().count("omits_patients") == 1
