"""A damaged snapshot gives an error, and cannot crash a process that executes it unverified."""

import collections
import random

import pytest

from riverbend.engine.executor import prepare_statistic
from riverbend.storage.format import SnapshotError
from riverbend.storage.snapshot import open_snapshot
from tests.engine.cases import REQUEST_PATHS, load_case, write_synthetic_rows


@pytest.fixture(scope="module")
def cases():
    return [load_case(path) for path in REQUEST_PATHS if "respiratory" not in path.stem]


@pytest.mark.usefixtures("instruction_set")
def test_damage_to_any_array(cases, tmp_path):
    original = write_synthetic_rows(tmp_path, 6000, 10**6)
    (segment,) = original.segments
    content, source, outcomes = segment.path.read_bytes(), random.Random(0), collections.Counter()
    for name, array in [("", None), *segment.description.arrays.items()]:
        if (array and not array.length) or ("patients#" in name and source.random() < 0.9):
            continue
        damaged = bytearray(content)
        for _ in range(source.choice([1, 200]) if array else 0):
            damaged[array.byte_offset + source.randrange(array.length * array.bit_width // 8)] ^= (
                source.randrange(1, 256)
            )
        segment.path.unlink()
        segment.path.write_bytes(damaged)
        snapshot = open_snapshot(original.directory)
        if array:
            with pytest.raises(SnapshotError, match="SHA-256"):
                snapshot.verify()
        for plan, parameters in source.sample(cases, 20) if array else cases:
            try:
                prepare_statistic(plan, snapshot).execute(parameters)
                outcomes["result"] += 1
            except (SnapshotError, ValueError, IndexError):
                assert array, "the undamaged snapshot failed"
                outcomes["error"] += 1
    assert outcomes["result"] and outcomes["error"]
