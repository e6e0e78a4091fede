"""Questions and answers on a request, between its researchers and its data owners."""

import asyncio
import datetime
from collections.abc import Sequence
from typing import NamedTuple

import msgspec

from riverbend.client import models
from riverbend.client.base import BaseClient
from riverbend.model.statistic import check_count
from riverbend.protocol import comments as calls
from riverbend.protocol.documents import get_owner
from riverbend.protocol.encoding import encode
from riverbend.system.errors import InvalidRequestError, PermissionDeniedError
from riverbend.system.text import check_prose, quote_value
from riverbend.transport.comments import get_comment_hospital, verify_comment


class Comment(msgspec.Struct, frozen=True, kw_only=True):
    """A comment whose signature is verified. hospital is empty if its author is a researcher."""

    id: str
    request_id: str
    author: str
    hospital: str
    text: str
    received_at: datetime.datetime


class CommentThread(NamedTuple):
    """A request's comments. omission_warning is empty unless an absent hospital may have more."""

    comments: list[Comment]
    omission_warning: str


class CommentClient(BaseClient):
    """A comment decides nothing, and cannot be edited or deleted."""

    async def add_comment(self, request_id: str, text: str) -> Comment:
        """Comment on a request. The same text again, before any reply, is the same comment."""
        self._require_role("comment on requests", "researcher", "data_owner")
        if not isinstance(text, str):
            raise InvalidRequestError(f"text must be a string, got {quote_value(text)}")
        text = text.replace("\r\n", "\n").strip()
        check_count(len(text), "the length of a comment", calls.MAX_COMMENT_LENGTH)
        check_prose(text, "the comment")
        request_id = await self.resolve_id("request", request_id)
        comments = await self.list_comments(request_id, allow_omissions=True)
        other_ids = [item.id for item in comments if not self.is_own_comment(item)]
        document = calls.CommentDocument(
            request_id=request_id,
            author=self.name,
            hospital=get_comment_hospital(self.credentials.identity),
            text=text,
            previous_id=other_ids[-1] if other_ids else "",
        )
        call = calls.AddComment(self.credentials.sign("comment", encode(document)))
        return self._verify_comment(await self.call_hub(call), request_id)

    def is_own_comment(self, comment: Comment) -> bool:
        """Tell whether this profile's member wrote comment."""
        hospital = get_comment_hospital(self.credentials.identity)
        return (comment.author, comment.hospital) == (self.name, hospital)

    async def list_comments(
        self, request_id: str, *, allow_omissions: bool = False
    ) -> list[Comment]:
        """Return a request's comments, oldest first. allow_omissions is as in list_requests."""
        request_id = await self.resolve_id("request", request_id)
        comments = models.ModelList[Comment]()
        while True:
            after_id = comments[-1].id if comments else None
            records = await self.call_hub(calls.ListComments(request_id, after_id, allow_omissions))
            comments.extend(self._verify_comment(record, request_id) for record in records)
            if len(records) < calls.COMMENT_PAGE_SIZE:
                return comments

    async def list_new_comments(
        self, cursor: calls.CommentCursor
    ) -> tuple[list[Comment], calls.CommentCursor]:
        """Return the comments after cursor, and the next cursor. A hub's restart repeats all."""
        comments: list[Comment] = []
        while True:
            records, cursor = await self.call_hub(calls.ListNewComments(cursor))
            comments.extend(map(self._verify_comment, records))
            if len(records) < calls.COMMENT_PAGE_SIZE:
                return comments, cursor

    async def load_comment_threads(
        self, requests: Sequence[models.Request]
    ) -> dict[str, CommentThread]:
        """Return the thread of each request by its id, also while a hospital is absent."""
        absent_hospitals = set(await self.list_absent_hospitals() if requests else ())

        async def load_thread(request: models.Request) -> tuple[str, CommentThread]:
            names = ", ".join(sorted(absent_hospitals & set(map(get_owner, request.datasets))))
            warning = names and f"The hub was restored, and may lack comments that {names} has."
            comments = await self.list_comments(request.id, allow_omissions=True)
            return request.id, CommentThread(comments, warning)

        return dict(await asyncio.gather(*map(load_thread, requests)))

    def _verify_comment(self, record: calls.CommentRecord, request_id: str = "") -> Comment:
        document = verify_comment(self.credentials.verifier, record.signed)
        if request_id not in ("", document.request_id):
            raise PermissionDeniedError("the hub sent a comment of another request")
        return Comment(
            id=record.compute_id(),
            request_id=document.request_id,
            author=document.author,
            hospital=document.hospital,
            text=document.text,
            received_at=models.convert_time(record.received_at),
        )
