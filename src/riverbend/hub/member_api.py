"""The calls about comments and subscriptions, and the hospitals' copies of them."""

import asyncio
import contextlib
from collections.abc import Awaitable, Callable
from typing import Any

from riverbend.hub.gateway.returns import verify_request
from riverbend.hub.listings import Listings
from riverbend.hub.notifications.targets import check_subscription
from riverbend.hub.state import commands
from riverbend.hub.state.machine import HubState
from riverbend.hub.state.member_records import compute_record_key
from riverbend.node.base import get_unix_milliseconds
from riverbend.node.service import Service
from riverbend.node.store import Command
from riverbend.protocol import member_records as calls
from riverbend.protocol.encoding import Signed, decode, encode
from riverbend.protocol.hub_calls import ReturnedRequest
from riverbend.protocol.member_records import CommentDocument, MemberRecord, SubscriptionsDocument
from riverbend.system.configuration import NotificationConfig
from riverbend.system.errors import (
    InvalidRequestError,
    PermissionDeniedError,
    RiverbendError,
    UnavailableError,
)
from riverbend.system.text import check_prose
from riverbend.transport.approvals import verify_own_document
from riverbend.transport.identity import Credentials, Identity, Role

_MEMBER_ROLES: list[Role] = ["researcher", "data_owner"]
_CONFIRMATION_TIMEOUT_SECONDS, _POLL_SECONDS = 5.0, 0.05
# A version may exceed the clock by this much. A stolen key could otherwise use up all versions.
_MAX_VERSION_LEAD_MILLISECONDS = 10 * 365 * 86_400_000


class MemberApi:
    """These calls are rare, so the replica checks their signatures itself."""

    def __init__(
        self,
        state: HubState,
        credentials: Credentials,
        config: NotificationConfig,
        prepare_read: Callable[[Identity], Awaitable[None]],
        commit_command: Callable[[Command], Awaitable[Any]],
    ) -> None:
        self._state = state
        self._credentials = credentials
        self._verifier = credentials.verifier
        self._config = config
        self._prepare_read = prepare_read
        self._commit_command = commit_command

    def register_calls(self, service: Service) -> None:
        """Let service answer the calls that gateways forward."""
        register = service.register
        register(calls.AddComment, _MEMBER_ROLES, self._add_comment)
        register(calls.ListComments, [*_MEMBER_ROLES, "operator", "admin"], self._list_comments)
        register(calls.ListSubscriptions, _MEMBER_ROLES, self._list_subscriptions)
        register(calls.SetSubscriptions, _MEMBER_ROLES, self._set_subscriptions)
        register(calls.FindChainPosition, ["owner"], self._find_chain_position)
        register(calls.ReturnMemberRecords, ["owner"], self._return_records)
        register(calls.FetchMemberRecords, ["owner"], self._fetch_records)

    def _verify_record(self, record: MemberRecord) -> Identity:
        """Check the signature and the document of record, and return its signer."""
        signer, payload = self._verifier.verify(record.kind, record.signed), record.signed.payload
        if record.kind == "request":
            verify_request(self._verifier, ReturnedRequest(record.signed, record.received_at))
            return signer
        document: CommentDocument | SubscriptionsDocument
        if record.kind == "comment":
            document = decode(payload, CommentDocument)
            check_prose(document.text, "text")
            if document.author != signer.name:
                raise PermissionDeniedError("the comment is not signed by its author")
        else:
            document = decode(payload, SubscriptionsDocument)
        if encode(document) != payload:
            raise InvalidRequestError(f"the {record.kind} record is not in canonical encoding")
        return signer

    def _build_own_record(
        self, caller: Identity, kind: calls.RecordKind, signed: Signed
    ) -> tuple[MemberRecord, Identity]:
        """Return the verified record and its signer."""
        verify_own_document(self._credentials, caller, kind, signed)
        record = MemberRecord(kind, signed, get_unix_milliseconds())
        return record, self._verify_record(record)

    def _check_hospital_synced(self, caller: Identity) -> None:
        """Refuse a data owner whose removal the hub may have lost."""
        names = [caller.group] if caller.role == "data_owner" else []
        if error := self._state.generations.find_absence_error(names):
            raise error

    async def _store_record(self, command: commands.StoreMemberRecord) -> MemberRecord:
        """Commit command, and return the stored record once a hospital has committed it too."""
        await self._commit_command(command)
        key, loop = compute_record_key(command.record, command.signer), asyncio.get_running_loop()
        expiry_time = loop.time() + _CONFIRMATION_TIMEOUT_SECONDS
        while loop.time() < expiry_time:
            table = self._state.member_records
            if table.is_confirmed(key) and not table.lacks_record(command.record, command.signer):
                return table.find_record(key) or command.record
            await asyncio.sleep(_POLL_SECONDS)
        raise UnavailableError(
            f"no hospital has stored its copy of the {command.record.kind} yet; repeating the "
            "call is safe"
        )

    async def _add_comment(self, caller: Identity, call: calls.AddComment) -> MemberRecord:
        record, signer = self._build_own_record(caller, "comment", call.comment)
        await self._prepare_read(caller)
        request_id = decode(call.comment.payload, CommentDocument).request_id
        Listings(self._state).find_request(caller, request_id)
        self._check_hospital_synced(caller)
        return await self._store_record(commands.StoreMemberRecord(record, signer))

    async def _list_comments(self, caller: Identity, call: calls.ListComments) -> object:
        await self._prepare_read(caller)
        state = self._state
        sequence = Listings(state).find_request(caller, call.request_id)
        # Every researcher sees a library request, but only its author sees the comments.
        if caller.role == "researcher" and state.data_owners.find_member_error(caller, sequence):
            return []
        error = state.generations.find_omission_error(state.votes.get_votes(call.request_id))
        if error and not call.allows_omissions:
            raise error
        return state.member_records.list_comments(sequence, call.after_id)

    async def _list_subscriptions(
        self, caller: Identity, _call: calls.ListSubscriptions
    ) -> calls.SubscriptionList:
        await self._prepare_read(caller)
        state = self._state
        holders = [caller.group] if caller.role == "data_owner" else None
        if error := state.generations.find_omission_error(holders):
            raise error
        version = state.member_records.get_subscriptions_version(caller)
        # The clock orders a change after those of a lost history.
        next_version = max(version + 1, get_unix_milliseconds())
        rows = state.notifications.list_subscriptions(caller)
        return calls.SubscriptionList(version, next_version, rows)

    async def _set_subscriptions(self, caller: Identity, call: calls.SetSubscriptions) -> None:
        record, signer = self._build_own_record(caller, "subscriptions", call.subscriptions)
        document = decode(call.subscriptions.payload, SubscriptionsDocument)
        current = await self._list_subscriptions(caller, calls.ListSubscriptions())
        max_version = max(current.next_version, record.received_at + _MAX_VERSION_LEAD_MILLISECONDS)
        if not call.previous_version < document.version <= max_version:
            raise InvalidRequestError(f"version {document.version} is out of range")
        # A removal needs no permission, so that no old subscription can prevent it.
        for subscription in set(document.subscriptions) - {
            row.subscription for row in current.rows
        }:
            check_subscription(subscription, self._config, self._credentials.identity.name)
            self._check_hospital_synced(caller)
            if error := self._state.data_owners.find_member_error(caller):
                raise error
        await self._store_record(commands.StoreMemberRecord(record, signer, call.previous_version))

    async def _prepare_session(self, caller: Identity, session: int) -> None:
        """An epoch ends every session, so one session sees one chain of records."""
        await self._prepare_read(caller)
        self._state.owners.get_session(caller.group, session)

    async def _find_chain_position(self, caller: Identity, call: calls.FindChainPosition) -> int:
        await self._prepare_session(caller, call.session)
        has_position = self._state.member_records.has_position
        return [*map(has_position, call.positions), True].index(True)

    async def _return_records(self, caller: Identity, call: calls.ReturnMemberRecords) -> None:
        await self._prepare_session(caller, call.session)
        records = []
        for record in call.records:
            # A record that cannot be verified must not keep the hospital from syncing.
            with contextlib.suppress(RiverbendError):
                signer = self._verifier.identify(record.signed.certificate)
                if self._state.member_records.lacks_record(record, signer):
                    records.append((record, self._verify_record(record)))
        if records:
            command = commands.MergeMemberRecords(caller.group, call.session, records)
            await self._commit_command(command)

    async def _fetch_records(
        self, caller: Identity, call: calls.FetchMemberRecords
    ) -> calls.RecordPage:
        await self._prepare_session(caller, call.session)
        state, owner = self._state, caller.group
        if owner in state.owners.removed_names:
            return calls.RecordPage([], call.sequence, calls.ChainPosition())
        page = state.member_records.read_page(owner, call.sequence)
        if state.member_records.list_unconfirmed_keys(owner, call.sequence):
            command = commands.ConfirmMemberRecords(owner, call.session, call.sequence)
            await self._commit_command(command)
        return page
