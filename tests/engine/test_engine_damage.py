"""Damage to any array is found before a node derives tiles from it.

test_random_bytes_in_any_array_cause_no_stray_access has the kernels read damaged tiles.
"""

import random

import pytest

from riverbend.storage.format import SnapshotError
from riverbend.storage.snapshot import open_snapshot
from tests.engine.cases import write_synthetic_rows


def test_damage_to_any_array(tmp_path):
    original = write_synthetic_rows(tmp_path, 6000, 10**6)
    (segment,) = original.segments
    content, source = segment.path.read_bytes(), random.Random(0)
    for array in segment.description.arrays.values():
        damaged = bytearray(content)
        offset = source.randrange(max(array.length * array.bit_width // 8, 1))
        damaged[array.byte_offset + offset] ^= source.randrange(1, 256)
        segment.path.unlink()
        segment.path.write_bytes(damaged)
        with pytest.raises(SnapshotError, match="SHA-256"):
            open_snapshot(original.directory).verify()
