"""The byte encoding of a partial's noised integers.

Every value takes eight bytes. A variable-length encoding would be smaller, but the length of a
sealed partial would then tell the hub the magnitude of values that may never be charged for.

After the version byte, with each number a little-endian signed 64-bit integer:

1  the values
2  the values, and the noised number of omitted patients (privacy/omissions.py)
3  the number of draws in one byte, and for each its 16-byte id, its epsilon and the numbers of 2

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
# A partial has several draws only while they hold at most this many values.
_MAX_REFINED_VALUE_COUNT = 500_000
_VERSION_1, _VERSION_2, _VERSION_3 = 1, 2, 3
_VALUE_BYTES = 8
_DRAW_HEADER = struct.Struct("<16sq")


class Draw(NamedTuple):
    """One independently noised copy of a partial's exact values. The run `id` paid for it."""

    id: str
    epsilon: int
    values: list[int]
    omitted_count: int | None


def count_max_draws(value_count: int, dataset_count: int) -> int:
    """Return how many draws each partial of a run may have, so that its result stays readable."""
    max_value_count = min(MAX_RESULT_VALUE_COUNT // dataset_count, _MAX_REFINED_VALUE_COUNT)
    return max(min(max_value_count // value_count, MAX_DRAW_COUNT), 1)


def pack_values(values: Sequence[int], omitted_count: int | None = None) -> bytes:
    """Return the encoding of a run's own draw."""
    if omitted_count is None:
        return struct.pack(f"<B{len(values)}q", _VERSION_1, *values)
    return struct.pack(f"<B{len(values) + 1}q", _VERSION_2, *values, omitted_count)


def pack_draws(draws: Sequence[Draw]) -> bytes:
    """Return the encoding of draws with their ids and epsilons."""
    _check_draws(draws)
    return bytes([_VERSION_3, len(draws)]) + b"".join(
        _DRAW_HEADER.pack(bytes.fromhex(draw.id), draw.epsilon)
        + pack_values(draw.values, draw.omitted_count)[1:]
        for draw in draws
    )


def _check_draws(draws: Sequence[Draw]) -> None:
    # A repeated draw would be weighted as if it were independent, and narrow the intervals.
    if not 1 <= len({draw.id for draw in draws}) == len(draws) <= MAX_DRAW_COUNT:
        raise InvalidRequestError(f"a partial must have 1 to {MAX_DRAW_COUNT} distinct draws")
    for draw in draws:
        validate_epsilon(draw.epsilon, f"the epsilon of draw {draw.id}")
        if len(draw.values) != len(draws[0].values) or draw.omitted_count is None:
            raise InvalidRequestError(f"draw {draw.id} has the wrong number of values")


def has_draw_list(data: bytes) -> bool:
    """Tell whether data comes from pack_draws."""
    return data[:1] == bytes([_VERSION_3])


def unpack_draws(data: bytes, run_id: str = "", run_epsilon: int = 0) -> list[Draw]:
    """Invert pack_draws, or pack_values for the run with run_id and run_epsilon."""
    version, byte_count = data[:1], len(data)
    if byte_count % _VALUE_BYTES == 1 and data[0] in (_VERSION_1, _VERSION_2):
        numbers = _unpack_numbers(data[1:])
        if data[0] == _VERSION_1 or numbers:
            omitted_count = numbers.pop() if data[0] == _VERSION_2 else None
            return [Draw(run_id, run_epsilon, numbers, omitted_count)]
    if has_draw_list(version) and byte_count > 2 and data[1]:
        size, remainder = divmod(byte_count - 2, data[1])
        if size > _DRAW_HEADER.size and not remainder and not size % _VALUE_BYTES:
            draws = [
                _unpack_draw(data[start : start + size]) for start in range(2, byte_count, size)
            ]
            _check_draws(draws)
            return draws
    raise InvalidRequestError(
        f"a partial of {byte_count} bytes is not in value format {_VERSION_1} to {_VERSION_3}"
    )


def _unpack_numbers(data: bytes) -> list[int]:
    return list(struct.unpack(f"<{len(data) // _VALUE_BYTES}q", data))


def _unpack_draw(data: bytes) -> Draw:
    draw_id, epsilon = _DRAW_HEADER.unpack_from(data)
    *values, omitted_count = _unpack_numbers(data[_DRAW_HEADER.size :])
    return Draw(draw_id.hex(), epsilon, values, omitted_count)


def unpack_values(data: bytes) -> list[int]:
    """Return the values of the merged draws in data."""
    return merge_draws(unpack_draws(data)).values


def merge_epsilons(epsilons: Sequence[int]) -> int:
    """Return the epsilon of one Gaussian draw that is as precise as draws with epsilons."""
    return min(math.isqrt(sum([epsilon * epsilon for epsilon in epsilons])), MAX_EPSILON_UNITS)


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
