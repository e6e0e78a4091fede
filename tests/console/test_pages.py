"""Pages of every example, and of states that last too briefly for a browser to catch."""

import tomllib

from msgspec.structs import replace

from riverbend.audit.export import export_ledger, export_result
from riverbend.audit.verify import verify_export
from riverbend.client.asynchronous import AsyncClient
from tests.console.studies import approve_study, fetch_pages, run_study, submit_study
from tests.examples import EXAMPLE_PATHS


def choose_parameters(request):
    domains = request.document.draft.statistic.parameters
    return {name: (item.values or [item.minimum])[0] for name, item in domains.items()}


def test_every_example_is_shown_exported_and_verified(create_cluster, tmp_path):
    cluster = create_cluster(hospital_count=1, budget=100_000)
    ca_path, export_path = cluster.directory / "authority/ca.pem", tmp_path / "export.jsonl"
    results = []
    for path in EXAMPLE_PATHS:
        fields = tomllib.loads(path.read_text()) | {"datasets": cluster.datasets, "epsilon": 20}
        request = approve_study(cluster, submit_study(cluster, **fields))
        results.append(run_study(cluster, request, parameters=choose_parameters(request)))
        export_result(results[-1], export_path)
        assert verify_export(export_path, ca_path).rows == results[-1].rows, path
    pages = fetch_pages(cluster, "rika", [f"runs/{result.run.id}" for result in results])
    assert all("1 of 1 hospital contributed" in page for page in pages)
    with cluster.connect("hospital-01-owner-1") as owner:
        export_ledger(owner, export_path)
        debits = owner.list_debits(cluster.datasets[0])
    assert verify_export(export_path, ca_path).release_count == len(results)
    assert '"payload"' not in export_path.read_text()
    paths = [f"ledger/{debit.position}" for debit in debits]
    paths += [f"requests/{debit.request_id}" for debit in debits]
    pages = fetch_pages(cluster, "hospital-01-owner-1", paths)
    assert sum("Exactly what left" in page for page in pages) == len(results)


def test_debit_without_values_says_why(cluster, monkeypatch):
    run_study(cluster, approve_study(cluster, submit_study(cluster)))
    with cluster.connect("hospital-01-owner-1") as owner:
        debit = owner.list_debits(cluster.datasets[0])[-1]
    for state, label, cause in (
        ("held", "Awaiting the hub", "not yet accepted"),
        ("voided", "Refunded", "did not accept this answer"),
        ("settled", "Lost in a restore", "stays charged"),
    ):

        async def list_debits(*_, state=state, **_options):
            return [replace(debit, state=state, partial=None)]

        monkeypatch.setattr(AsyncClient, "list_debits", list_debits)
        paths = ["ledger", f"ledger/{debit.position}"]
        ledger, entry = fetch_pages(cluster, "hospital-01-owner-1", paths)
        assert label in ledger and cause in entry


def test_debit_of_a_request_that_nobody_has_is_still_listed(cluster, monkeypatch):
    run_study(cluster, approve_study(cluster, submit_study(cluster)))
    with cluster.connect("hospital-01-owner-1") as owner:
        debit = owner.list_debits(cluster.datasets[0])[-1]

    async def list_debits(*_, **_options):
        return [replace(debit, request_id="0" * 64, partial=None)]

    monkeypatch.setattr(AsyncClient, "list_debits", list_debits)
    pages = fetch_pages(cluster, "hospital-01-owner-1", ["ledger", f"ledger/{debit.position}"])
    assert all("whose text was lost in a restore" in page for page in pages)


def test_a_hub_operator_is_told_that_the_role_sees_no_requests(cluster, open_console, check_page):
    page = open_console(cluster.get_profile_path("hub-operator"))
    page.goto("requests")
    check_page(page, "hub-operator-requests", "Your role sees no requests")
