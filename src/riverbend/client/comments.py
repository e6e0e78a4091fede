"""Questions and answers on a request, between its researchers and its data owners."""

import datetime

import msgspec

from riverbend.client import models
from riverbend.client.base import BaseClient
from riverbend.model.statistic import check_count
from riverbend.protocol import member_records
from riverbend.protocol.encoding import decode, encode
from riverbend.protocol.member_records import CommentDocument, MemberRecord
from riverbend.system.errors import InvalidRequestError, PermissionDeniedError
from riverbend.system.text import check_prose, quote_value


class Comment(msgspec.Struct, frozen=True, kw_only=True):
    """A comment whose signature is verified. hospital is empty if its author is a researcher."""

    id: str
    request_id: str
    author: str
    hospital: str
    text: str
    received_at: datetime.datetime


class CommentClient(BaseClient):
    """A comment decides nothing, and cannot be edited or deleted."""

    async def add_comment(self, request_id: str, text: str) -> Comment:
        """Comment on a request. The same text again, before any reply, is the same comment."""
        self._require_role("comment on requests", "researcher", "data_owner")
        if not isinstance(text, str):
            raise InvalidRequestError(f"text must be a string, got {quote_value(text)}")
        text = text.replace("\r\n", "\n").strip()
        check_count(len(text), "the length of a comment", member_records.MAX_COMMENT_LENGTH)
        check_prose(text, "the comment")
        request_id = await self.resolve_id("request", request_id)
        comments = await self.list_comments(request_id, allow_omissions=True)
        previous_id = next((item.id for item in reversed(comments) if item.author != self.name), "")
        document = CommentDocument(
            request_id=request_id, author=self.name, text=text, previous_id=previous_id
        )
        call = member_records.AddComment(self.credentials.sign("comment", encode(document)))
        return self._verify_comment(request_id, await self.call_hub(call))

    async def list_comments(
        self, request_id: str, *, allow_omissions: bool = False
    ) -> list[Comment]:
        """Return a request's comments, oldest first. allow_omissions is as in list_requests."""
        request_id = await self.resolve_id("request", request_id)
        comments = models.ModelList[Comment]()
        while True:
            after_id = comments[-1].id if comments else None
            call = member_records.ListComments(request_id, after_id, allow_omissions)
            records = await self.call_hub(call)
            comments.extend(self._verify_comment(request_id, record) for record in records)
            if len(records) < member_records.COMMENT_PAGE_SIZE:
                return comments

    def _verify_comment(self, request_id: str, record: MemberRecord) -> Comment:
        signer = self.credentials.verifier.verify("comment", record.signed)
        document = decode(record.signed.payload, CommentDocument)
        if (document.request_id, document.author) != (request_id, signer.name):
            raise PermissionDeniedError("the hub sent a comment of another request or author")
        return Comment(
            id=member_records.compute_comment_id(record.signed.payload),
            request_id=request_id,
            author=signer.name,
            hospital=signer.group if signer.role == "data_owner" else "",
            text=document.text,
            received_at=models.convert_time(record.received_at),
        )
