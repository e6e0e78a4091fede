"""The year's statistics as their authors would tune them, and their cached exact values."""

import collections
import functools
import pickle
import random
from concurrent.futures import Executor
from dataclasses import dataclass
from decimal import Decimal
from pathlib import Path

from msgspec.structs import replace

from benchmarks.workload import EXAMPLES_DIRECTORY, _draw_parameter, find_request_files
from benchmarks.year.scoring import Values
from riverbend.client.bound_proposals import propose_bounds
from riverbend.engine.executor import prepare_statistic
from riverbend.engine.synthetic import create_synthetic_snapshot, generate_batches
from riverbend.model.request_file import load_request_draft
from riverbend.model.statistic import EncodedParameters, Statistic, decode_parameters
from riverbend.protocol.schema import load_default_schema
from riverbend.query.compiler import compile_statistic
from riverbend.storage.snapshot import Snapshot, open_snapshot

_DIRECTORIES = EXAMPLES_DIRECTORY, EXAMPLES_DIRECTORY.parent / "benchmarks" / "unseen"
_CONDITION_NAMES = "pattern", "category", "condition", "first_condition", "inclusion", "exposure"
_DRAW_COUNT, _CONDITION_DRAW_COUNT, _TUNING_DRAW_COUNT = 12, 36, 4
# A tighter bound must gain more than the fifth of the margin that its bias takes.
_MAX_BOUND_SHARE = Decimal("0.75")


@dataclass
class ExactValues:
    """The values of statistic for each parameter draw, and for each draw of its dry runs."""

    statistic: Statistic
    values: list[Values]
    tuning_values: list[Values]


@dataclass
class Profile:
    """One request file. by_bounds has the keys "shipped", "row_bound" and "clipping"."""

    name: str
    category: str
    row_count: int
    parameters: list[EncodedParameters]
    tuning_parameters: list[EncodedParameters]
    by_bounds: dict[str, ExactValues]


def load_profiles(
    patterns: list[str], row_count: int, directory: Path, executor: Executor
) -> list[Profile]:
    """Return the profile of each matching statistic, and compute those that directory lacks."""
    paths = {
        directory / f"{root.name}-{path.stem}.pickle": path
        for root in _DIRECTORIES
        for path in find_request_files(["*"], directory=root)
        if any(path.match(f"{pattern}.toml") for pattern in patterns)
    }
    if missing := {output: path for output, path in paths.items() if not output.exists()}:
        schema = load_default_schema()
        # The dry runs see other patients than the year's runs.
        snapshot_paths = [
            directory / create_synthetic_snapshot(schema, count, seed, directory, 4)
            for seed, count in ((1, row_count), (2, row_count // 4))
        ]
        store = functools.partial(_store_profile, snapshot_paths, row_count, _rank_conditions())
        list(executor.map(store, missing.values(), missing))
    return [pickle.loads(path.read_bytes()) for path in paths]


def _rank_conditions() -> list[str]:
    """Return the ICD-10 categories by falling frequency."""
    counts = collections.Counter[str]()
    for batch in generate_batches(load_default_schema(), 1_000_000, 1):
        for item in batch["diagnosis_code"].value_counts().to_pylist():
            counts[item["values"][:3]] += item["counts"]
    return [name for name, _ in counts.most_common()]


def _draw_parameters(
    statistic: Statistic, conditions: list[str], generator: random.Random
) -> tuple[Statistic, list[EncodedParameters]]:
    """Return statistic open to every condition, and draws whose conditions follow Zipf's law."""
    domains = statistic.parameters
    name = next((name for name in _CONDITION_NAMES if name in domains), None)
    draws = [
        {key: _draw_parameter(domain, generator) for key, domain in domains.items()}
        for _ in range(_TUNING_DRAW_COUNT + (_CONDITION_DRAW_COUNT if name else _DRAW_COUNT))
    ]
    if name:
        values = [item + ("" if name == "category" else "%") for item in conditions]
        weights = [1 / rank for rank in range(1, len(values) + 1)]
        for draw in draws:
            draw[name] = generator.choices(values, weights)[0]
        all_values = tuple(sorted({*(domains[name].values or ()), *values}))
        domains = domains | {name: replace(domains[name], values=all_values)}
    return replace(statistic, parameters=domains), draws


def _tune_bounds(
    shipped: Statistic, snapshot: Snapshot, draws: list[EncodedParameters]
) -> dict[str, Statistic]:
    """Take the widest bounds that the dry runs propose, where they lower the noise."""
    proposals = [
        proposal
        for draw in draws
        if (
            proposal := propose_bounds(
                shipped, snapshot, decode_parameters(shipped.parameters, draw)
            )
        )
    ]
    tuned = clipped = shipped
    if proposals:
        shipped_bound = shipped.max_rows_per_patient
        bound = max(item.max_rows_per_patient for item in proposals)
        if bound <= _MAX_BOUND_SHARE * shipped_bound:
            tuned = clipped = replace(shipped, max_rows_per_patient=bound)
        norm = max(item.max_row_norm or Decimal(item.max_rows_per_patient) for item in proposals)
        if norm <= _MAX_BOUND_SHARE * min(bound, shipped_bound):
            bound = max(item.clipped_max_rows or bound for item in proposals)
            bound = min(bound, shipped_bound)
            clipped = replace(shipped, max_rows_per_patient=bound, max_row_norm=norm)
    return {"shipped": shipped, "row_bound": tuned, "clipping": clipped}


def _store_profile(
    snapshot_paths: list[Path], row_count: int, conditions: list[str], path: Path, output_path: Path
) -> None:
    snapshot, tuning_snapshot = map(open_snapshot, snapshot_paths)
    shipped = replace(load_request_draft(path).statistic, noise="gaussian")
    shipped, draws = _draw_parameters(shipped, conditions, random.Random(output_path.stem))
    tuning_draws, draws = draws[:_TUNING_DRAW_COUNT], draws[_TUNING_DRAW_COUNT:]
    by_bounds: dict[str, ExactValues] = {}
    for name, statistic in _tune_bounds(shipped, tuning_snapshot, tuning_draws).items():
        equal = next((item for item in by_bounds.values() if item.statistic == statistic), None)
        by_bounds[name] = equal or ExactValues(
            statistic,
            _execute_draws(statistic, snapshot, draws),
            _execute_draws(statistic, tuning_snapshot, tuning_draws),
        )
    profile = Profile(output_path.stem, path.parent.name, row_count, draws, tuning_draws, by_bounds)
    output_path.write_bytes(pickle.dumps(profile))


def _execute_draws(
    statistic: Statistic, snapshot: Snapshot, draws: list[EncodedParameters]
) -> list[Values]:
    prepared = prepare_statistic(compile_statistic(statistic, snapshot.schema), snapshot)
    return [prepared.execute(decode_parameters(statistic.parameters, draw)) for draw in draws]
