"""Maps the values of every type to unsigned codes of the same order.

So one set of kernels compares, sorts and groups them all. NULL is the code after the last value.
"""

import bisect
import itertools
import threading
from collections.abc import Iterable
from functools import lru_cache, partial

import numpy as np

from riverbend.engine._kernels import Vector
from riverbend.engine.scalars.arrays import MIN_INTEGER, NO_NULLS, Array, Values
from riverbend.engine.vectors import UNSIGNED_TYPES, BlockTooLargeError, from_numpy, to_numpy
from riverbend.storage.format import get_bit_width

# The most integer codes for which an expression is evaluated over the whole domain.
MAX_DOMAIN_SIZE = 2**14
MAX_CODE_COUNT = 2**64 - 1
_SIGN_BIT = np.uint64(2**63)


class Encoding:
    """The codes 0 to count - 1, and NULL as the code `count` if nullable.

    A code stands for dictionary[code] if there is a dictionary, for a double's bits if is_double,
    and otherwise for base + code.

    An encoding is private if it derives from a text column whose values the schema does not list.
    Its count and its dictionary then depend on single patients, so neither they nor any table over
    its codes may decide how a statistic is computed: the time of a run would reveal the decision.
    """

    def __init__(
        self,
        base: int,
        count: int,
        nullable: bool,
        dictionary: Values | None = None,
        is_double: bool = False,
        nominal_size: int = 0,
    ) -> None:
        """A positive nominal_size makes the encoding private, and replaces size in decisions."""
        self.nominal_size = nominal_size
        self.is_private = nominal_size > 0
        self.base = base
        self.count = count
        self.nullable = nullable
        self.dictionary = dictionary
        self.is_double = is_double
        self.bit_width = get_bit_width(count)
        self._domain: Array | None = None

    @property
    def is_integer(self) -> bool:
        """Whether a code stands for base + code."""
        return self.dictionary is None and not self.is_double

    @property
    def maximum(self) -> int:
        """The largest integer value."""
        return self.base + self.count - 1

    @property
    def size(self) -> int:
        """The number of codes, with that of NULL."""
        return self.count + self.nullable

    @property
    def public_size(self) -> int:
        """The size or, if that is private, the nominal size."""
        return self.nominal_size or self.size

    @property
    def radix(self) -> int:
        """The size within a combined code: rounded up to public_size times a power of two.

        Otherwise SQL could choose the other factors so that one more text widens the combined code.
        """
        radix = self.public_size
        while radix < self.size:
            radix *= 2
        while (radix + 1) // 2 >= max(self.size, 2):
            radix = (radix + 1) // 2
        return radix

    @property
    def max_radix(self) -> int:
        """A public bound on radix. No stored dictionary exceeds the square of its nominal size."""
        return max(self.radix, self.nominal_size**2)

    @property
    def is_small(self) -> bool:
        """Whether expressions are evaluated over the whole domain."""
        return self.count <= MAX_DOMAIN_SIZE or self.dictionary is not None

    def with_nullable(self, nullable: bool) -> "Encoding":
        """Return the same codes, with or without NULL."""
        if nullable == self.nullable:
            return self
        if self.is_integer:
            return get_integer_encoding(self.base, self.maximum, nullable)
        encoding = Encoding(
            self.base, self.count, nullable, self.dictionary, self.is_double, self.nominal_size
        )
        if self.dictionary is not None:
            derived = self.get_domain().derived.setdefault("other nullability", encoding)
            derived.get_domain().is_static = self.get_domain().is_static
            return derived  # type: ignore[no-any-return]
        return encoding

    def get_domain(self) -> Array:
        """Return the value of each code."""
        if self._domain is None:
            self._domain = self.decode_codes(np.arange(self.size, dtype=np.uint64))
            self._domain.is_sorted = True
            self._domain.is_static = self.dictionary is None
        return self._domain

    def decode_codes(self, codes: Values) -> Array:
        """Return the values of codes."""
        nulls = codes == self.count if self.nullable else NO_NULLS
        if self.dictionary is not None:
            return Array(self.dictionary.take(codes.astype(np.intp), mode="clip"), nulls)
        if self.is_double:
            codes = codes.astype(np.uint64, copy=False)
            bits = codes ^ _get_flipped_bits(~codes)
            return Array(bits.view(np.float64), nulls)
        values = codes.astype(np.int64)
        if self.base:
            values += self.base
        return Array(values, nulls)

    def decode_vector(self, vector: Vector) -> Array:
        """Return the values of a vector of codes."""
        return self.decode_codes(to_numpy(vector))

    def encode_array(self, array: Array) -> Values:
        """Return the codes of array, whose values this encoding covers."""
        codes: Values
        if self.dictionary is not None:
            codes = np.searchsorted(self.dictionary, array.values)
        elif self.is_double:
            bits = (array.values + 0.0).view(np.uint64)
            codes = bits ^ _get_flipped_bits(bits)
        else:
            codes = array.values - self.base if self.base else array.values
        unsigned_type = UNSIGNED_TYPES[self.bit_width]
        codes = codes.astype(unsigned_type, copy=False)
        if not array.nulls.any():
            return codes
        return np.where(array.nulls, unsigned_type(self.count), codes)

    def encode_vector(self, array: Array, length: int) -> Vector:
        """Return the codes of array as a vector of the given length."""
        codes = self.encode_array(array)
        return from_numpy(codes if len(codes) == length else np.broadcast_to(codes, length))


class _TextCodes(threading.local):
    """The texts that one thread has encoded in its current block."""

    def __init__(self) -> None:
        self.codes: dict[str, int] = {}
        self.is_exhausted = False


class TextEncoding(Encoding):
    """Codes for texts that are computed row by row. They are valid within one block.

    New texts get evenly spaced codes between those of their neighbours in the order.
    """

    def __init__(self) -> None:
        super().__init__(0, MAX_CODE_COUNT, True)
        self._state = _TextCodes()

    @property
    def is_integer(self) -> bool:
        return False

    def with_nullable(self, nullable: bool) -> Encoding:
        return self

    def start_block(self) -> None:
        """Forget all texts or, if the block before ran out of codes, space them evenly."""
        state = self._state
        if state.codes:
            texts = state.codes if state.is_exhausted else {}
            state.codes, state.is_exhausted = {}, False
            self._add_texts(texts)

    def _add_texts(self, texts: Iterable[str]) -> None:
        codes = self._state.codes
        known_texts, new_texts = sorted(codes), sorted(set(texts).difference(codes))
        limits = [-1, *sorted(codes.values()), self.count]
        for index, group in itertools.groupby(new_texts, partial(bisect.bisect, known_texts)):
            inserted = list(group)
            step = (limits[index + 1] - limits[index]) // (len(inserted) + 1)
            codes.update(zip(inserted, itertools.count(limits[index] + step, step)))
            self._state.is_exhausted |= not step

    def encode_array(self, array: Array) -> Values:
        texts = array.values.tolist()
        self._add_texts(texts)
        if self._state.is_exhausted:
            raise BlockTooLargeError
        codes = np.fromiter(map(self._state.codes.__getitem__, texts), np.uint64, len(texts))
        return np.where(array.nulls, np.uint64(self.count), codes)

    def decode_codes(self, codes: Values) -> Array:
        if self._state.is_exhausted:
            raise BlockTooLargeError
        texts = {code: text for text, code in self._state.codes.items()}
        values = np.array([texts.get(code, "") for code in codes.tolist()], object)
        return Array(values, codes == self.count)


def _get_flipped_bits(bits: Values) -> Values:
    """Return where a double and its code differ: all bits if it is negative, else the sign."""
    flipped: Values = (bits.view(np.int64) >> 63).view(np.uint64) | _SIGN_BIT
    return flipped


@lru_cache(maxsize=128)
def get_integer_encoding(minimum: int, maximum: int, nullable: bool) -> Encoding:
    """Return the encoding of a range. It is shared, so that results over its domain can be kept."""
    return Encoding(minimum, maximum - minimum + 1, nullable)


def create_dictionary_encoding(
    values: Values, nullable: bool, is_static: bool, nominal_size: int = 0
) -> Encoding:
    """Return an encoding of values, which are texts or doubles.

    A private one has a code for each of values, so that its count hides how many are distinct.
    """
    placeholder = "" if values.dtype == object else 0.0
    dictionary = np.array(sorted(set(values.tolist())) or [placeholder], values.dtype)
    if nominal_size:
        dictionary = dictionary.take(np.arange(max(len(values), 2)), mode="clip")
    encoding = Encoding(0, len(dictionary), nullable, dictionary, nominal_size=nominal_size)
    encoding.get_domain().is_static = is_static
    return encoding


def choose_encoding(array: Array) -> Encoding:
    """Return the narrowest encoding of array."""
    values, nulls = np.broadcast_arrays(array.values, array.nulls)
    nullable = bool(nulls.any())
    present = values[~nulls] if nullable else values
    if values.dtype.kind in "Of":
        return create_dictionary_encoding(present, nullable, array.is_static)
    if not len(present):
        return get_integer_encoding(0, 0, nullable)
    return get_integer_encoding(int(present.min()), int(present.max()), nullable)


BIT = get_integer_encoding(0, 1, False)
ANY_INTEGER = Encoding(MIN_INTEGER + 1, MAX_CODE_COUNT, True)
ANY_DOUBLE = Encoding(0, MAX_CODE_COUNT, True, is_double=True)
ANY_TEXT = TextEncoding()
