"""A researcher's own copies of her final runs, which outlive any loss at the hub."""

import contextlib
import functools
import hashlib
import logging
import os
import tempfile
from pathlib import Path
from typing import TYPE_CHECKING, Literal, NamedTuple, TypeVar

from riverbend.protocol.closures import RunRecord, decode_closure, derive_final_state
from riverbend.protocol.documents import PartialDocument, RunDocument, get_owner
from riverbend.protocol.encoding import Signed, decode, encode
from riverbend.protocol.hub_calls import RunStatus

if TYPE_CHECKING:
    from riverbend.client.accuracy_plans import AccuracyReport

_logger = logging.getLogger(__name__)
_Value = TypeVar("_Value")
# A file is this header with the format version, the SHA-256 of the rest, and the encoded value.
_HEADER = b"RBRESULT" + (1).to_bytes(4)
_CONTENT_OFFSET = len(_HEADER) + hashlib.sha256().digest_size


class KeyBinding(NamedTuple):
    """The earlier run that an idempotency key names, and the fingerprint of the key's question."""

    run_id: str
    fingerprint: bytes


def index_partials(record: RunRecord) -> dict[str, bytes]:
    """Return the encoded partials of record, by owner."""
    return {
        decode(decode(encoded, Signed).payload, PartialDocument).owner: encoded
        for encoded in record.partials
    }


def build_status(record: RunRecord) -> RunStatus:
    """Return the status of a stored record, as the hub gave it."""
    assert record.closure
    closure = decode_closure(record.closure, record.run)
    owners = map(get_owner, decode(record.run.payload, RunDocument).datasets)
    return RunStatus(
        derive_final_state(closure.answers),
        record.run,
        closure.admitted_at,
        closure.answers,
        list(map(index_partials(record).get, owners)),
        generation=closure.generation,
        closure=record.closure,
        charges=closure.charges,
    )


def _get_fit_file_name(question_id: str, fit_id: str) -> str:
    """Fit ids can differ in case alone, which some file systems ignore."""
    return f"{question_id}-{hashlib.sha256(fit_id.encode()).hexdigest()[:16]}.fit"


class ResultStore:
    """One file for each run, request, relative margin, open fit and binding. Partials stay sealed.

    These are copies, so a file that cannot be written or read counts as absent, and none is synced.
    """

    def __init__(self, directory: Path) -> None:
        self._directory = directory

    def load_record(self, run_id: str) -> RunRecord | None:
        """Return the run with its closure, and with its partials if its result was read."""
        return self._load_file(f"{run_id}.run", RunRecord)

    def save_record(self, run_id: str, record: RunRecord) -> None:
        """Store a record with a verified closure. One without partials replaces none."""
        self._save_file(f"{run_id}.run", record, may_replace=bool(record.partials))

    def save_admission(self, run_id: str, loss_digest: bytes) -> None:
        """Note a run's first admission. The file stays, since that of its record can be lost."""
        with contextlib.suppress(OSError):
            self._directory.mkdir(mode=0o700, parents=True, exist_ok=True)
            opener = functools.partial(os.open, mode=0o600)
            with open(self._directory / f"{run_id}.open", "xb", opener=opener) as file:
                file.write(loss_digest)

    def load_admission(self, run_id: str) -> bytes | None:
        """Return the loss_digest of save_admission as far as it was written, or else None."""
        path = self._directory / f"{run_id}.open"
        with contextlib.suppress(OSError):
            return path.read_bytes()[: hashlib.sha256().digest_size]
        return b"" if os.path.exists(path) else None

    def list_ids(self, kind: Literal["request", "run"], prefix: str) -> list[str]:
        """Return the ids of the stored requests or runs that start with a hexadecimal prefix."""
        with contextlib.suppress(OSError):
            return [path.stem for path in self._directory.glob(f"{prefix}*.{kind}")]
        return []

    def load_accuracy(self, run_id: str) -> "AccuracyReport | None":
        """Return the outcome of the relative margin whose result is that of run_id."""
        if not os.path.exists(self._directory / (file_name := f"{run_id}.accuracy")):
            return None
        from riverbend.client.accuracy_plans import AccuracyReport

        return self._load_file(file_name, AccuracyReport)

    def save_accuracy(self, run_id: str, report: "AccuracyReport") -> None:
        """Store what load_accuracy returns. The hub does not know a margin's target."""
        self._save_file(f"{run_id}.accuracy", report)

    def load_request(self, request_id: str) -> Signed | None:
        """Return the signed RequestDocument of a stored run."""
        return self._load_file(f"{request_id}.request", Signed)

    def save_request(self, request_id: str, request: Signed) -> None:
        """Store a signed RequestDocument, unless it has a file."""
        if not os.path.exists(self._directory / (file_name := f"{request_id}.request")):
            self._save_file(file_name, request)

    def load_binding(self, key_run_id: str) -> KeyBinding | None:
        """Return the binding of the key whose own run would have key_run_id."""
        return self._load_file(f"{key_run_id}.binding", KeyBinding)

    def save_binding(self, key_run_id: str, binding: KeyBinding) -> None:
        """Store what load_binding returns, unless the key has a binding."""
        self._save_file(f"{key_run_id}.binding", binding, may_replace=False)

    def list_open_fits(self, question_id: str) -> list[str]:
        """Return the ids that save_open_fit has stored for question_id, or for a prefix of it."""
        with contextlib.suppress(OSError):
            paths = sorted(self._directory.glob(f"{question_id}-*.fit"))
            return [fit_id for path in paths if (fit_id := self._load_file(path.name, str))]
        return []

    def save_open_fit(self, question_id: str, fit_id: str) -> None:
        """Record a fit that may be charged, and that its caller has not received."""
        self._save_file(_get_fit_file_name(question_id, fit_id), fit_id)

    def delete_open_fit(self, question_id: str, fit_id: str) -> None:
        """Undo save_open_fit."""
        with contextlib.suppress(OSError):
            (self._directory / _get_fit_file_name(question_id, fit_id)).unlink()

    def _load_file(self, file_name: str, value_type: type[_Value]) -> _Value | None:
        # A run looks for its record three times, and pathlib would triple the time of a miss.
        path = os.path.join(self._directory, file_name)
        with contextlib.suppress(OSError):
            with open(path, "rb") as file:
                data = file.read()
            content = data[_CONTENT_OFFSET:]
            if data[:_CONTENT_OFFSET] == _HEADER + hashlib.sha256(content).digest():
                return decode(content, value_type)
            if _HEADER.startswith(data[: len(_HEADER)]):
                # It is torn or damaged, and not of a later format, so a new copy may replace it.
                os.unlink(path)
        return None

    def _save_file(self, file_name: str, value: object, may_replace: bool = True) -> None:
        content, temporary_name = encode(value), ""
        try:
            self._directory.mkdir(mode=0o700, parents=True, exist_ok=True)
            descriptor, temporary_name = tempfile.mkstemp(".tmp", ".", self._directory)
            with open(descriptor, "wb") as file:
                file.writelines((_HEADER, hashlib.sha256(content).digest(), content))
            # A link fails if another process has stored the file meanwhile.
            (os.replace if may_replace else os.link)(temporary_name, self._directory / file_name)
        except OSError as error:
            _logger.info("cannot store %s in %s: %s", file_name, self._directory, error.strerror)
        with contextlib.suppress(OSError):
            os.unlink(temporary_name)
