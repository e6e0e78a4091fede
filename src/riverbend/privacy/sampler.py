"""An exact discrete Laplace sampler in integers, on a ChaCha20 key stream.

It is von Neumann's method for exponential variables, on words that are uniform below T:

- A trial takes words while they strictly decrease, and discards the word that ends it. It is
  accepted if it took an odd number of words.
- After a first word u, at least k more are taken with probability C(u, k) / T**k. So the trial is
  accepted with probability sum((-1)**k * C(u, k) / T**k) = q**u, where q = 1 - 1 / T. Over all u,
  it is rejected with probability q**T.
- If V trials are rejected before one that starts with U, then G = U + T * V has probability
  q**G / T. It is geometric with ratio q, and for an integer s, G // s is geometric with ratio q**s.
- The difference of two such variables is discrete Laplace. Its scale, -1 / (s * ln(q)), is between
  (T - 1) / s and T / s.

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
# Above this scale, s would be below 1023 in 64-bit words, and words are Python integers instead.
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
        """Return count integers that are uniform below T."""
        words = np.frombuffer(self._cipher.update(bytes(count * self._word_bits // 8)), "<u8")
        if self._word_bits > 64:
            words = (words[:count].astype(object) << 64) + words[count:].astype(object)
        return np.asarray(words >> _SPARE_BITS)

    def draw_geometric(self, count: int) -> Integers:
        """Return count geometric variables with ratio 1 - 1 / T."""
        # A variable takes 4.3 words on average.
        word_count = count * 9 // 2 + 64
        words = self._draw_words(word_count)
        remainders, quotients = _find_accepted_trials(words)
        # The words are extended, never replaced, so stopping does not bias the trials.
        while len(remainders) < count:
            words = np.concatenate([words, self._draw_words(word_count)])
            remainders, quotients = _find_accepted_trials(words)
        if quotients.max() >= 2 ** (_SPARE_BITS - 1):
            raise OverflowError("a geometric variable exceeds the sampler's word size")
        variables: Integers = remainders + quotients.astype(words.dtype) * self.base_scale
        return variables[:count]


def _find_accepted_trials(words: Integers) -> tuple[Integers, Integers]:
    """Return U and V of each accepted trial that ends within words."""
    indexes = np.arange(1, len(words))
    last_descents = np.maximum.accumulate(indexes * (words[1:] < words[:-1]))
    # Of consecutive words that do not decrease, the first ends a trial, the second starts the next
    # one, the third ends that, and so on.
    is_end = (indexes - last_descents) & 1 == 1
    ends = np.concatenate([[-1], indexes.compress(is_end)])
    # An accepted trial has an even length, with its discarded word.
    (accepted,) = ((ends[1:] - ends[:-1]) & 1 == 0).nonzero()
    return words[ends[accepted] + 1], accepted - np.concatenate([[-1], accepted[:-1]]) - 1


def sample_laplace(key: bytes, scales: Sequence[float], counts: Sequence[int]) -> Integers:
    """Return counts[i] independent samples of each scales[i], as int64 or as Python integers."""
    is_narrow = max(scales, default=0) <= _MAX_NARROW_SCALE
    sampler = _Sampler(key, 64 if is_narrow else _WIDE_WORD_BITS)
    # Beyond this divisor every sample is 0 already.
    max_divisor = sampler.base_scale * 2 ** (_SPARE_BITS - 1) - 1
    ratios = (scale.as_integer_ratio() for scale in scales)
    divisors = np.array(
        [min((sampler.base_scale - 1) * bottom // top, max_divisor) for top, bottom in ratios],
        np.int64 if is_narrow else object,
    ).repeat(counts)
    samples = np.empty_like(divisors)
    for start in range(0, len(samples), _CHUNK_SIZE):
        chunk = divisors[start : start + _CHUNK_SIZE]
        first, second = sampler.draw_geometric(2 * len(chunk)).astype(chunk.dtype).reshape(2, -1)
        samples[start : start + _CHUNK_SIZE] = first // chunk - second // chunk
    return samples
