"""Clusters that earlier releases left with open runs, held debits, recoveries and unapplied logs.

recorders/unfinished_cluster.py wrote the archives. In those with open runs, hospital-01 has a
settled strict debit without a delivery, hospital-02 a held strict debit that the hub has accepted,
and hospital-03 a held zcdp debit that the hub has. hospital-04 was killed within the recovery from
a restore, and hospital-05 is removed. From 0.4, which has no strict release, hospital-01 has
a held debit whose envelope the hub lacks, and hospital-02 one whose envelope the hub has accepted.
"""

import contextlib
import json
import shutil
import tarfile
from decimal import Decimal
from pathlib import Path

import pytest

from riverbend import ConflictError, UnavailableError, connect
from riverbend.audit.export import export_ledger, export_result
from riverbend.audit.verify import verify_export
from riverbend.consensus.files import pack_header, unpack_header
from riverbend.deploy.backup import create_backup, restore_backup
from riverbend.deploy.local.cluster import LocalCluster
from riverbend.system.files import read_boot_id
from tests.deploy.waiting import wait_until
from tests.formats import fixture
from tests.formats.archives import replace_addresses
from tests.formats.recorders.unfinished_cluster import DATASETS, HOSPITALS, REQUEST

ARCHIVE_DIRECTORY = Path(__file__).with_name("unfinished")
RECOVERING = "hospital-04"
RUN_EPSILON = 10
# The outcome of each request, by its title.
OUTCOMES = {"revoked": "integrated", "retracted": "rejected"}
each_release = pytest.mark.parametrize("release", ["0.1.0", "0.2.0", "0.3.0", "0.4.0", "0.5.0"])
each_later_release = pytest.mark.parametrize("release", ["0.4.0", "0.5.0"])


class OldNetwork:
    """An extracted archive. Its machines have rebooted, unless keep_witnesses is called."""

    def __init__(self, name, directory):
        with tarfile.open(ARCHIVE_DIRECTORY / f"{name}.tar.xz") as archive:
            archive.extraction_filter = getattr(tarfile, "data_filter", None)
            archive.extractall(directory)
        replace_addresses(directory)
        self.directory, self.cluster = directory, LocalCluster(directory)
        self.expected = json.loads((directory / "expected.json").read_text())
        self._set_boot_id(bytes(len(read_boot_id())))

    def _set_boot_id(self, boot_id):
        for path in self.directory.rglob("*.witness"):
            body = unpack_header(b"RBWITNES", path.read_bytes(), path)
            path.write_bytes(pack_header(b"RBWITNES", boot_id + body[len(boot_id) :]))

    def keep_witnesses(self):
        self._set_boot_id(read_boot_id())

    def start_groups(self, *groups):
        names = [name for group in groups for name in self.cluster.get_node_names(group)]
        self._start_nodes(names)
        self.cluster.wait_until_ready(names)
        assert list(self.directory.glob("data/*/consensus/damaged")) == []

    def _start_nodes(self, names):
        for name in names:
            if not self.cluster.get_pid(name):
                self.cluster.start(name)

    def import_dataset_again(self, hospital):
        self._start_nodes(self.cluster.get_node_names(hospital))
        with self.cluster.connect(f"{hospital}-operator") as operator:
            self.cluster.wait_until_reachable(f"{hospital}-1")
            wait_until(lambda: "could not bring back" in str(operator.get_group_status()))
            snapshot_id = self.cluster.get_snapshot_path(hospital).name
            operator.publish_dataset(f"{hospital}/visits", snapshot_id, allow_shrink=True)

    def restore_group(self, group, backup_directory=None):
        """Stop a group, and replace its consensus files by backups or by nothing."""
        self.cluster.stop(*self.cluster.get_node_names(group), force=True)
        for name in self.cluster.get_node_names(group):
            config = self.cluster.load_node_config(name)
            for path in (
                config.witness_directory,
                config.consensus_directory,
                config.blob_directory,
            ):
                shutil.rmtree(path, ignore_errors=True)
            if backup_directory:
                restore_backup(config, self.directory / backup_directory / f"{name}.tar")

    def connect_researcher(self):
        """Her client starts without copies of results, so that it shows what the hub has."""
        for path in self.directory.rglob("rika.results"):
            shutil.rmtree(path)
        return self.cluster.connect("rika")

    def call_data_owner(self, hospital, method, *arguments, **options):
        with self.cluster.connect(f"{hospital}-owner-1") as client:
            return getattr(client, method)(*arguments, **options)

    def get_budget(self, hospital):
        """Return the budget once no debit is held."""
        arguments = (hospital, "get_budget", f"{hospital}/visits", self.expected["year"])
        wait_until(lambda: not self.call_data_owner(*arguments).held)
        return self.call_data_owner(*arguments)

    def list_unconfirmed_hospitals(self):
        budgets = {
            name: self.call_data_owner(name, "get_budget", f"{name}/visits") for name in HOSPITALS
        }
        return [name for name, budget in budgets.items() if budget.needs_confirmation]

    def assert_requests_are_kept(self):
        with self.connect_researcher() as rika:
            for title, request_id in self.expected["requests"].items():
                assert rika.get_request(request_id).state == OUTCOMES.get(title, title)
            decisions = rika.get_request(self.expected["requests"]["revoked"]).decisions
            assert [item.state for item in decisions.values()].index("revoked") == 3
            assert [dataset.name for dataset in rika.list_datasets()] == DATASETS[:4]

    def assert_results_are_kept(self, keys=None):
        with self.connect_researcher() as rika:
            for key in keys or self.expected["results"]:
                expected = self.expected["results"][key]
                result = rika.wait_for_result(expected["id"])
                fields = {name: getattr(result, name) for name in expected.keys() - {"id"}}
                assert fields | {"id": result.run.id} == expected
                assert self.verify_export(export_result, result).rows == expected["rows"]

    def assert_ledgers_are_kept(self, added_amounts=None):
        """Whatever an earlier release had spent is spent or reserved, and each ledger verifies."""
        for hospital, expected in self.expected["hospitals"].items():
            budget, added = self.get_budget(hospital), (added_amounts or {}).get(hospital, 0)
            total = budget.spent + budget.reserved + budget.unresolved
            assert total == Decimal(expected["spent"]) + added, hospital
            with self.cluster.connect(f"{hospital}-owner-1") as client:
                run_ids = {debit.run_id for debit in client.list_debits(f"{hospital}/visits")}
                assert run_ids >= expected["debits"].keys()
                report = self.verify_export(export_ledger, client)
            counts = (report.release_count, report.recovered_count, report.voided_count)
            assert sum(counts) == len(run_ids), hospital
        assert self.get_budget(RECOVERING).researcher_cap == 10**6

    def verify_export(self, export, source):
        path = self.directory / "export.jsonl"
        path.unlink(missing_ok=True)
        export(source, path)
        return verify_export(path, self.directory / "authority" / "ca.pem")

    def assert_new_request_runs(self):
        """Do what docs/upgrade.md asks of each member first."""
        for hospital in self.list_unconfirmed_hospitals():
            dataset = f"{hospital}/visits"
            remaining = self.call_data_owner(hospital, "get_budget", dataset).remaining
            with self.cluster.connect(f"{hospital}-operator") as operator:
                operator.add_data_owner(self.directory / "keys" / f"{hospital}-owner-1.pem")
            self.call_data_owner(hospital, "confirm_budget", dataset, remaining)
        with self.connect_researcher() as rika:
            request = rika.submit_request(REQUEST | {"title": "New", "datasets": DATASETS[:4]})
            for hospital in HOSPITALS[:4]:
                with self.cluster.connect(f"{hospital}-operator") as operator:
                    operator.confirm_dataset(f"{hospital}/visits")
                self.call_data_owner(hospital, "approve_request", request.id)
            run = rika.submit_run(request.id, fixture.PARAMETERS, epsilon=RUN_EPSILON)
            assert rika.wait_for_result(run.id).excluded == {}


@pytest.fixture
def open_network(tmp_path):
    with contextlib.ExitStack() as stack:

        def open_network(name):
            network = OldNetwork(name, tmp_path)
            stack.callback(network.cluster.stop_cluster, force=True)
            return network

        yield open_network


@pytest.mark.parametrize("release", ["0.1.0", "0.2.0", "0.3.0"])
@pytest.mark.parametrize("is_rebooted", [False, True], ids=["killed", "rebooted"])
def test_open_runs_resume_under_their_debits(open_network, release, is_rebooted):
    network = open_network(f"{release}-open-runs")
    if not is_rebooted:
        network.keep_witnesses()
    network.start_groups("hub", *HOSPITALS)
    network.assert_requests_are_kept()
    network.assert_results_are_kept()
    network.assert_ledgers_are_kept()
    # The hub can lack the receipt of a debit of release 0.1 or 0.2.
    is_double_loss = is_rebooted or release != "0.3.0"
    assert network.list_unconfirmed_hospitals() == [RECOVERING] * is_double_loss

    reason = "budget_unconfirmed" * is_double_loss if release == "0.3.0" else "needs_revision"
    with network.connect_researcher() as rika:
        for run_id in (run["id"] for run in network.expected["open_runs"].values()):
            run = rika.get_run(run_id)
            assert run.state == "interrupted"
            excluded = rika.wait_for_result(rika.resume_run(run_id).id).excluded
            assert list(excluded) == [RECOVERING] * bool(reason and RECOVERING in run.owners)
    network.assert_ledgers_are_kept({} if reason else {RECOVERING: 2 * RUN_EPSILON})
    assert [network.get_budget(hospital).reserved for hospital in HOSPITALS] == [0] * 5
    network.assert_new_request_runs()


@pytest.mark.parametrize("is_rebooted", [False, True], ids=["killed", "rebooted"])
@each_later_release
def test_open_runs_of_later_releases_finish_under_their_debits(open_network, release, is_rebooted):
    network = open_network(f"{release}-open-runs")
    if not is_rebooted:
        network.keep_witnesses()
    network.start_groups("hub", *HOSPITALS)
    network.assert_requests_are_kept()
    network.assert_results_are_kept()
    assert network.list_unconfirmed_hospitals() == [RECOVERING] * is_rebooted
    with network.connect_researcher() as rika:
        for run_id in (run["id"] for run in network.expected["open_runs"].values()):
            run = rika.get_run(run_id)
            assert (run.state == "interrupted") == is_rebooted
            if is_rebooted:
                rika.resume_run(run_id)
            excluded = rika.wait_for_result(run_id).excluded
            assert list(excluded) == [RECOVERING] * (is_rebooted and RECOVERING in run.owners)
    network.assert_ledgers_are_kept({} if is_rebooted else {RECOVERING: 3 * RUN_EPSILON})
    assert [network.get_budget(hospital).reserved for hospital in HOSPITALS] == [0] * 5
    network.assert_new_request_runs()


@each_release
def test_backups_of_every_group_open_whole_and_need_a_confirmation(open_network, release):
    network = open_network(f"{release}-open-runs")
    for group in ("hub", *HOSPITALS):
        network.restore_group(group, "backups")
    network.start_groups("hub", *HOSPITALS)
    network.assert_requests_are_kept()
    network.assert_results_are_kept()
    network.assert_ledgers_are_kept()
    assert network.list_unconfirmed_hospitals() == HOSPITALS
    network.assert_new_request_runs()


@each_release
def test_after_the_upgrade_either_side_returns_from_an_old_backup_or_none(open_network, release):
    network = open_network(f"{release}-open-runs")
    # This release also backs up what it has not converted yet.
    for name in network.cluster.get_node_names("hub"):
        config = network.cluster.load_node_config(name)
        create_backup(config, network.directory / "new-backups" / f"{name}.tar")
    network.start_groups("hub", *HOSPITALS)
    for hospital in HOSPITALS:
        network.restore_group(hospital, "early-backups")
    for hospital in HOSPITALS if release == "0.1.0" else ():
        # Its backup has no noise secret, and so cannot read which snapshot the hub's copy names.
        network.import_dataset_again(hospital)
    network.start_groups(*HOSPITALS)
    network.assert_ledgers_are_kept()
    with network.cluster.connect(f"{RECOVERING}-operator") as operator:
        operator.add_data_owner(network.directory / "keys" / f"{RECOVERING}-owner-1.pem")
    # No hospital has a debit of the failed run, so only its researcher keeps its closure.
    keys = network.expected["results"].keys() - {"failed"}
    for backup_directory in ("early-backups", None, "new-backups"):
        network.restore_group("hub", backup_directory)
        network.start_groups("hub")
        for hospital in HOSPITALS:
            # This returns once the hub has its receipt, and so all earlier ones.
            network.call_data_owner(
                hospital, "set_policy", f"{hospital}/visits", request_cap="default"
            )
        network.assert_requests_are_kept()
        network.assert_results_are_kept(keys)
    network.assert_ledgers_are_kept()
    assert network.list_unconfirmed_hospitals() == [RECOVERING]


def test_an_unfinished_recovery_of_the_hub_gives_each_result_back_uncharged(open_network):
    network = open_network("0.3.0-hub-recovery")
    network.keep_witnesses()
    network.start_groups("hub", *HOSPITALS)
    network.assert_requests_are_kept()
    network.assert_results_are_kept(["before the backups"])
    keys = ["complete", "incomplete", "before the revocation"]
    with network.connect_researcher() as rika:
        for run_id in (network.expected["results"][key]["id"] for key in keys):
            with pytest.raises(ConflictError, match="run resume"):
                rika.wait_for_result(run_id)
            rika.resume_run(run_id)
        assert rika.get_request(network.expected["requests"]["integrated"]).run_count == 2
    network.assert_results_are_kept(keys)
    network.assert_ledgers_are_kept()
    assert network.list_unconfirmed_hospitals() == []


@each_later_release
def test_a_restored_hub_of_a_later_release_finishes_its_recovery(open_network, release):
    network = open_network(f"{release}-hub-recovery")
    network.keep_witnesses()
    network.start_groups("hub", *HOSPITALS)
    network.assert_requests_are_kept()
    # No hospital has a debit of the failed run, so only its researcher keeps its closure.
    network.assert_results_are_kept(network.expected["results"].keys() - {"failed"})
    network.assert_ledgers_are_kept()
    assert network.list_unconfirmed_hospitals() == []
    network.assert_new_request_runs()


def test_a_rebooted_hospital_waits_for_the_hub_and_is_warned_of_its_allowance(open_network):
    network = open_network("0.3.0-open-runs")
    cluster, hospital, dataset = network.cluster, HOSPITALS[0], DATASETS[0]
    names = cluster.get_node_names(hospital)
    for name in names:
        cluster.start(name)
    with (
        cluster.connect(f"{hospital}-operator") as operator,
        connect(cluster.get_profile_path(f"{hospital}-owner-1"), timeout_seconds=2) as data_owner,
    ):
        cluster.wait_until_reachable(names[0])
        wait_until(lambda: "has not been converted" in str(operator.get_group_status()))
        with pytest.raises(UnavailableError, match="has not been converted"):
            data_owner.list_debits(dataset)
        network.start_groups("hub")
        cluster.wait_until_ready(names)
        assert "escrow_allowance from before the upgrade" in str(operator.get_group_status())
        network.call_data_owner(hospital, "set_policy", dataset, escrow_allowance=0)
        wait_until(lambda: "escrow_allowance" not in str(operator.get_group_status()))
