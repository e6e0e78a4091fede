"""A gateway terminates TLS, checks signatures, and serves the calls that make up a run.

It keeps no durable state. Other calls go on to the replica.
"""

import asyncio
import functools
import operator
from dataclasses import dataclass
from typing import Any

import msgspec
from msgspec.structs import replace

from riverbend.hub import messages
from riverbend.hub.blobs.store import BlobStore
from riverbend.hub.gateway.catalogs import CatalogApi
from riverbend.hub.gateway.health import HealthChecks
from riverbend.hub.gateway.pulls import PullStreams
from riverbend.hub.gateway.reports import ReportApi
from riverbend.hub.gateway.requests import RequestCache
from riverbend.hub.gateway.results import ResultReader
from riverbend.hub.gateway.returns import ReturnApi, verify_request
from riverbend.hub.gateway.runs import RunApi
from riverbend.hub.gateway.throttle import SubmissionThrottle
from riverbend.hub.link import ReplicaLink
from riverbend.model.catalog_columns import map_catalog_columns
from riverbend.model.release import validate_release
from riverbend.model.request_file import validate_draft
from riverbend.model.statistic import check_count
from riverbend.node.base import get_unix_milliseconds
from riverbend.node.service import Service, limit_connection
from riverbend.protocol import ballots, calls, catalogs, comments, hub_calls, uploads
from riverbend.protocol.documents import (
    MAX_RUN_BYTES,
    RequestDocument,
    RunDocument,
    extract_signed_part,
)
from riverbend.protocol.encoding import Signed, decode, decode_union, encode
from riverbend.system.errors import InvalidRequestError, PermissionDeniedError, UnavailableError
from riverbend.system.timers import Timer
from riverbend.transport.approvals import verify_own_document
from riverbend.transport.delegation import get_issuer_name
from riverbend.transport.identity import ROLES, Credentials, DocumentKind, Identity, check_signature
from riverbend.transport.rpc import Connection

_LOG_CALL_MODULES = [item.__name__ for item in (hub_calls, catalogs, comments, ballots, uploads)]
_PUBLIC_CALL_TYPES = [
    call_type
    for call_type in calls.Call.__subclasses__()
    if call_type.__module__ in (calls.__name__, *_LOG_CALL_MODULES)
]
_PUBLIC_CALL = functools.reduce(operator.or_, _PUBLIC_CALL_TYPES)
# With the replica's own interval, this stays below the shortest hedge delay of any caller.
_NOTICE_INTERVAL_SECONDS = 0.35
# A call of this age would cause a health check each second, which costs far more than a keepalive.
_KEEPALIVE_AGE_SECONDS, _KEEPALIVE_INTERVAL_SECONDS = 0.6, 0.7


@dataclass(slots=True)
class _OutstandingCall:
    connection: Connection
    call_id: int
    body: bytes
    started_at: float
    # From this time on, the caller is told that the replica is making progress.
    notice_time: float


class Gateway:
    """The calls of the connections that one process has accepted."""

    def __init__(self, credentials: Credentials, link: ReplicaLink, store: BlobStore) -> None:
        self._link = link
        self._credentials = credentials
        self._loop = asyncio.get_running_loop()
        self._calls: dict[asyncio.Task[None], _OutstandingCall] = {}
        link.handlers[messages.AnnounceProgress].append(self._record_progress)
        link.handlers[messages.SetOutage].append(self._set_outage)
        link.handlers[messages.Feed].append(self._send_keepalives)
        self._keepalive_time = self._progress_time = 0.0
        self._stall_timer = Timer(self._send_progress_notices)
        self._outage_reason = ""
        self._health_checks = HealthChecks(link, store)
        requests = RequestCache(link)
        self._throttle = SubmissionThrottle()
        results = ResultReader(link, store, credentials)
        runs = RunApi(link, store, requests, results, self._throttle, get_unix_milliseconds)
        reports = ReportApi(link, store)
        returns = ReturnApi(link, credentials, requests, reports)
        self._service = Service(credentials)
        register = self._service.register
        for call_type in _PUBLIC_CALL_TYPES:
            register(call_type, ROLES, self._forward_call)
        register(hub_calls.GetRequestDocument, ROLES, requests.get_document)
        register(hub_calls.GetRequestState, ROLES, requests.get_state)
        register(hub_calls.SubmitRequest, ["researcher"], self._submit_request)
        register(hub_calls.ReturnRequest, ["data_owner"], self._return_request)
        register(hub_calls.SubmitRun, ["researcher"], runs.submit_run)
        register(hub_calls.GetRunStatus, ["researcher"], runs.get_status)
        register(hub_calls.ListRuns, ["researcher"], runs.list_runs)
        register(hub_calls.ResumeRun, ["researcher"], runs.resume_run)
        register(hub_calls.ReturnResult, ["researcher"], returns.return_result)
        register(hub_calls.SetMembership, ["admin"], self._set_membership)
        register(hub_calls.FetchRunRecords, ["owner"], results.fetch_records)
        register(hub_calls.ReturnRecords, ["owner"], returns.return_records)
        register(hub_calls.ExchangeNetworkRecords, ["owner"], returns.exchange_network_records)
        register(hub_calls.PullWork, ["owner"], PullStreams(link).pull_work)
        register(hub_calls.Report, ["owner"], reports.apply_report)
        register(uploads.UploadSlice, ["owner"], reports.add_slice)
        register(hub_calls.OpenSession, ["owner"], reports.open_session)
        register(hub_calls.ListReceipts, ["owner"], reports.list_receipts)
        catalog_api = CatalogApi(link, store, credentials, requests, results)
        register(catalogs.PublishCatalog, ["researcher"], catalog_api.publish_catalog)
        register(catalogs.GetCatalogRun, ROLES, catalog_api.get_run)
        store.register_calls(self._service)

    def accept_connection(self, connection: Connection) -> None:
        """Serve a connection whose peer has been authenticated."""
        limit_connection(connection)
        connection.on_message = self.handle_call
        connection.on_health_check = self._health_checks.handle_check

    def handle_call(self, connection: Connection, call_id: int, body: bytes) -> None:
        """Start answering one call."""
        if self._outage_reason and _needs_log(connection, body):
            raise UnavailableError(self._outage_reason)
        caller = connection.peer
        call = decode_union(body, _PUBLIC_CALL) if caller.role == "researcher" else None
        delay_seconds = _NOTICE_INTERVAL_SECONDS
        if isinstance(call, hub_calls.SubmitRun):
            _check_run(self._credentials, connection, call.run)
            if not call.attempt_id:
                # No call is older than its connection, so no earlier generation has refused it.
                generation = self._link.get_generation_before(connection.creation_time)
                body = encode(replace(call, attempt_id=hub_calls.Attempt(generation).encode_id()))
        elif isinstance(call, hub_calls.ResumeRun) and call.run:
            _check_run(self._credentials, connection, call.run)
        elif isinstance(call, hub_calls.SubmitRequest):
            _check_request(self._credentials, connection, call.request)
        elif isinstance(call, hub_calls.GetRunStatus) and call.wait:
            delay_seconds = call.wait_seconds
        task = self._service.dispatch(caller, connection, call_id, body)
        now = self._loop.time()
        self._calls[task] = _OutstandingCall(connection, call_id, body, now, now + delay_seconds)
        task.add_done_callback(self._calls.pop)

    async def _forward_call(self, caller: Identity, call: calls.Call[Any]) -> msgspec.Raw:
        return msgspec.Raw(await self._link.send_call(call, caller))

    async def _submit_request(self, caller: Identity, call: hub_calls.SubmitRequest) -> msgspec.Raw:
        document = decode(call.request.payload, RequestDocument)
        # The turn includes the commit, since every replica's work also grows with the count.
        async with self._throttle.take_turn(caller.name, len(document.draft.collaborators)):
            _validate_request(document, call.request.payload)
            return await self._forward_call(caller, call)

    async def _return_request(self, caller: Identity, call: hub_calls.ReturnRequest) -> msgspec.Raw:
        verify_request(self._credentials.verifier, hub_calls.ReturnedRequest(call.request, 0))
        _validate_request(decode(call.request.payload, RequestDocument), call.request.payload)
        return await self._forward_call(caller, call)

    async def _set_membership(self, caller: Identity, call: hub_calls.SetMembership) -> msgspec.Raw:
        if self._credentials.verifier.verify("membership", call.membership) != caller:
            raise PermissionDeniedError(f"{caller.name} cannot submit another member's membership")
        return await self._forward_call(caller, call)

    def _set_outage(self, message: messages.SetOutage) -> None:
        """Fail the outstanding calls too. Their tasks go on, and callers ignore a second reply."""
        if message.reason and not self._outage_reason:
            for call in self._calls.values():
                if _needs_log(call.connection, call.body):
                    call.connection.reply_error(call.call_id, UnavailableError(message.reason))
        self._outage_reason = message.reason

    def _send_keepalives(self, _feed: messages.Feed) -> None:
        """A Feed is the evidence on which a health check would be answered too."""
        now = self._loop.time()
        if now < self._keepalive_time:
            return
        self._keepalive_time = now + _KEEPALIVE_INTERVAL_SECONDS
        connections = dict.fromkeys(
            call.connection
            for call in self._calls.values()
            if now - call.started_at >= _KEEPALIVE_AGE_SECONDS
            and call.connection.peer.role == "researcher"
        )
        for connection in filter(self._health_checks.can_serve, connections):
            connection.send_keepalive()

    def _record_progress(self, _message: messages.AnnounceProgress) -> None:
        self._progress_time = self._loop.time()
        self._send_progress_notices()

    def _send_progress_notices(self) -> None:
        """In a backlog they continue while the replica pauses, for up to Feed.stall_seconds."""
        now = self._loop.time()
        self._stall_timer.cancel()
        if now + _NOTICE_INTERVAL_SECONDS < self._progress_time + self._link.stall_seconds:
            self._stall_timer.schedule_after(_NOTICE_INTERVAL_SECONDS)
        connections: dict[Connection, None] = {}
        for call in self._calls.values():
            if call.notice_time <= now:
                call.notice_time = now + _NOTICE_INTERVAL_SECONDS
                connections[call.connection] = None
        for connection in filter(self._health_checks.can_serve, connections):
            connection.send_progress_notice()


def _needs_log(connection: Connection, body: bytes) -> bool:
    """Return False for the calls of blob stores, and for those that inspect or repair a replica."""
    if connection.peer.role == "hub":
        return False
    return type(decode_union(body, _PUBLIC_CALL)).__module__ in _LOG_CALL_MODULES


def _check_signer(
    credentials: Credentials, connection: Connection, kind: DocumentKind, signed: Signed, name: str
) -> None:
    """The handshake has verified the caller's certificate, so no certificate cache is needed."""
    caller = connection.peer
    is_own_certificate = signed.certificate == connection.peer_certificate
    if name != caller.name or not (is_own_certificate or get_issuer_name(name)):
        raise PermissionDeniedError(f"{caller.name} cannot submit another member's {kind}")
    if is_own_certificate:
        check_signature(kind, signed, caller)
    else:
        verify_own_document(credentials, caller, kind, signed)


def _check_run(credentials: Credentials, connection: Connection, run: Signed) -> None:
    check_count(len(run.payload), "the run's byte count", MAX_RUN_BYTES)
    researcher = decode(run.payload, RunDocument).researcher
    _check_signer(credentials, connection, "run", extract_signed_part(run), researcher)


def _check_request(credentials: Credentials, connection: Connection, request: Signed) -> None:
    document = decode(request.payload, RequestDocument)
    _check_signer(credentials, connection, "request", request, document.author)


def _validate_request(document: RequestDocument, payload: bytes) -> None:
    validate_draft(document.draft)
    validate_release(document.release)
    if document.draft.catalog:
        map_catalog_columns(document.release)
    if encode(document) != payload:
        raise InvalidRequestError("the request is not in canonical encoding")
