"""A hospital loses every disk, and with them the secret that decrypts its receipted imports."""

import contextlib
import shutil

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
