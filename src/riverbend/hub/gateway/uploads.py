"""Collects the slices of large envelopes in memory, until a claim brings their key."""

import collections

from msgspec.structs import replace

from riverbend.protocol.hub_calls import Answer
from riverbend.protocol.uploads import UploadSlice, compute_upload_id, decrypt_upload
from riverbend.system.errors import InvalidRequestError

# Past this, an owner's least recently extended uploads are dropped. It sends those again.
_MAX_OWNER_BYTES, _MAX_OWNER_UPLOAD_COUNT = 2**25, 1024


class UploadStore:
    """The uploads of one gateway, by owner and upload id."""

    def __init__(self) -> None:
        self._uploads = collections.defaultdict[str, dict[bytes, bytearray]](dict)

    def add_slice(self, owner: str, call: UploadSlice) -> int:
        """Answer UploadSlice."""
        if call.offset + len(call.data) > _MAX_OWNER_BYTES:
            raise InvalidRequestError(f"an upload may have at most {_MAX_OWNER_BYTES} bytes")
        uploads = self._uploads[owner]
        content = uploads[call.upload_id] = uploads.pop(call.upload_id, bytearray())
        if call.offset <= len(content):
            content += call.data[len(content) - call.offset :]
        byte_count = sum(map(len, uploads.values()))
        while byte_count > _MAX_OWNER_BYTES or len(uploads) > _MAX_OWNER_UPLOAD_COUNT:
            byte_count -= len(uploads.pop(next(iter(uploads))))
        return len(content)

    def resolve_answer(self, owner: str, answer: Answer) -> Answer:
        """Return answer with the partial of its upload_key, or a query if that is not here."""
        if not (key := answer.upload_key):
            return answer
        content = self._uploads[owner].get(compute_upload_id(key), b"")
        partial = decrypt_upload(key, bytes(content))
        return (
            replace(answer, partial=partial, upload_key=b"") if partial else Answer(answer.run_id)
        )

    def delete_uploads(self, owner: str, answers: list[Answer]) -> None:
        """Drop the uploads of answers, which are committed."""
        for key in filter(None, (answer.upload_key for answer in answers)):
            self._uploads[owner].pop(compute_upload_id(key), None)
