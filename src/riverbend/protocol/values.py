"""The byte encoding of a partial's noised integers.

Every value takes eight bytes. A variable-length encoding would be smaller, but the length of a
sealed partial would then tell the hub the magnitude of values that may never be charged for.

After the version byte, with each number a little-endian signed 64-bit integer:

1  the values
2  the values, and the noised number of omitted patients (privacy/omissions.py)
3  the number of draws in one byte, and for each its 16-byte id, its epsilon and the numbers of 2
4  as 3, with the number of merged draws in a second byte. Those come first, and all but the first
   omit the numbers that they share.

Versions 1 and 2 hold one draw, with the id and the epsilon of their run.
"""

import math
import operator
import struct
from collections.abc import Sequence
from typing import NamedTuple

from riverbend.model.epsilon import MAX_EPSILON_UNITS, validate_epsilon
from riverbend.system.errors import InvalidRequestError

# A result is one message, with 8 bytes for each value of each draw.
MAX_RESULT_VALUE_COUNT = 16_000_000
MAX_DRAW_COUNT = 8
# The partial of a larger table has the mean of its reused draws in place of their values.
MAX_UNMERGED_VALUE_COUNT = 62_500
_VERSION_1, _VERSION_2, _VERSION_3, _VERSION_4 = 1, 2, 3, 4
VALUE_BYTES = 8
_DRAW_HEADER = struct.Struct("<16sq")


class Draw(NamedTuple):
    """One independently noised copy of a partial's exact values. The run `id` paid for it."""

    id: str
    epsilon: int
    values: list[int]
    omitted_count: int | None
    # True if values and omitted_count are the mean of all merged draws of the partial.
    is_merged: bool = False


def count_max_draws(value_count: int, dataset_count: int) -> int:
    """Return how many draws each partial of a run may have, so that its result stays readable."""
    list_count = MAX_RESULT_VALUE_COUNT // dataset_count // value_count
    if value_count > MAX_UNMERGED_VALUE_COUNT and list_count >= 2:
        return MAX_DRAW_COUNT
    return max(min(list_count, MAX_DRAW_COUNT), 1)


def pack_values(values: Sequence[int], omitted_count: int | None = None) -> bytes:
    """Return the encoding of a run's own draw."""
    if omitted_count is None:
        return struct.pack(f"<B{len(values)}q", _VERSION_1, *values)
    return struct.pack(f"<B{len(values) + 1}q", _VERSION_2, *values, omitted_count)


def pack_draws(draws: Sequence[Draw]) -> bytes:
    """Return the encoding of draws with their ids and epsilons."""
    _check_draws(draws)
    merged_count = sum(draw.is_merged for draw in draws)
    header = [_VERSION_4, len(draws), merged_count] if merged_count else [_VERSION_3, len(draws)]
    items = [bytes(header)]
    for index, draw in enumerate(draws):
        items.append(_DRAW_HEADER.pack(bytes.fromhex(draw.id), draw.epsilon))
        if not (index and draw.is_merged):
            items.append(pack_values(draw.values, draw.omitted_count)[1:])
    return b"".join(items)


def _check_draws(draws: Sequence[Draw]) -> None:
    # A repeated draw would be weighted as if it were independent, and narrow the intervals.
    if not 1 <= len({draw.id for draw in draws}) == len(draws) <= MAX_DRAW_COUNT:
        raise InvalidRequestError(f"a partial must have 1 to {MAX_DRAW_COUNT} distinct draws")
    for draw in draws:
        validate_epsilon(draw.epsilon, f"the epsilon of draw {draw.id}")
        if len(draw.values) != len(draws[0].values) or draw.omitted_count is None:
            raise InvalidRequestError(f"draw {draw.id} has the wrong number of values")
    # The numbers and the flag of the first draw.
    expected = [draws[0][2:]] * sum(draw.is_merged for draw in draws)
    if [draw[2:] for draw in draws[: len(expected)]] != expected:
        raise InvalidRequestError("merged draws must come first, and have equal values")


def has_draw_list(data: bytes) -> bool:
    """Tell whether data comes from pack_draws."""
    return data[:1] in (bytes([_VERSION_3]), bytes([_VERSION_4]))


def unpack_draws(data: bytes, run_id: str = "", run_epsilon: int = 0) -> list[Draw]:
    """Invert pack_draws, or pack_values for the run with run_id and run_epsilon."""
    version, byte_count = data[:1], len(data)
    if byte_count % VALUE_BYTES == 1 and data[0] in (_VERSION_1, _VERSION_2):
        numbers = _unpack_numbers(data[1:])
        if data[0] == _VERSION_1 or numbers:
            omitted_count = numbers.pop() if data[0] == _VERSION_2 else None
            return [Draw(run_id, run_epsilon, numbers, omitted_count)]
    if has_draw_list(version) and byte_count > 2 and (draws := _unpack_draw_list(data)):
        _check_draws(draws)
        return draws
    raise InvalidRequestError(
        f"a partial of {byte_count} bytes is not in value format {_VERSION_1} to {_VERSION_4}"
    )


def _unpack_numbers(data: bytes) -> list[int]:
    return list(struct.unpack(f"<{len(data) // VALUE_BYTES}q", data))


def _unpack_draw_list(data: bytes) -> list[Draw]:
    """Return no draws if data is malformed."""
    has_merged_draws = data[0] == _VERSION_4
    draw_count, merged_count, offset = data[1], data[2] * has_merged_draws, 2 + has_merged_draws
    if not draw_count or (has_merged_draws and not 1 <= merged_count <= draw_count):
        return []
    list_count = draw_count - max(merged_count - 1, 0)
    size, remainder = divmod(len(data) - offset - draw_count * _DRAW_HEADER.size, list_count)
    if size <= 0 or remainder or size % VALUE_BYTES:
        return []
    draws = []
    for index in range(draw_count):
        draw_id, epsilon = _DRAW_HEADER.unpack_from(data, offset)
        offset += _DRAW_HEADER.size
        if not 0 < index < merged_count:
            *values, omitted_count = _unpack_numbers(data[offset : offset + size])
            offset += size
        draws.append(Draw(draw_id.hex(), epsilon, values, omitted_count, index < merged_count))
    return draws


def unpack_values(data: bytes) -> list[int]:
    """Return the values of the merged draws in data."""
    return merge_draws(unpack_draws(data)).values


def merge_epsilons(epsilons: Sequence[int]) -> int:
    """Return the epsilon of one Gaussian draw that is as precise as draws with epsilons."""
    return min(math.isqrt(sum([epsilon * epsilon for epsilon in epsilons])), MAX_EPSILON_UNITS)


def share_mean(draws: Sequence[Draw]) -> list[Draw]:
    """Return draws, each with the numbers of their mean. They merge with others as draws do."""
    _, _, values, omitted_count, _ = merge_draws(draws)
    return [Draw(draw.id, draw.epsilon, values, omitted_count, is_merged=True) for draw in draws]


def merge_draws(draws: Sequence[Draw]) -> Draw:
    """Return the mean of Gaussian draws, weighted by rho, as one draw at the sum of their rho.

    It has the id of the last one. Ties round to even, so the mean is unbiased.
    """
    if len(draws) == 1:
        return draws[0]
    weights = [draw.epsilon**2 for draw in draws]
    total, means = sum(weights), []
    for numbers in zip(*([*draw.values, draw.omitted_count] for draw in draws), strict=True):
        quotient, remainder = divmod(sum(map(operator.mul, weights, numbers)), total)
        means.append(quotient + (2 * remainder + quotient % 2 > total))
    epsilon = merge_epsilons([draw.epsilon for draw in draws])
    return Draw(draws[-1].id, epsilon, means[:-1], means[-1])
