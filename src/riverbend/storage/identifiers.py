"""The order and the hash of identifiers, which are integers or text.

Both depend on the identifier alone, never on the other patients or on the column's Arrow type.
"""

import hashlib
from collections.abc import Iterable

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc

from riverbend.storage.arrow_columns import Array

_INTEGER_PATTERN = r"^(0|-?[1-9][0-9]{0,18})$"
_SERIAL_NUMBER_PATTERN = r"^[^0-9]*(?P<number>[0-9]{1,18})$"


def mix_bits(values: Array) -> Array:
    """Return the SplitMix64 finalizer of uint64 values."""
    mixed: Array = (values ^ (values >> np.uint64(30))) * np.uint64(0xBF58476D1CE4E5B9)
    mixed ^= mixed >> np.uint64(27)
    mixed *= np.uint64(0x94D049BB133111EB)
    mixed ^= mixed >> np.uint64(31)
    return mixed


def hash_texts(texts: Iterable[str]) -> Array:
    """Return a uint64 for each text, the same on every machine."""
    digests = b"".join(hashlib.blake2b(text.encode(), digest_size=8).digest() for text in texts)
    return np.frombuffer(digests, "<u8")


def hash_identifiers(identifiers: pa.Array) -> Array:
    """Return a uint64 for each identifier.

    A serial number hashes alike with and without a prefix or zero padding, so that an export with
    P00042 for 42 gives the same snapshot. The hash never decides whether two patients are one.
    """
    encoded = identifiers.cast(pa.string()).dictionary_encode()
    numbers = pc.struct_field(pc.extract_regex(encoded.dictionary, _SERIAL_NUMBER_PATTERN), 0)
    keys = numbers.cast(pa.uint64()).fill_null(0).to_numpy().copy()
    is_text = numbers.is_null()
    texts = pc.utf8_lower(encoded.dictionary.filter(is_text)).to_pylist()
    keys[is_text.to_numpy(zero_copy_only=False)] = hash_texts(texts)
    hashes: Array = mix_bits(keys + np.uint64(1))[encoded.indices.to_numpy()]
    return hashes


def find_similar_identifiers(identifiers: pa.Array) -> list[str]:
    """Return two of the distinct identifiers that differ only in case or leading zeros, if any do.

    Such identifiers have equal hashes.
    """
    if pa.types.is_integer(identifiers.type):
        return []
    is_number = pc.ascii_is_decimal(identifiers)
    keys = pc.if_else(is_number, pc.ascii_ltrim(identifiers, "0"), pc.utf8_lower(identifiers))
    indexes = keys.dictionary_encode().indices.to_numpy()
    similar = identifiers.filter(indexes == np.bincount(indexes).argmax()).to_pylist()
    return sorted(similar)[:2] if len(similar) > 1 else []


def rank_identifiers(identifiers: pa.Array) -> Array:
    """Return the dense rank of each identifier, none of which is NULL.

    Negative integers come first, by value. All others follow by length, then by bytes, which is
    numeric order for integers and for serial numbers such as V9 and V10.
    """
    if pa.types.is_integer(identifiers.type):
        return rank_integers(identifiers.to_numpy())
    encoded = identifiers.dictionary_encode()
    texts = encoded.dictionary
    is_integer = pc.match_substring_regex(texts, _INTEGER_PATTERN)
    # Among negative integers, a longer or greater text is a smaller value.
    is_negative = pc.and_(is_integer, pc.starts_with(texts, "-")).to_numpy(zero_copy_only=False)
    sort_keys = pa.table({"length": pc.binary_length(texts), "text": texts})
    order = pc.sort_indices(sort_keys, [("length", "ascending"), ("text", "ascending")]).to_numpy()
    order = np.concatenate([order[is_negative[order]][::-1], order[~is_negative[order]]])
    ranks = np.empty(len(order), np.int64)
    ranks[order] = np.arange(len(order))
    return ranks.take(np.asarray(encoded.indices))


def rank_integers(values: Array) -> Array:
    """Return the dense rank of each value, without a sort if values is already in order."""
    if (values[1:] < values[:-1]).any():
        return np.unique(values, return_inverse=True)[1]
    ranks = np.zeros(len(values), np.int64)
    np.cumsum(values[1:] != values[:-1], out=ranks[1:])
    return ranks
