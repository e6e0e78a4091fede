"""A node's log: JSON lines on stderr, written by a thread so that a full pipe stops nothing."""

import collections
import contextlib
import datetime
import logging
import os
import select
import sys
import threading
from types import TracebackType

import msgspec

_STANDARD_RECORD_FIELDS = {*vars(logging.makeLogRecord({})), "message", "asctime"}
_STDERR_DESCRIPTOR = 2
# Past this, the oldest queued records are dropped and counted.
MAX_QUEUED_BYTES = 2**20
# How long a process that is about to exit waits for its queued records.
_FLUSH_TIMEOUT_SECONDS = 0.5
_logger = logging.getLogger(__name__)


class _JsonFormatter(logging.Formatter):
    def __init__(self, node_name: str) -> None:
        super().__init__()
        self._node_name = node_name

    def format(self, record: logging.LogRecord) -> str:
        created = datetime.datetime.fromtimestamp(record.created, datetime.UTC)
        fields: dict[str, object] = {
            "time": created.isoformat(timespec="milliseconds"),
            "level": record.levelname.lower(),
            "node": self._node_name,
            "logger": record.name,
            "message": record.getMessage(),
        }
        for name, value in vars(record).items():
            if name not in _STANDARD_RECORD_FIELDS:
                fields.setdefault(name, value)
        if record.exc_info:
            fields["exception"] = self.formatException(record.exc_info)
        return msgspec.json.encode(fields, enc_hook=str).decode()


class _QueuedHandler(logging.Handler):
    """Only a critical record, which precedes an exit, waits for its write."""

    def __init__(self) -> None:
        super().__init__()
        self._reset_queue()
        os.register_at_fork(after_in_child=self._reset_queue)

    def _reset_queue(self) -> None:
        self._condition = threading.Condition()
        self._lines: collections.deque[bytes] = collections.deque()
        self._byte_count = self._dropped_count = 0
        self._has_thread = self._is_writing = False

    def emit(self, record: logging.LogRecord) -> None:
        try:
            line = self._encode_record(record)
        except Exception as error:
            # Handler.handleError would write to stderr.
            line = self._encode_warning(f"cannot format a record of {record.name}: {error!r}")
        with self._condition:
            while self._lines and self._byte_count + len(line) > MAX_QUEUED_BYTES:
                self._byte_count -= len(self._lines.popleft())
                self._dropped_count += 1
            self._lines.append(line)
            self._byte_count += len(line)
            self._condition.notify_all()
            # It starts late, so that a process that forks its children has no thread.
            if not self._has_thread:
                with contextlib.suppress(RuntimeError):
                    threading.Thread(target=self._write_lines, name="log", daemon=True).start()
                    self._has_thread = True
        if record.levelno >= logging.CRITICAL:
            self.flush()

    def flush(self) -> None:
        with self._condition:
            self._condition.wait_for(
                lambda: not (self._lines or self._is_writing), _FLUSH_TIMEOUT_SECONDS
            )

    def _encode_record(self, record: logging.LogRecord) -> bytes:
        return self.format(record).encode() + b"\n"

    def _encode_warning(self, message: str, **fields: int) -> bytes:
        fixed_fields = {"name": __name__, "levelname": "WARNING", "msg": message}
        return self._encode_record(logging.makeLogRecord(fixed_fields | fields))

    def _write_lines(self) -> None:
        while True:
            with self._condition:
                self._is_writing = False
                self._condition.notify_all()
                self._condition.wait_for(lambda: self._lines)
                self._is_writing = True
                if dropped_count := self._dropped_count:
                    self._dropped_count = 0
                    line = self._encode_warning("log records were dropped", count=dropped_count)
                else:
                    line = self._lines.popleft()
                    self._byte_count -= len(line)
            _write_to_stderr(line)


def _write_to_stderr(data: bytes) -> None:
    """A thread that blocks in sys.stderr would hold its lock, and so prevent the process's exit."""
    while data:
        try:
            data = data[os.write(_STDERR_DESCRIPTOR, data) :]
        except BlockingIOError:
            select.select([], [_STDERR_DESCRIPTOR], [])
        except OSError:
            return


def _log_uncaught_exception(
    error_type: type[BaseException], error: BaseException, traceback: TracebackType | None
) -> None:
    _logger.critical("uncaught exception", exc_info=(error_type, error, traceback))


def configure_logging(node_name: str) -> None:
    """Log records with their `extra` fields, warnings, and the exceptions that nothing catches."""
    handler = _QueuedHandler()
    handler.setFormatter(_JsonFormatter(node_name))
    logging.basicConfig(level=logging.INFO, handlers=[handler], force=True)
    logging.captureWarnings(True)
    sys.excepthook = _log_uncaught_exception
    threading.excepthook = lambda event: _logger.error("a thread failed", exc_info=event.exc_value)
    sys.unraisablehook = lambda event: _logger.error("ignored exception", exc_info=event.exc_value)
