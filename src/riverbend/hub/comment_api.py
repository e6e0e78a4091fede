"""The calls about comments, and the hospitals' copies of them."""

import asyncio
import contextlib
from collections.abc import Awaitable, Callable
from dataclasses import dataclass
from typing import Any

from riverbend.hub.gateway.returns import verify_request
from riverbend.hub.listings import Listings
from riverbend.hub.state import commands
from riverbend.hub.state.machine import HubState
from riverbend.node.base import get_unix_milliseconds
from riverbend.node.service import Service
from riverbend.node.store import Command
from riverbend.protocol import comments as calls
from riverbend.protocol.comments import CommentRecord
from riverbend.protocol.hub_calls import ReturnedRequest
from riverbend.system.errors import PermissionDeniedError, RiverbendError, UnavailableError
from riverbend.transport.comments import get_comment_hospital, verify_comment
from riverbend.transport.identity import Identity, Role, Verifier

_WRITER_ROLES: list[Role] = ["researcher", "data_owner"]
_CONFIRMATION_TIMEOUT_SECONDS, _POLL_SECONDS = 5.0, 0.05


@dataclass
class CommentApi:
    """These calls are rare, so the replica checks their signatures itself."""

    _state: HubState
    _verifier: Verifier
    _prepare_read: Callable[[Identity], Awaitable[None]]
    _commit_command: Callable[[Command], Awaitable[Any]]

    def register_calls(self, service: Service) -> None:
        """Let service answer the calls that gateways forward."""
        register = service.register
        register(calls.AddComment, _WRITER_ROLES, self._add_comment)
        register(calls.ListComments, [*_WRITER_ROLES, "operator", "admin"], self._list_comments)
        register(calls.ListNewComments, _WRITER_ROLES, self._list_new_comments)
        register(calls.FindChainPosition, ["owner"], self._find_chain_position)
        register(calls.ReturnComments, ["owner"], self._return_comments)
        register(calls.FetchComments, ["owner"], self._fetch_comments)

    async def _find_request(self, caller: Identity, request_id: str) -> int | None:
        """Return the sequence of a request, or None if caller may see it but not its comments."""
        await self._prepare_read(caller)
        sequence = Listings(self._state).find_request(caller, request_id)
        is_runner = self._state.comments.is_runner(caller.name, sequence)
        return sequence if is_runner or caller.role != "researcher" else None

    async def _add_comment(self, caller: Identity, call: calls.AddComment) -> CommentRecord:
        comment = verify_comment(self._verifier, call.comment)
        if (comment.author, comment.hospital) != (caller.name, get_comment_hospital(caller)):
            raise PermissionDeniedError(f"{caller.name} cannot submit another member's comment")
        if not await self._find_request(caller, comment.request_id):
            raise PermissionDeniedError(
                f"{caller.name} is neither the author nor a named collaborator of the request"
            )
        await self._commit_command(commands.StoreComment(call.comment, get_unix_milliseconds()))
        comment_id = CommentRecord("comment", call.comment, 0).compute_id()
        loop = asyncio.get_running_loop()
        expiry_time = loop.time() + _CONFIRMATION_TIMEOUT_SECONDS
        while loop.time() < expiry_time:
            if record := self._state.comments.find_record(comment_id, must_be_confirmed=True):
                return record
            await asyncio.sleep(_POLL_SECONDS)
        raise UnavailableError(
            "no hospital has stored its copy of the comment yet; repeating the call is safe"
        )

    async def _list_comments(
        self, caller: Identity, call: calls.ListComments
    ) -> list[CommentRecord]:
        if not (sequence := await self._find_request(caller, call.request_id)):
            return []
        state = self._state
        error = state.generations.find_omission_error(state.votes.get_votes(call.request_id))
        if error and not call.allows_omissions:
            raise error
        return state.comments.list_comments(sequence, call.after_id)

    async def _list_new_comments(
        self, caller: Identity, call: calls.ListNewComments
    ) -> tuple[list[CommentRecord], calls.CommentCursor]:
        await self._prepare_read(caller)
        generation = self._state.generations.current
        is_valid = generation and call.cursor.generation == generation
        after_number = call.cursor.confirmation_number if is_valid else 0
        records, last_number = self._state.comments.list_new_comments(caller, after_number)
        return records, calls.CommentCursor(generation, last_number)

    async def _prepare_session(self, caller: Identity, session: int) -> None:
        """An epoch ends every session, so one session sees one chain of records."""
        await self._prepare_read(caller)
        self._state.owners.get_session(caller.group, session)

    async def _find_chain_position(self, caller: Identity, call: calls.FindChainPosition) -> int:
        await self._prepare_session(caller, call.session)
        return [*map(self._state.comments.has_position, call.positions), True].index(True)

    async def _return_comments(self, caller: Identity, call: calls.ReturnComments) -> None:
        await self._prepare_session(caller, call.session)
        records = []
        for record in call.records:
            if self._state.comments.find_record(record.compute_id()):
                continue
            # A record that cannot be verified must not keep the hospital from syncing.
            with contextlib.suppress(RiverbendError):
                if record.kind == "request":
                    verify_request(self._verifier, ReturnedRequest(record.signed, 0))
                else:
                    verify_comment(self._verifier, record.signed)
                records.append(record)
        if records:
            await self._commit_command(commands.MergeComments(caller.group, call.session, records))

    async def _fetch_comments(self, caller: Identity, call: calls.FetchComments) -> calls.CopyPage:
        await self._prepare_session(caller, call.session)
        state, owner = self._state, caller.group
        if owner in state.owners.removed_names:
            return calls.CopyPage([], call.sequence, calls.ChainPosition())
        page = state.comments.read_page(owner, call.sequence)
        if state.comments.list_unconfirmed_ids(owner, call.sequence):
            await self._commit_command(commands.ConfirmComments(owner, call.session, call.sequence))
        return page
