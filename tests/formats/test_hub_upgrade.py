"""A hub of release 0.1 keeps its history through the upgrade.

hub-histories-0.1.0.xz has logs from 0.1's network simulation, each with a removal added. With each
log it has 0.1's database at four of its entries, and the requests and runs at its end.
"""

import json
import lzma
import random
import shutil
import sqlite3
import tarfile
import time
from decimal import Decimal

import msgspec
import pytest

from riverbend.hub.state.machine import HubState
from tests.deploy.waiting import wait_until
from tests.faults.injector import FaultyCluster
from tests.formats import fixture
from tests.formats.renewal import renew_request
from tests.formats.test_stored_releases import replace_addresses
from tests.fuzz.replicas import dump_tables

HISTORIES = msgspec.msgpack.decode(
    lzma.decompress((fixture.ARCHIVE_DIRECTORY / "hub-histories-0.1.0.xz").read_bytes())
)


def upgrade_replica(image, remaining_log):
    database = sqlite3.connect(":memory:", isolation_level=None)
    database.deserialize(image)
    state = HubState()
    state.open(database)
    for index, command in remaining_log:
        state.apply(index, command)
    state.flush()
    state.open(database)
    tables = dump_tables(database)
    # How an unfinished run is divided between these two depends on the checkpoint.
    del tables["answer_batches"], tables["run_records"]
    return state, {name: sorted(rows, key=repr) for name, rows in tables.items()}


def assert_history_is_kept(state, history):
    *_, request_states, run_statuses = history
    states = {key: state.requests.find_state(key) for key in request_states}
    assert states == request_states, "the upgrade changed a request"
    for run_id, expected_status in run_statuses.items():
        run = state.runs.find_entry(run_id).run
        partials = [] if run.state == "running" else run.partials
        assert [run.state, run.answers, partials] == expected_status, "the upgrade changed a run"


@pytest.mark.parametrize("history", HISTORIES, ids=range(len(HISTORIES)))
def test_replicas_agree_with_the_old_release_wherever_their_checkpoint_is(history):
    log, checkpoints, *_ = history
    replicas = [upgrade_replica(image, log[entry_count:]) for entry_count, image in checkpoints]
    for state, tables in replicas:
        assert tables == replicas[0][1]
        assert_history_is_kept(state, history)


def test_the_hub_upgrades_first_although_power_fails_and_then_the_hospital(tmp_path):
    with tarfile.open(fixture.ARCHIVE_DIRECTORY / "0.1.0.tar.xz") as archive:
        archive.extraction_filter = getattr(tarfile, "data_filter", None)
        archive.extractall(tmp_path)
    replace_addresses(tmp_path)
    expected = json.loads((tmp_path / "expected.json").read_text())
    cluster = FaultyCluster(tmp_path)
    cluster.attach_disks()

    def upgrade_group(group):
        names = cluster.get_node_names(group)
        # The first unsynced write of a start is that of the migration or of its checkpoint.
        for seed, delay_seconds in enumerate((0, 0.05, 0.3)):
            for name in names:
                cluster.disks[name].set_faults(sync_delay_seconds=0.1)
                cluster.start(name)
                wait_until(lambda name=name: list(tmp_path.glob(f"disks/{name}/*.undo")))
                time.sleep(delay_seconds)
                cluster.stop(name, force=True)
                cluster.disks[name].drop_unsynced_writes(random.Random(seed))
                cluster.disks[name].set_faults()
                shutil.rmtree(cluster.load_node_config(name).witness_directory, ignore_errors=True)
        for name in names:
            cluster.start(name)
        cluster.wait_until_ready(names)

    def execute_run(**options):
        run = rika.submit_run(expected["request_id"], fixture.PARAMETERS, **options)
        return rika.wait_for_result(run.id)

    try:
        upgrade_group("hub")
        with cluster.connect("rika") as rika, cluster.connect(fixture.DATA_OWNER) as data_owner:
            assert rika.wait_for_result(expected["run_id"]).rows == expected["rows"]
            assert execute_run(deadline_seconds=0.5).excluded == {"hospital-01": "not_upgraded"}
            upgrade_group("hospital-01")
            expected["request_id"] = renew_request(cluster, expected["request_id"])
            assert execute_run().rows == expected["rows"]
            epsilons = [debit.epsilon for debit in data_owner.list_debits(fixture.DATASET)]
        assert epsilons == 2 * [Decimal(fixture.REQUEST["epsilon"])]
        assert list(tmp_path.glob("data/*/consensus/damaged")) == []
    finally:
        cluster.stop_cluster(force=True)
