"""Exact discrete Laplace noise from OpenDP. There is no seed and no way to disable it.

OpenDP draws samples at one very large scale T, ahead of need. Each is later reduced to the scale
that a run asks for, exactly and in integers (Canonne, Kamath and Steinke 2020, algorithm 2):

- For a nonzero sample X, the sign is fair and G = |X| - 1 is geometric with ratio exp(-1 / T).
- For an integer s, G // s is then geometric with ratio exp(-s / T).
- With that sign, and rejecting a negative zero, it is discrete Laplace with scale T / s.

s is rounded down, so the scale is never below the requested one. Each sample is used once.
"""

import array
import functools
import os
from collections.abc import Sequence
from typing import Any

import numpy as np
from numpy.typing import NDArray
from opendp.domains import atom_domain, vector_domain
from opendp.measurements import make_laplace
from opendp.metrics import l1_distance
from opendp.mod import enable_features

from riverbend.model.release import ReleaseSpec
from riverbend.privacy.sensitivity import compute_noise_scales

# OpenDP has not finished its review of make_laplace, and so requires this flag.
enable_features("contrib")

# OpenDP saturates at 64 bits, which at this scale has probability exp(-512).
_RESERVE_SCALE = 2**54
# Up to this scale, rounding s adds at most one part in 2**16. Larger ones call OpenDP directly.
_MAX_REDUCED_SCALE = 2.0**38
# One call into OpenDP costs as much as about ten samples.
_BATCH_SIZE = 64
_INT64_MIN, _INT64_MAX = -(2**63), 2**63 - 1

# pop gives each sample to one thread only, and a forked child must not reuse its parent's.
_reserve = array.array("q")
os.register_at_fork(after_in_child=lambda: _reserve.__delitem__(slice(None)))


@functools.lru_cache(maxsize=64)
def _build_measurement(scale: float) -> Any:
    return make_laplace(vector_domain(atom_domain(T="i64")), l1_distance(T="i64"), scale)


def _draw_samples(sample_count: int) -> None:
    samples = _build_measurement(float(_RESERVE_SCALE))(np.zeros(sample_count, np.int64))
    _reserve.fromlist(list(filter(None, samples)))


def load_sampler() -> None:
    """Complete OpenDP's lazy set-up, so that forks share it. No sample is drawn."""
    _draw_samples(0)


def refill_reserve(target_count: int) -> bool:
    """Draw one batch if fewer than target_count samples are in reserve, and tell if it did."""
    if len(_reserve) >= target_count:
        return False
    _draw_samples(_BATCH_SIZE)
    return True


def _perturb_values(values: NDArray[np.int64], scale: float) -> list[int]:
    """Return each value plus an independent sample, saturated to 64 bits."""
    if scale > _MAX_REDUCED_SCALE:
        return list(_build_measurement(scale)(values))
    numerator, denominator = scale.as_integer_ratio()
    divisor = _RESERVE_SCALE * denominator // numerator
    noised_values: list[int] = []
    for value in values.tolist():
        while True:
            try:
                sample = _reserve.pop()
            except IndexError:
                _draw_samples(max(_BATCH_SIZE, len(values) - len(noised_values)))
                continue
            magnitude = (abs(sample) - 1) // divisor
            if sample > 0 or magnitude:
                break
        noised_values.append(value + magnitude if sample > 0 else value - magnitude)
    if min(noised_values) < _INT64_MIN or max(noised_values) > _INT64_MAX:
        return [max(_INT64_MIN, min(value, _INT64_MAX)) for value in noised_values]
    return noised_values


def add_noise(
    release: ReleaseSpec, exact_values: Sequence[int] | NDArray[np.int64], epsilon: int
) -> list[int]:
    """Return an epsilon-DP copy of a partial's exact values. epsilon is in units of 1e-9."""
    values = np.ascontiguousarray(exact_values, np.int64)
    if values.shape != (release.value_count,):
        raise ValueError(f"expected {release.value_count} exact values, got shape {values.shape}")
    noised_values: list[int] = []
    for table, scales in zip(release.tables, compute_noise_scales(release, epsilon), strict=True):
        cell_count = table.cell_count
        for component, scale in zip(table.components, scales, strict=True):
            start = len(noised_values)
            end = start + cell_count * component.bin_count
            noised_values += _perturb_values(values[start:end], scale)
    return noised_values
