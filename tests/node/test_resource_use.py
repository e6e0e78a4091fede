"""What a node takes from the machine: control-group limits, core dumps and process metrics."""

import os
import subprocess
import sys
import urllib.request
from pathlib import Path

import msgspec
import pytest
from prometheus_client.parser import text_string_to_metric_families

from riverbend.deploy.addresses import choose_addresses
from riverbend.system.cores import count_cores
from riverbend.system.memory_limits import read_memory_bytes
from riverbend.system.process_metrics import ProcessTreeCollector
from riverbend.system.task_processes import TaskProcess
from tests.deploy.waiting import wait_until
from tests.node.test_child_processes import NODE_NAMES, list_child_pids


def write_groups(root, line, files):
    paths = {f"sys/fs/cgroup/{name}": text for name, text in files.items()}
    for name, text in (paths | {"proc/self/cgroup": f"3:cpuset:/other\n{line}"}).items():
        (root / name).parent.mkdir(parents=True, exist_ok=True)
        (root / name).write_text(f"{text}\n")


def build_version_1_quota(group, quota):
    directory = f"cpu,cpuacct/{group}"
    return {f"{directory}/cpu.cfs_quota_us": quota, f"{directory}/cpu.cfs_period_us": 50_000}


@pytest.mark.parametrize(
    ("line", "files", "expected_count"),
    [
        ("0::/a/b", {"a/b/cpu.max": "50000 100000"}, 1),
        ("0::/a/b", {"a/b/cpu.max": "max 100000", "a/cpu.max": "250000 100000"}, 2),
        ("0::/a/b", {"a/b/cpu.max": "800000 100000", "a/cpu.max": "30000 10000"}, 3),
        ("0::/", {"cpu.max": "6400000 100000"}, 32),
        ("0::/a", {}, 32),
        ("2:cpu,cpuacct:/a/b", build_version_1_quota("a/b", -1), 32),
        ("2:cpu,cpuacct:/a/b", build_version_1_quota("a", 200_000), 4),
        ("2:cpu,cpuacct:/docker/id", build_version_1_quota(".", 100_000), 2),
    ],
)
def test_the_lowest_cpu_quota_limits_the_cores(tmp_path, monkeypatch, line, files, expected_count):
    monkeypatch.setattr(os, "sched_getaffinity", lambda _: set(range(32)))
    write_groups(tmp_path, line, files)
    assert count_cores(tmp_path) == expected_count


def test_the_throttling_threshold_limits_the_memory(tmp_path):
    files = {"a/b/memory.max": 3000, "a/b/memory.high": "max", "a/memory.high": 2000}
    write_groups(tmp_path, "0::/a/b", files)
    assert read_memory_bytes(tmp_path) == 2000


def is_dumpable(process_id):
    """The kernel gives the files of a process without the flag to user and group 0."""
    return Path(f"/proc/{process_id}/environ").stat().st_gid != 0


@pytest.fixture
def nonzero_group():
    """Start processes in a group other than root's, which is_dumpable needs."""
    group_id = os.getgid()
    os.setgid(group_id or 65534)
    yield
    os.setgid(group_id)


@pytest.mark.usefixtures("nonzero_group")
def test_no_process_with_rows_or_keys_can_dump_core(create_cluster):
    with subprocess.Popen(["cat"], stdin=subprocess.PIPE) as other:
        wait_until(lambda: is_dumpable(other.pid))
    cluster = create_cluster(hospital_count=1)
    for node_id in map(cluster.get_pid, NODE_NAMES):
        child_ids = list_child_pids(node_id)
        assert len(child_ids) >= 2
        assert not any(map(is_dumpable, [node_id, *child_ids]))
    import_worker = TaskProcess("riverbend.storage.spilled_segments")
    arguments = ["-m", "riverbend", "console", "--no-browser"]
    arguments += ["--profile", cluster.get_profile_path("rika")]
    with subprocess.Popen([sys.executable, *arguments], stdout=subprocess.DEVNULL) as command:
        try:
            for process_id in (command.pid, import_worker._process.pid):
                # The flag is also clear for a moment within exec.
                path = Path(f"/proc/{process_id}/cmdline")
                wait_until(path.read_bytes)
                wait_until(lambda process_id=process_id: not is_dumpable(process_id))
                assert path.read_bytes(), "the process has exited"
        finally:
            command.kill()
            import_worker.close()


def test_a_short_scan_does_not_show_in_the_metrics_of_a_hospital():
    def measure_usage(child_ids):
        metrics = ProcessTreeCollector(lambda: child_ids, has_rows=True).collect()
        return next(m.samples[0].value for m in metrics if m.name == "process_cpu_seconds")

    script = "while True: print(sum(range(10**7)), flush=True); input()"
    with subprocess.Popen(
        [sys.executable, "-c", script], stdin=subprocess.PIPE, stdout=subprocess.PIPE, bufsize=0
    ) as child:
        for _ in range(3):
            child.stdout.readline()
            assert measure_usage([child.pid]) - measure_usage([]) == pytest.approx(10, abs=0.5)
            child.stdin.write(b"\n")
        child.kill()


def test_process_metrics_include_the_children(create_cluster):
    [address] = choose_addresses(1)

    def enable_metrics(config):
        is_monitored = config.name == "hub-1"
        return msgspec.structs.replace(config, metrics_address=address if is_monitored else "")

    def fetch_metric(name):
        with urllib.request.urlopen(f"http://{address}/metrics") as response:
            families = text_string_to_metric_families(response.read().decode())
        return next(s.value for family in families for s in family.samples if s.name == name)

    def read_stat(process_id, index):
        return int(Path(f"/proc/{process_id}/stat").read_text().rpartition(")")[2].split()[index])

    cluster = create_cluster(hospital_count=1, edit_config=enable_metrics)
    node_id = cluster.get_pid("hub-1")
    child_ids = list_child_pids(node_id)
    ticks = sum(read_stat(key, 11) + read_stat(key, 12) for key in [node_id, *child_ids])
    cpu_seconds = fetch_metric("process_cpu_seconds_total")
    assert round(cpu_seconds * os.sysconf("SC_CLK_TCK")) >= ticks
    own_bytes = read_stat(node_id, 21) * os.sysconf("SC_PAGE_SIZE")
    assert fetch_metric("process_resident_memory_bytes") > own_bytes + len(child_ids) * 2**23
    for process_id in child_ids:
        os.kill(process_id, 9)
    wait_until(lambda: not set(child_ids) & set(list_child_pids(node_id)))
    assert fetch_metric("process_cpu_seconds_total") >= cpu_seconds
