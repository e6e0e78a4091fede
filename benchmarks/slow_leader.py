"""How long a leader whose process is stopped for two thirds of the time takes to hand over.

python -m benchmarks.slow_leader
"""

import os
import signal
import threading
import time
from concurrent.futures import ThreadPoolExecutor

from riverbend.client.synchronous import Client
from riverbend.deploy.local.cluster import LocalCluster, create_temporary_cluster
from riverbend.deploy.provisioning import ClusterSettings

_PERIODS_SECONDS = (0.015, 0.03, 0.09)
_TIMEOUT_SECONDS, _POLL_SECONDS, _RUN_INTERVAL_SECONDS = 15.0, 0.25, 0.1
_REQUEST = {
    "title": "Count",
    "purpose": "Benchmark",
    "epsilon": 0.001,
    "max_runs": 100_000,
    "max_rows_per_patient": 1,
    "sql": "SELECT count(DISTINCT patient_id) FROM visits",
}


def _throttle_process(process_id: int, period_seconds: float, is_done: threading.Event) -> None:
    while not is_done.wait(period_seconds / 3):
        os.kill(process_id, signal.SIGSTOP)
        time.sleep(period_seconds * 2 / 3)
        os.kill(process_id, signal.SIGCONT)


def _submit_runs(researcher: Client, request_id: str, is_done: threading.Event) -> None:
    while not is_done.wait(_RUN_INTERVAL_SECONDS):
        result = researcher.wait_for_result(researcher.submit_run(request_id).id)
        if result.state != "complete":
            raise RuntimeError(f"a run is {result.state}")


def _measure_handover(cluster: LocalCluster, group: str, period_seconds: float) -> str:
    name, is_done = cluster.find_leader(group).name, threading.Event()
    process_id, start_time = cluster.get_pid(name), time.monotonic()
    assert process_id
    with ThreadPoolExecutor() as pool:
        pool.submit(_throttle_process, process_id, period_seconds, is_done)
        try:
            while (seconds := time.monotonic() - start_time) < _TIMEOUT_SECONDS:
                if cluster.find_leader(group).name != name:
                    return f"{seconds:.1f} s"
                time.sleep(_POLL_SECONDS)
        finally:
            is_done.set()
    return f"none in {_TIMEOUT_SECONDS:g} s"


def main() -> None:
    """Print the time of one handover for each group and period, under a stream of runs."""
    for period_seconds in _PERIODS_SECONDS:
        settings, is_done = ClusterSettings(hospital_count=1, row_counts=[2000]), threading.Event()
        with (
            create_temporary_cluster(settings) as cluster,
            cluster.run(),
            cluster.connect("rika") as researcher,
            cluster.connect("hospital-01-owner-1") as data_owner,
            ThreadPoolExecutor() as pool,
        ):
            request_id = researcher.submit_request(_REQUEST | {"datasets": cluster.datasets}).id
            data_owner.approve_request(request_id)
            researcher.wait_for_request(request_id)
            load = pool.submit(_submit_runs, researcher, request_id, is_done)
            try:
                for group in ("hub", "hospital-01"):
                    outcome = _measure_handover(cluster, group, period_seconds)
                    load_average = os.getloadavg()[0]
                    print(
                        f"{group}, period {period_seconds} s: {outcome} (load {load_average:.0f})"
                    )
            finally:
                is_done.set()
            load.result()


if __name__ == "__main__":
    main()
