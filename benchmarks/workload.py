"""The traffic of a burst: who runs which statistic on which hospitals, with what, and when."""

import collections
import datetime
import fnmatch
import itertools
import random
import zlib
from collections.abc import Sequence
from decimal import Decimal
from pathlib import Path

import msgspec
import numpy as np

from riverbend.model.scalars import format_scalar
from riverbend.model.statistic import EncodedParameters, ParameterDomain, round_down_to_step
from riverbend.system.errors import InvalidRequestError

EXAMPLES_DIRECTORY = Path(__file__).resolve().parent.parent / "examples"
CATEGORY_SHARES = {"single_pass": 0.5, "patient_level": 0.3, "temporal": 0.2}
# The categories of examples/ for each shipped schema, with their shares of the runs.
SCHEMA_CATEGORIES = {"visits": CATEGORY_SHARES, "omop": {"omop": 1.0}}
# The categories of runs that enumerate pairs of rows, and of runs with 10,000 groups.
COSTLY, LARGE_RESULT = "costly", "large_result"
SELECTIVE_COUNTS = "count_*"
_USUAL_HOSPITAL_COUNT = 12
_SMALL_HOSPITAL_COUNT = 3
_SMALL_RUN_SHARE = 0.15
_DESCRIBED_STATISTIC_COUNT = 4
_EPSILON_STEP = Decimal("0.0001")
# Up to this many datasets, a seed gives the traffic that it gave in release 0.1.
_MAX_SCALAR_DRAW_COUNT = 200


class ApprovedStatistic(msgspec.Struct, frozen=True):
    """An integrated request. researchers lists its author and then its collaborators."""

    name: str
    category: str
    request_id: str
    researchers: list[str]
    parameters: dict[str, ParameterDomain]


class Traffic(msgspec.Struct, frozen=True, kw_only=True):
    """The shape of one burst."""

    run_count: int = 500
    window_seconds: float = 1.0
    min_epsilon: Decimal = Decimal("0.005")
    max_epsilon: Decimal = Decimal("0.02")
    deadline_seconds: float = 30.0
    all_hospitals_share: float = 0.05
    seed: int = 0


class PlannedRun(msgspec.Struct, frozen=True, kw_only=True):
    """One run. offset_seconds is its scheduled submission, counted from the burst's start."""

    offset_seconds: float
    researcher: str
    statistic: str
    category: str
    request_id: str
    parameters: EncodedParameters
    datasets: list[str]
    epsilon: Decimal
    deadline_seconds: float
    # False for a run whose wait is reported separately.
    is_ordinary: bool = True
    # True if the client keeps the result until the burst ends, and does not build its rows.
    keeps_result: bool = False


class Shard(msgspec.Struct, frozen=True):
    """One load machine's share of the researchers."""

    index: int = 0
    count: int = 1

    def has_researcher(self, name: str) -> bool:
        """Tell whether this machine submits the researcher's runs."""
        return zlib.crc32(name.encode()) % self.count == self.index


ALL_RESEARCHERS = Shard()


def select_datasets(row_counts: dict[str, int], count: int | None) -> dict[str, int]:
    """Return count of the datasets, evenly spaced by size, or all of them."""
    names = sorted(row_counts, key=row_counts.__getitem__)
    count = min(count or len(names), len(names))
    selected = {names[(2 * index + 1) * len(names) // (2 * count)] for index in range(count)}
    return {name: rows for name, rows in row_counts.items() if name in selected}


def find_request_files(
    patterns: Sequence[str], schema_name: str = "visits", directory: Path = EXAMPLES_DIRECTORY
) -> list[Path]:
    """Return schema_name's files whose name or category matches a shell-style pattern."""
    paths = [
        path
        for category in SCHEMA_CATEGORIES[schema_name]
        for path in sorted((directory / category).glob("*.toml"))
        if any(fnmatch.filter([path.stem, category], pattern) for pattern in patterns)
    ]
    if not paths:
        raise InvalidRequestError(
            f"no statistic in {directory} for {schema_name} matches {list(patterns)}"
        )
    return paths


def plan_burst(
    traffic: Traffic,
    statistics: Sequence[ApprovedStatistic],
    row_counts: dict[str, int],
    burst_index: int,
) -> list[PlannedRun]:
    """Return the runs in order of arrival. row_counts is keyed by dataset.

    traffic.seed alone decides which statistics are popular. All else also depends on burst_index.
    """
    generator = random.Random(f"{traffic.seed}/{burst_index}")
    run_count = traffic.run_count
    offsets = sorted(generator.uniform(0, traffic.window_seconds) for _ in range(run_count))
    chosen_statistics = _draw_statistics(traffic, statistics, generator)
    shares = [
        (len(row_counts), traffic.all_hospitals_share),
        (_SMALL_HOSPITAL_COUNT, _SMALL_RUN_SHARE),
        (_USUAL_HOSPITAL_COUNT, 1 - traffic.all_hospitals_share - _SMALL_RUN_SHARE),
    ]
    quotas = _divide_by_weight(run_count, [share for _, share in shares])
    sizes = [size for (size, _), quota in zip(shares, quotas, strict=True) for _ in range(quota)]
    generator.shuffle(sizes)
    step_count = int((traffic.max_epsilon - traffic.min_epsilon) / _EPSILON_STEP)
    return [
        PlannedRun(
            offset_seconds=offset,
            researcher=generator.choices(
                statistic.researchers, _get_zipf_weights(len(statistic.researchers))
            )[0],
            statistic=statistic.name,
            category=statistic.category,
            request_id=statistic.request_id,
            parameters={
                name: _draw_parameter(domain, generator)
                for name, domain in statistic.parameters.items()
            },
            datasets=_draw_datasets(row_counts, size, generator),
            epsilon=traffic.min_epsilon + _EPSILON_STEP * generator.randint(0, step_count),
            deadline_seconds=traffic.deadline_seconds,
        )
        for offset, statistic, size in zip(offsets, chosen_statistics, sizes, strict=True)
    ]


def describe_mix(runs: Sequence[PlannedRun]) -> str:
    """Return the most popular statistics with their run counts."""
    counts = collections.Counter(run.statistic for run in runs)
    return ", ".join(
        f"{count} {name}" for name, count in counts.most_common(_DESCRIBED_STATISTIC_COUNT)
    )


def _get_zipf_weights(count: int) -> list[float]:
    return [1 / rank for rank in range(1, count + 1)]


def _divide_by_weight(total: int, weights: Sequence[float]) -> list[int]:
    """Return integers that sum to total, each within 1 of its exact share."""
    ends = [round(total * sum(weights[:end]) / sum(weights)) for end in range(len(weights) + 1)]
    return [end - start for start, end in itertools.pairwise(ends)]


def _draw_statistics(
    traffic: Traffic, statistics: Sequence[ApprovedStatistic], generator: random.Random
) -> list[ApprovedStatistic]:
    """Give each category its share of the runs, and divide that by Zipf's law."""
    by_category: dict[str, list[ApprovedStatistic]] = {}
    for statistic in statistics:
        by_category.setdefault(statistic.category, []).append(statistic)
    shares = collections.ChainMap(*SCHEMA_CATEGORIES.values())
    quotas = _divide_by_weight(traffic.run_count, [shares[name] for name in by_category])
    chosen_statistics = []
    for (category, members), quota in zip(by_category.items(), quotas, strict=True):
        random.Random(f"{traffic.seed}/{category}").shuffle(members)
        counts = _divide_by_weight(quota, _get_zipf_weights(len(members)))
        for statistic, count in zip(members, counts, strict=True):
            chosen_statistics += [statistic] * count
    generator.shuffle(chosen_statistics)
    return chosen_statistics


def _draw_datasets(row_counts: dict[str, int], count: int, generator: random.Random) -> list[str]:
    """Sample without replacement, with probability proportional to the row count."""
    if len(row_counts) > _MAX_SCALAR_DRAW_COUNT:
        weights = np.fromiter(row_counts.values(), float)
        keys = np.random.default_rng(generator.getrandbits(64)).exponential(1 / weights)
        names = list(row_counts)
        return sorted(names[index] for index in np.argsort(keys)[:count])
    return sorted(sorted(row_counts, key=lambda n: generator.expovariate(row_counts[n]))[:count])


def _draw_parameter(domain: ParameterDomain, generator: random.Random) -> str | list[str]:
    if not domain.is_list:
        return _draw_scalar(domain, generator)
    item_count = generator.randint(1, domain.max_items)
    return sorted({_draw_scalar(domain, generator) for _ in range(item_count)})


def _draw_scalar(domain: ParameterDomain, generator: random.Random) -> str:
    if domain.values is not None:
        return generator.choice(domain.values)
    if domain.minimum is None or domain.maximum is None:
        return format_scalar(generator.random() < 0.5)
    limits = (domain.minimum, domain.maximum)
    if domain.type == "date":
        low, high = (datetime.date.fromisoformat(limit).toordinal() for limit in limits)
        date = datetime.date.fromordinal(generator.randint(low, high))
        return format_scalar(round_down_to_step(domain, date))
    low, high = (int(Decimal(limit).scaleb(domain.scale)) for limit in limits)
    number = Decimal(generator.randint(low, high)).scaleb(-domain.scale)
    return format_scalar(round_down_to_step(domain, number))
