"""One real history, exported once for each module."""

from types import SimpleNamespace

import pytest

from riverbend.audit.export import export_ledger, export_result
from tests.console.studies import approve_study, run_study, submit_study

SQL = """
SELECT sex, COUNT(*) AS visits, AVG(age) AS mean_age, MEDIAN(length_of_stay) AS median_days
FROM visits WHERE age >= $age GROUP BY sex
"""


@pytest.fixture(scope="module")
def history(cluster, tmp_path_factory):
    """Three runs of one request, of which hospital-01 has revoked before the last."""
    directory = tmp_path_factory.mktemp("exports")
    parameters = {"age": {"type": "int", "min": 0, "max": 90}}
    request = approve_study(
        cluster, submit_study(cluster, title="Âge moyen", sql=SQL, parameters=parameters)
    )
    results = [run_study(cluster, request, parameters={"age": age}) for age in (18, 40)]
    with cluster.connect("hospital-01-owner-1") as owner:
        owner.set_policy(cluster.datasets[0], request_cap=5)
        owner.revoke_request(request.id, "Study ended")
        results.append(run_study(cluster, request, parameters={"age": 65}))
        export_ledger(owner, directory / "ledger.jsonl")
    export_result(results[-1], directory / "result.jsonl")
    return SimpleNamespace(
        request=request,
        results=results,
        ledger_path=directory / "ledger.jsonl",
        result_path=directory / "result.jsonl",
        ca_path=cluster.directory / "authority/ca.pem",
    )
