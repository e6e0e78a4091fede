import collections
import hashlib
import math
import sys
import tarfile
from types import SimpleNamespace

import numpy as np
import pyarrow as pa
import pytest
from msgspec.structs import replace

from riverbend.engine.synthetic import generate_batches
from riverbend.model.schema import load_schema
from riverbend.storage import thresholds
from riverbend.storage.format import MANIFEST_NAME, SEGMENT_ROW_COUNT
from riverbend.storage.snapshot import open_snapshot
from riverbend.storage.tiles import arrangement, heavy_region, sources
from riverbend.storage.tiles.arrangement import arrange_members
from riverbend.storage.tiles.groups import list_chunk_groups
from riverbend.storage.tiles.layouts import list_tile_layouts
from riverbend.storage.tiles.tile_set import (
    LANE_COUNT,
    LIGHT_ROW_LIMIT,
    encode_arrays,
    get_heavy_steps_name,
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


def list_step_slots(tile_set, table_name, slots):
    """Return the codes by step and lane, and the presence of rows, with whole heavy steps."""
    present = unpack_lanes(tile_set.arrays[get_presence_name(table_name)])
    assert not slots[present == 0].any()
    first_slots, words = tile_set.arrays[get_heavy_steps_name(table_name)].reshape(-1, 2).T
    light_count = int(tile_set.arrays[get_offsets_name(table_name)][-1]) - len(words)
    first_slots = np.append(np.arange(light_count) * LANE_COUNT, first_slots)
    indexes = first_slots[:, None] + np.arange(LANE_COUNT)
    present = np.append(present[: light_count * LANE_COUNT], unpack_lanes(words.copy()))
    return slots.take(indexes, axis=0, mode="clip"), present.reshape(-1, LANE_COUNT)


def read_tiled_patients(snapshot, layout, tile_set, tiles):
    """Count each (seed, rows of each table) in tiles, and check the slots without a row."""
    lanes = [[] for _ in range(len(tiles) * LANE_COUNT)]
    for name, column_names in layout.tables:
        columns = []
        for column in map(snapshot.get_table(name).columns.get, column_names):
            arrays = [tile_set.arrays[item] for item in list_column_array_names(name, column)]
            planes = (unpack_lanes(array) << bit for bit, array in enumerate(arrays))
            columns.append(sum(planes) if column.plane_count else arrays[0].astype(np.int64))
        slots, present = list_step_slots(tile_set, name, np.stack(columns, axis=1))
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
                key = partition, index, patient, seeds[patient]
                patients[key][name].append(row)
    result = collections.defaultdict(collections.Counter)
    for (partition, _, _, seed), rows in patients.items():
        is_heavy = max(map(len, rows.values())) > LIGHT_ROW_LIMIT
        result[partition, is_heavy][seed, *(tuple(rows[name]) for name, _ in layout.tables)] += 1
    return result


def check_heights(layout, tile_set, partition):
    tiles = tile_set.locate_partition(partition).heavy
    offsets = [tile_set.arrays[get_offsets_name(name)] for name, _ in layout.tables]
    heights = tile_set.get_heavy_heights(partition)
    np.testing.assert_equal(heights[:, 0], np.diff(offsets).max(axis=0)[tiles.start : tiles.stop])
    np.testing.assert_equal(heights[:, ::-1].ravel(), np.sort(heights, axis=None))
    assert not heights[:1].any()


def check_all_layouts(snapshot):
    for layout in list_tile_layouts(snapshot.schema):
        actual = collections.defaultdict(collections.Counter)
        for segment_index in range(len(snapshot.segments)):
            tile_set = snapshot.get_tile_set(segment_index, layout)
            assert all(
                array.ctypes.data % 64 == 0 for array in tile_set.arrays.values() if len(array)
            )
            for partition in range(layout.count_partitions()):
                check_heights(layout, tile_set, partition)
                for is_heavy, tiles in enumerate(tile_set.locate_partition(partition)):
                    if patients := read_tiled_patients(snapshot, layout, tile_set, tiles):
                        actual[partition, is_heavy] += patients
        assert actual == read_stored_patients(snapshot, layout)


@pytest.mark.parametrize(
    "row_counts",
    [[1], [3] * 32, [1] * 70 + [2] * 33 + [16, 17, 18, 383, 384, 385, 2_000], [385, 600] * 17],
    ids=["one row", "one tile", "mixed", "only heavy"],
)
def test_tiles_hold_every_row_once_and_in_order(tmp_path, row_counts):
    check_all_layouts(write_visits(tmp_path, row_counts, segment_row_count=12_000))


@pytest.mark.parametrize("pool_row_count", [10**6, 2_000, 1])
@pytest.mark.parametrize("light_counts", [[], [3, 200, 384] * 6], ids=["only pooled", "mixed"])
def test_pools_hold_the_highest_patients_of_their_segments(
    tmp_path, monkeypatch, light_counts, pool_row_count
):
    monkeypatch.setattr(heavy_region, "POOL_ROW_COUNTS", (pool_row_count,) * 2)
    snapshot = write_visits(tmp_path, [*light_counts, *range(513, 523)], segment_row_count=1_000)
    check_all_layouts(snapshot)
    # A patient is in one segment in all layouts.
    [hosts] = {
        tuple(bool(snapshot.get_tile_set(index, x).locate_partition().heavy) for index in indexes)
        for indexes in [range(len(snapshot.segments))]
        for x in list_tile_layouts(SCHEMA)
    }
    pool_counts = {1: [len(snapshot.segments)], 2_000: [2, 3]}.get(pool_row_count, [1])
    assert len(snapshot.segments) > 3 and sum(hosts) in pool_counts


@pytest.mark.parametrize("light_row_limit", [LIGHT_ROW_LIMIT, 12])
def test_tables_share_one_order_of_patients(tmp_path, monkeypatch, light_row_limit):
    for module in (arrangement, sources, sys.modules[__name__]):
        monkeypatch.setattr(module, "LIGHT_ROW_LIMIT", light_row_limit)
    schema = load_schema("omop")
    batches = {
        x.table: generate_batches(schema, 3_000, 1, table=x.table) for x in schema.list_tables()
    }
    snapshot = open_snapshot(
        tmp_path / write_snapshot(batches, schema, tmp_path, segment_row_count=1_500)
    )
    check_all_layouts(snapshot)
    heights = snapshot.get_tile_set(0, list_tile_layouts(schema)[0]).get_heavy_heights()
    assert heights.any() or light_row_limit > 12


def test_order_is_equal_on_all_replicas_and_follows_from_the_salt(tmp_path):
    def list_seeds(name, salt):
        snapshot = write_visits(tmp_path / name, [2] * 100, salt=salt)
        return snapshot.get_tile_set(0, list_tile_layouts(SCHEMA)[0]).arrays["seeds"].tolist()

    first, second, third = map(list_seeds, "abc", ["1", "1", "2"])
    assert first == second != third and sorted(first) == sorted(third)


def extend_heavy_tiles(heights, row_limit=ROW_LIMIT):
    # The other table's rows would give another order.
    row_counts, zeros = [heights, np.arange(len(heights)) % LIGHT_ROW_LIMIT], heights * 0
    members, _ = arrange_members(row_counts, zeros, 1, zeros, True)
    tile_heights = np.append(heights, 0)[members].reshape(-1, LANE_COUNT)
    return *heavy_region.extend_heavy_tiles(tile_heights, row_limit), tile_heights.max(axis=1)


@pytest.mark.parametrize("row_limit", [1, 1_000, ROW_LIMIT])
@pytest.mark.parametrize("count", [0, 1, 2, 32, 33, 65, 300, 3_000])
def test_heavy_tiles_fill_a_capacity_that_one_patient_hardly_changes(count, row_limit):
    low, random = LIGHT_ROW_LIMIT + 1, np.random.default_rng(0)
    for heights in (
        np.full(count, ROW_LIMIT),
        np.append(np.full(count, low), [ROW_LIMIT] * 32),
        random.integers(low, ROW_LIMIT, count),
    ):
        capacity, tiles, tile_heights = extend_heavy_tiles(heights, row_limit)
        indexes, step_counts = np.transpose(tiles)
        # Only the empty tile may be scanned twice.
        assert [x for x in indexes if x] == list(range(1, len(tile_heights)))
        assert (np.minimum(tile_heights, row_limit)[indexes] <= step_counts).all()
        assert step_counts.max() == row_limit and len(tiles) <= capacity.tile_count + 2
        assert step_counts.sum() == row_limit + int(capacity.step_count)
        for height in (low, 5_000, ROW_LIMIT):
            with_her, *_ = extend_heavy_tiles(np.append(heights, height), row_limit)
            changes = LANE_COUNT * np.subtract(with_her, capacity)
            assert (changes >= 0).all() and (changes <= (min(height, row_limit), 1)).all()


def test_all_thresholds_together_are_passed_no_more_often_than_stated():
    """Release 0.5 states her rows over 1.2 million, for the number of segments alone."""

    def list_outcomes(row_count, key):
        factor = key.derive_factor("segments", row_count)
        segment_count = math.ceil(row_count * factor / SEGMENT_ROW_COUNT)
        manifest = SimpleNamespace(
            segments=[SimpleNamespace(row_count=row_count, sha256="")],
            threshold_seed=key.derive_seed(),
        )
        # All patients are pooled.
        pools = heavy_region.list_pools(row_count - offset, segment_count, key.secret)
        return segment_count, pools, thresholds.is_small_snapshot(manifest)

    keys, her_count = [thresholds.ThresholdKey(b"%d" % x) for x in range(1_500)], 400_000
    shares = []
    for row_count in (600_000, 1_400_000, 6_400_000, 12_800_000, 13_500_000, 19_200_000, 2**25):
        for offset in (0, max(row_count - 2**21, 0)):  # noqa: B007
            changes = (
                list_outcomes(row_count, x) != list_outcomes(row_count + her_count, x) for x in keys
            )
            shares.append(sum(changes) / len(keys))
    assert 0.8 < max(shares) / (her_count / 1_200_000) <= 1


@pytest.mark.parametrize("row_limit", [ROW_LIMIT, 100_000])
@pytest.mark.parametrize("other_counts", [[1], [1, *[400] * 40]], ids=["alone", "in a full tile"])
def test_the_highest_patient_adds_only_her_rows_to_a_load(tmp_path, row_limit, other_counts):
    def count_slots(row_counts):
        snapshot = write_visits(tmp_path, row_counts, schema)
        return len(snapshot.get_tile_set(0, list_tile_layouts(schema)[0]).arrays["visits/age"])

    schema = replace(SCHEMA, patient_row_limit=row_limit)
    slot_count = count_slots([*other_counts, row_limit]) - count_slots(other_counts)
    assert abs(slot_count - row_limit) < LANE_COUNT


def test_every_import_of_a_hospital_has_the_same_thresholds(tmp_path):
    def get_secret(secret, salt):
        return write_visits(tmp_path, [1], threshold_secret=secret, salt=salt).tile_source.secret

    first, second, third = map(get_secret, [b"a", b"a", b"b"], "121")
    assert first == second != third


@pytest.mark.parametrize("row_count", [1, 5, 100, LIGHT_ROW_LIMIT, LIGHT_ROW_LIMIT + 1])
def test_one_patient_changes_only_the_tiles_of_her_class(row_count):
    def list_tiles(count):
        zeros = np.zeros(count)
        members, bounds = arrange_members([row_counts[:count]], zeros, 1, ranks[:count], True)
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
    assert (TILE_VERSION, digest.hexdigest()[:16]) == (3, "2069c0872eb0c597")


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
