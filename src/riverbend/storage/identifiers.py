"""The order and the hash of identifiers, which are integers or text.

Neither depends on the other patients or on the column's Arrow type.
"""

import re
import unicodedata

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc

from riverbend.storage.arrow_columns import Array, pad_texts
from riverbend.storage.sorting import mark_changes, rank_integers, sort_rows

_INTEGER_PATTERN = r"^(0|-?[1-9][0-9]{0,18})$"
# Format characters, the combining grapheme joiner and variation selectors.
_INVISIBLE_PATTERN = r"[\p{Cf}\x{34F}\x{FE00}-\x{FE0F}\x{E0100}-\x{E01EF}]"
_DASH_PATTERN = r"[\p{Pd}\x{2212}]"
# An integer with a sign, leading zeros, thousands separators or a fraction of zeros.
_FORMATTED_INTEGER_PATTERN = (
    r"^(?P<sign>[+-]?)(?P<digits>\d+|[1-9]\d{0,2}(?:[,.' \x{2019}]\d{3})+)(?:[.,]0*)?$"
)
_SERIAL_NUMBER_PATTERN = r"^[^0-9]*0*(?P<number>[0-9]{1,19})$"


def mix_bits(values: Array) -> Array:
    """Return the SplitMix64 finalizer of uint64 values."""
    mixed: Array = (values ^ (values >> np.uint64(30))) * np.uint64(0xBF58476D1CE4E5B9)
    mixed ^= mixed >> np.uint64(27)
    mixed *= np.uint64(0x94D049BB133111EB)
    mixed ^= mixed >> np.uint64(31)
    return mixed


def hash_texts(texts: pa.Array) -> Array:
    """Return a uint64 for each text, the same on every machine."""
    hashes = np.zeros(len(texts), np.uint64)
    # From the last word, so that the zeros of the padding leave the hash at 0.
    for words in pad_texts(texts).view("<u8").T[::-1]:
        hashes = mix_bits(hashes + words)
    return hashes


def hash_identifiers(identifiers: pa.Array) -> Array:
    """Return a uint64 for each identifier.

    A serial number hashes alike with and without a prefix or zero padding, so that an export with
    P00042 for 42 gives the same snapshot. The hash never decides whether two patients are one.
    """
    if pa.types.is_integer(identifiers.type):
        return mix_bits(np.abs(identifiers.to_numpy()).astype(np.uint64) + np.uint64(1))
    encoded = identifiers.dictionary_encode()
    texts = fold_identifiers(encoded.dictionary)
    numbers = pc.struct_field(pc.extract_regex(texts, _SERIAL_NUMBER_PATTERN), 0)
    keys = pc.coalesce(numbers.cast(pa.uint64()), hash_texts(texts))
    return mix_bits(keys.to_numpy() + np.uint64(1)).take(np.asarray(encoded.indices))


def fingerprint_identifiers(identifiers: pa.Array) -> Array:
    """Return a uint64 for each identifier. Unlike hash_identifiers, it tells V1 from W1 and 1."""
    if pa.types.is_integer(identifiers.type):
        return mix_bits(identifiers.to_numpy().view(np.uint64))
    fingerprints, is_integer = mix_bits(hash_texts(identifiers)), _mark_integers(identifiers)
    texts = identifiers.filter(is_integer)
    magnitudes = pc.ascii_ltrim(texts, "-").cast(pa.uint64()).to_numpy()
    is_negative = np.asarray(pc.starts_with(texts, "-"))
    fingerprints[is_integer] = mix_bits(np.where(is_negative, -magnitudes, magnitudes))
    return fingerprints


def _mark_integers(texts: pa.Array) -> Array:
    return np.asarray(pc.match_substring_regex(texts, _INTEGER_PATTERN))


def find_similar_identifiers(identifiers: pa.Array) -> list[str]:
    """Return two of the distinct identifiers that fold_identifiers makes equal, if any exist.

    Such identifiers have equal hashes.
    """
    if pa.types.is_integer(identifiers.type):
        return []
    indexes = fold_identifiers(identifiers).dictionary_encode().indices.to_numpy()
    similar = identifiers.filter(indexes == np.bincount(indexes).argmax()).to_pylist()
    return sorted(similar)[:2] if len(similar) > 1 else []


def find_spelling_conflict(identifiers: pa.Array, patients: Array, is_checked: Array) -> list[int]:
    """Return two rows of one patient that may spell one identifier in two ways, if any do.

    is_checked is true for the first of them. No identifier is NULL.
    """
    if pa.types.is_integer(identifiers.type):
        return []
    encoded = identifiers.dictionary_encode()
    texts = encoded.dictionary
    if not is_checked.all():
        texts = strip_uuid_punctuation(texts)
    folded = fold_identifiers(texts).dictionary_encode()
    if len(folded.dictionary) == len(texts):
        return []
    spellings = encoded.indices.to_numpy()
    keys = patients.astype(np.int64) * len(texts) + folded.indices.to_numpy().take(spellings)
    # Each run of equal keys starts with a checked row, if it has one.
    rows = np.lexsort((~is_checked, keys))
    is_first = mark_changes(keys.take(rows))
    first_rows = rows[is_first].take(is_first.cumsum() - 1)
    conflicts = np.flatnonzero(is_checked[first_rows] & (spellings[first_rows] != spellings[rows]))
    return [int(first_rows[conflicts[0]]), int(rows[conflicts[0]])] if len(conflicts) else []


def strip_uuid_punctuation(texts: pa.Array) -> pa.Array:
    """Remove the hyphens and braces of UUIDs, which only a verbatim column keeps."""
    is_uuid = pc.match_substring_regex(texts, r"^\{?(-?[[:xdigit:]]{4}){8}\}?$")
    return pc.if_else(is_uuid, pc.replace_substring(pc.ascii_trim(texts, "{}"), "-", ""), texts)


def fold_identifiers(texts: pa.Array) -> pa.Array:
    """Return texts without differences of case, number format and Unicode variants."""
    # A spreadsheet marks a number as text with an apostrophe, and Python writes bytes as b'1'.
    texts = pc.replace_substring_regex(pc.ascii_lower(_fold_unicode(texts)), "^b'", "'")
    texts = pc.ascii_trim(texts, "'\"")
    is_formatted = pc.match_substring_regex(texts, _FORMATTED_INTEGER_PATTERN)
    parts = pc.extract_regex(texts.filter(is_formatted), _FORMATTED_INTEGER_PATTERN)
    signs = pc.ascii_ltrim(parts.field("sign"), "+")
    digits = pc.replace_substring_regex(parts.field("digits"), r"\D", "")
    digits = pc.ascii_lpad(pc.ascii_ltrim(digits, "0"), 1, "0")
    integers = pc.binary_join_element_wise(signs, digits, pa.scalar("", texts.type))
    return pc.replace_with_mask(texts, is_formatted, integers)


def _fold_unicode(texts: pa.Array) -> pa.Array:
    is_other = pc.invert(pc.string_is_ascii(texts))
    if not is_other.true_count:
        return texts
    others = pc.replace_substring_regex(texts.filter(is_other), _INVISIBLE_PATTERN, "")
    folded = pa.array(map(_fold_unicode_text, others.to_pylist()), texts.type)
    folded = pc.replace_substring_regex(folded, _DASH_PATTERN, "-")
    return pc.replace_with_mask(texts, is_other, folded)


def _fold_unicode_text(text: str) -> str:
    text = unicodedata.normalize("NFKC", unicodedata.normalize("NFKD", text).casefold())
    return re.sub(r"[^\D0-9]", lambda digit: str(int(digit[0])), text)


def rank_identifiers(identifiers: pa.Array) -> Array:
    """Return the dense rank of each identifier, none of which is NULL.

    Negative integers come first, by value. All others follow by length, then by bytes, which is
    numeric order for integers and for serial numbers such as V9 and V10.
    """
    if pa.types.is_integer(identifiers.type):
        return rank_integers(identifiers.to_numpy())
    encoded = identifiers.dictionary_encode()
    texts = encoded.dictionary
    # Among negative integers, a longer or greater text is a smaller value.
    is_negative = _mark_integers(texts) & np.asarray(pc.starts_with(texts, "-"))
    words = pad_texts(texts).view(">u8").astype(np.uint64).T
    order = sort_rows([pc.binary_length(texts).to_numpy(), *words])
    order = np.concatenate([order[is_negative[order]][::-1], order[~is_negative[order]]])
    ranks = np.empty(len(order), np.int64)
    ranks[order] = np.arange(len(order))
    return ranks.take(np.asarray(encoded.indices))


def compute_sort_keys(
    identifiers: pa.Array, patients: Array, column_indexes: Array
) -> tuple[Array, Array]:
    """Return int64 keys of identifiers, none of which is NULL, and the patients with a conflict.

    As in SQL, the keys order a column of integers by value, and any other by bytes. Only the
    patient's own values decide which a column is. Equal keys mean equal values, also between her
    columns, unless she has a conflict: two values, such as 9 and 10, that they order differently.
    """
    no_patients = patients[:0]
    if pa.types.is_integer(identifiers.type):
        return np.asarray(identifiers), no_patients
    encoded = identifiers.dictionary_encode()
    texts, indexes = encoded.dictionary, np.asarray(encoded.indices)
    text_ranks = np.asarray(pc.rank(texts)).astype(np.int64) + len(texts)
    if not (is_integer := _mark_integers(texts).take(indexes)).any():
        return text_ranks.take(indexes), no_patients
    columns = patients * (column_indexes.max() + 1) + column_indexes
    is_text = np.isin(columns, columns[~is_integer])
    values = patients * len(texts) + indexes
    common_values = np.unique(values[is_text][np.isin(values[is_text], values[~is_text])])
    common_patients, common_indexes = np.divmod(common_values, len(texts))
    # The two orders are merged at the values that both contain.
    keys, rank_limit, orders = np.empty(len(values), np.int64), 2 * len(texts) + 1, []
    for rows, ranks in ((~is_text, rank_identifiers(texts)), (is_text, text_ranks)):
        common_keys = common_patients * rank_limit + ranks.take(common_indexes)
        orders.append(common_keys.argsort())
        common_keys, row_ranks = common_keys.take(orders[-1]), ranks.take(indexes[rows])
        row_keys = patients[rows] * rank_limit + row_ranks
        starts, ends = common_keys.searchsorted(row_keys), common_keys.searchsorted(row_keys + 1)
        keys[rows] = (starts + ends) * rank_limit + row_ranks * (starts == ends)
    return keys, np.unique(common_patients[orders[0] != orders[1]])
