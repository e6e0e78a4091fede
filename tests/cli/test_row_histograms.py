"""A published row histogram advises a row limit before the charge, and bounds what it cuts off."""

import csv
import json
from decimal import Decimal

import pytest

from benchmarks.cutoffs import write_cohort
from riverbend.audit.export import format_result
from riverbend.audit.lines import VerificationError
from riverbend.audit.verify import verify_export
from riverbend.client import row_limits
from riverbend.protocol.schema import load_default_schema, load_schema
from tests.console.studies import approve_study, run_study, submit_study, wait_for_settlement


@pytest.fixture
def cluster(create_cluster, tmp_path):
    """Two hospitals with 2,000 patients, of whom 30 have 1,000 visits. Runs have little noise."""
    write_cohort(tmp_path / "visits.parquet", 2000, 30, 1000, seed=0)
    files = [str(tmp_path / "visits.parquet")] * 2
    return create_cluster(hospital_count=2, budget=5000, data_files=files)


def test_histogram_advises_a_limit_and_narrows_intervals(cli, cluster, tmp_path):
    sql = "SELECT count(*) AS n FROM visits"
    fields = {"sql": sql, "epsilon": 1000, "max_rows_per_patient": 100, "max_runs": 2}
    source = {"title": "Visits", "purpose": "Sizing", "datasets": cluster.datasets, **fields}
    with cluster.connect("rika") as rika:
        check = rika.check_request(source)
        assert check.advised_max_rows is None
        assert "no row histogram" in check.row_limit_advice[0]
        result = run_study(cluster, approve_study(cluster, submit_study(cluster, **fields)))
        kept_count, (_, default_high) = result.rows[0]["n"], result.intervals[0]["n"]
        assert kept_count + 60 * 900 < default_high <= kept_count + 61 * 100_000

        # Anyone can give a catalog the histogram's title.
        other = row_limits.build_histogram_request(
            row_limits.build_histogram_sql(load_default_schema()).replace("<= 1024", "<= 512")
        )
        rika.execute_run(approve_study(cluster, submit_study(cluster, **other)).id)
        assert rika.check_request(source).advised_max_rows is None

        (row,) = cli.read_json(
            "library", "histogram", "--profile", cluster.get_profile_path("rika")
        )
        (request,) = rika.submit_row_histogram()
        assert request.id == row["id"]
        assert rika.execute_run(approve_study(cluster, request).id).is_published
        wait_for_settlement(cluster, "hospital-01")
        with cluster.connect("hospital-01-owner-1") as owner:
            (debit,) = owner.list_debits("hospital-01/visits", request_id=request.id)
        assert (debit.charge, debit.partial[10]) == (Decimal(100), 30)

        check = rika.check_request(source)
        assert check.advised_max_rows == 1024
        assert "about 60, have up to 1,024 rows" in check.row_limit_advice[1]
        result = rika.wait_for_result(result.run.id)
        assert kept_count + 60 * 900 < result.intervals[0]["n"][1] < kept_count + 61 * 1024

    path = tmp_path / "result.jsonl"
    path.write_text(format_result(result))
    report = verify_export(path, cluster.directory / "authority/ca.pem")
    # The report's intervals follow from the signed partials alone.
    assert report.intervals[0]["n"][1] >= kept_count + 60 * 100_000
    assert report.noise_intervals == result.noise_intervals
    assert "row histogram" in report.notes[-1]
    *lines, cutoff_line, row_line = map(json.loads, path.read_text().splitlines())
    row_line["intervals"] = result.noise_intervals[0]
    for bound in ([0, 0], [-1, 0]):
        edited_lines = [*lines, cutoff_line | {"loss_bound": bound}, row_line]
        path.write_text("".join(json.dumps(line) + "\n" for line in edited_lines))
        with pytest.raises(VerificationError, match="below the signed cut-off count"):
            verify_export(path, cluster.directory / "authority/ca.pem")

    # The histogram does not describe a later import.
    write_cohort(tmp_path / "later.parquet", 2000, 30, 9000, seed=0)
    profile = cluster.get_profile_path("hospital-01-operator")
    cli.run("dataset", "import", tmp_path / "later.parquet", "--profile", profile)
    with cluster.connect("rika") as rika:
        later = rika.execute_run(result.run.request_id, reuse=False)
    assert later.intervals[0]["n"][1] > kept_count + 30 * 8900 + 30 * 900


def test_noise_interval_is_shown_apart_from_the_interval_without_limits(cli, cluster, tmp_path):
    sql = "SELECT count(*) AS n, count(DISTINCT patient_id) AS patients FROM visits"
    request = submit_study(cluster, sql=sql, epsilon=1, max_rows_per_patient=1000)
    result = run_study(cluster, approve_study(cluster, request))
    (low, high), (_, unlimited_high) = result.noise_intervals[0]["n"], result.intervals[0]["n"]
    assert high < unlimited_high
    table = result.tabulate_rows()
    assert table.columns[:3] == ["n", "n 95% noise interval", "n interval without limits"]
    assert table.columns[3:] == ["patients", "patients 95% noise interval"]
    ranges = [f"{low:,} to {high:,}", f"{low:,} to {unlimited_high:,}"]
    assert [str(table.rows[0][name]) for name in table.columns[1:3]] == ranges
    (row,) = csv.DictReader(result.to_csv().splitlines())
    assert (int(row["n_high"]), int(row["n_high_without_limits"])) == (high, unlimited_high)
    assert "patients_high_without_limits" not in row
    assert any("To narrow it" in notice for notice in result.caveats.loss_notices)
    assert all(text in result._repr_html_() for text in ranges)


def test_histogram_of_several_tables_with_gaussian_noise(create_cluster):
    settings = {"hospital_count": 1, "budget": 5000, "row_counts": [20_000]}
    cluster = create_cluster(schema=load_schema("omop"), policy_preset="consortium", **settings)
    fields = {"sql": "SELECT count(*) AS n FROM condition_occurrence", "epsilon": 10}
    source = {"title": "Conditions", "purpose": "Sizing", "datasets": cluster.datasets, **fields}
    with cluster.connect("rika") as rika:
        (request,) = rika.submit_row_histogram()
        assert request.document.release.is_gaussian
        rika.execute_run(approve_study(cluster, request).id)
        limit = rika.check_request(
            source | {"max_runs": 1, "max_rows_per_patient": 1}
        ).advised_max_rows
        limited, whole = (
            rika.execute_run(
                approve_study(
                    cluster, submit_study(cluster, max_rows_per_patient=item, **fields)
                ).id
            )
            for item in (1, limit)
        )
    assert limit > 1 and limited.load_row_histogram
    assert limited.noise_intervals[0]["n"][1] < whole.rows[0]["n"] < limited.intervals[0]["n"][1]
