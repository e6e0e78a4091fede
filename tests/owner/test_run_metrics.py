"""A hospital's metrics, which anyone who can reach their address may read."""

import time
import urllib.request

import msgspec
import pytest
from prometheus_client.parser import text_string_to_metric_families

from riverbend.deploy.addresses import choose_addresses
from tests.deploy.waiting import wait_until
from tests.owner.test_padded_runs import PAIR_SQL, integrate_request


@pytest.fixture
def addresses():
    return {f"hospital-01-{index}": item for index, item in enumerate(choose_addresses(3), 1)}


@pytest.fixture
def cluster(create_cluster, addresses):
    return create_cluster(
        hospital_count=1,
        edit_config=lambda config: msgspec.structs.replace(
            config, metrics_address=addresses.get(config.name, "")
        ),
    )


def read_samples(address, name):
    opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
    with opener.open(f"http://{address}/metrics") as response:
        families = text_string_to_metric_families(response.read().decode())
    [family] = [item for item in families if item.name == f"riverbend_{name}"]
    return family.samples


def test_a_new_replica_reports_zero_runs_for_each_result(cluster, addresses):
    """A rate over a counter needs the counter's series before its first increment."""
    samples = read_samples(addresses["hospital-01-1"], "runs")
    counts = {sample.labels["result"]: sample.value for sample in samples}
    assert counts.keys() >= {"held", "budget_exhausted", "deadline", "failed", "revoked"}
    assert set(counts.values()) == {0}


def test_worker_backlog_lasts_for_the_padded_time(cluster, addresses):
    def has_backlog():
        return any(read_samples(item, "worker_backlog")[0].value for item in addresses.values())

    request_id = integrate_request(cluster, PAIR_SQL.replace("avg", "median"))
    with cluster.connect("rika") as rika:
        started_at = time.monotonic()
        rika.submit_run(request_id, deadline_seconds=120)
        # The scan takes milliseconds, and is padded to 12 s.
        wait_until(lambda: time.monotonic() > started_at + 4 and has_backlog())
