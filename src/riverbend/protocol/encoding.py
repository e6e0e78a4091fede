"""The canonical MessagePack encoding, and the bounded field types that documents share."""

import contextlib
import functools
from collections.abc import Callable
from typing import Annotated, Any, TypeVar

import msgspec

from riverbend.system.errors import InvalidRequestError

T = TypeVar("T")

# Every decoded integer and name is bounded, so that SQLite can store whatever a decoder accepts.
Count = Annotated[int, msgspec.Meta(ge=0, le=2**62)]
Name = Annotated[str, msgspec.Meta(min_length=1, max_length=200)]
MAX_REASON_LENGTH = 2000
Reason = Annotated[str, msgspec.Meta(max_length=MAX_REASON_LENGTH)]

encode = msgspec.msgpack.Encoder(order="deterministic").encode


_get_decoder: "Callable[[Any], msgspec.msgpack.Decoder[Any]]" = functools.cache(
    msgspec.msgpack.Decoder
)


def prepare_decoders(base: type[msgspec.Struct] = msgspec.Struct) -> None:
    """Resolve the field types of every imported Struct now, instead of during the first runs."""
    for struct_type in base.__subclasses__():
        # Some are never decoded, and have field types that a decoder refuses.
        with contextlib.suppress(TypeError, NameError):
            msgspec.msgpack.Decoder(struct_type)
        prepare_decoders(struct_type)


def decode(data: bytes, value_type: type[T]) -> T:
    """Decode data as value_type, or raise InvalidRequestError."""
    try:
        value: T = _get_decoder(value_type).decode(data)
    except (ValueError, RecursionError, OverflowError, msgspec.DecodeError) as error:
        raise InvalidRequestError(f"malformed message: {error!s:.1000}") from None
    return value


# For a type expression that is not a class, such as a tagged union.
decode_union: Callable[[bytes, Any], Any] = decode


class Signed(msgspec.Struct, frozen=True, array_like=True):
    """An encoded document, its signer's DER certificate and the Ed25519 signature."""

    payload: bytes
    certificate: bytes
    signature: bytes
