"""The lines of an export: JSON objects from which the hashed and signed bytes can be rebuilt.

A reader rebuilds the bytes from the readable fields, renders them again, and requires the same
line. So no field of an export is mere decoration.
"""

import base64
import datetime
import functools
import hashlib
import json
from collections.abc import Iterable, Iterator
from typing import Any, TypeVar

import msgspec

from riverbend.client.models import convert_time
from riverbend.model.epsilon import format_epsilon, parse_epsilon
from riverbend.model.request_file import RequestDraft
from riverbend.model.schema import Schema
from riverbend.protocol import documents
from riverbend.protocol.budgets import Policy
from riverbend.protocol.encoding import Signed, decode, encode
from riverbend.protocol.envelope import SALT_BYTES
from riverbend.protocol.ledger import ReceiptDocument
from riverbend.protocol.owner_calls import LedgerHeadDocument
from riverbend.protocol.values import Draw, has_draw_list, pack_draws, pack_values, unpack_draws
from riverbend.system.errors import RiverbendError
from riverbend.transport.identity import Verifier

Line = dict[str, Any]
T = TypeVar("T", bound=msgspec.Struct)

FORMAT_VERSION = 6
MAX_LINE_LENGTH = 64 * 2**20
# What reading a field of the wrong name, type or range raises.
MALFORMED_ERRORS = (
    ArithmeticError,
    AttributeError,
    LookupError,
    RecursionError,
    TypeError,
    ValueError,
    msgspec.MsgspecError,
)

_EPSILON_FIELDS = {
    "epsilon",
    "charge",
    "budget",
    "remaining",
    "escrow_allowance",
    "request_cap",
    "researcher_cap",
    "paced_share",
    "library_cap",
}
_TIME_FIELDS = {"recorded_at", "signed_at", "elapsed_until"}
_HEX_FIELDS = {
    "previous_hash",
    "record_hash",
    "commitment",
    "public_key",
    "run_digest",
    "ciphertext",
    "session_id",
}
_STRUCT_FIELDS: dict[str, type[msgspec.Struct]] = {"policy": Policy, "draft": RequestDraft}
_SIGNED_FIELDS: dict[str, type[documents.Document]] = {
    "decision": documents.DecisionDocument,
    "endorsement": documents.EndorsementDocument,
    "head": LedgerHeadDocument,
    "partial": documents.PartialDocument,
    "receipt": ReceiptDocument,
    "request": documents.RequestDocument,
    "run": documents.RunDocument,
}
_encode_sorted = json.JSONEncoder(sort_keys=True).encode


class VerificationError(RiverbendError):
    """An export failed a check. position is that of the ledger entry at fault, if there is one."""

    def __init__(self, cause: str, line_number: int, position: int | None = None) -> None:
        location = f"line {line_number}"
        if position is not None:
            location = f"position {position} ({location})"
        super().__init__(f"verification failed at {location}: {cause}")
        self.line_number = line_number
        self.position = position


class ViolationError(RiverbendError):
    """A failed check, before its location is added."""


def require_condition(condition: object, cause: str) -> None:
    """Raise ViolationError with cause unless condition is true."""
    if not condition:
        raise ViolationError(cause)


def check_rendering(line: Line, expected: Line) -> None:
    """Require that line has exactly the fields that its rebuilt content renders to."""
    if _encode_sorted(line) != _encode_sorted(expected):
        name = min(
            name
            for name in line.keys() | expected.keys()
            if _encode_sorted(line.get(name, [name])) != _encode_sorted(expected.get(name, [name]))
        )
        raise ViolationError(f"the line was changed: its field {name!r} does not match the rest")


def describe_error(error: Exception) -> str:
    """Return the cause of a failure to read or verify a line."""
    if isinstance(error, RiverbendError):
        return str(error)
    return f"the line was changed or is malformed ({type(error).__name__}: {str(error)[:200]})"


def parse_line(text: str) -> Line:
    """Return the object on one line."""
    require_condition(len(text) <= MAX_LINE_LENGTH, f"the line exceeds {MAX_LINE_LENGTH} bytes")
    line = _decode_json(text)
    require_condition(isinstance(line, dict), "the line is not a JSON object")
    return dict(line)


def _build_object(pairs: list[tuple[str, Any]]) -> Line:
    fields = dict(pairs)
    # A person would read the first value of a repeated field, and a parser the last.
    require_condition(len(fields) == len(pairs), "the line was changed: it repeats a field")
    return fields


_decode_json = json.JSONDecoder(object_pairs_hook=_build_object).decode


def write_plaintext(plaintext: bytes) -> Line:
    """Return the values or the draws of a partial, and the salt of their commitment."""
    salt, data = {"salt": plaintext[:SALT_BYTES].hex()}, plaintext[SALT_BYTES:]
    draws = unpack_draws(data)
    if not has_draw_list(data):
        return _write_draw(draws[0], salt)
    fields = ({"id": draw.id, "epsilon": format_epsilon(draw.epsilon)} for draw in draws)
    return {"draws": list(map(_write_draw, draws, fields)), **salt}


def _write_draw(draw: Draw, fields: Line) -> Line:
    line = {"values": draw.values} | fields | ({"is_merged": True} if draw.is_merged else {})
    count = draw.omitted_count
    return line if count is None else line | {"noised_omitted_count": count}


def read_plaintext(line: Line) -> bytes:
    """Invert write_plaintext."""
    salt = bytes.fromhex(line["salt"])
    if "draws" not in line:
        return salt + pack_values(*_read_numbers(line))
    items = msgspec.convert(line["draws"], list[Line])
    return salt + pack_draws(list(map(_read_draw, items)))


def _read_draw(line: Line) -> Draw:
    is_merged = msgspec.convert(line.get("is_merged", False), bool)
    return Draw(line["id"], parse_epsilon(line["epsilon"]), *_read_numbers(line), is_merged)


def _read_numbers(line: Line) -> tuple[list[int], int | None]:
    values = msgspec.convert(line["values"], list[int])
    omitted_count: int | None = msgspec.convert(line.get("noised_omitted_count"), int | None)
    numbers = (*values, omitted_count or 0)
    require_condition(all(-(2**63) <= item < 2**63 for item in numbers), "a value exceeds 64 bits")
    return values, omitted_count


class Codec:
    """Converts structs to and from readable fields. A certificate is written once, by a label."""

    def __init__(self, verifier: Verifier) -> None:
        self.verifier = verifier
        self._certificates: dict[str, bytes] = {}
        self._unwritten_lines: list[Line] = []

    def format_lines(self, lines: Iterable[Line]) -> Iterator[str]:
        """Yield the text of lines, each after the certificates that it is the first to use."""
        for line in lines:
            pending_lines, self._unwritten_lines = [*self._unwritten_lines, line], []
            # ASCII, so that no character can disguise the text in an editor or a terminal.
            yield from (json.dumps(item) + "\n" for item in pending_lines)

    def read_certificate(self, line: Line) -> None:
        """Check a certificate line against the CA, and remember it."""
        certificate = base64.b64decode(line["der"], validate=True)
        check_rendering(line, self._write_certificate(certificate))
        self._certificates[line["label"]] = certificate

    def _label_certificate(self, certificate: bytes) -> str:
        name = self.verifier.identify(certificate).name
        return f"{name} #{hashlib.sha256(certificate).hexdigest()[:16]}"

    def _write_certificate(self, certificate: bytes) -> Line:
        identity = self.verifier.identify(certificate)
        return {
            "type": "certificate",
            "label": self._label_certificate(certificate),
            "role": identity.role,
            "group": identity.group,
            "der": base64.b64encode(certificate).decode(),
        }

    def write_struct(self, value: msgspec.Struct) -> Line:
        """Return the fields of value."""
        items = msgspec.structs.asdict(value).items()
        return {
            name: self.write_field(name, item) for name, item in items if item is not msgspec.UNSET
        }

    def read_struct(self, struct_type: type[T], line: Line) -> T:
        """Invert write_struct. Other fields of line are left to check_rendering."""
        fields = [
            (name, field_type)
            for name, field_type, may_be_unset in _list_field_types(struct_type)
            if name in line or not may_be_unset
        ]
        return struct_type(**{name: self.read_field(name, line[name], t) for name, t in fields})

    def write_field(self, name: str, value: Any) -> Any:
        """Return the JSON value of a field. Its name decides the notation."""
        if name in _EPSILON_FIELDS and value is not None:
            return format_epsilon(value)
        if name == "named_caps":
            return {researcher: format_epsilon(cap) for researcher, cap in value.items()}
        if name in _TIME_FIELDS:
            return convert_time(value).isoformat(timespec="milliseconds")
        if name in _HEX_FIELDS:
            return value.hex()
        if name in _STRUCT_FIELDS:
            return self.write_struct(value)
        if name in _SIGNED_FIELDS:
            return self._write_signed(_SIGNED_FIELDS[name], value)
        if name == "endorsements":
            return [self.write_field("endorsement", item) for item in value]
        if name == "schema" and isinstance(value, msgspec.Raw):
            value = decode(bytes(value), Schema)
        return value if isinstance(value, str | int) else msgspec.to_builtins(value)

    def read_field(self, name: str, value: Any, field_type: Any = Any) -> Any:
        """Invert write_field."""
        if name in _EPSILON_FIELDS and value is not None:
            return parse_epsilon(value, name, allow_zero=True)
        if name == "named_caps":
            return {
                key: parse_epsilon(cap, name, allow_zero=True) for key, cap in dict(value).items()
            }
        if name in _TIME_FIELDS:
            elapsed = datetime.datetime.fromisoformat(value) - convert_time(0)
            return elapsed // datetime.timedelta(milliseconds=1)
        if name in _HEX_FIELDS:
            return bytes.fromhex(value)
        if name in _STRUCT_FIELDS:
            return self.read_struct(_STRUCT_FIELDS[name], value)
        if name in _SIGNED_FIELDS:
            return self._read_signed(_SIGNED_FIELDS[name], value)
        if name == "endorsements":
            return [self.read_field("endorsement", item) for item in value]
        return msgspec.convert(value, Schema if name == "schema" else field_type)

    def _write_signed(self, document_type: type[documents.Document], signed: Signed) -> Line:
        label = self._label_certificate(signed.certificate)
        if label not in self._certificates:
            self._certificates[label] = signed.certificate
            self._unwritten_lines.append(self._write_certificate(signed.certificate))
        fields = self.write_struct(decode(signed.payload, document_type))
        line = fields | {"signer": label, "signature": base64.b64encode(signed.signature).decode()}
        if document_type is documents.RequestDocument:
            line = {"id": documents.compute_request_id(signed.payload)} | line
        if encode(self.read_struct(document_type, fields)) != signed.payload:
            # Another client may sign an encoding that is valid but not canonical.
            line["payload"] = base64.b64encode(signed.payload).decode()
        return line

    def _read_signed(self, document_type: type[documents.Document], line: Line) -> Signed:
        label = line["signer"]
        require_condition(label in self._certificates, f"no earlier line has certificate {label!r}")
        if "payload" in line:
            payload = base64.b64decode(line["payload"], validate=True)
        else:
            payload = encode(self.read_struct(document_type, line))
        signature = base64.b64decode(line["signature"], validate=True)
        return Signed(payload, self._certificates[label], signature)


@functools.cache
def _list_field_types(struct_type: type[msgspec.Struct]) -> list[tuple[str, Any, bool]]:
    return [
        (field.name, field.type, field.default is msgspec.UNSET)
        for field in msgspec.structs.fields(struct_type)
    ]
