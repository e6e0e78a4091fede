"""A result says so if DuckDB has raised for many patients."""

import os
import random

import pytest

from riverbend.aggregator.cutoffs import list_omission_notices
from riverbend.aggregator.description import describe_release
from riverbend.audit.export import export_ledger, export_result
from riverbend.audit.verify import verify_export
from riverbend.model.epsilon import UNITS_PER_EPSILON
from riverbend.protocol.envelope import read_omitted_count
from tests.console.studies import approve_study, run_study, submit_study
from tests.privacy.omitted_counts import noise_omitted_count
from tests.query.harness import compile_sql

ERROR_PATCH = """
import sys

if "riverbend.owner.compute.worker" in sys.orig_argv:
    from riverbend.engine.compiled import executor
    from riverbend.engine.compiled.ir.function import UnsupportedPlanError
    from riverbend.engine.reference.executor import ReferenceStatistic

    def execute_or_raise(self, parameters, patients, execute=ReferenceStatistic.execute_patients):
        if patients and patients[0] < 30 and len(self.plan.release.tables[0].components) == 1:
            raise ValueError
        return execute(self, parameters, patients)

    def refuse_plan(*_):
        raise UnsupportedPlanError

    # Compiled code has no errors for single patients.
    executor.emit_program = refuse_plan
    ReferenceStatistic.execute_patients = execute_or_raise
"""


EPSILON = UNITS_PER_EPSILON // 10
COUNT_SQL = "SELECT count(DISTINCT patient_id) FROM visits"


def measure_detection_rate(omitted_counts):
    release, generator = compile_sql(COUNT_SQL).release, random.Random(sum(omitted_counts))

    def list_notices():
        counts = {
            str(index): noise_omitted_count(release, count, EPSILON, generator.randbytes(32))
            for index, count in enumerate(omitted_counts)
        }
        return list_omission_notices(release, counts, EPSILON)

    return sum(bool(list_notices()) for _ in range(200)) / 200


@pytest.mark.parametrize(
    ("sql", "scale"), [(COUNT_SQL, 10), ("SELECT avg(age) FROM visits", 10 * 2 / 0.9)]
)
def test_count_has_the_noise_of_one_component(sql, scale):
    release, generator = compile_sql(sql, 3).release, random.Random(0)
    keys = (generator.randbytes(32) for _ in range(5000))
    errors = [abs(noise_omitted_count(release, 7, EPSILON, key) - 7) for key in keys]
    assert sum(errors) / len(errors) == pytest.approx(scale, rel=0.04)


BELOW_NOISE = pytest.param(
    1, marks=pytest.mark.xfail(strict=True, raises=AssertionError, reason="noise must hide her")
)


@pytest.mark.parametrize("omitted_count", [BELOW_NOISE, 20, 100])
def test_result_of_forty_hospitals_reports_their_omitted_patients(omitted_count):
    assert measure_detection_rate([omitted_count] * 40) > 0.95


def test_result_of_forty_hospitals_reports_one_that_omits_patients():
    assert measure_detection_rate([0] * 40) == 0
    assert measure_detection_rate([250] + [0] * 39) > 0.95


def test_noise_of_a_large_epsilon_gives_no_notice():
    # At epsilon 7, one partial in a thousand has a noise of 1.
    release, epsilon = compile_sql(COUNT_SQL).release, 7 * UNITS_PER_EPSILON
    assert list_omission_notices(release, {"a": 1}, epsilon) == []


def test_partials_of_earlier_releases_count_as_omitting_nobody():
    release = compile_sql(COUNT_SQL).release
    assert list_omission_notices(release, {"a": None}, EPSILON) == []
    [notice] = list_omission_notices(release, {"a": None, "b": 1000}, EPSILON)
    assert "about 1,000 patients, above all of b." in notice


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
    notice = "patients, above all of hospital-01, hospital-02, hospital-03."
    assert notice in results[0].to_csv() and results[0].caveats.is_cutoff_detected
    assert "error in Riverbend" not in results[1].to_csv()
    ca_path = cluster.directory / "authority/ca.pem"
    export_result(results[0], tmp_path / "result.jsonl")
    assert notice in " ".join(verify_export(tmp_path / "result.jsonl", ca_path).notes)
    with cluster.connect("hospital-01-owner-1") as owner:
        export_ledger(owner, tmp_path / "ledger.jsonl")
        debits = owner.list_debits(cluster.datasets[0])
    sent_counts = [read_omitted_count(item.openings["hospital-01"][1]) for item in results]
    assert [debit.noised_omitted_count for debit in debits] == sent_counts
    assert "an error in Riverbend left out" in describe_release(results[0].request.release)[-1]
    verify_export(tmp_path / "ledger.jsonl", ca_path)
    assert (tmp_path / "ledger.jsonl").read_text().count("noised_omitted_count") == 2
