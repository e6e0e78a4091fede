"""Noises the number of patients whom engine errors have left out of a partial.

Such a patient adds to no aggregate and to no cut-off count but `join`. So the number of them is
noised at no further charge, with a share that she leaves unused: the epsilon of the first aggregate
component, or the rho of all. Every other patient leaves the number unchanged.
"""

import hashlib

from riverbend.model.release import ReleaseSpec
from riverbend.privacy.sampler import SAMPLERS
from riverbend.privacy.sensitivity import compute_omission_scale


def noise_omitted_count(
    release: ReleaseSpec, omitted_count: int, epsilon: int, noise_key: bytes
) -> int:
    """Return omitted_count plus its noise. epsilon is in units of 1e-9."""
    key = hashlib.sha256(noise_key + b"omissions").digest()
    scale = compute_omission_scale(release, epsilon)
    [noise] = SAMPLERS[release.mechanism](key, [scale], [1]).tolist()
    return omitted_count + int(noise)
