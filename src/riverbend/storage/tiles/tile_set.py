"""The arrays of one segment in one tile layout, as compiled scans read them.

A tile has LANE_COUNT lanes, each with one patient or none. For each table it has as many steps as
its patients have rows at most, and step j holds row j of each of them, in `_ordinal` order. A
patient has the same tile and lane in all tables, and a tile may have no steps in a table. A slot
is one lane of one step. Codes are as in format.py.

    seeds           16 bits, per lane of each tile: the patient's seed, or 0
    partitions      32 bits: each partition's first light tile, each one's first heavy tile, the end
    heights         32 bits, per lane of each heavy tile: the patient's most rows in a table, or 0
    TABLE/offsets   32 bits, per tile and one more: the tile's first step
    TABLE/#heavy    32 bits, two per heavy step: its first slot, and the bits of its rows' lanes
    TABLE/#present  bitmap, per slot: set if the slot has a row. Those are a lane's first steps.
    TABLE/NAME      get_bit_width(value_count) bits, per slot: the code, if plane_count is 0
    TABLE/NAME#B    bitmap, per slot: bit B of the codes of any other column

A bitmap has 32-bit words, whose lowest bit comes first. A slot without a row has the code 0.
Every column is dense, and the month column is left out. Each array starts at a multiple of
ARRAY_ALIGNMENT bytes, and is followed by at least FILE_PADDING readable bytes.

A patient is heavy in a partition if she has over LIGHT_ROW_LIMIT rows of a table there. A light
step's slots have the indexes step * LANE_COUNT + lane. The heavy tiles follow all light ones, and
their steps lack the slots after their last row. Only a segment that hosts a pool has heavy tiles,
of which each partition's first is empty; see heavy_region.py.
"""

from collections.abc import Callable, Hashable
from dataclasses import dataclass, field
from typing import Any, NamedTuple

import msgspec
import numpy as np
from numpy.typing import NDArray

from riverbend.storage.format import ARRAY_ALIGNMENT, FILE_PADDING, StoredColumn

LANE_COUNT = 32
LIGHT_ROW_LIMIT = 384
SEEDS_NAME, PARTITIONS_NAME, HEIGHTS_NAME = "seeds", "partitions", "heights"
# A chunk starts with the name, type and length of each array, in JSON that spaces fill up.
_HEADER_BYTES = 4096

Arrays = dict[str, NDArray[Any]]


def get_offsets_name(table: str) -> str:
    """Return the name of the array with each tile's first step in table."""
    return f"{table}/offsets"


def get_presence_name(table: str) -> str:
    """Return the name of the bitmap of the slots that have a row of table."""
    # No column's name can start with the number sign.
    return f"{table}/#present"


def get_heavy_steps_name(table: str) -> str:
    """Return the name of the array that locates each heavy step of table."""
    return f"{table}/#heavy"


def list_column_array_names(table: str, column: StoredColumn) -> list[str]:
    """Return the name of the array of a column's codes, or of its planes from the lowest bit."""
    name = f"{table}/{column.name}"
    return [f"{name}#{bit}" for bit in range(column.plane_count)] or [name]


class TileRanges(NamedTuple):
    """The tiles of one partition. Their numbers are private."""

    light: range
    heavy: range


@dataclass(frozen=True)
class TileSet:
    """In a worker, arrays has only those of the chunks that its node has sent."""

    arrays: Arrays = field(default_factory=dict)
    # For readers' values that hold addresses of arrays. It is emptied when an array is removed.
    address_cache: dict[Hashable, Any] = field(default_factory=dict)

    def attach_arrays(self, arrays: Arrays) -> Callable[[], None]:
        """Add arrays, and return the function that removes them."""

        def detach_arrays() -> None:
            self.address_cache.clear()
            for name in arrays:
                del self.arrays[name]

        self.address_cache.clear()
        self.arrays.update(arrays)
        return detach_arrays

    def locate_partition(self, partition: int = 0) -> TileRanges:
        """Return the tiles of partition. The base layout has only partition 0."""
        bounds = self.arrays[PARTITIONS_NAME]
        firsts = partition, len(bounds) // 2 + partition
        return TileRanges(*(range(*bounds[first : first + 2].tolist()) for first in firsts))

    def get_heavy_heights(self, partition: int = 0) -> NDArray[Any]:
        """Return the heights in partition, by heavy tile and lane."""
        tiles, first_tile = (self.locate_partition(item).heavy for item in (partition, 0))
        heights = self.arrays[HEIGHTS_NAME].reshape(-1, LANE_COUNT)
        return heights[tiles.start - first_tile.start :][: len(tiles)]


def encode_arrays(arrays: Arrays) -> list[bytes | memoryview]:
    """Return the pieces of a chunk with arrays, which are those of one group."""
    header = [(name, array.dtype.str, len(array)) for name, array in arrays.items()]
    pieces: list[bytes | memoryview] = [msgspec.json.encode(header).ljust(_HEADER_BYTES)]
    for array in arrays.values():
        pieces += array.view(np.uint8).data, bytes(-array.nbytes % ARRAY_ALIGNMENT)
    return [*pieces, bytes(FILE_PADDING)]


def decode_arrays(chunk: memoryview) -> Arrays:
    """Return views of the arrays of a chunk."""
    arrays, offset = {}, _HEADER_BYTES
    header = msgspec.json.decode(chunk[:offset], type=list[tuple[str, str, int]])
    for name, dtype, length in header:
        array = arrays[name] = np.frombuffer(chunk, dtype, length, offset)
        offset += array.nbytes + -array.nbytes % ARRAY_ALIGNMENT
    return arrays
