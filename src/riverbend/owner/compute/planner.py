"""A worker's planner: a short-lived fork of the worker that compiles SQL and queries DuckDB.

Neither sqlglot nor DuckDB can be unloaded, and together they would keep about 20 MB in every worker
for good. See journal/footprint.md.
"""

import contextlib
import gc
import logging
import os
import sys
from multiprocessing.connection import Connection, Pipe
from typing import NoReturn

import msgspec

from riverbend.model.request_file import validate_draft
from riverbend.model.schema import Schema
from riverbend.protocol.calls import Call, Reply
from riverbend.protocol.documents import RequestDocument
from riverbend.protocol.encoding import decode, decode_union, encode
from riverbend.query.limits import RECURSION_LIMIT
from riverbend.query.plan import Plan
from riverbend.query.render.evaluation import Rows, execute_query
from riverbend.system.errors import InvalidRequestError

_logger = logging.getLogger(__name__)


class PlannerError(Exception):
    """The planner raised an unexpected exception. The message is the name of its type."""


class _CompileRequest(Call[Plan], frozen=True):
    request: RequestDocument
    schema: Schema


class _ExecuteQuery(Call[Rows], frozen=True):
    sql: str


class _Outcome(msgspec.Struct, array_like=True):
    """An encoded reply, an InvalidRequestError's message, or another exception's type name."""

    reply: bytes = b""
    refusal: str | None = None
    error_type: str | None = None


class Planner:
    """Calls block. The process starts with the first call, and ends with stop_process."""

    def __init__(self) -> None:
        self._stream: Connection | None = None
        self._process_id = 0
        # Decoding and executing a plan recurse as deeply as compiling it.
        sys.setrecursionlimit(max(sys.getrecursionlimit(), RECURSION_LIMIT))

    def compile_request(self, request: RequestDocument, schema: Schema) -> Plan:
        """Check the SQL here, and require the release that the data owners were shown."""
        plan = self._call_process(_CompileRequest(request, schema))
        if plan.release != request.release or plan.columns_read != request.columns_read:
            raise InvalidRequestError(
                "the request's release does not follow from its SQL and schema"
            )
        return plan

    def execute_query(self, sql: str) -> Rows:
        """Like query.evaluation.execute_query."""
        return self._call_process(_ExecuteQuery(sql))

    def stop_process(self) -> None:
        """Free the planner's memory."""
        if self._stream:
            self._stream.close()
            self._stream = None
            # The template ignores SIGCHLD, so its wait ends with this error.
            with contextlib.suppress(ChildProcessError):
                os.waitpid(self._process_id, 0)

    def _start_process(self) -> Connection:
        worker_end, planner_end = Pipe()
        with planner_end:
            self._process_id = os.fork()
            if self._process_id == 0:
                _serve_calls(planner_end)
        return worker_end

    def _call_process(self, call: Call[Reply]) -> Reply:
        try:
            self._stream = self._stream or self._start_process()
            self._stream.send_bytes(encode(call))
            outcome = decode(self._stream.recv_bytes(), _Outcome)
        except (OSError, EOFError) as error:
            # The request is not at fault. As after a crash, the node retries on another worker.
            _logger.error("the planner is unavailable", extra={"reason": repr(error)})
            os._exit(1)
        if outcome.refusal is not None:
            raise InvalidRequestError(outcome.refusal)
        if outcome.error_type is not None:
            raise PlannerError(outcome.error_type)
        return call.decode_reply(outcome.reply)


def _serve_calls(stream: Connection) -> NoReturn:
    try:
        # A collected object of the worker could close a descriptor whose number has been reused.
        gc.freeze()
        # The node notices a worker's exit only when no copy of the worker's socket remains.
        os.closerange(3, stream.fileno())
        os.closerange(stream.fileno() + 1, os.sysconf("SC_OPEN_MAX"))
        while True:
            stream.send_bytes(encode(_answer_call(stream.recv_bytes())))
    finally:
        os._exit(0)


def _answer_call(body: bytes) -> _Outcome:
    try:
        call = decode_union(body, _CompileRequest | _ExecuteQuery)
        if isinstance(call, _ExecuteQuery):
            return _Outcome(encode(execute_query(call.sql)))
        from riverbend.query.compiler import compile_statistic

        validate_draft(call.request.draft)
        return _Outcome(encode(compile_statistic(call.request.draft.statistic, call.schema)))
    except InvalidRequestError as error:
        return _Outcome(refusal=str(error))
    except Exception as error:
        return _Outcome(error_type=type(error).__name__)
