"""The counted time of a compiled scan's highest tiles, beside their time on hostile values.

    python -m benchmarks.compiled_patient_time DIRECTORY... [--instruction-set avx2]

Every lane of a hostile tile is full. Its rows pass the plan's filters, with their own dates or all
on one date, or else have uniformly random codes. Each time is the mean of some tiles that are read
from main memory, and the least of some repetitions, since other programs only add to it.
"""

import argparse
import functools
import random
import sys
import tempfile
from collections.abc import Iterator, Mapping
from pathlib import Path
from typing import Any
from unittest import mock

import numpy as np
from numpy.typing import NDArray

from benchmarks.compiled_scans import Case, add_common_options, load_cases
from benchmarks.engine import Timer, draw_parameters
from riverbend.engine.compiled.indexes import list_filtered_scans
from riverbend.engine.compiled.morsels import Morsel
from riverbend.engine.compiled.passes import BoundRun, scan_morsels, snapshot_caches
from riverbend.engine.synthetic import create_synthetic_snapshot
from riverbend.model.schema import load_schema
from riverbend.query.builders import make_and
from riverbend.query.render.evaluation import evaluate_expression
from riverbend.query.render.expression_sql import Parameters
from riverbend.storage.format import FILE_PADDING, get_bit_width
from riverbend.storage.snapshot import Snapshot, open_snapshot
from riverbend.storage.tiles import tile_set as tiles
from riverbend.storage.tiles.heavy_region import pack_heavy_slots

Codes = Mapping[str, NDArray[Any]]
_SAMPLE_ROW_COUNT, _LOW_TILE_COUNT, _REPEAT_COUNT = 60_000, 128, 5


def find_selected_rows(case: Case, snapshot: Snapshot, codes: Codes, run: Parameters) -> list[Any]:
    """Return, for each scan, the rows that pass its filter."""
    selections = []
    for aggregation in case.compiled.plan.aggregations:
        for scan, conditions in list_filtered_scans(aggregation.input):
            columns = {"": [0] * len(codes["age"])}
            for column, name in zip(scan.columns, scan.sources, strict=True):
                stored, texts = snapshot.columns[name], snapshot.columns[name].dictionary
                values = texts or range(stored.minimum, stored.minimum + stored.value_count)
                items = codes[name].tolist()
                columns[column.name] = [values[x] if x < len(values) else None for x in items]
            results = evaluate_expression(make_and(*conditions), columns, run)
            selections.append(np.flatnonzero(np.array(results, bool)))
    return [rows for rows in selections if len(rows)] or [np.arange(len(codes["age"]))]


def draw_hostile_codes(
    snapshot: Snapshot, codes: Codes, selections: list[Any], shape: tuple[int, int, int]
) -> Iterator[Codes]:
    """Yield the codes of each kind of hostile tiles, by tile, step and lane."""
    generator, date = np.random.default_rng(0), snapshot.schema.order_column
    drawn = np.stack([generator.choice(rows, shape) for rows in selections])
    rows = np.take_along_axis(drawn, generator.integers(0, len(drawn), (1, *shape)), 0)[0]
    rows = np.take_along_axis(rows, codes[date][rows].argsort(1), 1)
    selected = {name: array[rows] for name, array in codes.items()}
    yield selected
    yield selected | {date: np.full(shape, np.median(selected[date]), np.int64)}
    sizes = {name: snapshot.columns[name].value_count for name in codes}
    uniform = {name: generator.integers(0, size, shape) for name, size in sizes.items()}
    yield uniform | {date: np.sort(uniform[date], 1)}


def build_full_tiles(snapshot: Snapshot, codes: Codes, is_heavy: bool) -> tiles.TileSet:
    """Return tiles without an empty slot, which every partition consists of."""
    table, (tile_count, step_count, lane_count) = snapshot.schema.table, codes["age"].shape
    arrays: dict[str, NDArray[Any]] = {
        tiles.SEEDS_NAME: np.random.default_rng(0).integers(
            0, 2**16, tile_count * lane_count, "<u2"
        ),
        tiles.get_offsets_name(table): np.arange(tile_count + 1, dtype="<u4") * step_count,
        tiles.get_presence_name(table): np.full(tile_count * step_count, 2**32 - 1, "<u4"),
    }
    if is_heavy:
        slots = pack_heavy_slots(np.full((tile_count, lane_count), step_count), 0)
        arrays[tiles.get_heavy_steps_name(table)] = slots.steps
        arrays[tiles.HEIGHTS_NAME] = np.full(tile_count * lane_count, step_count, "<u4")
    for name, array in codes.items():
        column = snapshot.columns[name]
        bits = (array.ravel() >> bit & 1 for bit in range(column.plane_count))
        planes = [np.packbits(item, bitorder="little") for item in bits]
        dense = array.ravel().astype(f"<u{get_bit_width(column.value_count) // 8}")
        arrays.update(
            zip(tiles.list_column_array_names(table, column), planes or [dense], strict=True)
        )
    arrays = {
        name: np.pad(array, (0, FILE_PADDING))[: len(array)] for name, array in arrays.items()
    }
    bounds = np.array([0, 0 if is_heavy else tile_count, tile_count])
    return tiles.TileSet(arrays | {tiles.PARTITIONS_NAME: bounds})


def measure_tile_seconds(
    run: BoundRun, tile_set: tiles.TileSet, region: Any, timer: Timer
) -> float:
    """Return the time of one tile of tile_set, without that of a scan of no tiles."""
    empty = tiles.TileSet(tile_set.arrays | {tiles.PARTITIONS_NAME: np.zeros(3, int)})
    scan, durations = functools.partial(scan_morsels, [run], [Morsel(0, region)]), []
    for item in (tile_set, empty):
        snapshot_caches.clear()
        with mock.patch.object(Snapshot, "get_tile_set", lambda *_, item=item: item):
            durations.append(min(timer.measure_seconds(scan) for _ in range(_REPEAT_COUNT)))
    return (durations[0] - durations[1]) / int(tile_set.arrays[tiles.PARTITIONS_NAME][-1])


def measure_case(case: Case, snapshot: Snapshot, codes: Codes, timer: Timer) -> list[float]:
    """Return the columns that main prints, in seconds."""
    parameters = draw_parameters(case.statistic, random.Random(case.name))
    compiled, selections = case.compiled, find_selected_rows(case, snapshot, codes, parameters)
    run = BoundRun(compiled, parameters)
    run.partition = run.partition._replace(number=0)
    results = [compiled.count_scan_seconds()]
    low_count, high_count = (compiled.kernels[index].max_step_count for index in (0, -1))

    def measure_step_seconds(region: str, tile_count: int, step_count: int) -> float:
        shape = tile_count, step_count, tiles.LANE_COUNT
        variants = draw_hostile_codes(snapshot, codes, selections, shape)
        tile_sets = (build_full_tiles(snapshot, item, region == "heavy") for item in variants)
        return max(measure_tile_seconds(run, x, region, timer) for x in tile_sets) / step_count

    light_seconds = low_count * measure_step_seconds("light", _LOW_TILE_COUNT, low_count)
    shapes = (1, high_count), (_LOW_TILE_COUNT, low_count + 1)
    heavy_seconds = max(measure_step_seconds("heavy", *shape) for shape in shapes)
    results += compiled.kernels[0].count_tile_seconds(), light_seconds
    results += 1000 * compiled.kernels[-1].count_step_seconds(), 1000 * heavy_seconds
    return results


def main() -> int:
    """Run the benchmark. The exit code is 1 if a tile has taken longer than it is counted."""
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    add_common_options(parser)
    options, timer, rows = parser.parse_args(), Timer(), []
    with tempfile.TemporaryDirectory() as name:
        snapshot_id = create_synthetic_snapshot(load_schema("visits"), _SAMPLE_ROW_COUNT, 1, name)
        snapshot = open_snapshot(Path(name, snapshot_id))
        columns = (snapshot.columns[item.name] for item in snapshot.schema.columns[1:])
        codes = {column.name: snapshot.segments[0].read_codes(column) for column in columns}
        print("us: p; counted and measured: a light tile, 1,000 heavy steps")
        for directory in options.directories:
            for case in load_cases(directory, snapshot, options):
                if case.compiled.kernels[-1].lane_count < tiles.LANE_COUNT:
                    print(f"{case.name:36} has a kernel with one lane")
                    continue
                rows.append(np.array(measure_case(case, snapshot, codes, timer)) * 1e6)
                print(f"{case.name:36}", *(f"{item:9.1f}" for item in rows[-1]), flush=True)
    table = np.array(rows)
    shares = table[:, [2, 4]] / table[:, [1, 3]]
    for percent in (50, 90, 100):
        values, ratios = (np.percentile(item, percent, 0) for item in (table, shares))
        print(f"{f'{percent}% of {len(rows)}':36}", *(f"{x:9.1f}" for x in values), ratios.round(2))
    return int(shares.max() > 1)


if __name__ == "__main__":
    sys.exit(main())
