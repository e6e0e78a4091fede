"""The command-line options that the benchmarks share."""

import argparse
import io
import os
import sys
from collections.abc import Sequence
from decimal import Decimal
from pathlib import Path

from benchmarks.barrier import ShardBarrier
from benchmarks.workload import EXAMPLES_DIRECTORY, Shard, Traffic
from riverbend.deploy.provisioning import ClusterSettings
from riverbend.engine.synthetic import split_row_counts

_HUB_VOTER_COUNT = 3
_BURST_PRESET = {
    "rows": 1_200_000_000,
    "hospitals": 40,
    "researchers": 2_000,
    "runs": 500,
    "window": 1.0,
    "epsilon": [Decimal("0.005"), Decimal("0.02")],
    "all_hospitals_share": 0.05,
}
_GROWTH_PRESET = {
    "rows": 6_000_000_000,
    "hospitals": 200,
    "researchers": 20_000,
    "runs": 5_000,
    "window": 2.0,
    "epsilon": [Decimal("0.002"), Decimal("0.002")],
    "all_hospitals_share": 0.01,
}
_THOUSAND_PRESET = _GROWTH_PRESET | {
    "rows": 10_000_000,
    "hospitals": 1_000,
    "runs": 25_000,
    "all_hospitals_share": 0.002,
}
_PRESETS = {
    "burst": _BURST_PRESET,
    "mixed": _BURST_PRESET | {"integrated_requests": 5_000},
    "large-results": _BURST_PRESET | {"rows": 12_000_000, "hospitals": 12, "runs": 200},
    "large-results-and-counts": _BURST_PRESET
    | {"rows": 12_000_000, "hospitals": 12, "runs": 200, "researchers": 2},
    "tenfold": _BURST_PRESET
    | {"runs": 5_000, "window": 2.0, "epsilon": [Decimal("0.001"), Decimal("0.005")]},
    "growth": _GROWTH_PRESET,
    "thousand": _THOUSAND_PRESET,
}


def parse_count(text: str) -> int:
    """Parse a positive integer, which may be written as 1.2e9."""
    count = int(float(text))
    if count < 1:
        raise argparse.ArgumentTypeError(f"{text} is not a positive integer")
    return count


def add_preset_option(parser: argparse.ArgumentParser) -> None:
    """Add --preset."""
    parser.add_argument("--preset", choices=_PRESETS, default="burst", help="the workload")


def add_size_options(parser: argparse.ArgumentParser) -> None:
    """Add the options that build_settings reads."""
    add_preset_option(parser)
    parser.add_argument("--rows", type=parse_count, help="rows of all hospitals together")
    parser.add_argument("--hospitals", type=parse_count)
    parser.add_argument("--researchers", type=parse_count)
    parser.add_argument(
        "--hub-machines",
        type=parse_count,
        default=_HUB_VOTER_COUNT,
        help="any above 3 are learners",
    )
    parser.add_argument("--seed", type=int, default=0, help="seed of the synthetic data")


def add_data_option(parser: argparse.ArgumentParser) -> None:
    """Add --data-directory."""
    parser.add_argument(
        "--data-directory", type=Path, help="keep generated snapshots here, and reuse them"
    )


def add_statistics_option(parser: argparse.ArgumentParser) -> None:
    """Add --statistics."""
    parser.add_argument(
        "--statistics",
        nargs="+",
        default=["*"],
        metavar="PATTERN",
        help="names or categories in examples/, such as temporal or 'count_*' (selective counts)",
    )


def add_request_directory_option(parser: argparse.ArgumentParser) -> None:
    """Add --request-directory."""
    parser.add_argument(
        "--request-directory",
        type=Path,
        default=EXAMPLES_DIRECTORY,
        help="in place of examples/, with the same subdirectories, such as benchmarks/holdout",
    )


def add_traffic_options(parser: argparse.ArgumentParser) -> None:
    """Add the options that build_traffic reads, and those of the load generator."""
    add_statistics_option(parser)
    add_request_directory_option(parser)
    parser.add_argument("--bursts", type=parse_count, default=4)
    parser.add_argument("--runs", type=parse_count, help="runs per burst")
    parser.add_argument("--integrated-requests", type=parse_count, help="for --preset mixed")
    parser.add_argument("--window", type=float, help="seconds within which the runs arrive")
    parser.add_argument("--epsilon", type=Decimal, nargs=2, metavar=("MIN", "MAX"))
    parser.add_argument("--deadline", type=float, default=30.0, help="seconds")
    parser.add_argument("--all-hospitals-share", type=float, help="share of runs that read all")
    parser.add_argument(
        "--start-at",
        type=float,
        nargs="+",
        metavar="UNIX_TIME",
        help="start one burst at each time, so that other machines can time their faults",
    )
    parser.add_argument(
        "--outage",
        metavar="HOSPITAL",
        help="a hospital that is taken out from elsewhere: runs may exclude it, and its ledger is "
        "read when it is back",
    )
    parser.add_argument(
        "--active-hospitals", type=parse_count, help="read only this many, of all sizes"
    )
    parser.add_argument(
        "--traffic-seed",
        type=int,
        nargs="+",
        default=[0],
        metavar="SEED",
        help="a burst's seed decides which statistics are popular; one SEED increases by 1 with "
        "each burst, and several are used in turn, so `11 11` repeats one mix",
    )
    parser.add_argument(
        "--rate-multiplier",
        type=parse_count,
        default=1,
        help="submit this many times --runs; refused runs are then reported separately",
    )
    parser.add_argument(
        "--keep-connections",
        action="store_true",
        help="connect each researcher before the burst, as a console or notebook is",
    )
    parser.add_argument(
        "--load-processes", type=parse_count, default=max(2, len(os.sched_getaffinity(0)) // 2)
    )


def add_shard_options(parser: argparse.ArgumentParser) -> None:
    """Add the options that build_barrier reads."""
    parser.add_argument(
        "--shard",
        type=int,
        nargs=2,
        default=(0, 1),
        metavar=("INDEX", "COUNT"),
        help="this load machine's share of the runs",
    )
    parser.add_argument(
        "--barrier", metavar="HOST:PORT", help="where shard 0 listens, to start all shards at once"
    )
    parser.add_argument(
        "--fault-machines", type=int, default=0, help="how many run `faults` with this --barrier"
    )


def build_barrier(arguments: argparse.Namespace) -> ShardBarrier | None:
    """Return the barrier between the load and fault machines, or None if there is only one."""
    shard, fault_machine_count = Shard(*arguments.shard), arguments.fault_machines
    has_peers = shard.count + fault_machine_count > 1
    if not 0 <= shard.index < shard.count or has_peers != bool(arguments.barrier):
        sys.exit("--shard requires 0 <= INDEX < COUNT, and --barrier exactly with other machines")
    return ShardBarrier(shard, arguments.barrier, fault_machine_count) if has_peers else None


def add_check_options(parser: argparse.ArgumentParser) -> None:
    """Add the options of the check against exact values."""
    parser.add_argument(
        "--check",
        choices=("all", "sample", "none"),
        default="all",
        help="recompute every partial with the engine and a sample with DuckDB, only the sample, "
        "or nothing; ledgers are always reconciled",
    )
    add_sample_option(parser)


def add_sample_option(parser: argparse.ArgumentParser) -> None:
    """Add --sample-size."""
    parser.add_argument("--sample-size", type=int, default=16, help="partials for DuckDB")


def parse_arguments(
    parser: argparse.ArgumentParser, argument_list: Sequence[str] | None
) -> argparse.Namespace:
    """Parse the arguments, and take those that are absent from the preset."""
    arguments = parser.parse_args(argument_list)
    for name, value in _PRESETS[getattr(arguments, "preset", "burst")].items():
        if getattr(arguments, name, None) is None:
            setattr(arguments, name, value)
    if isinstance(sys.stdout, io.TextIOWrapper):
        sys.stdout.reconfigure(line_buffering=True)
    return arguments


def build_settings(arguments: argparse.Namespace) -> ClusterSettings:
    """Return the cluster that the size options describe."""
    return ClusterSettings(
        hospital_count=arguments.hospitals,
        # rika is the first researcher.
        researcher_count=arguments.researchers - 1,
        seed=arguments.seed,
        hub_learner_count=arguments.hub_machines - _HUB_VOTER_COUNT,
        row_counts=split_row_counts(arguments.rows, arguments.hospitals, arguments.seed),
    )


def build_traffic(arguments: argparse.Namespace, burst_number: int = 0) -> Traffic:
    """Return the burst that the traffic options describe. A series counts burst_number from 0."""
    seeds = arguments.traffic_seed
    return Traffic(
        run_count=arguments.runs * arguments.rate_multiplier,
        window_seconds=arguments.window,
        min_epsilon=min(arguments.epsilon),
        max_epsilon=max(arguments.epsilon),
        deadline_seconds=arguments.deadline,
        all_hospitals_share=arguments.all_hospitals_share,
        seed=seeds[burst_number % len(seeds)] if len(seeds) > 1 else seeds[0] + burst_number,
    )
