"""Uploads the envelopes that would block the link as one message. See protocol/uploads.py.

One slice is outstanding at a time, so a pull or a report waits for at most one.
"""

import asyncio
import collections
import functools
import os
from collections.abc import Callable
from dataclasses import dataclass, field

from riverbend.owner.leader.hub_link import CALL_TIMEOUT_SECONDS, HubLink
from riverbend.protocol import uploads
from riverbend.system.retries import retry_while_unavailable
from riverbend.transport.endpoint import Endpoint
from riverbend.transport.group import Affinity

# A stall of the link moves one slice to another gateway. A gateway that refuses moves every one.
_MAX_FAILOVER_COUNT = 2


@dataclass
class _Upload:
    researcher: str
    partial: bytes
    expiry_time: float
    is_declined: Callable[[], object]
    key: bytes = field(default_factory=lambda: os.urandom(uploads.UPLOAD_KEY_BYTES))
    # The ciphertext exists from the first slice until the gateway has all of it.
    ciphertext: bytes = b""
    # How many bytes each gateway has. A link that stalls makes calls move between them.
    offsets: dict[Endpoint, int] = field(default_factory=dict)
    # The consecutive slices for each gateway that another has answered.
    failover_counts: dict[Endpoint | None, int] = field(default_factory=dict)
    is_complete: bool = False
    # Set once it is complete or dropped.
    has_ended: asyncio.Event = field(default_factory=asyncio.Event)

    def choose_gateway(self) -> tuple[Endpoint | None, int]:
        """Return the gateway that has the most bytes, if possible a serving one, and those."""

        def rank_gateway(item: tuple[Endpoint, int]) -> tuple[bool, bool, int]:
            is_serving = self.failover_counts.get(item[0], 0) < _MAX_FAILOVER_COUNT
            return item[0].is_responsive, is_serving, item[1]

        return max(self.offsets.items(), key=rank_gateway, default=(None, 0))


class EnvelopeUploader:
    """One per session. Researchers take turns by slices. on_upload is called after each upload."""

    def __init__(self, link: HubLink, on_upload: Callable[[], None]) -> None:
        self._link = link
        self._on_upload = on_upload
        # By run id, oldest first.
        self._uploads: dict[str, _Upload] = {}
        # The number of the last slice of each researcher.
        self._turn_numbers = collections.Counter[str]()
        self._slice_count = 0
        self._is_sending = False

    def needs_upload(self, byte_count: int) -> bool:
        """Tell whether an envelope of byte_count bytes is too large for a report."""
        return not self._link.estimator.fits_in_report(byte_count)

    def find_key(self, run_id: str, partial: bytes) -> bytes:
        """Return the key of a complete upload of partial, or else empty bytes."""
        upload = self._uploads.get(run_id)
        return upload.key if upload and upload.is_complete and upload.partial == partial else b""

    def find_gateway(self, run_id: str) -> Endpoint | None:
        """Return where to send the key of a run's upload."""
        upload = self._uploads.get(run_id)
        return upload.choose_gateway()[0] if upload else None

    def start_upload(
        self,
        run_id: str,
        researcher: str,
        partial: bytes,
        is_declined: Callable[[], object] = lambda: False,
    ) -> asyncio.Event:
        """Upload partial until its run ends or is_declined, and return an event for the end."""
        upload = self._uploads.get(run_id)
        if not (upload and upload.partial == partial):
            self.drop_upload(run_id)
            expiry_time = self._link.expiry_times.get(run_id, 0.0)
            upload = self._uploads[run_id] = _Upload(researcher, partial, expiry_time, is_declined)
            if not self._is_sending:
                self._is_sending = True
                self._link.tasks.create_task(self._send_slices())
        return upload.has_ended

    def drop_upload(self, run_id: str) -> None:
        """Forget the upload of a run, if it has one."""
        if upload := self._uploads.pop(run_id, None):
            upload.has_ended.set()

    def _choose_upload(self) -> _Upload | None:
        """Under overload the oldest uploads would all be late, so those that will be come last."""
        now, estimator = self._link.get_time(), self._link.estimator
        for run_id, upload in list(self._uploads.items()):
            # The first slices can show that the link is fast.
            is_needed = upload.offsets or self.needs_upload(len(upload.partial))
            if now >= upload.expiry_time or not is_needed or upload.is_declined():
                self.drop_upload(run_id)

        def rank_upload(upload: _Upload) -> tuple[bool, int]:
            _, offset = upload.choose_gateway()
            seconds = estimator.estimate_upload_seconds(len(upload.partial) - offset)
            return now + seconds > upload.expiry_time, self._turn_numbers[upload.researcher]

        candidates = (upload for upload in self._uploads.values() if not upload.is_complete)
        return min(candidates, key=rank_upload, default=None)

    async def _send_slices(self) -> None:
        while upload := self._choose_upload():
            self._slice_count += 1
            self._turn_numbers[upload.researcher] = self._slice_count
            await retry_while_unavailable(functools.partial(self._send_slice, upload))
        self._is_sending, self._link.estimator.slice_byte_count = False, 0
        self._turn_numbers.clear()
        self._on_upload()

    async def _send_slice(self, upload: _Upload) -> None:
        link, estimator = self._link, self._link.estimator
        upload.ciphertext = upload.ciphertext or uploads.encrypt_upload(upload.key, upload.partial)
        byte_count, started_at = estimator.compute_slice_bytes(), link.get_time()
        endpoint, offset = upload.choose_gateway()
        data, affinity = upload.ciphertext[offset : offset + byte_count], Affinity(endpoint)
        call = uploads.UploadSlice(uploads.compute_upload_id(upload.key), offset, data)
        # A hedge would reach a gateway that lacks the earlier slices.
        expected_seconds = 2 * (
            estimator.estimate_upload_seconds(len(data)) + estimator.transit_seconds
        )
        estimator.slice_byte_count = len(data)
        offset = await link.call_once(
            call, CALL_TIMEOUT_SECONDS, expected_seconds, affinity=affinity
        )
        assert affinity.endpoint
        upload.failover_counts[endpoint] = upload.failover_counts.get(endpoint, 0) + 1
        upload.offsets[affinity.endpoint], upload.failover_counts[affinity.endpoint] = offset, 0
        estimator.record_upload(len(data), link.get_time() - started_at, len(data) == byte_count)
        if offset >= len(upload.ciphertext):
            upload.ciphertext, upload.is_complete = b"", True
            upload.has_ended.set()
            self._on_upload()
