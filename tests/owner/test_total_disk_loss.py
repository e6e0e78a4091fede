"""A hospital loses every disk, and with them the secret that decrypts its receipted imports."""

import contextlib
import shutil
import threading

import riverbend
from tests.console.studies import approve_study, submit_study
from tests.deploy.waiting import wait_until

HOSPITAL, DATASET = "hospital-01", "hospital-01/visits"


def test_a_dataset_without_rows_stays_listed_and_revocable_and_is_a_problem(create_cluster):
    cluster = create_cluster(hospital_count=1)
    request = approve_study(cluster, submit_study(cluster))
    names = cluster.get_node_names(HOSPITAL)
    cluster.stop(*names)
    for name in names:
        shutil.rmtree(cluster.load_node_config(name).data_directory)
        cluster.start(name)
    addresses = [cluster.wait_until_reachable(name).address for name in names]
    with cluster.connect(f"{HOSPITAL}-operator") as operator:
        for address in addresses[:2]:
            with contextlib.suppress(riverbend.ConflictError):
                operator.vouch(address)
        expected = [
            f"a recovery could not bring back the latest import of {DATASET}; import it again"
        ]
        wait_until(lambda: all(node.problems == expected for node in cluster.get_status(names)))
        # `dataset import` without --dataset chooses its target from this list.
        assert [budget.dataset for budget in operator.list_budgets()] == [DATASET]
    with cluster.connect(f"{HOSPITAL}-owner-1") as data_owner:
        data_owner.revoke_request(request.id, reason="No longer needed")
    with cluster.connect(request.author) as researcher:
        assert researcher.get_request(request.id).decisions[DATASET].state == "revoked"


def test_a_vouch_waits_for_the_only_intact_replica_while_it_starts(create_cluster):
    cluster = create_cluster(hospital_count=1)
    intact_name, *empty_names = names = cluster.get_node_names(HOSPITAL)
    cluster.stop(*names)
    for name in empty_names:
        shutil.rmtree(cluster.load_node_config(name).data_directory)
        cluster.start(name)
    addresses = [cluster.wait_until_reachable(name).address for name in empty_names]
    late_start = threading.Timer(2, cluster.start, [intact_name])
    late_start.start()
    with cluster.connect(f"{HOSPITAL}-operator") as operator:
        operator.vouch(addresses[0], start_timeout_seconds=120)
        assert all(operator.get_group_status().values())
    late_start.join()
    cluster.wait_until_ready(names)
    assert not any(node.problems for node in cluster.get_status(names))
