"""Decides whether a partial says that engine errors have left out many patients.

Such a patient adds to no aggregate and to no cut-off count but `join`. So the number of them is
noised with the epsilon of one aggregate component, which she leaves unused, at no further charge.
"""

import hashlib
import math

from riverbend.model.release import ReleaseSpec
from riverbend.privacy.sampler import sample_laplace
from riverbend.privacy.sensitivity import compute_noise_scales, compute_sensitivity

# The probability that noise alone flags a partial.
_FALSE_DETECTION_RATE = 1e-8
# The rounding of a floating-point quotient must not narrow the noise.
_SCALE_MARGIN = 1 + 1e-9


def detect_omissions(
    release: ReleaseSpec, omitted_count: int, epsilon: int, noise_key: bytes
) -> bool:
    """Tell whether noise cannot explain the noised omitted_count. epsilon is in units of 1e-9."""
    sensitivity = compute_sensitivity(release.tables[0].components[0])
    scale = compute_noise_scales(release, epsilon)[0][0] / sensitivity * _SCALE_MARGIN
    key = hashlib.sha256(noise_key + b"omissions").digest()
    [noise] = sample_laplace(key, [scale], [1]).tolist()
    return bool(omitted_count + noise > -scale * math.log(_FALSE_DETECTION_RATE))
