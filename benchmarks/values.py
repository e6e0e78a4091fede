"""Checking the released values in a ledger against exact values computed on the snapshot."""

import asyncio
import importlib
import math
import random
import time
from collections.abc import Mapping, Sequence
from pathlib import Path

import msgspec
import numpy as np
from numpy.typing import NDArray

from benchmarks.deployment import connect_data_owner, create_process_pool
from riverbend.client.models import Debit
from riverbend.deploy.local.cluster import LocalCluster
from riverbend.model.epsilon import parse_epsilon
from riverbend.model.release import ReleaseSpec
from riverbend.model.statistic import Statistic, decode_parameters
from riverbend.privacy.sensitivity import compute_noise_scales
from riverbend.query.compiler import compile_statistic
from riverbend.storage.snapshot import open_snapshot

# Laplace noise exceeds this many scales with probability 1e-13.
_MAX_NOISE_SCALES = 30
_DEBITS_PER_TASK = 25
_ENGINE, _REFERENCE = "riverbend.engine.executor", "riverbend.engine.reference.executor"


class _Task(msgspec.Struct, frozen=True):
    """Debits of one request and hospital. Each of modules computes their exact values."""

    hospital: str
    snapshot_path: Path
    statistic: Statistic
    debits: list[Debit]
    modules: tuple[str, ...]


def measure_noise(
    release: ReleaseSpec, epsilon: int, partial: Sequence[int], exact_values: NDArray[np.int64]
) -> NDArray[np.float64]:
    """Return the magnitude of each value's noise, in units of its expected magnitude."""
    scales = [scale for scales in compute_noise_scales(release, epsilon) for scale in scales]
    counts = [
        table.cell_count * component.bin_count
        for table in release.tables
        for component in table.components
    ]
    units = [component.exact_unit for table in release.tables for component in table.components]
    quotients, remainders = np.divmod(exact_values, divisors := np.repeat(units, counts))
    magnitudes = np.abs(np.array(partial, np.int64) - quotients - remainders / divisors)
    factor = math.sqrt(2 / math.pi) if release.is_gaussian else 1
    return np.asarray(magnitudes / (factor * np.repeat(scales, counts)))


def check_mean_noise(noise_sum: float, value_count: int) -> list[str]:
    """Require a mean magnitude of one scale, which finds missing noise and small, common errors."""
    # Each magnitude is exponential with mean 1. The last term covers rounding to integers.
    tolerance = 6 / math.sqrt(value_count) + 15 / value_count + 0.001
    if abs(noise_sum / value_count - 1) <= tolerance:
        return []
    return [f"the mean noise is {noise_sum / value_count:.3f} scales, expected 1 ± {tolerance:.3f}"]


def _check_task(task: _Task) -> tuple[float, int, list[str]]:
    """Return the sum of the noise magnitudes, their count, and the problems."""
    snapshot = open_snapshot(task.snapshot_path)
    plan = compile_statistic(task.statistic, snapshot.schema)
    executors = [
        importlib.import_module(module).prepare_statistic(plan, snapshot) for module in task.modules
    ]
    noise_sum, value_count, problems = 0.0, 0, []
    for debit in task.debits:
        parameters = decode_parameters(task.statistic.parameters, debit.parameters)
        exact_values, *other_values = [executor.execute(parameters) for executor in executors]
        label = f"{task.hospital}, run {debit.run_id}"
        if not all(np.array_equal(exact_values, values) for values in other_values):
            problems.append(f"{label}: the engine and the reference disagree")
        epsilon = parse_epsilon(debit.epsilon)
        noise = measure_noise(plan.release, epsilon, debit.partial or [], exact_values)
        if noise.max() > _MAX_NOISE_SCALES:
            problems.append(f"{label}: value {noise.argmax()} is {noise.max():.0f} scales off")
        noise_sum, value_count = noise_sum + noise.sum(), value_count + len(noise)
    return noise_sum, value_count, problems


async def fetch_statistics(
    cluster: LocalCluster, hospital: str, request_ids: set[str]
) -> dict[str, Statistic]:
    """Return the statistic of each of request_ids, as the hospital's data owner reads it."""
    async with connect_data_owner(cluster, hospital) as owner:
        requests = await asyncio.gather(*map(owner.get_request, request_ids))
    return {request.id: request.document.draft.statistic for request in requests}


def check_values(
    cluster: LocalCluster,
    snapshot_paths: Mapping[str, Path],
    debits: Mapping[str, Sequence[Debit]],
    reference_count: int,
    uses_engine: bool = True,
) -> list[str]:
    """Return the problems with the settled debits, which like snapshot_paths are by hospital.

    The DuckDB reference computes a random reference_count of them, and the engine computes all.
    """
    started_at = time.monotonic()
    items = [(hospital, debit) for hospital in debits for debit in debits[hospital]]
    if not items:
        return ["the ledgers have no settled debit to check"]
    request_ids = {debit.request_id for _, debit in items}
    statistics = asyncio.run(fetch_statistics(cluster, items[0][0], request_ids))

    random.shuffle(items)
    groups: dict[tuple[str, str, tuple[str, ...]], list[Debit]] = {}
    for index, (hospital, debit) in enumerate(items):
        modules = (_REFERENCE,) * (index < reference_count) + (_ENGINE,) * uses_engine
        if modules:
            groups.setdefault((hospital, debit.request_id, modules), []).append(debit)
    tasks = [
        _Task(
            hospital,
            snapshot_paths[hospital],
            statistics[request_id],
            group[start : start + _DEBITS_PER_TASK],
            modules,
        )
        for (hospital, request_id, modules), group in groups.items()
        for start in range(0, len(group), _DEBITS_PER_TASK)
    ]
    if not tasks:
        print(f"checked 0 of {len(items):,} partials")
        return []
    with create_process_pool(len(tasks)) as pool:
        noise_sums, value_counts, task_problems = zip(*pool.map(_check_task, tasks), strict=True)
    print(
        f"checked {sum(len(task.debits) for task in tasks):,} of {len(items):,} partials "
        f"({min(reference_count, len(items))} by DuckDB) in {time.monotonic() - started_at:.0f} s; "
        f"mean noise {sum(noise_sums) / sum(value_counts):.3f} scales"
    )
    problems = [problem for group in task_problems for problem in group]
    return problems + check_mean_noise(sum(noise_sums), sum(value_counts))
