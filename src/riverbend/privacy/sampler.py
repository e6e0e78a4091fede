"""An exact discrete Laplace sampler in integers, on a ChaCha20 key stream.

It follows algorithms 1 and 2 of Canonne, Kamath and Steinke (2020), for many samples at once:

- G = U + T * V is geometric with ratio exp(-1 / T), if U is uniform below T and kept with
  probability exp(-U / T), and V counts the successes of Bernoulli(exp(-1)) before a failure.
- For an integer s, G // s is geometric with ratio exp(-s / T).
- The difference of two such variables is discrete Laplace with scale T / s.

s is rounded down, so the scale is at least the requested one, and at most 0.1% larger.
"""

from collections.abc import Sequence
from typing import Any

import numpy as np
from cryptography.hazmat.primitives.ciphers import Cipher, algorithms
from numpy.typing import NDArray

KEY_BYTES = 32
# T is 2**(word_bits - _SPARE_BITS). A sample needs more than these bits with probability exp(-512).
_SPARE_BITS = 10
# Above this scale, s would be below 1024 in 64-bit words, and words are Python integers instead.
_MAX_NARROW_SCALE = 2.0**44
_WIDE_WORD_BITS = 128
# The samples that are drawn together. Their temporary arrays stay in the processor's caches.
_CHUNK_SIZE = 4096

Integers = NDArray[Any]


class _Sampler:
    """Each byte of the key stream is used once."""

    def __init__(self, key: bytes, word_bits: int) -> None:
        self._cipher = Cipher(algorithms.ChaCha20(key, bytes(16)), None).encryptor()
        self._word_bits = word_bits
        self.base_scale: int = 2 ** (word_bits - _SPARE_BITS)

    def _draw_words(self, count: int) -> Integers:
        words = np.frombuffer(self._cipher.update(bytes(count * self._word_bits // 8)), "<u8")
        if self._word_bits == 64:
            return words
        return np.asarray((words[:count].astype(object) << 64) + words[count:].astype(object))

    def draw_uniform(self, bound: int, count: int) -> Integers:
        """Return count integers that are uniform below bound."""
        values = self._draw_words(count) // (2**self._word_bits // bound)
        while values.max() >= bound:
            is_rejected = values >= bound
            values[is_rejected] = self.draw_uniform(bound, int(is_rejected.sum()))
        return np.asarray(values)

    def draw_bernoulli(self, numerators: Integers) -> NDArray[np.bool_]:
        """Return True with probability exp(-numerator / T), for each numerator from 0 to T."""
        outcomes = np.ones(len(numerators), np.bool_)
        indexes = np.arange(len(numerators))
        step = 1
        while len(indexes):
            uniform = self.draw_uniform(self.base_scale * step, len(indexes))
            (continuing,) = (uniform < numerators).nonzero()
            indexes, numerators = indexes[continuing], numerators[continuing]
            step += 1
            outcomes[indexes] = step % 2 == 1
        return outcomes

    def draw_geometric(self, count: int) -> Integers:
        """Return count geometric variables with ratio exp(-1 / T)."""
        remainders, trials = self._draw_words(0), np.zeros(1, np.bool_)
        # Both sequences are extended, never restarted, so stopping does not bias them.
        while (missing_count := count - min(len(remainders), int((~trials).sum()) - 1)) > 0:
            size = missing_count * 13 // 8 + 16
            uniform = self.draw_uniform(self.base_scale, size)
            numerators = np.concatenate([uniform, np.full_like(uniform, self.base_scale)])
            outcomes = self.draw_bernoulli(numerators)
            remainders = np.concatenate([remainders, uniform.compress(outcomes[:size])])
            trials = np.concatenate([trials, outcomes[size:]])
        (failure_indexes,) = (~trials).nonzero()
        quotients = failure_indexes[1 : count + 1] - failure_indexes[:count] - 1
        if quotients.max() >= 2 ** (_SPARE_BITS - 1):
            raise OverflowError("a geometric variable exceeds the sampler's word size")
        return np.asarray(remainders[:count] + quotients.astype(remainders.dtype) * self.base_scale)


def sample_laplace(key: bytes, scales: Sequence[float], counts: Sequence[int]) -> Integers:
    """Return counts[i] independent samples of each scales[i], as int64 or as Python integers."""
    is_narrow = max(scales, default=0) <= _MAX_NARROW_SCALE
    sampler = _Sampler(key, 64 if is_narrow else _WIDE_WORD_BITS)
    # Beyond this divisor every sample is 0 already.
    max_divisor = sampler.base_scale * 2 ** (_SPARE_BITS - 1) - 1
    ratios = (scale.as_integer_ratio() for scale in scales)
    divisors = np.array(
        [min(sampler.base_scale * bottom // top, max_divisor) for top, bottom in ratios],
        np.int64 if is_narrow else object,
    ).repeat(counts)
    samples = np.empty_like(divisors)
    for start in range(0, len(samples), _CHUNK_SIZE):
        chunk = divisors[start : start + _CHUNK_SIZE]
        first, second = sampler.draw_geometric(2 * len(chunk)).astype(chunk.dtype).reshape(2, -1)
        samples[start : start + _CHUNK_SIZE] = first // chunk - second // chunk
    return samples
