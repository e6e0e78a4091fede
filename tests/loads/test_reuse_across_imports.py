"""With reuse_days, a nightly import does not charge the same answer again."""

import datetime

import pytest

from riverbend import InvalidRequestError
from riverbend.audit.export import export_ledger, export_result
from riverbend.audit.verify import verify_export
from tests.console.studies import approve_study, run_study, submit_study
from tests.loads.clinic import DATASET, write_patients


def test_a_reused_result_keeps_its_data_date_until_an_exclusion(clinic, tmp_path):
    def import_day(day):
        export = write_patients(tmp_path, range(5 + day))
        clinic.import_rows(export, "--data-through", datetime.date(2024, 3, day))

    def describe_run(**options):
        result = run_study(cluster, request, **options)
        export_result(result, tmp_path / f"{result.run.id}.jsonl")
        date = result.data_versions["hospital-01"].data_date
        return round(result.rows[0]["n"]), date.day, result.charges["hospital-01"]

    cluster = clinic.cluster
    import_day(1)
    fields = {"datasets": [DATASET], "epsilon": 30, "max_runs": 9, "sql": clinic.request.sql}
    fields["max_rows_per_patient"] = 1
    for reuse_days in (-1, 367, "week"):
        with pytest.raises(InvalidRequestError, match="reuse_days"):
            submit_study(cluster, reuse_days=reuse_days, **fields)
    request = approve_study(cluster, submit_study(cluster, reuse_days=7, **fields))
    shared = submit_study(cluster, reuse_days=2, shared=True, **fields)
    assert request.document.draft.get_terms() == {"reuse_days": 7}
    assert shared.document.draft.get_terms() == {"shared": True, "reuse_days": 2}
    assert describe_run() == (6, 1, 30)
    import_day(2)
    assert describe_run() == (6, 1, 0)
    assert describe_run(reuse=False) == (7, 2, 30)
    import_day(3)
    assert describe_run() == (7, 2, 0)
    (tmp_path / "opt-outs.txt").write_text("1\n2\n")
    clinic.run_command("exclude-patients", tmp_path / "opt-outs.txt")
    import_day(4)
    assert describe_run() == (7, 4, 30)
    with cluster.connect("hospital-01-owner-1") as owner:
        export_ledger(owner, tmp_path / "ledger.jsonl")
    for path in tmp_path.glob("*.jsonl"):
        verify_export(path, cluster.directory / "authority" / "ca.pem")
