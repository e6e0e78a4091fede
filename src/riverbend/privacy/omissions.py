"""Noises the number of patients whom engine errors have left out of a partial.

Such a patient adds to no aggregate and to no cut-off count but `join`. So the number of them is
noised at no further charge, with a share that she leaves unused: the epsilon of the first aggregate
component, or the rho of all. Every other patient leaves the number unchanged.
"""

from collections.abc import Sequence

import numpy as np
from numpy.typing import NDArray

from riverbend.model.release import ReleaseSpec
from riverbend.privacy.noise import add_noise
from riverbend.privacy.sensitivity import compute_omission_scale


def noise_partial(
    release: ReleaseSpec,
    exact_values: Sequence[int] | NDArray[np.int64],
    epsilon: int,
    noise_key: bytes,
) -> tuple[list[int], int]:
    """Return the noised values and omitted count. That count is the last of exact_values."""
    scales = [compute_omission_scale(release, epsilon)]
    values = add_noise(release, exact_values, epsilon, noise_key, scales)
    omitted_count = values.pop()
    return values, omitted_count
