"""Power fails again and again while the nodes convert the data of an earlier release."""

import random
import shutil
import time
from decimal import Decimal

from riverbend.deploy.local.watchdog import Watchdog
from tests.faults.injector import FaultyCluster
from tests.formats import fixture
from tests.formats.renewal import renew_request

POWER_LOSS_COUNT = 6


def test_power_losses_during_the_first_starts_lose_nothing(directory, expected):
    cluster, generator = FaultyCluster(directory), random.Random(0)
    cluster.attach_disks()
    names = cluster.get_node_names()
    watchdog = Watchdog(directory, is_temporary=False)
    for index in range(POWER_LOSS_COUNT):
        try:
            for name in names:
                # Slow syncs spread the steps of the conversion over the times of the losses.
                cluster.disks[name].set_faults(sync_delay_seconds=0.1)
                cluster.start(name)
            time.sleep(0.6 * (index + 1))
        finally:
            cluster.stop(*names, force=True)
        for name in names:
            cluster.disks[name].drop_unsynced_writes(generator)
            cluster.disks[name].set_faults()
            shutil.rmtree(cluster.load_node_config(name).witness_directory, ignore_errors=True)
    watchdog.cancel()
    with (
        cluster.run(),
        cluster.connect("rika") as rika,
        cluster.connect(fixture.DATA_OWNER) as owner,
    ):
        assert list(directory.glob("data/*/consensus/damaged")) == []
        assert rika.wait_for_result(expected["run_id"]).rows == expected["rows"]
        spent = owner.get_budget(fixture.DATASET, expected["year"]).spent
        assert spent == Decimal(fixture.REQUEST["epsilon"]) * expected["charged_run_count"]
        run = rika.submit_run(renew_request(cluster, expected["request_id"]), fixture.PARAMETERS)
        assert rika.wait_for_result(run.id).rows == expected["rows"]
