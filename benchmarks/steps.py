"""Burst and Growth step by step, for a deployment on several machines.

1. provision, on any machine. Then copy DIRECTORY to every machine.
2. generate, and then start, on each node's machine.
3. publish, on one machine of each hospital.
4. setup, on the researchers' machine, and then wait, on each node's machine.
5. load, on the researchers' machine. It first integrates the requests, as setup does.
   For bursts with faults, run faults on the machines of the hub and of the largest hospital
   meanwhile, with the same --faults and --barrier.
   Run sample on every machine meanwhile.
6. check, on one machine of each hospital. usage may be called there at any time.
7. benchmarks.phases, on a directory with a copy of each machine's bursts/ and trace/.

setup and load need only cluster.json, profiles/, keys/ and the CA certificate.
"""

import argparse
import asyncio
import math
import signal
import sys
import time
from collections.abc import Sequence
from pathlib import Path

import msgspec

from benchmarks import options
from benchmarks.barrier import join_barrier
from benchmarks.deployment import (
    approve_examples,
    connect_data_owner,
    create_duckdb_copies,
    find_snapshots,
    generate_snapshots,
    get_row_counts,
    install_snapshots,
    wait_until_prepared,
)
from benchmarks.faults import FAULT_KINDS, Fault, plan_fault
from benchmarks.machine import (
    describe_cpu,
    describe_hardware,
    describe_memory,
    sample_processes,
    subtract_samples,
)
from benchmarks.measurement import print_result, summarize_bursts
from benchmarks.recording import enable_tracing, record_machine
from benchmarks.series import run_bursts
from benchmarks.values import check_values
from riverbend.client.models import Debit
from riverbend.deploy.configuration import parse_member
from riverbend.deploy.local.cluster import LocalCluster
from riverbend.deploy.local.members import wait_for_datasets
from riverbend.deploy.provisioning import ClusterSettings
from riverbend.protocol.documents import get_owner
from riverbend.system.configuration import HUB_GROUP, Member, NodeConfig

_ROWS_PER_WORKER = 6_000_000


def prepare_data(arguments: argparse.Namespace) -> int:
    """Generate all snapshots into DIRECTORY, for later use as --data-directory."""
    settings = options.build_settings(arguments)
    paths = generate_snapshots(settings, settings.get_hospital_names(), arguments.directory)
    if arguments.duckdb:
        create_duckdb_copies(paths.values())
    return 0


def assign_hosts(
    settings: ClusterSettings, hosts: Sequence[str], first_port: int
) -> dict[str, Member]:
    """Give the first hosts to the hub, and the others in turn to hospitals, the largest first."""
    row_counts = dict(zip(settings.get_hospital_names(), settings.row_counts, strict=True))
    groups = settings.get_node_groups()
    hub_names = [name for name in groups if groups[name] == HUB_GROUP]
    if len(hosts) <= len(hub_names):
        sys.exit(f"--hosts needs over {len(hub_names)} hosts, since each hub node takes one")
    addresses = {name: f"{hosts[index]}:{first_port}" for index, name in enumerate(hub_names)}
    hosts = hosts[len(hub_names) :]
    names = sorted(groups.keys() - hub_names, key=lambda name: (-row_counts[groups[name]], name))
    for index, name in enumerate(names):
        round_number, host_index = divmod(index, len(hosts))
        addresses[name] = f"{hosts[host_index]}:{first_port + 2 * round_number}"
    return {name: parse_member(f"{name}={address}") for name, address in addresses.items()}


def provision_cluster(arguments: argparse.Namespace) -> int:
    """Write keys, configurations and profiles, and print each node's row count and address."""
    settings, members = options.build_settings(arguments), None
    if arguments.hosts:
        members = assign_hosts(settings, arguments.hosts, arguments.first_port)
    row_counts = dict(zip(settings.get_hospital_names(), settings.row_counts, strict=True))

    def edit_config(config: NodeConfig) -> NodeConfig:
        config = enable_tracing(config) if arguments.trace else config
        if not arguments.max_workers or config.group == HUB_GROUP:
            return config
        count = min(arguments.max_workers, math.ceil(row_counts[config.group] / _ROWS_PER_WORKER))
        return msgspec.structs.replace(config, worker_count=count)

    cluster = LocalCluster.provision(
        arguments.directory, settings, members=members, edit_config=edit_config
    )
    for name, group in settings.get_node_groups().items():
        print(
            name, row_counts.get(group, 0), cluster.load_node_config(name).get_own_member().address
        )
    return 0


def generate_data(arguments: argparse.Namespace) -> int:
    """Generate the nodes' snapshots from the seed."""
    cluster = LocalCluster(arguments.directory)
    snapshot_ids = install_snapshots(cluster, arguments.nodes, arguments.data_directory)
    for hospital, snapshot_id in snapshot_ids.items():
        print(hospital, snapshot_id)
    return 0


def start_nodes(arguments: argparse.Namespace) -> int:
    """Start the nodes, and wait until each answers."""
    cluster = LocalCluster(arguments.directory)
    for name in arguments.nodes:
        cluster.start(name)
    for name in arguments.nodes:
        cluster.wait_until_reachable(name)
    return 0


def stop_nodes(arguments: argparse.Namespace) -> int:
    """Kill this machine's nodes, and keep their data."""
    LocalCluster(arguments.directory).stop_cluster(force=True)
    return 0


def publish_data(arguments: argparse.Namespace) -> int:
    """Publish the datasets of the nodes' hospitals, and wait until the hub lists all datasets."""
    cluster = LocalCluster(arguments.directory)
    paths = find_snapshots(cluster, arguments.nodes)
    cluster.initialize({hospital: path.name for hospital, path in paths.items()})
    return 0


def set_up_requests(arguments: argparse.Namespace) -> int:
    """Wait until the hub lists every dataset, and then submit and approve the requests."""
    cluster = LocalCluster(arguments.directory)
    asyncio.run(wait_for_datasets(cluster.directory, cluster.datasets, lambda *_: None))
    approval = approve_examples(cluster, arguments.statistics, arguments.request_directory)
    for statistic in asyncio.run(approval):
        print(statistic.name, statistic.request_id)
    return 0


def wait_for_preparation(arguments: argparse.Namespace) -> int:
    """Wait until this machine's nodes have planned the requests and loaded their arrays."""
    wait_until_prepared(LocalCluster(arguments.directory))
    return 0


def submit_load(arguments: argparse.Namespace) -> int:
    """Measure bursts, and reconcile their results with the ledgers."""
    barrier = options.build_barrier(arguments)
    cluster = LocalCluster(arguments.directory)
    records = run_bursts(cluster, arguments, barrier=barrier, remote_faults=arguments.faults)
    problems = [problem for record in records for problem in record.list_problems()]
    return print_result(summarize_bursts(records), problems)


def _find_largest_hospital(cluster: LocalCluster) -> str:
    row_counts = get_row_counts(cluster)
    return get_owner(max(row_counts, key=row_counts.__getitem__))


def inject_faults(arguments: argparse.Namespace) -> int:
    """Apply this machine's part of one fault per burst, to the hub or the largest hospital."""
    cluster = LocalCluster(arguments.directory)
    hospital = _find_largest_hospital(cluster)
    for number, kind in enumerate(arguments.faults, 1):
        start_time = join_barrier(arguments.barrier)
        fault = Fault(cluster, plan_fault(kind, arguments.fault_at), hospital)
        if is_target := kind != "none" and bool(fault.node_names):
            print(f"{kind}: {', '.join(fault.node_names)} in the burst at {start_time:.2f}")
            if time.time() > start_time + fault.plan.offset_seconds:
                print("  the fault is late")
            fault.inject_fault(start_time)
        join_barrier(arguments.barrier)
        if is_target:
            fault.restore_cluster()
        if kind != "none" and number < len(arguments.faults):
            time.sleep(arguments.settling_seconds)
            # Only the leader's machine knows that a restarted follower is still loading.
            wait_until_prepared(cluster)
    return 0


def print_leaders(arguments: argparse.Namespace) -> int:
    """Print the name and address of the leaders of the hub and of the largest hospital."""
    cluster = LocalCluster(arguments.directory)
    for group in (HUB_GROUP, _find_largest_hospital(cluster)):
        leader = cluster.find_leader(group, are_local=False)
        print(leader.name, leader.address)
    return 0


def check_ledgers(arguments: argparse.Namespace) -> int:
    """Check the values in the ledgers of the nodes' hospitals against their snapshots."""
    cluster = LocalCluster(arguments.directory)
    paths = find_snapshots(cluster, arguments.nodes)

    async def list_settled_debits(dataset: str) -> list[Debit]:
        async with connect_data_owner(cluster, get_owner(dataset)) as owner:
            debits = await owner.list_debits(dataset, limit=arguments.last)
        return [debit for debit in debits if debit.state == "settled"]

    debits = {
        get_owner(dataset): asyncio.run(list_settled_debits(dataset))
        for dataset in cluster.datasets
        if get_owner(dataset) in paths
    }
    problems = check_values(cluster, paths, debits, arguments.sample_size)
    return print_result(f"debits={sum(map(len, debits.values()))}", problems)


def sample_machine(arguments: argparse.Namespace) -> int:
    """Record this machine's counters for benchmarks.phases, until SIGTERM or for --duration."""
    signal.pthread_sigmask(signal.SIG_BLOCK, [signal.SIGTERM])
    with record_machine(LocalCluster(arguments.directory)):
        signal.sigtimedwait([signal.SIGTERM], arguments.duration)
    return 0


def print_usage(arguments: argparse.Namespace) -> int:
    """Print the CPU time since their start, and the memory, of this machine's nodes."""
    cluster = LocalCluster(arguments.directory)
    print(describe_cpu(subtract_samples(sample_processes(cluster), {})))
    print(describe_memory(cluster))
    print(describe_hardware(cluster.directory))
    return 0


def _build_parser() -> argparse.ArgumentParser:
    parser = argparse.ArgumentParser(
        prog="python -m benchmarks.steps",
        description=__doc__,
        formatter_class=argparse.RawDescriptionHelpFormatter,
    )
    subparsers = parser.add_subparsers(required=True)
    commands = {}
    for name, function in {
        "prepare-data": prepare_data,
        "provision": provision_cluster,
        "generate": generate_data,
        "start": start_nodes,
        "stop": stop_nodes,
        "publish": publish_data,
        "setup": set_up_requests,
        "wait": wait_for_preparation,
        "load": submit_load,
        "faults": inject_faults,
        "leaders": print_leaders,
        "check": check_ledgers,
        "sample": sample_machine,
        "usage": print_usage,
    }.items():
        commands[name] = subparsers.add_parser(name, help=function.__doc__)
        commands[name].add_argument("directory", type=Path, metavar="DIRECTORY")
        commands[name].set_defaults(function=function)
    for name in ("prepare-data", "provision"):
        options.add_size_options(commands[name])
    for name in ("generate", "start", "publish", "check"):
        commands[name].add_argument("nodes", nargs="+", metavar="NODE", help="on this machine")
    commands["prepare-data"].add_argument(
        "--duckdb",
        action="store_true",
        help="also copy them into DuckDB's own storage",
    )
    commands["provision"].add_argument(
        "--hosts",
        nargs="+",
        metavar="HOST",
        help="the hub's machines, then the hospitals', largest first; too few are shared",
    )
    commands["provision"].add_argument(
        "--trace", action="store_true", help="have the nodes record steps for benchmarks.phases"
    )
    commands["provision"].add_argument("--first-port", type=int, default=7400, help="of each host")
    commands["provision"].add_argument(
        "--max-workers",
        type=options.parse_count,
        help=f"for shared hosts: a node gets one worker per {_ROWS_PER_WORKER:,} rows, up to this "
        "count; default: one per core",
    )
    options.add_data_option(commands["generate"])
    options.add_statistics_option(commands["setup"])
    options.add_request_directory_option(commands["setup"])
    options.add_preset_option(commands["load"])
    options.add_traffic_options(commands["load"])
    options.add_shard_options(commands["load"])
    for name in ("load", "faults"):
        commands[name].add_argument(
            "--faults", nargs="+", default=[], choices=("none", *FAULT_KINDS), help="one per burst"
        )
    add_fault_option = commands["faults"].add_argument
    add_fault_option("--barrier", required=True, metavar="HOST:PORT", help="that of load")
    add_fault_option("--fault-at", type=float, default=0.5, help="seconds into the burst")
    add_fault_option("--settling-seconds", type=float, default=3.0, help="after each recovery")
    commands["sample"].add_argument("--duration", type=float, default=600.0, help="seconds")
    options.add_sample_option(commands["check"])
    commands["check"].add_argument("--last", type=options.parse_count, help="debits; default: all")
    return parser


def main(argument_list: Sequence[str] | None = None) -> int:
    """Run one step, and return its exit code."""
    arguments = options.parse_arguments(_build_parser(), argument_list)
    return int(arguments.function(arguments))


if __name__ == "__main__":
    sys.exit(main())
