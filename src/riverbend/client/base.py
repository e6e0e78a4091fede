"""A profile's connections, and the calls that every role can make."""

import asyncio
import contextlib
import datetime
import functools
import math
import os
import re
from collections.abc import Callable, Sequence
from typing import Literal, Self

from riverbend.client import models
from riverbend.client.affordability import RunCost, RunPricing, convert_to_date, has_expired
from riverbend.client.renewal import load_credentials
from riverbend.model.request_file import RequestDraft, parse_dataset_names
from riverbend.model.statistic import check_count
from riverbend.protocol import calls, hub_calls
from riverbend.protocol.budgets import BudgetStatus
from riverbend.protocol.calls import Call, Reply
from riverbend.protocol.documents import RequestDocument, RunLimits, compute_request_id
from riverbend.protocol.encoding import Signed, decode
from riverbend.system.caches import LruCache
from riverbend.system.configuration import HUB_GROUP, Profile, load_config
from riverbend.system.errors import (
    InvalidRequestError,
    NotFoundError,
    PermissionDeniedError,
    UnavailableError,
)
from riverbend.system.futures import discard_outcome
from riverbend.system.text import quote_value
from riverbend.transport.endpoint import DEFAULT_PING_DELAY_SECONDS, Endpoint
from riverbend.transport.group import DEFAULT_HEDGE_SECONDS, GroupClient
from riverbend.transport.identity import Role

# A waiting call is hedged this long after its reply was due.
WAIT_MARGIN_SECONDS = 0.5
WAIT_HEDGE_SECONDS = hub_calls.MAX_WAIT_SECONDS + WAIT_MARGIN_SECONDS
ID_LENGTHS = {"request": 64, "run": 32}
_ID_PATTERN = re.compile(r"[0-9a-f]{1,64}")
_MAX_CACHED_REQUESTS = 256
_MAX_STUDY_LENGTH = 200
# Each has a connection of its own.
_MAX_CONCURRENT_NODE_CALLS = 48
_StatusCall = hub_calls.GetRequestStatus | hub_calls.GetRunStatus


def check_timeout(timeout_seconds: float | None) -> None:
    """Raise InvalidRequestError if timeout_seconds is NaN, which no timer can be ordered by."""
    if timeout_seconds is not None and math.isnan(timeout_seconds):
        raise InvalidRequestError("the timeout must be a number of seconds, got nan")


def normalize_id(kind: str, prefix: str) -> str:
    """Return an id, or a prefix of one, in lowercase hexadecimal."""
    if not isinstance(prefix, str) or not (prefix := prefix.strip().lower()):
        raise InvalidRequestError(
            f"expected the id of a {kind}, such as {kind}.id, got {quote_value(prefix)}"
        )
    if not _ID_PATTERN.fullmatch(prefix):
        raise NotFoundError(f"no {kind} has the id {quote_value(prefix)}; ids are hexadecimal")
    return prefix


class BaseClient:
    """name, role and group are those of the profile's certificate.

    address pins one replica: of the profile's hospital if it has one and the address is not the
    hub's, and otherwise of the hub. timeout_seconds limits each call, retries included.
    """

    # The last date that is_expired has read from a node.
    _node_date = datetime.date.min

    def __init__(
        self, profile: str | os.PathLike[str], address: str | None, timeout_seconds: float
    ) -> None:
        check_timeout(timeout_seconds)
        self.profile = load_config(profile, Profile)
        self.credentials = load_credentials(self.profile)
        identity = self.credentials.identity
        self.name, self.role, self.group = identity.name, identity.role, identity.group
        self.credentials.check_own_identity()
        self._timeout_seconds = timeout_seconds
        hub_addresses, owner_addresses = self.profile.hub_addresses, self.profile.owner_addresses
        if address and owner_addresses and address not in hub_addresses:
            owner_addresses = [address]
        elif address:
            hub_addresses = [address]
        self._hub = GroupClient(
            hub_addresses,
            self.credentials,
            HUB_GROUP,
            self.profile.proxy,
            self.profile.hub_addresses,
        )
        self._hospital: GroupClient | None = None
        if owner_addresses:
            self._hospital = GroupClient(
                owner_addresses, self.credentials, self.group, "", self.profile.owner_addresses
            )
        self._requests: LruCache[str, tuple[Signed, RunLimits]] = LruCache(_MAX_CACHED_REQUESTS)
        self._node_call_semaphore = asyncio.Semaphore(_MAX_CONCURRENT_NODE_CALLS)
        self._fetches: dict[str, asyncio.Task[tuple[Signed, RunLimits]]] = {}

    async def __aenter__(self) -> Self:
        return self

    async def __aexit__(self, *_: object) -> None:
        await self.close()

    async def close(self) -> None:
        """Close every connection."""
        for fetch in self._fetches.values():
            fetch.cancel()
        self._hub.close()
        if self._hospital:
            self._hospital.close()

    def _require_role(self, action: str, *roles: Role) -> None:
        if self.role not in roles:
            raise PermissionDeniedError(
                f"{self.name} has the role {self.role}, and only {' or '.join(roles)} can {action}"
            )

    def _get_hospital(self) -> GroupClient:
        if self._hospital is None:
            raise PermissionDeniedError(
                f"{self.name} has the role {self.role}, and only a hospital's data owners and "
                "operators can call it"
            )
        return self._hospital

    async def call_hub(
        self,
        call: Call[Reply],
        hedge_seconds: float = DEFAULT_HEDGE_SECONDS,
        ping_delay_seconds: float = DEFAULT_PING_DELAY_SECONDS,
        on_interim: Callable[[Reply], None] | None = None,
    ) -> Reply:
        """Make one of protocol.hub_calls. A long poll's shortest wait extends its timeout.

        So does the transfer of a result, which only wait_for_result reads, under its own timeout.
        """
        awaits_transfer = isinstance(call, hub_calls.GetRunStatus) and not call.omits_partials
        is_long_poll = isinstance(call, _StatusCall) and call.wait
        timeout_seconds = self._timeout_seconds + is_long_poll * hub_calls.MAX_WAIT_SECONDS
        return await self._hub.call(
            call,
            timeout_seconds,
            hedge_seconds,
            ping_delay_seconds,
            awaits_transfer,
            None,
            on_interim,
        )

    async def call_hospital(self, call: Call[Reply], max_seconds: float = math.inf) -> Reply:
        """Make one of protocol.owner_calls to the profile's hospital."""
        timeout_seconds = min(self._timeout_seconds, max_seconds)
        return await self._get_hospital().call(call, timeout_seconds, awaits_transfer=False)

    async def _call_node(
        self, call: Call[Reply], address: str, group: str, timeout_seconds: float
    ) -> Reply:
        proxy = self.profile.proxy if group == HUB_GROUP else ""
        async with self._node_call_semaphore:
            with contextlib.closing(Endpoint(address, self.credentials, group, proxy)) as endpoint:
                return await endpoint.call(call, timeout_seconds)

    async def get_node_status(
        self, address: str, group: str, timeout_seconds: float = 3.0
    ) -> calls.NodeStatus:
        """Ask the node of group at address for its own view, in one attempt."""
        return await self._call_node(calls.GetNodeStatus(), address, group, timeout_seconds)

    async def resolve_id(self, kind: Literal["request", "run"], prefix: str) -> str:
        """Return the whole id for an id or a unique prefix of one."""
        if len(prefix := normalize_id(kind, prefix)) == ID_LENGTHS[kind]:
            return prefix
        return await self.call_hub(hub_calls.ResolveId(kind, prefix))

    async def _load_request(self, request_id: str) -> tuple[Signed, RunLimits]:
        """Return a request's document, checked against its id. Concurrent callers share a fetch."""
        if request := self._requests.find_value(request_id):
            return request
        await asyncio.wait([fetch := self._start_fetch(request_id)])
        if fetch.cancelled():
            raise UnavailableError("the client was closed")
        return fetch.result()

    def _start_fetch(self, request_id: str) -> "asyncio.Task[tuple[Signed, RunLimits]]":
        async def fetch_request() -> tuple[Signed, RunLimits]:
            signed = await self.call_hub(hub_calls.GetRequestDocument(request_id))
            return self._cache_request(request_id, signed)

        if request_id not in self._fetches:
            fetch = self._fetches[request_id] = asyncio.create_task(fetch_request())
            fetch.add_done_callback(lambda _: self._fetches.pop(request_id))
            fetch.add_done_callback(discard_outcome)
        return self._fetches[request_id]

    def _cache_request(self, request_id: str, signed: Signed) -> tuple[Signed, RunLimits]:
        if request := self._requests.find_value(request_id):
            return request
        if compute_request_id(signed.payload) != request_id:
            raise PermissionDeniedError(f"the fetched document is not request {request_id}")
        return self._requests.store_value(request_id, (signed, _decode_request(signed.payload)))

    async def get_request_document(self, request_id: str) -> RequestDocument:
        """Return all that a request's whole id covers."""
        return (await self._load_request(request_id))[1].request

    async def list_datasets(self, names: Sequence[str] | None = None) -> list[models.Dataset]:
        """Return the named datasets, or all, as their hospitals have reported them to the hub."""
        datasets = None if names is None else list(parse_dataset_names(names))
        call = hub_calls.ListDatasets(datasets, allows_omissions=True)
        return models.ModelList(map(models.build_dataset, await self.call_hub(call)))

    async def _list_budgets(self, datasets: Sequence[str]) -> list[BudgetStatus]:
        call = hub_calls.ListDatasets(list(datasets), allows_omissions=True)
        return [status.budget for status in await self.call_hub(call)]

    async def _load_pricing(self, request_id: str) -> RunPricing:
        """Anyone but a researcher gets the prices of the author's runs."""
        request = await self.get_request_document(request_id)
        researcher = self.name if self.role == "researcher" else request.author
        return RunPricing(request_id, request, researcher, await self.is_expired(request.draft))

    async def is_expired(self, draft: RequestDraft) -> bool:
        """Tell whether a request's last day has passed, by this machine's clock and by a node's.

        A fast clock must not make a request that can still run seem free.
        """
        if not (draft.expires_on and has_expired(draft)):
            return False
        if self._node_date <= draft.expires_on:
            call = self.call_hospital if self.role == "data_owner" else self.call_hub
            with contextlib.suppress(UnavailableError):
                self._node_date = convert_to_date((await call(calls.GetNodeStatus())).clock)
        return self._node_date > draft.expires_on

    async def list_run_costs(self, request_id: str) -> list[RunCost]:
        """Return what a full run or fit takes from each dataset, and whether that can pay now."""
        pricing = await self._load_pricing(await self.resolve_id("request", request_id))
        budgets = await self._list_budgets(pricing.request.draft.datasets)
        return models.ModelList(map(pricing.describe_cost, budgets))

    async def get_request(self, request_id: str) -> models.Request:
        """Return a request with every decision that has been acknowledged."""
        return await self._get_request(await self.resolve_id("request", request_id), wait=False)

    async def _get_request(self, request_id: str, *, wait: bool) -> models.Request:
        _, limits = await self._load_request(request_id)
        call = hub_calls.GetRequestStatus(request_id, wait)
        status = await self.call_hub(call, WAIT_HEDGE_SECONDS if wait else DEFAULT_HEDGE_SECONDS)
        return models.build_request(request_id, limits.request, status)

    async def wait_for_request(
        self,
        request_id: str,
        timeout_seconds: float | None = None,
        on_progress: Callable[[models.Request], None] | None = None,
    ) -> models.Request:
        """Return the request once it is no longer pending, or raise UnavailableError."""
        check_timeout(timeout_seconds)
        try:
            async with asyncio.timeout(timeout_seconds):
                request = await self.get_request(request_id)
                while request.state == "pending":
                    if on_progress:
                        on_progress(request)
                    request = await self._get_request(request.id, wait=True)
                return request
        except TimeoutError:
            raise UnavailableError(
                f"request {request_id[:12]} has no known outcome after {timeout_seconds:g} s"
            ) from None

    async def list_absent_hospitals(self) -> list[str]:
        """Return the hospitals that have not connected since the hub lost part of its history."""
        return await self.call_hub(hub_calls.ListAbsentOwners())

    async def list_requests(
        self,
        *,
        state: hub_calls.RequestState | None = None,
        author: str | None = None,
        decision: hub_calls.DecisionState | None = None,
        search: str | None = None,
        study: str | None = None,
        before: str | None = None,
        limit: int = 1000,
        allow_omissions: bool = False,
    ) -> list[models.RequestSummary]:
        """Return the requests that the profile may see, newest first.

        decision selects by the decision of the profile's hospital, so that state="pending" and
        decision="pending" are a data owner's inbox. before is the last id of the previous page.
        search is a part of the author's name or of the title, in any case, or an id's prefix.
        study must equal the request's.
        allow_omissions accepts a list without what only list_absent_hospitals can return.
        """
        check_count(limit, "limit", hub_calls.MAX_PAGE_SIZE)
        if study is not None:
            check_count(len(study), "the length of study", _MAX_STUDY_LENGTH)
        author = author and author.lower()
        before = before and await self.resolve_id("request", before)
        rows = await self.call_hub(
            hub_calls.ListRequests(
                state, author, decision, before, limit, search, None, allow_omissions, study
            )
        )
        return models.ModelList(map(models.build_request_summary, rows))


@functools.lru_cache(maxsize=64)
def _decode_request(payload: bytes) -> RunLimits:
    return RunLimits(decode(payload, RequestDocument))
