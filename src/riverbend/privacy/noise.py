"""Exact discrete Laplace noise from OpenDP. There is no seed and no way to disable it."""

import functools
import os
from collections import deque
from collections.abc import Sequence

import numpy as np
from numpy.typing import NDArray
from opendp.domains import atom_domain, vector_domain
from opendp.measurements import make_laplace
from opendp.metrics import l1_distance
from opendp.mod import enable_features

from riverbend.privacy.sensitivity import compute_noise_scales
from riverbend.protocol.release import ReleaseSpec

# OpenDP has not finished its review of make_laplace, and so requires this flag.
enable_features("contrib")

# One call into OpenDP costs as much as about ten samples, so short vectors take their noise from a
# buffer that is filled in batches. See journal/noise.md.
_BATCH_SIZE = 32
# Buffered noise is drawn on zeros, where OpenDP saturates it to 64 bits before it is added to the
# exact value. Up to this scale, saturation has probability exp(-8192).
_MAX_BUFFERED_SCALE = 2.0**50
_INT64_MIN, _INT64_MAX = -(2**63), 2**63 - 1


class _Sampler:
    """Discrete Laplace noise of one scale. Thread-safe: deque.popleft gives each sample once."""

    def __init__(self, scale: float) -> None:
        self._measurement = make_laplace(
            vector_domain(atom_domain(T="i64")), l1_distance(T="i64"), scale
        )
        self._is_buffered = scale <= _MAX_BUFFERED_SCALE
        self._samples: deque[int] = deque()

    def perturb_values(self, values: NDArray[np.int64]) -> list[int]:
        """Return each value plus an independent sample, saturated to 64 bits."""
        if len(values) >= _BATCH_SIZE or not self._is_buffered:
            return list(self._measurement(values))
        return [
            max(_INT64_MIN, min(value + self._take_sample(), _INT64_MAX))
            for value in values.tolist()
        ]

    def _take_sample(self) -> int:
        while True:
            try:
                return self._samples.popleft()
            except IndexError:
                self._samples.extend(self._measurement(np.zeros(_BATCH_SIZE, np.int64)))


_get_sampler = functools.lru_cache(maxsize=1024)(_Sampler)
# A forked child must not reuse its parent's buffered samples.
os.register_at_fork(after_in_child=_get_sampler.cache_clear)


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
            noised_values += _get_sampler(scale).perturb_values(values[start:end])
    return noised_values
