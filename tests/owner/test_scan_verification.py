"""A scan's values depend only on bytes that are verified after it."""

import contextlib
import math
import mmap
import os
import random
from unittest.mock import Mock

import numpy as np
import pytest
from msgspec.structs import replace

from benchmarks.engine import draw_parameters
from riverbend.engine.executor import prepare_statistic
from riverbend.engine.synthetic import generate_batches
from riverbend.model.request_file import load_request_draft
from riverbend.model.schema import load_schema
from riverbend.owner.compute import tasks, worker
from riverbend.owner.compute.scan_verifier import ScanVerifier
from riverbend.query.compiler import compile_statistic
from riverbend.storage.checksums import PAGE_BYTES, PageChecksums, verify_segment_hashes
from riverbend.storage.format import ARRAY_ALIGNMENT, SnapshotError
from riverbend.storage.snapshot import Snapshot, open_snapshot
from riverbend.storage.writer import write_snapshot
from riverbend.system.errors import UnavailableError
from tests.engine.cases import REQUEST_PATHS, ROOT
from tests.examples import OMOP_EXAMPLE_PATHS
from tests.query.harness import compile_sql, make_statistic

PATHS = {
    "visits": [*REQUEST_PATHS, *sorted(ROOT.glob("benchmarks/unseen/**/*.toml"))],
    "omop": OMOP_EXAMPLE_PATHS,
}
PART_COUNT = 3


def open_verifier(directory, schema_name="visits", row_count=5000):
    schema = load_schema(schema_name)
    batches = {
        table.table: generate_batches(schema, row_count, 0, table=table.table)
        for table in schema.list_tables()
    }
    snapshot_id = write_snapshot(batches, schema, directory, segment_row_count=row_count // 2)
    snapshot = open_snapshot(directory / snapshot_id)
    path = directory / "checksums"
    path.write_bytes(verify_segment_hashes(snapshot.directory, snapshot.manifest))
    return ScanVerifier(snapshot.directory, path)


def verify_mean_age(verifier):
    plan = compile_statistic(make_statistic("SELECT avg(age) FROM visits"), load_schema("visits"))
    verifier.verify_scan(plan, 0, 1)


def copy_verified_bytes(verifier, plan, part_index, monkeypatch):
    """Return a snapshot with the bytes that the verifier checks, and random bytes elsewhere."""
    snapshot, generator, mappings = verifier.snapshot, random.Random(part_index), {}
    for segment in snapshot.manifest.segments:
        mappings[segment.file_name] = mmap.mmap(-1, segment.size)
        mappings[segment.file_name][:] = generator.randbytes(segment.size)

    def copy_range(_, segment, mapping, start, end):
        end += -end % ARRAY_ALIGNMENT
        mappings[segment.file_name][start:end] = mapping[start:end]

    with monkeypatch.context() as patch:
        patch.setattr(PageChecksums, "verify_range", copy_range)
        verifier._verify_ranges(verifier._list_cached_ranges())
        verifier.verify_scan(plan, part_index, PART_COUNT)
    return Snapshot(snapshot.directory, snapshot.id, snapshot.manifest, list(mappings.values()))


@pytest.mark.parametrize("schema_name", PATHS)
def test_unverified_bytes_do_not_affect_a_part(schema_name, tmp_path, monkeypatch):
    verifier = open_verifier(tmp_path, schema_name, 30_000)
    for index, path in enumerate(PATHS[schema_name]):
        statistic = load_request_draft(path).statistic
        plan = compile_statistic(statistic, verifier.snapshot.schema)
        plan = replace(plan, duckdb_reason="test") if index % 12 == 11 else plan
        if index % 6 == 2:
            # A row limit changes the parts, also if it leaves out nobody.
            limits = {"row_limits": ((0,),), "max_unchecked_rows": 8}
            plan = replace(
                plan, aggregations=tuple(replace(a, **limits) for a in plan.aggregations)
            )
        prepared = prepare_statistic(plan, verifier.snapshot)
        for part_index in range(PART_COUNT):
            batch = [draw_parameters(statistic, random.Random(n)) for n in range(part_index + 1)]
            expected = prepared.execute_batch(batch, part_index, PART_COUNT)
            copy = copy_verified_bytes(verifier, plan, part_index, monkeypatch)
            values = prepare_statistic(plan, copy).execute_batch(batch, part_index, PART_COUNT)
            np.testing.assert_array_equal(values, expected, f"{path}, part {part_index}")


def test_a_flipped_bit_is_found_in_exactly_the_ranges_that_include_its_page(tmp_path):
    snapshot = open_verifier(tmp_path).snapshot
    checksums = PageChecksums(snapshot.manifest, (tmp_path / "checksums").read_bytes())
    segment = snapshot.segments[1]
    size = segment.description.size
    for offset in (0, PAGE_BYTES - 1, PAGE_BYTES, size - 1):
        content = bytearray(segment.mapping)
        content[offset] ^= 1
        checksums.verify_range(segment.description, content, 0, offset - offset % PAGE_BYTES)
        for start, end in ((0, size), (offset, offset + 1)):
            with pytest.raises(SnapshotError, match="checksum"):
                checksums.verify_range(segment.description, content, start, end)


def test_damage_that_changes_no_file_time_fails_the_scan(tmp_path, monkeypatch):
    verifier = open_verifier(tmp_path)
    monkeypatch.setattr(verifier, "has_changed", lambda: False)
    verify_mean_age(verifier)
    segment = verifier.snapshot.segments[0]
    with segment.path.open("r+b") as file:
        os.pwrite(file.fileno(), bytes(64), segment.description.arrays["age"].byte_offset)
    with pytest.raises(SnapshotError, match="checksum"):
        verify_mean_age(verifier)


def test_damage_that_is_overwritten_before_the_verification_fails_the_scan(tmp_path):
    verifier = open_verifier(tmp_path)
    segment = verifier.snapshot.segments[0]
    change_time = segment.path.stat().st_ctime_ns
    with segment.path.open("r+b") as file:
        while segment.path.stat().st_ctime_ns == change_time:
            os.pwrite(file.fileno(), segment.mapping[:64], 0)
    with pytest.raises(UnavailableError, match="changed during the scan"):
        verify_mean_age(verifier)


def test_damage_that_vanishes_within_a_scan_gives_no_wrong_value(tmp_path):
    verifier = open_verifier(tmp_path)
    plan = compile_statistic(make_statistic("SELECT sum(age) FROM visits"), load_schema("visits"))
    prepared, segment = prepare_statistic(plan, verifier.snapshot), verifier.snapshot.segments[0]
    expected, arrays = prepared.execute({}).tolist(), segment.description.arrays
    start = next(array.byte_offset for name, array in arrays.items() if name.startswith("age"))
    with segment.path.open("r+b") as file, mmap.mmap(file.fileno(), 0) as mapping:
        # Later writes to a dirty page leave the file's times.
        mapping[start : start + 64] = content = mapping[start : start + 64]
        verifier = ScanVerifier(verifier.snapshot.directory, tmp_path / "checksums")
        prepared = prepare_statistic(plan, verifier.snapshot)
        mapping[start : start + 64] = bytes(64)
        values = prepared.execute({}).tolist()
        mapping[start : start + 64] = content
        with contextlib.suppress(SnapshotError, UnavailableError):
            verifier.verify_scan(plan, 0, 1)
            assert values == expected


@pytest.mark.parametrize("faulty_scan_count", [0, 1, 3, math.inf])
def test_scan_is_repeated_if_a_misread_page_is_evicted(faulty_scan_count, tmp_path, monkeypatch):
    verifier = open_verifier(tmp_path)
    plan = compile_statistic(make_statistic("SELECT sum(age) FROM visits"), load_schema("visits"))
    prepared, segment = prepare_statistic(plan, verifier.snapshot), verifier.snapshot.segments[0]
    expected, execute_batch = prepared.execute({}).tolist(), prepared.execute_batch
    start = segment.description.arrays["age"].byte_offset // mmap.PAGESIZE * mmap.PAGESIZE
    content, scanned_values = segment.mapping[start : start + mmap.PAGESIZE], []

    def execute_with_faulty_read(*arguments):
        is_faulty = len(scanned_values) < faulty_scan_count
        if is_faulty:
            # This evicts the page, which then reads as zeros.
            mapping.madvise(mmap.MADV_REMOVE, start, len(content))
        try:
            scanned_values.extend(execute_batch(*arguments))
        finally:
            os.pwrite(file.fileno(), content, start)
        return scanned_values[-1:]

    # A disk's fault changes no file time.
    monkeypatch.setattr(verifier, "has_changed", lambda: False)
    monkeypatch.setattr(prepared, "execute_batch", execute_with_faulty_read)
    # The real function would replace the timer of pytest-timeout.
    monkeypatch.setattr(
        worker,
        "_scan_rows",
        lambda _, task, batch: prepared.execute_batch(batch) if task.max_cpu_seconds > 0 else [],
    )
    task = tasks.ComputePartials("hospital/visits", verifier.snapshot.id, [], b"")
    with segment.path.open("r+b") as file, mmap.mmap(file.fileno(), 0) as mapping:
        values = worker._scan_verified_rows(Mock(plan=plan), task, [{}], verifier)
    assert (scanned_values[0].tolist() != expected) == bool(faulty_scan_count)
    if faulty_scan_count == math.inf:
        assert values == []
    else:
        assert [item.tolist() for item in values] == [expected]
        assert len(scanned_values) == faulty_scan_count + 1


def test_page_that_was_evicted_before_a_scan_causes_no_repetition(tmp_path):
    verifier = open_verifier(tmp_path)
    plan = compile_statistic(make_statistic("SELECT avg(age) FROM visits"), load_schema("visits"))
    for loads_pages in (False, True):
        for view in verifier._sentinels.values():
            view.obj.madvise(mmap.MADV_DONTNEED)
        if loads_pages:
            verifier.load_pages(plan, 0, 1)
        assert verifier.verify_scan(plan, 0, 1) == loads_pages


def test_verified_partitions_follow_from_the_run_and_not_from_earlier_ones(tmp_path, monkeypatch):
    verifier = open_verifier(tmp_path)
    plan = compile_sql(
        """SELECT count(*) FROM visits WHERE diagnosis_code = $code AND age > $age
        AND patient_id IN (SELECT patient_id FROM visits WHERE diagnosis_code = 'J18.9')""",
        parameters={
            "code": {"type": "text", "values": ["I10", "E11.9"]},
            "age": {"type": "int", "min": 0, "max": 200},
        },
    )
    monkeypatch.setattr(verifier, "_list_scanned_ranges", list_ranges := Mock(return_value=[]))

    def list_partitions(prepared, code, age):
        prepared.execute({"code": code, "age": age})
        verifier.verify_scan(plan, 0, 1)
        return list_ranges.call_args.args[1]

    expected = list_partitions(prepare_statistic(plan, verifier.snapshot), "E11.9", 0)
    prepared = prepare_statistic(plan, verifier.snapshot)
    assert list_partitions(prepared, "I10", 0) != expected
    assert len(expected[0]) == 2
    assert [list_partitions(prepared, "E11.9", age) for age in (0, 109)] == [expected] * 2
    prepared.execute_kernels([{"code": "E11.9", "age": 0}], range(0))
    verifier.verify_scan(plan, 0, 1)
    assert list_ranges.call_args.args[1] == expected
