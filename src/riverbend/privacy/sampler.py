"""Exact discrete Laplace and Gaussian samplers in integers, on a ChaCha20 key stream.

Both use von Neumann's method for exponential variables, on words that are uniform below T:

- A trial takes words while they strictly decrease, and discards the word that ends it. It is
  accepted if it took an odd number of words.
- After a first word u, at least k more are taken with probability C(u, k) / T**k. So the trial is
  accepted with probability sum((-1)**k * C(u, k) / T**k) = q**u, where q = 1 - 1 / T. Over all u,
  it is rejected with probability q**T.
- If V trials are rejected before one that starts with U, then G = U + T * V has probability
  q**G / T. It is geometric with ratio q, and for an integer s, G // s is geometric with ratio q**s.
- The difference of two such variables is discrete Laplace. Its scale, -1 / (s * ln(q)), is between
  (T - 1) / s and T / s.

The Gaussian is the rejection method of Canonne, Kamath and Steinke (2020), in powers of q:

- For integers a and t, propose a discrete Laplace y with s = a * (2t + 1).
- Accept it if a third variable G // a is at least (|y| - t) * (|y| - t - 1), which no integer y
  makes negative. That has probability q**(a * (|y| - t) * (|y| - t - 1)).
- The two exponents add up to a * y**2 plus a constant. So y is discrete Gaussian, and its sigma**2,
  -1 / (2a * ln(q)), is between (T - 1) / 2a and T / 2a. t = floor(sigma) only makes rejection rare.

s and a are rounded down, so a scale is at least the requested one, and at most 0.1% larger.
"""

from collections.abc import Sequence
from typing import Any

import numpy as np
from cryptography.hazmat.primitives.ciphers import Cipher, algorithms
from numpy.typing import NDArray

KEY_BYTES = 32
# T is 2**(word_bits - _SPARE_BITS). A sample needs more than these bits with probability exp(-512).
_SPARE_BITS = 10
# Above this scale, s would be below 1023 in 64-bit words, and variables are Python integers.
_MAX_NARROW_SCALE = 2.0**44
_WIDE_WORD_BITS = 128
# By word size, the largest sigma at which a is at least 1023. No release needs more than 2**80.
_MAX_SIGMAS = {64: 2.0**21.5, 128: 2.0**53.5, 192: 2.0**85.5}
# Below this sigma, every proposal fits in 63 bits.
_MAX_INT64_SIGMA = 2.0**50
# A round of rejection has at least this many proposals, since fewer take no less time.
_MIN_PROPOSAL_COUNT = 96
# The samples that are drawn together. Their temporary arrays stay in the processor's caches.
_CHUNK_SIZE = 4096

Integers = NDArray[Any]


class _Sampler:
    """Each byte of the key stream is used once."""

    def __init__(self, key: bytes, word_bits: int, stream_id: int = 0) -> None:
        # The first 8 of the 16 bytes are the block counter.
        nonce = stream_id.to_bytes(16, "big")
        self._cipher = Cipher(algorithms.ChaCha20(key, nonce), None).encryptor()
        self._word_bits = word_bits
        self.base_scale: int = 2 ** (word_bits - _SPARE_BITS)
        # Beyond this divisor every sample is 0 already.
        self.max_divisor: int = 2 ** (word_bits - 1) - 1

    def _draw_words(self, count: int) -> Integers:
        """Return count integers that are uniform below T. A wide one is a row of 64-bit limbs."""
        words = np.frombuffer(self._cipher.update(bytes(count * self._word_bits // 8)), "<u8")
        if self._word_bits == 64:
            return np.asarray(words >> _SPARE_BITS)
        return np.vstack([words[:count] >> _SPARE_BITS, words[count:].reshape(-1, count)]).T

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
        if self._word_bits == 64:
            return np.asarray(remainders + quotients.astype(words.dtype) * self.base_scale)[:count]
        first_limbs, *other_limbs = remainders[:count].T
        first_limbs += quotients[:count].astype(words.dtype) << (64 - _SPARE_BITS)
        variables: Integers = first_limbs.astype(object)
        for limbs in other_limbs:
            variables = (variables << 64) + limbs.astype(object)
        return variables


def _mark_descents(words: Integers) -> NDArray[np.bool_]:
    """Return whether each word after the first is less than its predecessor."""
    if words.ndim == 1:
        return words[1:] < words[:-1]
    is_less = np.zeros(len(words) - 1, np.bool_)
    for limbs in words.T[::-1]:
        is_less = (limbs[1:] < limbs[:-1]) | (limbs[1:] == limbs[:-1]) & is_less
    return is_less


def _find_accepted_trials(words: Integers) -> tuple[Integers, Integers]:
    """Return U and V of each accepted trial that ends within words."""
    indexes = np.arange(1, len(words))
    last_descents = np.maximum.accumulate(indexes * _mark_descents(words))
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
    max_divisor = sampler.max_divisor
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


def sample_gaussian(key: bytes, sigmas: Sequence[float], counts: Sequence[int]) -> Integers:
    """Return counts[i] independent samples of each sigmas[i], as int64 or as Python integers."""
    is_narrow = max(sigmas, default=0) <= _MAX_INT64_SIGMA
    samples: Integers = np.empty(sum(counts), np.int64 if is_narrow else object)
    sizes = [min(bits for bits in _MAX_SIGMAS if sigma <= _MAX_SIGMAS[bits]) for sigma in sigmas]
    for word_bits in set(sizes):
        sampler = _Sampler(key, word_bits, stream_id=word_bits)
        indexes = [index for index, size in enumerate(sizes) if size == word_bits]
        parameters = np.array(
            [_choose_gaussian_parameters(sampler, sigmas[index]) for index in indexes],
            np.int64 if word_bits == 64 else object,
        ).T.repeat([counts[index] for index in indexes], axis=1)
        (positions,) = np.equal(sizes, word_bits).repeat(counts).nonzero()
        for start in range(0, len(positions), _CHUNK_SIZE):
            chunk = slice(start, start + _CHUNK_SIZE)
            samples[positions[chunk]] = _draw_gaussian(sampler, parameters[:, chunk])
    return samples


def _choose_gaussian_parameters(sampler: _Sampler, sigma: float) -> tuple[int, int, int]:
    """Return a, s and t."""
    top, bottom = sigma.as_integer_ratio()
    coefficient = min((sampler.base_scale - 1) * bottom**2 // (2 * top**2), sampler.max_divisor)
    return coefficient, coefficient * (2 * int(sigma) + 1), int(sigma)


def _draw_gaussian(sampler: _Sampler, parameters: Integers) -> Integers:
    """Return a sample for each column (a, s, t) of parameters."""
    samples: Integers = np.empty_like(parameters[0])
    is_pending = np.ones(len(samples), np.bool_)
    while len(indexes := is_pending.nonzero()[0]):
        # Of several accepted proposals the last one counts, whatever its value.
        indexes = indexes.repeat(-(-_MIN_PROPOSAL_COUNT // len(indexes)))
        coefficients, divisors, centers = parameters.take(indexes, axis=1)
        variables = sampler.draw_geometric(3 * len(indexes)).astype(samples.dtype, copy=False)
        first, second, third = variables.reshape(3, -1)
        proposals = first // divisors - second // divisors
        distances = np.abs(proposals) - centers
        is_accepted = third // coefficients >= distances * (distances - 1)
        indexes = indexes.compress(is_accepted)
        samples[indexes], is_pending[indexes] = proposals.compress(is_accepted), False
    return samples


SAMPLERS = {"laplace": sample_laplace, "gaussian": sample_gaussian}
