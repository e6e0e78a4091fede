"""Writes a cluster that a release from 0.1 to 0.5 left with unfinished work.

Usage, in that release's checkout:

    PYTHONPATH=.:src python PATH/unfinished_cluster.py open-runs|hub-recovery OUTPUT.tar.xz

Every node is killed, so its log is not applied. early-backups/ precede all requests but the first,
and backups/ are of the killed nodes. expected.json has what the release's own clients last read.
"""

import importlib.util
import json
import os
import sys
import tarfile
import tempfile
import time
from pathlib import Path
from unittest import mock

from msgspec.structs import replace

from riverbend.deploy.backup import create_backup, restore_backup
from tests.deploy.waiting import wait_until
from tests.formats import fixture

HOSPITALS = [f"hospital-0{number}" for number in range(1, 6)]
DATASETS = [f"{name}/visits" for name in HOSPITALS]
REQUEST = fixture.REQUEST | {"datasets": DATASETS, "max_runs": 100, "epsilon": 50_000}
HAS_STRICT_RELEASE = importlib.util.find_spec("riverbend.migrations") is None


class Recorder:
    def __init__(self, cluster, researcher):
        self.cluster, self.researcher = cluster, researcher
        self.expected = {"requests": {}, "results": {}, "open_runs": {}, "hospitals": {}}

    def call_data_owner(self, index, method, *arguments, **options):
        with self.cluster.connect(f"{HOSPITALS[index]}-owner-1") as client:
            return getattr(client, method)(*arguments, **options)

    def submit_request(self, name, approval_count, **fields):
        request = self.researcher.submit_request(REQUEST | {"title": name} | fields)
        self.expected["requests"][name] = request.id
        for index in range(approval_count):
            self.call_data_owner(index, "approve_request", request.id)
        return request.id

    def submit_run(self, key, indexes, request="integrated", deadline_seconds=3600):
        return self.researcher.submit_run(
            self.expected["requests"][request],
            fixture.PARAMETERS,
            datasets=[DATASETS[index] for index in indexes],
            # Small enough that new noise would change the result.
            epsilon=10,
            idempotency_key=key,
            deadline_seconds=deadline_seconds,
        )

    def execute_run(self, key, *arguments, **options):
        result = self.researcher.wait_for_result(self.submit_run(key, *arguments, **options).id)
        fields = {name: getattr(result, name) for name in ("state", "rows", "partials", "excluded")}
        self.expected["results"][key] = fields | {"id": result.run.id}

    def start_run(self, key, indexes, state):
        run_id = self.submit_run(key, indexes).id
        wait_until(lambda: self.researcher.get_run(run_id).state == state)
        self.expected["open_runs"][key] = {"id": run_id, "state": state}

    def wait_until_settled(self, index):
        wait_until(lambda: not self.call_data_owner(index, "get_budget", DATASETS[index]).held)

    def read_hospital(self, index):
        budget = self.call_data_owner(index, "get_budget", DATASETS[index])
        debits = self.call_data_owner(index, "list_debits", DATASETS[index])
        self.expected["year"] = budget.year
        self.expected["hospitals"][HOSPITALS[index]] = {
            "spent": str(budget.spent),
            "debits": {debit.run_id: debit.state for debit in debits},
        }

    def create_backups(self, name):
        for node in self.cluster.get_node_names():
            path = self.cluster.directory / name / f"{node}.tar"
            path.parent.mkdir(exist_ok=True)
            create_backup(self.cluster.load_node_config(node), path)

    def restore_group(self, group):
        names = self.cluster.get_node_names(group)
        self.cluster.stop(*names, force=True)
        for name in names:
            config = self.cluster.load_node_config(name)
            restore_backup(config, self.cluster.directory / "early-backups" / f"{name}.tar")
            for path in Path(config.witness_directory).glob("*"):
                path.unlink()
            self.cluster.start(name)

    def set_stall(self, index, step):
        Path(os.environ["STALL_DIRECTORY"], HOSPITALS[index]).write_text(step)

    def wait_until_stalled(self, index):
        wait_until(Path(os.environ["STALL_DIRECTORY"], f"{HOSPITALS[index]}.stalled").exists)

    def record_finished_work(self):
        for index in (0, 1):
            self.call_data_owner(index, "set_policy", DATASETS[index], escrow_allowance=0)
        self.call_data_owner(2, "set_policy", DATASETS[2], accountant="zcdp")
        self.submit_request("integrated", 5)
        self.execute_run("before the backups", range(5))
        for index in range(5):
            self.wait_until_settled(index)
        time.sleep(1)
        self.create_backups("early-backups")
        self.call_data_owner(3, "set_policy", DATASETS[3], researcher_cap=10**6)
        self.submit_request("pending", 4)
        self.call_data_owner(3, "reject_request", self.submit_request("rejected", 2), "No")
        self.researcher.withdraw_request(self.submit_request("withdrawn", 4))
        self.call_data_owner(0, "reject_request", self.submit_request("retracted", 4), "No")
        revoked_id = self.submit_request("revoked", 5)
        self.execute_run("before the revocation", range(5), "revoked")
        self.call_data_owner(3, "revoke_request", revoked_id, "Enough")
        self.execute_run("incomplete", range(5), "revoked")
        self.execute_run("failed", [3], "revoked")
        self.execute_run("complete", range(5))
        with self.cluster.connect("admin") as admin:
            admin.set_hospital_removed(HOSPITALS[4])
        for index in range(5):
            self.wait_until_settled(index)
            self.read_hospital(index)
        time.sleep(1)

    def record_open_runs(self):
        steps = ("before envelope", "after claim", "after envelope", "within recovery")
        for index, step in enumerate(steps):
            self.set_stall(index, step)
        self.restore_group(HOSPITALS[3])
        if HAS_STRICT_RELEASE:
            self.start_run("settled strict debit", [0], "delivering")
            self.start_run("held strict debit", [1], "delivering")
        else:
            self.start_run("held debit before its envelope", [0], "running")
            self.start_run("held debit after its envelope", [1, 3], "running")
        self.wait_until_stalled(3)
        self.start_run("held escrow debit", [2, 3], "running")
        self.start_run("no debit", [3], "running")
        for index in range(3):
            self.wait_until_stalled(index)
            self.read_hospital(index)

    def record_hub_recovery(self):
        self.cluster.stop(*self.cluster.get_node_names(HOSPITALS[3]), force=True)
        self.restore_group("hub")
        # The other hospitals return their records, and the hub keeps waiting for this one.
        time.sleep(10)


def select_member(member):
    name = Path(member.name).name
    if name in ("node.log", "node.pid", "verified") or name.startswith("replaced-"):
        return None
    member.uid = member.gid = 0
    member.uname = member.gname = ""
    return member


def write_archive(scenario, archive_path, directory):
    create_settings = fixture.ClusterSettings
    sizes = {"hospital_count": 5, "row_counts": [fixture.ROW_COUNT] * 5}
    with mock.patch.object(
        fixture, "ClusterSettings", lambda **fields: replace(create_settings(**fields), **sizes)
    ):
        cluster = fixture.provision_cluster(directory)
    with cluster.run(), cluster.connect("rika") as researcher:
        recorder = Recorder(cluster, researcher)
        recorder.record_finished_work()
        getattr(recorder, f"record_{scenario.replace('-', '_')}")()
        cluster.stop(*cluster.get_node_names(), force=True)
        recorder.create_backups("backups")
        (directory / "expected.json").write_text(json.dumps(recorder.expected))
        # The end of cluster.run deletes the witnesses.
        with tarfile.open(archive_path, "w:xz", preset=9) as archive:
            archive.add(directory, ".", filter=select_member)


if __name__ == "__main__":
    source_directory = Path(importlib.util.find_spec("riverbend").origin).absolute().parents[1]
    os.environ["PYTHONPATH"] = f"{Path(__file__).with_name('patches')}:{source_directory}"
    with tempfile.TemporaryDirectory() as root:
        os.environ["STALL_DIRECTORY"] = root
        write_archive(*sys.argv[1:], Path(root, "cluster"))
