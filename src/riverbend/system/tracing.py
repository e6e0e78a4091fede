"""The times at which runs pass each step in this process. See docs/performance.md.

A trace has run ids and times, and never a value. Its scan times are not padded and so depend on
the rows: it is written only to the node's own disk, and no call returns it.
"""

import asyncio
import logging
import os
import time
from collections.abc import Iterable
from pathlib import Path
from typing import Literal

import msgspec

Step = Literal[
    # At the hub: a submission has arrived; it is valid; the replica has it; it has passed admission
    # control; it is committed; the run's result is ready to be sent.
    "received",
    "checked",
    "forwarded",
    "reserved",
    "admitted",
    "closed",
    # At a gateway: a pull's reply has the run; an envelope has arrived; its blob is synced; its
    # claim is committed.
    "offered",
    "reported",
    "stored",
    "claimed",
    # At a hospital: the run has arrived from the hub.
    "pulled",
    # A job has been sent to a worker; the worker has replied; the worker may take another job.
    "started",
    "scanned",
    "freed",
    # The partial is sealed; its hold has room in the escrow window; the hold is committed.
    "computed",
    "proposed",
    "held",
    # The envelope has left; the hub's verdict has arrived.
    "sent",
    "accepted",
]
FILE_PATTERN = "steps-*.jsonl"
_WRITE_DELAY_SECONDS = 0.5
_logger = logging.getLogger(__name__)


class StepRecord(msgspec.Struct, array_like=True, gc=False):
    """One line of a trace."""

    unix_time: float
    step: Step
    run_ids: list[str]
    # At a gateway: batch_period_seconds.
    # For a job: job_id at each step, worker_count at its start, and cpu_seconds and scan_seconds.
    measurements: dict[str, float]


class _TraceWriter:
    def __init__(self, path: Path) -> None:
        self._path = path
        self._records: list[StepRecord] = []

    def add_record(self, record: StepRecord) -> None:
        if not self._records:
            asyncio.get_running_loop().call_later(_WRITE_DELAY_SECONDS, self._write_records)
        self._records.append(record)

    def _write_records(self) -> None:
        records, self._records = self._records, []
        try:
            self._path.parent.mkdir(mode=0o700, parents=True, exist_ok=True)
            descriptor = os.open(self._path, os.O_WRONLY | os.O_CREAT | os.O_APPEND, 0o600)
            with open(descriptor, "ab") as file:
                file.write(msgspec.json.Encoder().encode_lines(records))
        except OSError as error:
            _logger.warning("cannot write the trace", extra={"reason": str(error)})


_writer: _TraceWriter | None = None


def configure_tracing(trace_directory: str, node_name: str) -> None:
    """Append this process's steps to a file in trace_directory, or to none if that is empty."""
    global _writer
    path = Path(trace_directory, f"steps-{node_name}-{os.getpid()}.jsonl")
    _writer = _TraceWriter(path) if trace_directory else None


def record_step(step: Step, run_ids: Iterable[str], **measurements: float) -> None:
    """Note that runs pass step now. run_ids is not read while tracing is off."""
    if _writer and (listed_ids := [run_id for run_id in run_ids if run_id]):
        _writer.add_record(StepRecord(time.time(), step, listed_ids, measurements))
