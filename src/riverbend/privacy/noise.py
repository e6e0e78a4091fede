"""The noise of a partial. It repeats for a run on unchanged rows, and is unpredictable outside."""

import hashlib
import operator
from collections.abc import Sequence
from typing import NamedTuple

import numpy as np
from cryptography.hazmat.primitives.hashes import SHA256
from cryptography.hazmat.primitives.kdf.hkdf import HKDF
from numpy.typing import NDArray

from riverbend.model.release import ReleaseSpec
from riverbend.privacy.sampler import KEY_BYTES, SAMPLERS
from riverbend.privacy.sensitivity import compute_noise_scales
from riverbend.protocol.envelope import SALT_BYTES

_INT64_MIN, _INT64_MAX = -(2**63), 2**63 - 1


class PartialRandomness(NamedTuple):
    """The key of one partial's noise, and the salt of its commitment."""

    noise_key: bytes
    salt: bytes


def derive_randomness(
    noise_secret: bytes,
    row_digest: bytes,
    engine_version: bytes,
    run_payload: bytes,
    mechanism: str,
    epsilon: int,
) -> PartialRandomness:
    """Return a partial's randomness, from a secret and everything that fixes its exact values.

    The same noise on two different exact values would reveal their difference. So run_payload,
    the unsigned RunDocument, covers the code, the parameters and epsilon; row_digest covers the
    data; and engine_version covers the software, with this sampler.

    One key stream at two scales would reveal the exact value. So the key also covers the mechanism
    and the epsilon of this draw, which fix its rho: a restore can change what a refinement draws.
    """
    if len(noise_secret) != KEY_BYTES:
        raise ValueError(f"noise_secret has {len(noise_secret)} bytes, expected {KEY_BYTES}")
    inputs = (row_digest, engine_version, run_payload, f"{mechanism} {epsilon}".encode())
    key_material = noise_secret + b"".join(hashlib.sha256(item).digest() for item in inputs)
    output = HKDF(SHA256(), KEY_BYTES + SALT_BYTES, None, b"riverbend/2/noise").derive(key_material)
    return PartialRandomness(output[:KEY_BYTES], output[KEY_BYTES:])


def add_noise(
    release: ReleaseSpec,
    exact_values: Sequence[int] | NDArray[np.int64],
    epsilon: int,
    noise_key: bytes,
    extra_scales: Sequence[float] = (),
) -> list[int]:
    """Return a noised copy of exact_values, saturated to 64 bits. epsilon is in 1e-9.

    The values of release are followed by one for each of extra_scales.
    """
    scales = [scale for scales in compute_noise_scales(release, epsilon) for scale in scales]
    counts = [
        table.cell_count * component.bin_count
        for table in release.tables
        for component in table.components
    ]
    # Each unit is a power of 2, so its product with a scale is exact.
    units = [component.exact_unit for table in release.tables for component in table.components]
    ones = [1] * len(extra_scales)
    scales, counts, units = [*scales, *extra_scales], counts + ones, units + ones
    values = np.asarray(exact_values, np.int64)
    if values.shape != (sum(counts),):
        raise ValueError(f"expected {sum(counts)} exact values, got shape {values.shape}")
    noise = SAMPLERS[release.mechanism](noise_key, list(map(operator.mul, scales, units)), counts)
    lower, upper = _INT64_MIN - np.minimum(noise, 0), _INT64_MAX - np.maximum(noise, 0)
    saturated = np.where(noise < 0, np.maximum(values, lower), np.minimum(values, upper))
    sums = (saturated + noise).astype(np.int64, copy=False)
    if max(units) > 1:
        divisors = np.repeat(units, counts)
        quotients, remainders = np.divmod(sums, divisors)
        sums = quotients + (2 * remainders + quotients % 2 > divisors)
    noised_values: list[int] = sums.tolist()
    return noised_values
