import collections
import hashlib
import sys
import tarfile

import numpy as np
import pyarrow as pa
import pytest
from msgspec.structs import replace

from riverbend.engine.synthetic import generate_batches
from riverbend.model.schema import load_schema
from riverbend.storage.format import MANIFEST_NAME
from riverbend.storage.snapshot import open_snapshot
from riverbend.storage.tiles import builder, heavy_region, sources
from riverbend.storage.tiles.arrangement import arrange_members
from riverbend.storage.tiles.groups import list_chunk_groups
from riverbend.storage.tiles.layouts import list_tile_layouts
from riverbend.storage.tiles.tile_set import (
    HEAVY_ROW_LIMIT,
    LANE_COUNT,
    LIGHT_ROW_LIMIT,
    encode_arrays,
    get_offsets_name,
    get_presence_name,
    list_column_array_names,
)
from riverbend.storage.tiles.version import TILE_VERSION
from riverbend.storage.writer import write_snapshot
from tests.data.samples import SCHEMA, generate_table
from tests.formats.archives import ARCHIVE_NAMES
from tests.formats.fixture import ARCHIVE_DIRECTORY

ROW_LIMIT = SCHEMA.get_patient_row_limit()


def write_visits(directory, row_counts, schema=SCHEMA, **options):
    """Return a snapshot in which patient i has row_counts[i] rows."""
    table = generate_table(max(sum(row_counts), 1)).slice(0, sum(row_counts))
    table = table.set_column(
        0, "patient_id", pa.array(np.repeat(np.arange(len(row_counts)), row_counts))
    )
    return open_snapshot(
        directory / write_snapshot(table.to_batches(), schema, directory, **options)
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


def read_stored_patients(snapshot, layout):
    """Return the same from the rows of all segments, by partition and by whether she is heavy."""
    patients = collections.defaultdict(lambda: collections.defaultdict(list))
    tables = [snapshot.get_table(item.table) for item in snapshot.schema.list_tables()]
    for index, dataset_segment in enumerate(snapshot.segments):
        seeds = dataset_segment.read_array("seeds").tolist()
        offsets = {x.schema.table: x.segments[index].read_array("offsets") for x in tables}
        is_pooled = (np.diff(list(offsets.values())).max(axis=0) > HEAVY_ROW_LIMIT).tolist()
        for name, column_names in layout.tables:
            table = snapshot.get_table(name)
            segment = table.segments[index]
            codes = [segment.read_codes(table.columns[item]).tolist() for item in column_names]
            owners = np.repeat(np.arange(len(seeds)), np.diff(offsets[name])).tolist()
            for patient, row in zip(owners, zip(*codes, strict=True), strict=True):
                partition = 0
                if column := table.columns.get(layout.index_column):
                    code = row[column_names.index(column.name)]
                    if code == column.value_count:
                        continue
                    value = column.dictionary[code] if column.dictionary else code + column.minimum
                    if (partition := layout.find_partition([value])) is None:
                        continue
                key = partition, index, patient, seeds[patient], is_pooled[patient]
                patients[key][name].append(row)
    result = collections.defaultdict(collections.Counter)
    for (partition, _, _, seed, is_pooled), rows in patients.items():
        is_heavy = is_pooled or max(map(len, rows.values())) > LIGHT_ROW_LIMIT
        result[partition, is_heavy][seed, *(tuple(rows[name]) for name, _ in layout.tables)] += 1
    return result


def check_capacity(layout, tile_set, partition):
    tiles = tile_set.locate_partition(partition).heavy
    offsets = [tile_set.arrays[get_offsets_name(name)] for name, _ in layout.tables]
    heights = np.diff(offsets).max(axis=0)[tiles.start : tiles.stop].astype(int)
    capacity = tile_set.get_heavy_capacity(partition)
    assert heights.sum() <= sum(capacity)
    assert heights[heights > HEAVY_ROW_LIMIT].sum() <= capacity.pooled_step_count


def check_all_layouts(snapshot):
    for layout in list_tile_layouts(snapshot.schema):
        actual = collections.defaultdict(collections.Counter)
        for segment_index in range(len(snapshot.segments)):
            tile_set = snapshot.get_tile_set(segment_index, layout)
            assert all(
                array.ctypes.data % 64 == 0 for array in tile_set.arrays.values() if len(array)
            )
            for partition in range(layout.count_partitions()):
                check_capacity(layout, tile_set, partition)
                for is_heavy, tiles in enumerate(tile_set.locate_partition(partition)):
                    if tiles:
                        patients = read_tiled_patients(snapshot, layout, tile_set, tiles)
                        actual[partition, is_heavy] += patients
        assert actual == read_stored_patients(snapshot, layout)


def list_capacities(snapshot):
    """Return each capacity by layout, segment and partition."""
    return {
        (number, index, partition): snapshot.get_tile_set(index, layout).get_heavy_capacity(
            partition
        )
        for number, layout in enumerate(list_tile_layouts(snapshot.schema))
        for index in range(len(snapshot.segments))
        for partition in range(layout.count_partitions())
    }


@pytest.mark.parametrize(
    "row_counts",
    [[1], [3] * 32, [1] * 70 + [2] * 33 + [16, 17, 18, 127, 128, 129, 2_000], [129, 600] * 17],
    ids=["one row", "one tile", "mixed", "only heavy"],
)
def test_tiles_hold_every_row_once_and_in_order(tmp_path, row_counts):
    check_all_layouts(write_visits(tmp_path, row_counts, segment_row_count=12_000))


@pytest.mark.parametrize("pool_row_count", [heavy_region.POOL_ROW_COUNT, 2_000, 1])
@pytest.mark.parametrize("light_counts", [[], [3, 200, 512] * 6], ids=["only pooled", "mixed"])
def test_pools_hold_the_highest_patients_of_their_segments(
    tmp_path, monkeypatch, light_counts, pool_row_count
):
    monkeypatch.setattr(heavy_region, "POOL_ROW_COUNT", pool_row_count)
    snapshot = write_visits(tmp_path, [*light_counts, *range(513, 523)], segment_row_count=1_000)
    check_all_layouts(snapshot)
    hosts = {key[:2] for key, x in list_capacities(snapshot).items() if x.pooled_step_count}
    pool_counts = {1: [len(snapshot.segments)], 2_000: [2, 3]}.get(pool_row_count, [1])
    assert len(snapshot.segments) > 3 and len(hosts) / len(list_tile_layouts(SCHEMA)) in pool_counts
    assert len({index for _, index in hosts}) >= len(list_tile_layouts(SCHEMA))


@pytest.mark.parametrize("heavy_row_limit", [HEAVY_ROW_LIMIT, 12])
def test_tables_share_one_order_of_patients(tmp_path, monkeypatch, heavy_row_limit):
    for module in (sources, sys.modules[__name__]):
        monkeypatch.setattr(module, "HEAVY_ROW_LIMIT", heavy_row_limit)
    schema = load_schema("omop")
    batches = {
        x.table: generate_batches(schema, 3_000, 1, table=x.table) for x in schema.list_tables()
    }
    snapshot = open_snapshot(
        tmp_path / write_snapshot(batches, schema, tmp_path, segment_row_count=1_500)
    )
    check_all_layouts(snapshot)
    tiles = snapshot.get_tile_set(0, list_tile_layouts(schema)[0]).locate_partition()
    assert tiles.heavy or heavy_row_limit > 12


def test_order_is_equal_on_all_replicas_and_follows_from_the_salt(tmp_path):
    def list_seeds(name, salt):
        snapshot = write_visits(tmp_path / name, [2] * 100, salt=salt)
        return snapshot.get_tile_set(0, list_tile_layouts(SCHEMA)[0]).arrays["seeds"].tolist()

    first, second, third = map(list_seeds, "abc", ["1", "1", "2"])
    assert first == second != third and sorted(first) == sorted(third)


@pytest.mark.parametrize(
    ("low", "high"), [(LIGHT_ROW_LIMIT + 1, HEAVY_ROW_LIMIT), (HEAVY_ROW_LIMIT + 1, ROW_LIMIT)]
)
def test_capacity_holds_any_heavy_patients(low, high):
    random = np.random.default_rng(0)
    for count in [1, 2, 32, 33, 65, 300, 3_000]:
        for heights in (
            np.full(count, high),
            np.append(np.full(count, low), high),
            random.integers(low, high, count),
        ):
            # The other table's rows would give another order.
            row_counts = [heights, random.integers(0, low, len(heights))]
            zeros = heights * 0
            members, _ = arrange_members(row_counts, zeros > 0, zeros, 1, zeros)
            steps = np.append(heights, 0)[members].reshape(-1, LANE_COUNT).max(axis=1).sum()
            capacity = heavy_region.compute_capacity(int(heights.sum()), high, 1, random.bytes(8))
            assert steps <= high + heights.sum() // LANE_COUNT <= capacity


def test_capacity_changes_only_at_secret_thresholds():
    def compute_capacities(height_sum):
        return np.array([heavy_region.compute_capacity(height_sum, 512, 3, x) for x in secrets])

    secrets = [b"%d" % number for number in range(15_000)]
    expected = len(secrets) / heavy_region.THRESHOLD_PATIENT_COUNT / 3
    for height_sum in range(0, 300_000, 37_001):
        change_count = (
            compute_capacities(height_sum) != compute_capacities(height_sum + 512)
        ).sum()
        assert expected / 2 < change_count < 1.5 * expected
    # No capacity shows where a threshold is.
    assert len(set(compute_capacities(100_000))) == 2


@pytest.mark.parametrize(
    ("row_count", "limits"),
    [
        (ROW_LIMIT, (ROW_LIMIT, 1)),
        pytest.param(512, (512, 3), marks=pytest.mark.xfail(reason="its thresholds are closer")),
    ],
)
def test_patient_passes_a_threshold_no_more_often_than_she_adds_a_segment(row_count, limits):
    """She adds a segment with at most her rows over 1.2 million."""
    sums = range(0, 12_000_000, row_count)
    capacities = {heavy_region.compute_capacity(item, *limits, b"a") for item in sums}
    assert len(capacities) - 1 <= 10


def test_patient_changes_no_capacity_unless_she_passes_a_threshold(tmp_path):
    def compute_capacities(row_counts, secret):
        options = {"threshold_secret": secret, "salt": "1"}
        return list_capacities(write_visits(tmp_path, [2, 300, 600, *row_counts], **options))

    # These secrets have no threshold within her rows, like 79 of 80 for the highest patient.
    expected = compute_capacities([], b"a")
    assert compute_capacities([512], b"a") == compute_capacities([ROW_LIMIT], b"a") == expected
    assert compute_capacities([512] * 241, b"a") != expected


@pytest.mark.parametrize(
    "row_limit",
    [ROW_LIMIT, pytest.param(100_000, marks=pytest.mark.xfail(reason="the pool is not filled"))],
)
def test_the_highest_patient_adds_no_slot_to_a_load(tmp_path, row_limit):
    def count_slots(row_counts):
        schema = replace(SCHEMA, patient_row_limit=row_limit)
        snapshot, counts = write_visits(tmp_path, row_counts, schema, threshold_secret=b"a"), []
        for layout in list_tile_layouts(schema):
            tile_builder = builder.TileBuilder(snapshot.tile_source, 0, layout, fills_pool=True)
            [(name, codes)] = tile_builder.build_arrays("visits", "age").items()
            expected = snapshot.get_tile_set(0, layout).arrays[name]
            np.testing.assert_equal(codes, np.pad(expected, (0, len(codes) - len(expected))))
            np.testing.assert_equal(
                tile_builder.omit_empty_steps("visits", {name: codes})[name], expected
            )
            counts.append(len(codes))
        return counts

    # The other patient's one row may differ, and so be in another index.
    counts = np.array([count_slots([1, ROW_LIMIT]), count_slots([1])])
    assert np.ptp(counts, axis=0).max() <= LANE_COUNT < ROW_LIMIT * LANE_COUNT < counts.min()


def test_every_import_of_a_hospital_has_the_same_thresholds(tmp_path, monkeypatch):
    def list_secrets(secret, salt):
        secrets = []
        monkeypatch.setattr(builder, "compute_capacity", lambda *x: secrets.append(x[-1]) or 0)
        list_capacities(write_visits(tmp_path, [1], threshold_secret=secret, salt=salt))
        assert len(set(secrets)) == len(secrets) - 2, "only the pool's is equal in all layouts"
        return secrets

    first, second, third = map(list_secrets, [b"a", b"a", b"b"], "121")
    assert first == second and not {*first} & {*third}


@pytest.mark.parametrize("row_count", [1, 5, 100, LIGHT_ROW_LIMIT, LIGHT_ROW_LIMIT + 1])
def test_one_patient_changes_only_the_tiles_of_her_class(row_count):
    def list_tiles(count):
        zeros = np.zeros(count)
        members, bounds = arrange_members([row_counts[:count]], zeros > 0, zeros, 1, ranks[:count])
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


def open_archived_snapshot(directory, archive_name):
    with tarfile.open(ARCHIVE_DIRECTORY / archive_name) as archive:
        archive.extraction_filter = getattr(tarfile, "data_filter", None)
        archive.extractall(directory)
    return open_snapshot(min(directory.rglob(MANIFEST_NAME)).parent)


def test_other_tiles_need_another_version(tmp_path):
    """Replicas of one version divide a run, and a restarted node keeps that version's chunks."""
    snapshot, digest = open_archived_snapshot(tmp_path / "a", "0.5.0.tar.xz"), hashlib.sha256()
    digest.update(repr(list_chunk_groups(snapshot.schema)).encode())
    for layout in list_tile_layouts(snapshot.schema):
        digest.update(b"".join(encode_arrays(snapshot.get_tile_set(0, layout).arrays)))
    # An import's own arrays may change, so only the division of its patients counts.
    snapshot = write_visits(tmp_path, [100, 200, 400, 500, 600] * 9, segment_row_count=4_000)
    for index in range(len(snapshot.segments)):
        offsets = snapshot.get_tile_set(index, list_tile_layouts(SCHEMA)[0]).arrays[
            "visits/offsets"
        ]
        digest.update(offsets.tobytes())
    assert (TILE_VERSION, digest.hexdigest()[:16]) == (2, "286d23c0789adc9a")


@pytest.mark.parametrize("archive_name", ARCHIVE_NAMES)
def test_the_snapshot_of_each_release_has_tiles(tmp_path, archive_name):
    snapshot = open_archived_snapshot(tmp_path, archive_name)
    check_all_layouts(snapshot)
    # A pool reads the last rows of another segment, in any form that a release has stored.
    for column in snapshot.columns.values():
        name, segment = column.name + "#0" * bool(column.plane_count), snapshot.segments[0]
        for start in (1, 11, segment.description.row_count):
            np.testing.assert_equal(
                segment.read_array(name, start), segment.read_array(name)[start:]
            )
