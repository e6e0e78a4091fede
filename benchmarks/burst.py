"""Burst and Growth on one machine: the wait from each run's submission to its combined answer."""

import argparse
import sys
from collections.abc import Sequence
from pathlib import Path

import msgspec

from benchmarks import options
from benchmarks.deployment import run_cluster
from benchmarks.faults import DEFAULT_DURATION_SECONDS, FAULT_KINDS, FaultPlan, plan_fault
from benchmarks.imported_data import import_snapshots
from benchmarks.measurement import describe_completion, print_result, summarize_bursts
from benchmarks.phases import print_tables
from benchmarks.recording import copy_recordings, enable_tracing, is_traced
from benchmarks.rows_read import print_cpu_per_row
from benchmarks.series import check_bursts, run_bursts
from benchmarks.workload import SCHEMA_CATEGORIES
from riverbend.model.schema import load_schema
from riverbend.system.configuration import NodeConfig


def _build_parser() -> argparse.ArgumentParser:
    parser = argparse.ArgumentParser(prog="python -m benchmarks.burst", description=__doc__)
    options.add_size_options(parser)
    options.add_data_option(parser)
    options.add_traffic_options(parser)
    options.add_check_options(parser)
    parser.add_argument(
        "--schema",
        choices=SCHEMA_CATEGORIES,
        default="visits",
        help="of the synthetic data; omop runs the multi-table statistics of examples/omop",
    )
    parser.add_argument(
        "--cluster-directory",
        type=Path,
        help="create or reuse the cluster here, and leave it running until `cluster down`",
    )
    parser.add_argument(
        "--from-files",
        action="store_true",
        help="export the rows to Parquet files and import those; requires --data-directory",
    )
    parser.add_argument(
        "--shares-cores",
        action="store_true",
        help="set shares_cores in a new cluster, which gives up the bound on load times",
    )
    parser.add_argument(
        "--trace",
        type=Path,
        metavar="DIRECTORY",
        help="record the bursts in this new directory for benchmarks.phases, and print the tables",
    )
    parser.add_argument("--fsync-delay", type=float, default=0.0, help="seconds added to each")
    parser.add_argument("--fault", choices=FAULT_KINDS, help="inject this into every burst")
    parser.add_argument("--fault-at", type=float, help="seconds; default: half of --window")
    parser.add_argument(
        "--fault-duration", type=float, help=f"seconds; default: {DEFAULT_DURATION_SECONDS}"
    )
    return parser


def _build_fault_plan(arguments: argparse.Namespace) -> FaultPlan | None:
    if not arguments.fault:
        return None
    offset_seconds = arguments.window / 2 if arguments.fault_at is None else arguments.fault_at
    return plan_fault(arguments.fault, offset_seconds, arguments.fault_duration)


def main(argument_list: Sequence[str] | None = None) -> int:
    """Run the benchmark. The exit code is 1 if any answer is wrong, incomplete or missing."""
    parser = _build_parser()
    arguments = options.parse_arguments(parser, argument_list)
    if arguments.schema != "visits" and arguments.preset.startswith(("mixed", "large-results")):
        parser.error(f"--preset {arguments.preset} requires --schema visits")
    if arguments.from_files and not arguments.data_directory:
        parser.error("--from-files requires --data-directory")
    if arguments.trace and any(arguments.trace.glob("*")):
        parser.error(f"--trace {arguments.trace} is not empty")
    schema = load_schema(arguments.schema)
    settings = msgspec.structs.replace(options.build_settings(arguments), schema=schema)

    def edit_config(config: NodeConfig) -> NodeConfig:
        config = enable_tracing(config) if arguments.trace else config
        return msgspec.structs.replace(config, shares_cores=arguments.shares_cores)

    if arguments.from_files:
        arguments.data_directory = import_snapshots(settings, arguments.data_directory)
    directories = arguments.cluster_directory, arguments.data_directory
    with run_cluster(settings, *directories, arguments.fsync_delay, edit_config) as cluster:
        if arguments.trace and not is_traced(cluster):
            parser.error(f"the cluster in {cluster.directory} was created without --trace")
        records = run_bursts(cluster, arguments, _build_fault_plan(arguments))
        print_cpu_per_row(cluster, records)
        problems = check_bursts(cluster, arguments, records)
        if arguments.trace:
            copy_recordings(cluster, arguments.trace)
            print_tables(arguments.trace)
    return print_result(f"{describe_completion(records)} {summarize_bursts(records)}", problems)


if __name__ == "__main__":
    sys.exit(main())
