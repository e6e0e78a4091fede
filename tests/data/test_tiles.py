import collections
import tarfile

import numpy as np
import pyarrow as pa
import pytest

from riverbend.engine.synthetic import create_synthetic_snapshot
from riverbend.model.schema import load_schema
from riverbend.storage.array_groups import locate_group
from riverbend.storage.format import MANIFEST_NAME
from riverbend.storage.snapshot import Snapshot, open_snapshot
from riverbend.storage.tiles import builder
from riverbend.storage.tiles.arrangement import arrange_members
from riverbend.storage.tiles.groups import list_source_groups, select_tile_groups
from riverbend.storage.tiles.heavy_region import (
    COVERED_ROW_COUNT,
    THRESHOLD_DISTANCE,
    compute_heavy_capacity,
)
from riverbend.storage.tiles.layouts import list_tile_layouts
from riverbend.storage.tiles.tile_set import (
    LANE_COUNT,
    LIGHT_ROW_LIMIT,
    get_offsets_name,
    get_presence_name,
    list_column_array_names,
)
from riverbend.storage.writer import write_snapshot
from tests.data.samples import SCHEMA, generate_table
from tests.formats.archives import ARCHIVE_NAMES
from tests.formats.fixture import ARCHIVE_DIRECTORY

ROW_LIMIT = SCHEMA.get_patient_row_limit()


def write_visits(directory, row_counts, **options):
    """Return a snapshot in which patient i has row_counts[i] rows."""
    table = generate_table(max(sum(row_counts), 1)).slice(0, sum(row_counts))
    table = table.set_column(
        0, "patient_id", pa.array(np.repeat(np.arange(len(row_counts)), row_counts))
    )
    return open_snapshot(
        directory / write_snapshot(table.to_batches(), SCHEMA, directory, **options)
    )


def unpack_lanes(words):
    return np.unpackbits(words.view(np.uint8), bitorder="little").astype(np.int64)


def read_tiled_patients(snapshot, layout, tile_set, tiles):
    """Count each (seed, rows of each table) in tiles, and check the slots without a row."""
    lanes = [[] for _ in range(len(tiles) * LANE_COUNT)]
    for name, column_names in layout.tables:
        columns = []
        for column in map(snapshot.get_table(name).columns.get, column_names):
            arrays = [tile_set.arrays[item] for item in list_column_array_names(name, column)]
            planes = (unpack_lanes(array) << bit for bit, array in enumerate(arrays))
            columns.append(sum(planes) if column.plane_count else arrays[0].astype(np.int64))
        slots = np.stack(columns, axis=1).reshape(-1, LANE_COUNT, len(columns))
        present = unpack_lanes(tile_set.arrays[get_presence_name(name)]).reshape(-1, LANE_COUNT)
        assert not slots[present == 0].any()
        offsets = tile_set.arrays[get_offsets_name(name)]
        for index, tile in enumerate(tiles):
            counts = present[offsets[tile] : offsets[tile + 1]].sum(axis=0)
            assert counts.max() == offsets[tile + 1] - offsets[tile]
            for lane, count in enumerate(counts):
                rows = slots[offsets[tile] :][:count, lane].tolist()
                lanes[index * LANE_COUNT + lane].append(tuple(map(tuple, rows)))
    seeds = tile_set.arrays["seeds"][tiles.start * LANE_COUNT : tiles.stop * LANE_COUNT].tolist()
    pairs = zip(seeds, lanes, strict=True)
    return collections.Counter((seed, *tables) for seed, tables in pairs if any(tables))


def read_stored_patients(snapshot, segment_index, layout):
    """Return the same from the rows, by partition."""
    patients = collections.defaultdict(lambda: collections.defaultdict(list))
    seeds = snapshot.segments[segment_index].read_array("seeds").tolist()
    for name, column_names in layout.tables:
        table = snapshot.get_table(name)
        segment = table.segments[segment_index]
        codes = [segment.read_codes(table.columns[item]).tolist() for item in column_names]
        owners = np.repeat(np.arange(len(seeds)), np.diff(segment.read_array("offsets"))).tolist()
        for patient, row in zip(owners, zip(*codes, strict=True), strict=True):
            partition = 0
            if column := table.columns.get(layout.index_column):
                code = row[column_names.index(column.name)]
                if code == column.value_count:
                    continue
                value = column.dictionary[code] if column.dictionary else code + column.minimum
                partition = layout.find_partition([value])
            patients[partition, patient][name].append(row)
    result = collections.defaultdict(collections.Counter)
    for (partition, patient), rows in patients.items():
        result[partition][seeds[patient], *(tuple(rows[name]) for name, _ in layout.tables)] += 1
    return result


def check_all_layouts(snapshot):
    for layout in list_tile_layouts(snapshot.schema):
        for segment_index in range(len(snapshot.segments)):
            tile_set = snapshot.get_tile_set(segment_index, layout)
            expected = read_stored_patients(snapshot, segment_index, layout)
            assert all(
                array.ctypes.data % 64 == 0 for array in tile_set.arrays.values() if len(array)
            )
            for partition in range(layout.count_partitions()):
                if not any(ranges := tile_set.locate_partition(partition)):
                    assert not expected[partition]
                    continue
                light, heavy = (
                    read_tiled_patients(snapshot, layout, tile_set, tiles) for tiles in ranges
                )
                assert light + heavy == expected[partition]
                assert all(max(map(len, tables)) <= LIGHT_ROW_LIMIT for _, *tables in light)
                assert all(max(map(len, tables)) > LIGHT_ROW_LIMIT for _, *tables in heavy)


@pytest.mark.parametrize(
    "row_counts",
    [[1], [3] * 32, [1] * 70 + [2] * 33 + [16, 17, 18, 127, 128, 129, 2_000], [129, 600] * 17],
    ids=["one row", "one tile", "mixed", "only heavy"],
)
def test_tiles_hold_every_row_once_and_in_order(tmp_path, row_counts):
    check_all_layouts(write_visits(tmp_path, row_counts, segment_row_count=12_000))


def test_tables_share_one_order_of_patients(tmp_path):
    snapshot_id = create_synthetic_snapshot(load_schema("omop"), 3_000, 1, tmp_path)
    check_all_layouts(open_snapshot(tmp_path / snapshot_id))


def test_order_is_equal_on_all_replicas_and_follows_from_the_salt(tmp_path):
    def list_seeds(name, salt):
        snapshot = write_visits(tmp_path / name, [2] * 100, salt=salt)
        return snapshot.get_tile_set(0, list_tile_layouts(SCHEMA)[0]).arrays["seeds"].tolist()

    first, second, third = map(list_seeds, "abc", ["1", "1", "2"])
    assert first == second != third and sorted(first) == sorted(third)


def test_capacity_holds_any_heavy_patients():
    random = np.random.default_rng(0)
    for count in [1, 2, 32, 33, 65, 300, 3_000]:
        for row_counts in (
            np.full(count, ROW_LIMIT),
            np.append(np.full(count, LIGHT_ROW_LIMIT + 1), ROW_LIMIT),
            random.integers(LIGHT_ROW_LIMIT + 1, ROW_LIMIT, count),
        ):
            members, _ = arrange_members([row_counts], row_counts * 0, 1, row_counts * 0)
            steps = np.append(row_counts, 0)[members].reshape(-1, LANE_COUNT).max(axis=1).sum()
            assert steps <= ROW_LIMIT + row_counts.sum() // LANE_COUNT
            capacity = compute_heavy_capacity(row_counts.sum(), ROW_LIMIT, random.bytes(8))
            assert ROW_LIMIT + row_counts.sum() // LANE_COUNT <= capacity


def test_capacity_changes_only_at_secret_thresholds():
    def count_changes(row_count):
        sizes = row_count, row_count + ROW_LIMIT
        pairs = ({compute_heavy_capacity(n, ROW_LIMIT, b"%d" % k) for n in sizes} for k in keys)
        return sum(len(pair) > 1 for pair in pairs)

    keys = range(2_000)
    assert count_changes(0) == count_changes(COVERED_ROW_COUNT - ROW_LIMIT) == 0
    expected = len(keys) * ROW_LIMIT / THRESHOLD_DISTANCE
    for row_count in range(COVERED_ROW_COUNT, 3_000_000, 170_001):
        assert expected / 2 < count_changes(row_count) < 1.5 * expected
    # No capacity shows where a threshold is.
    assert len({compute_heavy_capacity(1_000_000, ROW_LIMIT, b"%d" % key) for key in keys}) == 2
    assert compute_heavy_capacity(0, LIGHT_ROW_LIMIT, b"") == 0


def test_every_import_of_a_hospital_has_the_same_thresholds(tmp_path, monkeypatch):
    secrets = []
    monkeypatch.setattr(builder, "compute_heavy_capacity", lambda *x: secrets.append(x[-1]) or 0)
    for secret, salt in ((b"a", "1"), (b"a", "2"), (b"b", "1")):
        snapshot = write_visits(tmp_path, [1], threshold_secret=secret, salt=salt)
        snapshot.get_tile_set(0, list_tile_layouts(SCHEMA)[0])
    assert secrets[0] == secrets[1] != secrets[2]


@pytest.mark.parametrize("row_count", [1, 5, 100, LIGHT_ROW_LIMIT, LIGHT_ROW_LIMIT + 1])
def test_one_patient_changes_only_the_tiles_of_her_class(row_count):
    def list_tiles(count):
        members, bounds = arrange_members([row_counts[:count]], np.zeros(count), 1, ranks[:count])
        tiles = members.reshape(-1, LANE_COUNT)[: bounds[1]]
        return {tuple(np.where(tile < count, tile, -1)) for tile in tiles}

    random = np.random.default_rng(row_count)
    row_counts = np.append(np.minimum(random.zipf(1.5, 20_000), 2_000), row_count)
    # With the lowest rank she takes an empty lane, as before the exchange of the argument.
    ranks = np.append(1 + random.permutation(20_000), 0)
    without_her, with_her = list_tiles(20_000), list_tiles(20_001)
    assert len(with_her - without_her) == (row_count <= LIGHT_ROW_LIMIT)
    assert len(without_her - with_her) <= (row_count <= LIGHT_ROW_LIMIT)


def test_partition_is_found_only_if_it_has_all_admitted_rows():
    _, by_letter, by_type = list_tile_layouts(SCHEMA)
    assert by_letter.find_partition(["E11", "I10"]) is None
    assert by_letter.find_partition(["E10"], ["E1"]) == by_letter.assign_partition("E11.9")
    assert by_letter.find_partition(prefixes=[""]) is None
    assert by_type.find_partition(["inpatient"]) == 0
    assert by_type.find_partition(prefixes=["inpatient"]) is None
    assert by_type.find_partition(["inpatient", "emergency"]) == 0
    assert by_type.find_partition(["inpatient", "outpatient"]) is None
    assert by_type.has_columns({"visits": ["age", "visit_id"]})
    assert not by_type.has_columns({"visits": ["age"], "person": []})


@pytest.mark.parametrize("archive_name", ARCHIVE_NAMES)
def test_the_snapshot_of_each_release_has_tiles(tmp_path, archive_name):
    with tarfile.open(ARCHIVE_DIRECTORY / archive_name) as archive:
        archive.extraction_filter = getattr(tarfile, "data_filter", None)
        archive.extractall(tmp_path)
    snapshot = open_snapshot(next(tmp_path.rglob(MANIFEST_NAME)).parent)
    check_all_layouts(snapshot)
    # A node derives each layout from only the stored groups that it needs.
    manifest, schema = snapshot.manifest, snapshot.schema
    for layout in list_tile_layouts(schema):
        groups = select_tile_groups(schema, {schema.table: ["visit_id", "hba1c"]}, [layout])
        partial_snapshot = Snapshot(snapshot.directory, snapshot.id, manifest)
        for group in list_source_groups(schema, groups.values()):
            ranges = locate_group(manifest, 0, group).ranges
            content = b"".join(snapshot.segments[0].mapping[start:end] for start, end in ranges)
            partial_snapshot.attach_chunk(0, group, memoryview(content))
        tile_builder = builder.TileBuilder(partial_snapshot.get_tile_source(0), layout)
        for column in ("visit_id", "hba1c"):
            [(name, array)] = tile_builder.build_arrays(schema.table, column).items()
            np.testing.assert_equal(array, snapshot.get_tile_set(0, layout).arrays[name])
