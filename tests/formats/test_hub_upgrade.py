"""A hub of release 0.1 upgrades before its hospital."""

import json
import random
import shutil
import tarfile
import time
from decimal import Decimal

from tests.deploy.waiting import wait_until
from tests.faults.injector import FaultyCluster
from tests.formats import fixture
from tests.formats.archives import replace_addresses
from tests.formats.renewal import renew_request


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

    def execute_run(request_id=expected["request_id"], **options):
        run = rika.submit_run(request_id, fixture.PARAMETERS, **options)
        return rika.wait_for_result(run.id)

    try:
        upgrade_group("hub")
        with cluster.connect("rika") as rika, cluster.connect(fixture.DATA_OWNER) as data_owner:
            assert rika.wait_for_result(expected["run_id"]).rows == expected["rows"]
            assert execute_run(deadline_seconds=0.5).excluded == {"hospital-01": "deadline"}
            upgrade_group("hospital-01")
            expected["request_id"] = renew_request(cluster, expected["request_id"])
            assert execute_run(expected["request_id"]).rows == expected["rows"]
            epsilons = [debit.epsilon for debit in data_owner.list_debits(fixture.DATASET)]
        assert epsilons == 2 * [Decimal(fixture.REQUEST["epsilon"])]
        assert list(tmp_path.glob("data/*/consensus/damaged")) == []
    finally:
        cluster.stop_cluster(force=True)
