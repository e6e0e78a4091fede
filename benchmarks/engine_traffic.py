"""Counts the cache lines of a snapshot that one execution reads, by observing the kernel calls."""

from collections.abc import Callable
from contextlib import ExitStack
from typing import Any
from unittest import mock

import numpy as np
from numpy.typing import NDArray

from riverbend.engine import _kernels as kernels
from riverbend.engine.executor import PreparedStatistic
from riverbend.engine.scalars.binder import Parameters
from riverbend.engine.vectors import to_numpy
from riverbend.storage.snapshot import Snapshot

LINE_BYTES = 64


def count_snapshot_bytes(
    snapshot: Snapshot, prepared: PreparedStatistic, parameters: Parameters
) -> int:
    """Return the bytes of the distinct cache lines that hold a stored value which a kernel uses."""
    files = [np.frombuffer(segment.mapping, np.uint8) for segment in snapshot.segments]
    lines = {file.ctypes.data: np.zeros(len(file) // LINE_BYTES + 1, np.bool_) for file in files}

    def observe(name: str, function: Callable[..., Any], *arguments: Any) -> Any:
        for position, vector in enumerate(arguments):
            address = (
                np.frombuffer(memoryview(vector), np.uint8).ctypes.data
                if isinstance(vector, kernels.Vector)
                else 0
            )
            for start, is_read in lines.items():
                if 0 <= address - start < len(is_read) * LINE_BYTES:
                    bit_offsets = _list_used_elements(name, position, arguments) * vector.bit_width
                    is_read[(address - start + bit_offsets // 8) // LINE_BYTES] = True
        return function(*arguments)

    with ExitStack() as stack:
        for name, function in list(vars(kernels).items()):
            if callable(function) and not isinstance(function, type):
                stack.enter_context(
                    mock.patch.object(
                        kernels, name, lambda *items, n=name, f=function: observe(n, f, *items)
                    )
                )
        prepared.execute(parameters)
    return LINE_BYTES * sum(int(is_read.sum()) for is_read in lines.values())


def _list_used_elements(name: str, position: int, arguments: tuple[Any, ...]) -> NDArray[np.int64]:
    """Return the indexes of the used elements of one argument, at least one per cache line."""
    vector = arguments[position]
    step = LINE_BYTES * 8 // vector.bit_width
    if name == "slice_vector":
        _, start, length, _ = arguments
        is_view = start >= 0 and start + length <= vector.length
        if vector.bit_width == 1:
            is_view &= start % 64 == 0 and (length % 64 == 0 or start + length == vector.length)
        return np.arange(max(start, 0), 0 if is_view else min(start + length, vector.length), step)
    if name in ("compress_vector", "match_range") and isinstance(arguments[-1], kernels.Vector):
        return np.flatnonzero(to_numpy(arguments[-1]))
    if name == "accumulate_cells" and vector.bit_width > 1 and arguments[1]:
        return np.flatnonzero(to_numpy(arguments[1]))
    if name == "bound_patients" and position == 1:
        return np.arange(0, vector.length, 1024)
    if name == "copy_ranges" and position == 0:
        lows, highs = (to_numpy(item).astype(np.int64) for item in arguments[1:])
        lengths = np.maximum(highs - lows, 0)
        return np.repeat(lows - np.cumsum(lengths) + lengths, lengths) + np.arange(lengths.sum())
    if name == "match_tree":
        return _list_tree_words(*arguments[:8]) if position == 0 else np.zeros(0, np.int64)
    if name == "search_ranges" and position == 0:
        return to_numpy(arguments[2]).astype(np.int64)
    if name in ("gather_values", "rank_bits") and position < len(arguments) - 1:
        indexes = to_numpy(arguments[-1]).astype(np.int64)
        return indexes // 64 if position == 1 else indexes
    return np.arange(0, vector.length, step)


def _list_tree_words(*arguments: Any) -> NDArray[np.int64]:
    """Return the words that match_tree reads, if the block's rows are typical of the segment."""
    _, _, node_vector, leaves, first_row, length, low, high = arguments
    nodes = to_numpy(node_vector).reshape(-1, 3).astype(np.int64)
    row_count, visited = 64 * nodes[min(1, len(nodes) - 1), 1], set()
    for edge in np.searchsorted(to_numpy(leaves), [low, high + 1]):
        index, first, end = 0, 0, leaves.length
        while first < edge < end:
            visited.add(index)
            split = nodes[index, 0]
            index += 1 if edge < split else split - first
            first, end = (first, split) if edge < split else (split, end)
    words = [np.zeros(0, np.int64)]
    for index in visited:
        first, size = nodes[index, 1], nodes[index + 1, 1] - nodes[index, 1]
        start, end = (size * row // row_count for row in (first_row, first_row + length))
        words.append(np.arange(first + start, first + end))
    return np.concatenate(words)
