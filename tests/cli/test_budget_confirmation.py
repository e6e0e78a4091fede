"""What only a data owner can do for a budget, and what her reads show meanwhile."""

from decimal import Decimal

import pytest

import riverbend
from riverbend.audit.export import export_ledger
from riverbend.audit.verify import verify_export
from tests.console.studies import (
    approve_study,
    erase_hub,
    restore_hospital_afterward,
    run_study,
    submit_study,
)
from tests.deploy.waiting import wait_until

HOSPITAL, DATASET, DATA_OWNER = "hospital-01", "hospital-01/visits", "hospital-01-owner-1"


def test_a_loss_of_both_copies_stops_runs_until_a_data_owner_acts(create_cluster, cli, tmp_path):
    cluster = create_cluster(hospital_count=1, budget=10)
    profile = ("--profile", cluster.get_profile_path(DATA_OWNER))
    request = approve_study(cluster, submit_study(cluster, epsilon=1))
    run_study(cluster, request)
    with restore_hospital_afterward(cluster, tmp_path):
        assert run_study(cluster, request).state == "complete"
        cluster.stop(*cluster.get_node_names(HOSPITAL))
        erase_hub(cluster)
    assert run_study(cluster, request).excluded == {HOSPITAL: "budget_unconfirmed"}
    operator_path = cluster.get_profile_path("hospital-01-operator")
    assert "confirm-budget" in str(cli.read_json("group", "status", "--profile", operator_path))
    certificate_path = cluster.directory / "keys" / f"{DATA_OWNER}.pem"
    cli.run("data-owner", "add", certificate_path, "--profile", operator_path)
    budget = cli.read_json("dataset", "confirm-budget", *profile, "--remaining", 8)
    assert (Decimal(budget["unresolved"]), budget["needs_confirmation"]) == (1, False)
    assert Decimal(budget["reserved"]) == 0
    assert run_study(cluster, request).excluded == {HOSPITAL: "needs_approval"}
    assert run_study(cluster, approve_study(cluster, request)).state == "complete"
    with cluster.connect(DATA_OWNER) as data_owner:
        export_ledger(data_owner, tmp_path / "ledger.jsonl")
    report = verify_export(tmp_path / "ledger.jsonl", cluster.directory / "authority/ca.pem")
    assert report.budgets[0].remaining == 7 and "may have lost records" in report.notes[0]


def test_an_operator_gives_the_same_patients_no_second_budget(create_cluster, cli):
    cluster, dataset = create_cluster(hospital_count=1), "hospital-01/visits_2"
    with cluster.connect("hospital-01-operator") as operator:
        operator.publish_dataset(dataset, cluster.get_snapshot_path(HOSPITAL).name, 1000)
    request = approve_study(cluster, submit_study(cluster, datasets=[dataset]))
    assert run_study(cluster, request).excluded == {HOSPITAL: "budget_exhausted"}
    with cluster.connect(DATA_OWNER) as data_owner:
        year = data_owner.set_policy(dataset, budget=1).year
    assert run_study(cluster, request).state == "complete"
    profile = ("--profile", cluster.get_profile_path(DATA_OWNER))
    assert "is not in" in cli.read_error(6, "dataset", "open-year", *profile, year + 1)


def test_a_policy_without_a_receipt_is_marked_as_unconfirmed(create_cluster):
    cluster = create_cluster(hospital_count=1, budget=10)
    cluster.stop(*cluster.get_node_names("hub"))
    with riverbend.connect(cluster.get_profile_path(DATA_OWNER), timeout_seconds=4) as client:
        assert client.get_budget(DATASET).is_confirmed
        with pytest.raises(riverbend.UnavailableError):
            client.set_policy(DATASET, budget=20)
        budgets = [client.get_budget(DATASET), client.get_spending(DATASET).budget]
        for budget in budgets + client.list_budgets():
            assert (budget.limit, budget.is_confirmed) == (20, False)
        cluster.start_cluster()
        wait_until(lambda: client.get_budget(DATASET).is_confirmed)
