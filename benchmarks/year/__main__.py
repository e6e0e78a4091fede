"""The share of a year's runs that are useful under the consortium preset, and their coverage.

Usage: python -m benchmarks.year [--seeds 0 1] [--novel 0.3] [--days 30] [--design no-reuse]

Every run is planned and charged by the product's own functions. journal/year.md says what is cached
and what is sampled. With --replay, only the first day runs, also on real processes.
"""

import argparse
import collections
import functools
import multiprocessing
import statistics
import tempfile
import time
from collections.abc import Sequence
from concurrent.futures import ProcessPoolExecutor
from pathlib import Path

from benchmarks.year.profiles import load_profiles
from benchmarks.year.questions import Design, TunedRequest, open_margin_cache
from benchmarks.year.replay import replay_day
from benchmarks.year.simulation import Outcome, simulate_year
from benchmarks.year.traffic import Scenario
from riverbend.model.epsilon import UNITS_PER_EPSILON

_DESIGNS = {
    "full": Design(),
    "no-pacing": Design(is_paced=False),
    "no-reuse": Design(has_reuse=False),
    "no-weights": Design(has_weights=False),
    "no-clipping": Design(bounds="row_bound"),
    "shipped-bounds": Design(bounds="shipped"),
    "laplace": Design(bounds="row_bound", is_gaussian=False),
}
_LISTED_STATISTIC_COUNT = 4


def _compute_useful_share(outcomes: Sequence[Outcome], month: int | None = None) -> float:
    counts = collections.Counter[bool]()
    for outcome in outcomes:
        for (other_month, is_useful), count in outcome.months.items():
            counts[is_useful] += count * (month in (None, other_month))
    return counts[True] / counts.total()


def print_report(outcomes: Sequence[Outcome]) -> None:
    """Print the figures of one design and novel share. outcomes has one item per seed."""
    stops = sum((item.stops for item in outcomes), collections.Counter[tuple[str, str, bool]]())
    charges = sum((item.charges for item in outcomes), collections.Counter[tuple[str, str, bool]]())
    print(f"  useful: {_compute_useful_share(outcomes):.1%} of {stops.total():,} runs")
    months = sorted({month for month, _ in outcomes[0].months})
    print("  by month:", *(f"{_compute_useful_share(outcomes, month):.1%}" for month in months))
    spent = [amount / UNITS_PER_EPSILON for item in outcomes for amount in item.spent]
    print(
        f"  {sum(item.step_count for item in outcomes) / stops.total():.2f} steps a run; hospitals "
        f"spent {min(spent):.2f} to {max(spent):.2f}, median {statistics.median(spent):.2f}"
    )
    for reason, is_useful in sorted({key[1:] for key in stops}):
        keys = [key for key, _ in stops.most_common() if key[1:] == (reason, is_useful)]
        names = [f"{key[0]} {stops[key] / stops.total():.1%}" for key in keys]
        print(
            f"  {reason}, {'useful' if is_useful else 'not useful'}: "
            f"{sum(stops[key] for key in keys) / stops.total():.1%} of runs, "
            f"{sum(charges[key] for key in keys) / charges.total():.1%} of charges "
            f"({', '.join(names[:_LISTED_STATISTIC_COUNT])})"
        )
    samples = [sample for item in outcomes for sample in item.samples]
    for label, items in (("all", samples), ("useful", [s for s in samples if s["useful"]])):
        shares = [
            f"{name} {statistics.fmean(item[name] for item in items if name in item):.1%}"
            for name in sorted({name for item in items for name in item})
        ]
        if shares:
            print(f"  coverage, {label} runs with real noise ({len(items):,}): {', '.join(shares)}")


def parse_options(arguments: Sequence[str] | None) -> argparse.Namespace:
    """Return the command's options."""
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--seeds", type=int, nargs="+", default=range(5))
    parser.add_argument("--novel", type=float, nargs="+", default=[0.06, 0.3, 1.0])
    parser.add_argument("--design", choices=_DESIGNS, nargs="+", default=["full"])
    parser.add_argument("--days", type=int, default=365)
    parser.add_argument("--runs-per-day", type=int, default=5000)
    parser.add_argument("--hospitals", type=int, default=40)
    parser.add_argument("--statistics", nargs="+", default=["*"], help="patterns of file names")
    parser.add_argument("--sample-rows", type=int, default=16_000_000, help="for exact values")
    parser.add_argument("--noised", type=int, default=1000, help="runs a year with real noise")
    parser.add_argument("--processes", type=int, default=6)
    parser.add_argument("--cache", type=Path, help="a directory, valid until the product changes")
    parser.add_argument("--replay", action="store_true", help="of the first seed and novel share")
    return parser.parse_args(arguments)


def main(arguments: Sequence[str] | None = None) -> int:
    """Run the benchmark, and return its exit status."""
    options, started_at = parse_options(arguments), time.monotonic()
    scenarios = [
        Scenario(share, seed, options.days, options.runs_per_day, options.hospitals)
        for share in options.novel
        for seed in options.seeds
    ]
    with (
        tempfile.TemporaryDirectory() as temporary_directory,
        ProcessPoolExecutor(options.processes, multiprocessing.get_context("spawn")) as executor,
    ):
        directory = Path(options.cache or temporary_directory) / str(options.sample_rows)
        directory.mkdir(parents=True, exist_ok=True)
        open_margin_cache(directory).close()
        profiles = load_profiles(options.statistics, options.sample_rows, directory, executor)
        for name in options.design:
            design = _DESIGNS[name]
            requests = list(executor.map(functools.partial(TunedRequest, design=design), profiles))
            if options.replay:
                return int(not replay_day(requests, design, directory, scenarios[0]))
            simulate = functools.partial(simulate_year, requests, design, directory, options.noised)
            outcomes = executor.map(simulate, scenarios)
            for share in options.novel:
                print(f"{name}, {share:.0%} novel")
                group = []
                for seed in options.seeds:
                    group.append(next(outcomes))
                    print(f"  seed {seed}: {_compute_useful_share(group[-1:]):.1%}", flush=True)
                print_report(group)
                print(f"  {time.monotonic() - started_at:.0f} s since the start", flush=True)
    return 0


if __name__ == "__main__":
    raise SystemExit(main())
