"""The canonical MessagePack encoding, and the bounded field types that documents share."""

import contextlib
import functools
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


@functools.cache
def _get_decoder(value_type: Any) -> "msgspec.msgpack.Decoder[Any]":
    return msgspec.msgpack.Decoder(value_type)


def prepare_decoders(base: type[msgspec.Struct] = msgspec.Struct) -> None:
    """Resolve the field types of every imported Struct now, instead of during the first runs."""
    for struct_type in base.__subclasses__():
        # Some are never decoded, and have field types that a decoder refuses.
        with contextlib.suppress(TypeError, NameError):
            msgspec.msgpack.Decoder(struct_type)
        prepare_decoders(struct_type)


def decode(data: bytes, value_type: type[T]) -> T:
    """Decode data as value_type, or raise InvalidRequestError."""
    value: T = decode_union(data, value_type)
    return value


def decode_union(data: bytes, value_type: Any) -> Any:
    """Decode data as a type expression that is not a class, such as a tagged union."""
    try:
        return _get_decoder(value_type).decode(data)
    except (ValueError, RecursionError, OverflowError, msgspec.DecodeError) as error:
        raise InvalidRequestError(f"malformed message: {error!s:.1000}") from None


class Signed(msgspec.Struct, frozen=True, array_like=True):
    """An encoded document, its signer's DER certificate and the Ed25519 signature."""

    payload: bytes
    certificate: bytes
    signature: bytes
