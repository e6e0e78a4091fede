"""Downloads the large runs that pulls have only announced. Researchers take turns."""

import collections
import itertools
from collections.abc import Awaitable, Callable

from riverbend.owner.leader.hub_link import HubLink
from riverbend.protocol.encoding import encode
from riverbend.protocol.hub_calls import DeferredRun, FetchRunRecords, OpenRun, Work

_MAX_RUN_COUNT = 128
# A reply delays pulls and reports by about this long.
_MAX_DELAY_SECONDS, _MIN_REPLY_BYTES, _MAX_REPLY_BYTES = 0.25, 2**15, 2**20


class DeferredRunFetcher:
    """One per session. handle_work gets each downloaded run as part of the latest pull's reply."""

    def __init__(
        self, link: HubLink, handle_work: Callable[[Work, float], Awaitable[None]]
    ) -> None:
        self._link = link
        self._handle_work = handle_work
        # By researcher, in the order of their turns: (expiry time, run), oldest first.
        self._queues: dict[str, collections.deque[tuple[float, DeferredRun]]] = {}
        self._is_fetching = False

    def add_work(self, work: Work, answered_at: float) -> None:
        """Note a reply that the hub wrote no earlier than answered_at, and fetch its runs."""
        self._latest_reply = work, answered_at
        for run in work.deferred_runs:
            queue = self._queues.setdefault(run.researcher, collections.deque())
            queue.append((answered_at + run.remaining_seconds, run))
        if self._queues and not self._is_fetching:
            self._is_fetching = True
            self._link.tasks.create_task(self._fetch_runs())

    def _list_next_runs(self) -> list[tuple[float, DeferredRun]]:
        # A receipt and then an envelope must follow.
        min_expiry_time = self._link.get_time() + 2 * self._link.estimator.report_seconds
        for researcher, queue in list(self._queues.items()):
            while queue and queue[0][0] <= min_expiry_time:
                queue.popleft()
            if not queue:
                del self._queues[researcher]
        turns = itertools.chain.from_iterable(itertools.zip_longest(*self._queues.values()))
        return list(itertools.islice(filter(None, turns), _MAX_RUN_COUNT))

    async def _fetch_runs(self) -> None:
        link = self._link
        while items := self._list_next_runs():
            seconds, started_at = (
                link.estimator.round_trip_seconds + _MAX_DELAY_SECONDS,
                link.get_time(),
            )
            byte_count = min(
                link.compute_download_bytes(seconds, _MIN_REPLY_BYTES), _MAX_REPLY_BYTES
            )
            run_ids = [run.run_id for _, run in items]
            records = await link.call_hub(FetchRunRecords(run_ids, False, int(byte_count)))
            link.estimator.record_download(len(encode(records)), started_at, link.get_time())
            (work, answered_at), runs = self._latest_reply, []
            for (expiry_time, run), record in zip(items, records or [None], strict=False):
                queue = self._queues[run.researcher] = self._queues.pop(run.researcher)
                queue.popleft()
                if record and not record.closure:
                    fields = (expiry_time - answered_at, record.run, run.follows_loss)
                    runs.append(OpenRun(run.sequence, *fields))
            work = Work(runs, 0.0, work.clock, preferred_address=work.preferred_address)
            await self._handle_work(work, answered_at)
        self._is_fetching = False
