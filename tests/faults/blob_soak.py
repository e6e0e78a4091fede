"""Faults of the hub's blob stores under load, then a restore from one backup taken under load.

Usage: python -m tests.faults.blob_soak DIRECTORY SEED SECONDS
"""

import asyncio
import collections
import random
import sys
import time

import msgspec
import uvloop

from tests.faults.injector import wait_until
from tests.faults.scenario import run_scenario
from tests.hub.test_blob_stores import HUB_NODES, read_blobs

_RUNS_PER_SECOND = 20
_ARCHIVE_RUN_COUNT = 40
_KINDS = ("children", "pause", "cut", "full", "sync", "power", "torn", "prefix", "empty", "backup")


def _damage_blobs(faults, name, generator, keeps_size):
    faults.cluster.disks[name].clear_undo_logs()
    for path in faults.configs[name].blob_directory.glob("*.blob"):
        content = path.read_bytes()
        start, end = sorted(generator.randint(0, len(content)) for _ in range(2))
        tail = bytes(end - start) + content[end:] if keeps_size else b""
        path.write_bytes(content[:start] + tail)


async def _inject_fault(faults, kind, name, generator):
    duration_seconds = generator.uniform(0.2, 2)
    if kind == "children":
        faults.set_disk_faults(name, sync_delay_seconds=0.05)
        for _ in range(3):
            await asyncio.sleep(duration_seconds / 2)
            faults.kill_workers(name)
    elif kind == "pause":
        with faults.pause_workers(name):
            await asyncio.sleep(2 * duration_seconds)
    elif kind == "cut":
        faults.cut_links(HUB_NODES, [name], is_one_way=generator.random() < 0.5)
        await asyncio.sleep(2 * duration_seconds)
    elif kind in ("full", "sync"):
        faults.set_disk_faults(name, is_full=kind == "full", fails_next_sync=kind == "sync")
        await asyncio.sleep(duration_seconds)
        await faults.cut_power(name)
    elif kind == "power":
        for other in HUB_NODES:
            faults.set_disk_faults(other, sync_delay_seconds=generator.choice([0.005, 0.1]))
        await asyncio.sleep(duration_seconds)
        await faults.cut_power(*HUB_NODES, keeps_some_writes=True)
    elif kind == "backup":
        path = await faults.create_backup(name)
        await asyncio.sleep(duration_seconds)
        await faults.kill(name)
        faults.erase_disk(name, "blobs")
        faults.restore_backup(name, path)
    else:
        await faults.kill(name)
        if kind == "empty":
            faults.erase_disk(name)
        else:
            _damage_blobs(faults, name, generator, keeps_size=kind == "torn")
    await faults.repair_all()
    await faults.wait_until_ready(*HUB_NODES)


async def _read_results(workload, runs):
    return [(await workload.read_result(run)).view.result for run in runs]


async def run_blob_soak(directory, seed, duration_seconds):
    """Return the count of each kind of fault, and of the runs."""
    generator, counts = random.Random(seed), collections.Counter()
    async with run_scenario(directory, seed=seed, keeps_results=True) as scenario:
        faults, workload, cluster = scenario.faults, scenario.workload, scenario.cluster
        await faults.shut_down(*HUB_NODES)
        for path in map(cluster.get_config_path, HUB_NODES):
            settings = msgspec.toml.decode(path.read_bytes())
            settings["archive_run_count"] = _ARCHIVE_RUN_COUNT
            path.write_bytes(msgspec.toml.encode(settings))
        await faults.repair_all()
        async with workload.generate_load(_RUNS_PER_SECOND):
            end_time = time.monotonic() + duration_seconds
            while time.monotonic() < end_time:
                counts[kind := generator.choice(_KINDS)] += 1
                await _inject_fault(faults, kind, generator.choice(HUB_NODES), generator)
            runs = list(workload.runs)
            await asyncio.gather(*map(workload.submit_run, runs[-200:]))
            results = await _read_results(workload, runs)
            backup_path = await faults.create_backup(leader := await faults.find_leader("hub"))
        await workload.wait_for_tasks()

        def are_stores_equal():
            first, *others = (read_blobs(cluster, name) for name in HUB_NODES)
            return all(other == first for other in others)

        await wait_until(are_stores_equal, "equal blob stores")
        temporary_paths = cluster.directory.glob("data/hub-*/blobs/*.tmp")
        assert not any(path.stat().st_size for path in temporary_paths)
        await faults.kill(*HUB_NODES)
        faults.record_fault("restore_group", ["hub"])
        faults.delete_witnesses(*HUB_NODES)
        for name in HUB_NODES:
            faults.erase_disk(name)
        faults.restore_backup(leader, backup_path)
        faults.start(*HUB_NODES)
        # Most disks are empty, so the group needs an operator's word.
        for name in HUB_NODES:
            await asyncio.to_thread(cluster.wait_until_reachable, name)
        empty_name = next(name for name in HUB_NODES if name != leader)
        await scenario.recorder.get_client("admin").vouch(faults.get_address(empty_name))
        await faults.repair_all()
        operations = await workload.read_hub_results(runs)
        assert [item.view and item.view.result for item in operations] == results
    return dict(counts, runs=len(runs))


if __name__ == "__main__":
    print(uvloop.run(run_blob_soak(sys.argv[1], int(sys.argv[2]), float(sys.argv[3]))))
