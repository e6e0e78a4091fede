"""Mutation of typed messages. Most mutants keep their types, so they pass the decoder."""

import copy
import enum
from decimal import Decimal

import msgspec
from msgspec.structs import force_setattr

from riverbend.protocol.encoding import Signed, encode

INTEGERS = [0, 1, 2, -1, 19, 400, 1023, 1024, 2027, 10**4, 10**9, 10**18, 10**18 + 1, 2**30, 2**31]
INTEGERS += [2**32, 2**36, 2**53, 2**62 - 1, 2**62, 2**63 - 1, 2**63, 2**64 - 1, -(2**63), -400]
FLOATS = [0.0, -1.0, 0.5, 2.0, 1e308, -1e308, 5e-324, float("inf"), float("nan")]
DECIMALS = [Decimal(text) for text in ("0", "-1", "NaN", "sNaN", "Inf", "1e999999", "1e-999999")]
TEXTS = ["", " ", "/", "..", "a/b/c", "\0", "a\0b", "\n", "\x1b[2J", "\u202e", "\U0010ffff", "%"]
TEXTS += ["'", "{0}", "<script>", "0", "-1", "1e999999999", "9" * 5000, "\u0663", "9999-12-31"]
TEXTS += ["x" * 200, "x" * 201, "\u00e9" * 200, "x" * 70_000, "pending", "restored", "zcdp"]
BYTES = [b"", b"\0", b"\xc0", b"\xc1", bytes(16), bytes(32), b"\xff" * 32, bytes(100_000)]
# Deep nesting, and headers that announce 4 GB.
BYTES += [b"\x91" * 50_000, b"\x81\xa1a" * 20_000, b"\xdd\xff\xff\xff\xff", b"\xdf\xff\xff\xff\xff"]
BYTES += [b"\xc6\xff\xff\xff\xff", b"\xdb\xff\xff\xff\xff", b"\xc7\x0c\xff" + b"\x7f" * 12]
ANY_VALUES = [None, True, 0, 1.5, "text", b"bytes", (), {}, ((),), {"a": None}]
_MAX_REPEATED_BYTES = 500_000


class Unsigned(msgspec.Struct):
    """Stands for a Signed until the document has been mutated, so that its signature is valid."""

    kind: str
    document: object


def replace_fields(struct, fields):
    """Unlike msgspec's replace, this skips the validation in __post_init__."""
    struct = copy.copy(struct)
    for name, value in fields.items():
        force_setattr(struct, name, value)
    return struct


def sign_documents(value, credentials=None):
    """Replace each Unsigned by a Signed. Without credentials, the signature is empty."""
    if isinstance(value, Unsigned):
        payload = encode(sign_documents(value.document, credentials))
        return credentials.sign(value.kind, payload) if credentials else Signed(payload, b"", b"")
    if isinstance(value, msgspec.Struct):
        fields = msgspec.structs.asdict(value)
        return replace_fields(value, {k: sign_documents(v, credentials) for k, v in fields.items()})
    if isinstance(value, list | tuple):
        return type(value)(sign_documents(item, credentials) for item in value)
    return value


def mutate_bytes(content, rng):
    content = bytearray(content)
    for _ in range(rng.choice([1, 1, 2, 5])):
        start, length = rng.randrange(len(content) + 1), rng.choice([0, 1, 1, 1, 4, 40])
        candidates = [b"", rng.choice(BYTES), rng.randbytes(length), rng.randbytes(length)]
        content[start : start + length] = rng.choice(candidates)
    return bytes(content)


def mutate_value(value, rng, known_texts=()):
    """Return a copy of value with one part changed. known_texts are names and ids that exist."""
    if isinstance(value, Unsigned):
        return Unsigned(value.kind, mutate_value(value.document, rng, known_texts))
    if rng.random() < 0.02:
        return rng.choice(ANY_VALUES)
    if isinstance(value, msgspec.Struct):
        if not value.__struct_fields__:
            return value
        name = rng.choice(value.__struct_fields__)
        return replace_fields(value, {name: mutate_value(getattr(value, name), rng, known_texts)})
    if isinstance(value, dict):
        items = _mutate_items(list(value.items()) or [("name", "0")], rng, known_texts)
        pairs = (item for item in items if isinstance(item, tuple) and len(item) == 2)
        return {key: item for key, item in pairs if isinstance(key, str)}
    if isinstance(value, list | tuple):
        return type(value)(_mutate_items(list(value) or [None], rng, known_texts))
    return _mutate_scalar(value, rng, known_texts)


def mutate_repeatedly(value, rng, known_texts=(), counts=(1, 1, 1, 2, 3)):
    for _ in range(rng.choice(counts)):
        value = mutate_value(value, rng, known_texts)
    return value


def _mutate_items(items, rng, known_texts):
    index, choice = rng.randrange(len(items)), rng.random()
    if choice < 0.8:
        items[index] = mutate_value(items[index], rng, known_texts)
    elif choice < 0.85:
        items.clear()
    elif choice < 0.9:
        del items[index]
    else:
        max_count = _MAX_REPEATED_BYTES // len(encode(items[index]))
        items += [items[index]] * min(rng.choice([1, 1, 40, 1100, 20_000]), max_count)
    return items


def _mutate_scalar(value, rng, known_texts):
    if isinstance(value, bool):
        return not value
    if isinstance(value, enum.Enum):
        return rng.choice(list(type(value)))
    if isinstance(value, int):
        neighbors = [max(value - 1, -(2**63)), min(value + 1, 2**64 - 1)]
        return rng.choice(INTEGERS + neighbors * 3)
    if isinstance(value, float):
        return rng.choice(FLOATS)
    if isinstance(value, Decimal):
        return rng.choice(DECIMALS)
    if isinstance(value, bytes):
        return rng.choice([rng.choice(BYTES), mutate_bytes(value, rng), rng.randbytes(len(value))])
    text = rng.choice(known_texts if known_texts and rng.random() < 0.3 else TEXTS)
    if isinstance(value, str):
        return value + text if rng.random() < 0.15 else text
    return rng.choice([text, rng.choice(INTEGERS)])
