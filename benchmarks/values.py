"""Checking the released values in a ledger against exact values computed on the snapshot."""

import asyncio
import collections
import functools
import itertools
import math
import random
import time
from collections.abc import Mapping, Sequence
from pathlib import Path
from typing import Any

import msgspec
import numpy as np
from numpy.typing import NDArray

from benchmarks.deployment import connect_data_owner, create_process_pool
from riverbend.client.models import Debit
from riverbend.deploy.local.cluster import LocalCluster
from riverbend.engine.executor import prepare_statistic
from riverbend.engine.reference import executor as reference
from riverbend.model.epsilon import parse_epsilon
from riverbend.model.release import ReleaseSpec
from riverbend.model.schema import Schema
from riverbend.model.statistic import EncodedParameters, Statistic, decode_parameters
from riverbend.privacy.sensitivity import compute_noise_scales
from riverbend.query.compiler import compile_statistic
from riverbend.query.plan import Plan
from riverbend.storage.snapshot import open_snapshot, read_manifest

# Laplace noise exceeds this many scales with probability 1e-13.
_MAX_NOISE_SCALES = 30


class _Task(msgspec.Struct, frozen=True):
    """Runs on one segment, so that a process holds the tiles of only that segment."""

    snapshot_path: Path
    segment_index: int
    uses_duckdb: bool
    # By the index of a debit.
    runs: dict[int, tuple[Statistic, EncodedParameters]]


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


@functools.cache
def _compile_plan(encoded_statistic: bytes, schema: Schema) -> Plan:
    return compile_statistic(msgspec.json.decode(encoded_statistic, type=Statistic), schema)


def _execute_task(task: _Task) -> dict[int, NDArray[np.int64]]:
    """Return the segment's part of each run's exact values."""
    snapshot, values = open_snapshot(task.snapshot_path), {}
    part = task.segment_index, max(len(snapshot.segments), 1)
    prepare = reference.prepare_statistic if task.uses_duckdb else prepare_statistic
    prepare_once = functools.cache(lambda x: prepare(_compile_plan(x, snapshot.schema), snapshot))
    for index, (statistic, encoded_parameters) in task.runs.items():
        parameters = decode_parameters(statistic.parameters, encoded_parameters)
        executor = prepare_once(msgspec.json.encode(statistic))
        [values[index]] = executor.execute_batch([parameters], *part)
    return values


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

    Compiled scans compute all of them. DuckDB, which shares no code with those, computes a random
    reference_count, and one for each request at its smallest hospital. Without uses_engine, it
    computes only the random ones.
    """
    started_at = time.monotonic()
    items = [(hospital, debit) for hospital in debits for debit in debits[hospital]]
    if not items:
        return ["the ledgers have no settled debit to check"]
    request_ids = {debit.request_id for _, debit in items}
    statistics = asyncio.run(fetch_statistics(cluster, items[0][0], request_ids))

    random.shuffle(items)
    manifests = {hospital: read_manifest(snapshot_paths[hospital])[1] for hospital in debits}
    sizes = {name: sum(x.row_count for x in item.segments) for name, item in manifests.items()}
    indexes = range(len(items) if uses_engine else 0)
    by_size = sorted(indexes, key=lambda index: -sizes[items[index][0]])
    sample = {*{items[index][1].request_id: index for index in by_size}.values()}
    sample.update([index for index in range(len(items)) if index not in sample][:reference_count])
    groups = [(items[index][0], True, [index]) for index in sample]
    by_hospital = itertools.groupby(
        sorted(indexes, key=lambda x: items[x][0]), lambda x: items[x][0]
    )
    groups += [(hospital, False, list(group)) for hospital, group in by_hospital]
    runs = [(statistics[debit.request_id], debit.parameters) for _, debit in items]
    tasks = [
        _Task(snapshot_paths[hospital], segment_index, uses_duckdb, {x: runs[x] for x in group})
        for hospital, uses_duckdb, group in groups
        for segment_index in range(max(len(manifests[hospital].segments), 1))
    ]
    if not tasks:
        print(f"checked 0 of {len(items):,} partials")
        return []
    # By the index of a debit, and then by uses_duckdb.
    totals = collections.defaultdict[int, dict[bool, Any]](dict)
    with create_process_pool(len(tasks)) as pool:
        for task, results in zip(tasks, pool.map(_execute_task, tasks), strict=True):
            for index, values in results.items():
                totals[index][task.uses_duckdb] = values + totals[index].get(task.uses_duckdb, 0)
    noise_sum, value_count, problems = 0.0, 0, []
    for index, values_by_executor in totals.items():
        (hospital, debit), (exact_values, *others) = items[index], values_by_executor.values()
        label = f"{hospital}, run {debit.run_id}"
        if not all(np.array_equal(exact_values, values) for values in others):
            problems.append(f"{label}: the engine and the reference disagree")
        plan = _compile_plan(msgspec.json.encode(runs[index][0]), manifests[hospital].schema)
        epsilon = parse_epsilon(debit.epsilon)
        noise = measure_noise(plan.release, epsilon, debit.partial or [], exact_values)
        if noise.max() > _MAX_NOISE_SCALES:
            problems.append(f"{label}: value {noise.argmax()} is {noise.max():.0f} scales off")
        noise_sum, value_count = noise_sum + noise.sum(), value_count + len(noise)
    print(
        f"checked {len(totals):,} of {len(items):,} partials ({len(sample)} by DuckDB) in "
        f"{time.monotonic() - started_at:.0f} s; mean noise {noise_sum / value_count:.3f} scales"
    )
    return problems + check_mean_noise(noise_sum, value_count)
