"""Records the answers and verdicts in the plaintext of one owner's connection to the hub."""

import collections
import hashlib
import struct
import time

import msgspec

from riverbend.protocol.documents import PartialDocument, RunDocument
from riverbend.protocol.encoding import Signed, decode
from riverbend.protocol.hub_calls import Answer, Outcome, Report, ReturnRecords
from riverbend.protocol.uploads import UploadSlice, compute_upload_id, decrypt_upload
from riverbend.transport.rpc import FrameKind
from tests.faults import history

_FRAME_HEADER = struct.Struct("!IIB")


def _extract_frames(buffer):
    """Remove the complete frames from buffer, and yield each as (call_id, kind, body)."""
    while len(buffer) >= _FRAME_HEADER.size:
        length, call_id, kind = _FRAME_HEADER.unpack_from(buffer)
        end = _FRAME_HEADER.size + length
        if len(buffer) < end:
            return
        yield call_id, kind, bytes(buffer[_FRAME_HEADER.size : end])
        del buffer[:end]


class UploadLog:
    """Every slice on any connection. Unlike a gateway's store, it drops none."""

    def __init__(self):
        self._contents = collections.defaultdict(bytearray)

    def add_slice(self, call):
        content = self._contents[call.upload_id]
        if call.offset <= len(content):
            content[call.offset : call.offset + len(call.data)] = call.data

    def resolve_answer(self, answer):
        """Return answer with the partial that its upload_key reveals, if any."""
        if not (key := answer.upload_key):
            return answer
        partial = decrypt_upload(key, bytes(self._contents[compute_upload_id(key)]))
        return msgspec.structs.replace(answer, partial=partial)


class Tap:
    def __init__(self, record_event, owner, node, uploads):
        self._record_event, self._owner, self._node = record_event, owner, node
        self._owner_bytes, self._hub_bytes = bytearray(), bytearray()
        self._run_ids_by_call = {}
        # An uploaded envelope leaves with its key, which may follow on another connection.
        self._uploads = uploads

    def observe_owner(self, data):
        self._owner_bytes += data
        for call_id, kind, body in _extract_frames(self._owner_bytes):
            call_name = kind == FrameKind.MESSAGE and msgspec.msgpack.decode(body)[0]
            if call_name == Report.__name__:
                report = decode(body, Report)
                self._run_ids_by_call[call_id] = [answer.run_id for answer in report.answers]
                for answer in report.answers:
                    self._record_answer(self._uploads.resolve_answer(answer))
            elif call_name == UploadSlice.__name__:
                self._uploads.add_slice(decode(body, UploadSlice))
            elif call_name == ReturnRecords.__name__:
                for record in decode(body, ReturnRecords).runs:
                    run_id = decode(record.run.payload, RunDocument).compute_id()
                    for partial in record.partials:
                        self._record_answer(Answer(run_id, partial=partial), is_returned=True)

    def observe_hub(self, data):
        self._hub_bytes += data
        for call_id, kind, body in _extract_frames(self._hub_bytes):
            run_ids = self._run_ids_by_call.pop(call_id, None)
            if run_ids and kind == FrameKind.REPLY:
                for run_id, outcome in zip(run_ids, decode(body, list[Outcome]), strict=True):
                    if outcome == Outcome.OPEN:
                        continue
                    verdict = history.HubVerdict(
                        owner=self._owner,
                        run_id=run_id,
                        sent_at=time.monotonic(),
                        outcome=outcome.name.lower(),
                    )
                    self._record_event(verdict)

    def _record_answer(self, answer, is_returned=False):
        event = history.OwnerAnswer(
            owner=self._owner,
            node=self._node,
            run_id=answer.run_id,
            sent_at=time.monotonic(),
            decline_reason=answer.decline_reason,
            is_returned=is_returned,
        )
        if answer.partial:
            partial = decode(decode(answer.partial, Signed).payload, PartialDocument)
            event.commitment = partial.commitment.hex()
            event.envelope_digest = hashlib.sha256(partial.envelope).hexdigest()
        elif answer.upload_key:
            event.commitment = answer.commitment.hex()
            event.envelope_digest = history.UNKNOWN_UPLOAD
        self._record_event(event)
