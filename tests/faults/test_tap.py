"""The tap sees an envelope leave with its key, wherever its slices went."""

import hashlib
import struct

import pytest

from riverbend.protocol import uploads
from riverbend.protocol.documents import PartialDocument
from riverbend.protocol.encoding import encode
from riverbend.protocol.hub_calls import Answer, Report
from riverbend.transport.rpc import FrameKind
from tests.faults.history import UNKNOWN_UPLOAD
from tests.faults.tap import Tap, UploadLog
from tests.owner.state_harness import wrap_document


@pytest.mark.parametrize(
    ("end_offset", "expected_digest"),
    [(None, hashlib.sha256(b"envelope").hexdigest()), (-1, UNKNOWN_UPLOAD)],
    ids=["complete", "incomplete"],
)
def test_slices_and_their_key_may_use_different_connections(end_offset, expected_digest):
    document = PartialDocument(run_digest=b"", owner="a", commitment=b"c", envelope=b"envelope")
    key, events, upload_log = bytes(range(32)), [], UploadLog()
    data = uploads.encrypt_upload(key, encode(wrap_document(document)))
    calls = [
        uploads.UploadSlice(uploads.compute_upload_id(key), start, data[start:end])
        for start, end in ((0, 10), (0, 5), (5, 20), (20, end_offset))
    ]
    for call in (*calls, Report(1, 1, answers=[Answer("run", upload_key=key)])):
        body = encode(call)
        frame = struct.pack("!IIB", len(body), 1, FrameKind.MESSAGE) + body
        Tap(events.append, "a", "a-1", upload_log).observe_owner(frame)
    assert [event.envelope_digest for event in events] == [expected_digest]
