"""A rate over a counter needs the counter's series before its first increment."""

import urllib.request

import msgspec
from prometheus_client.parser import text_string_to_metric_families

from riverbend.deploy.addresses import choose_addresses


def test_a_new_replica_reports_zero_runs_for_each_result(create_cluster):
    (address,) = choose_addresses(1)
    addresses = {"hospital-01-1": address}
    create_cluster(
        hospital_count=1,
        edit_config=lambda config: msgspec.structs.replace(
            config, metrics_address=addresses.get(config.name, "")
        ),
    )
    opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
    with opener.open(f"http://{address}/metrics") as response:
        families = text_string_to_metric_families(response.read().decode())
    [family] = [item for item in families if item.name == "riverbend_runs"]
    counts = {sample.labels["result"]: sample.value for sample in family.samples}
    assert counts.keys() >= {"held", "budget_exhausted", "deadline", "failed", "revoked"}
    assert set(counts.values()) == {0}
