"""The integrated requests of this replica's ledger. Workers get code from here and nowhere else."""

import hashlib
from collections.abc import Callable
from typing import NamedTuple

from riverbend.owner.compute import tasks
from riverbend.protocol.documents import RequestDocument, RunDocument, RunLimits
from riverbend.protocol.encoding import decode, encode
from riverbend.system.caches import LruCache
from riverbend.system.errors import InvalidRequestError

# The total size of the cached requests when encoded. Decoded, they take about five times that.
_MAX_CACHED_BYTES = 4 << 20
_MAX_CHECKED_RUN_BYTES = 1 << 20


class ApprovedRequest(NamedTuple):
    """code is an encoded Code. Requests with equal code share plans, batches and padding."""

    limits: RunLimits
    code: bytes
    code_digest: bytes
    # That of the release.
    value_count: int


class ApprovedCode:
    """read_request(request id, dataset) returns an integrated RequestDocument, or raises."""

    def __init__(self, read_request: Callable[[str, str], bytes]) -> None:
        self._read_request = read_request
        self._requests = LruCache[tuple[str, str], ApprovedRequest](_MAX_CACHED_BYTES)
        # The request id of each encoded run that its request allows.
        self._checked_runs = LruCache[bytes, str](_MAX_CHECKED_RUN_BYTES)

    def get_request(self, request_id: str, dataset: str) -> ApprovedRequest:
        """Return a request that is integrated for dataset."""
        if request := self._requests.find_value((request_id, dataset)):
            return request
        payload = self._read_request(request_id, dataset)
        document = decode(payload, RequestDocument)
        code = encode(tasks.extract_code(document))
        fields = code, hashlib.sha256(code).digest(), document.release.value_count
        request = ApprovedRequest(RunLimits(document), *fields)
        return self._requests.store_value((request_id, dataset), request, len(payload))

    def _check_run(self, payload: bytes, dataset: str) -> ApprovedRequest:
        """Return the request of an encoded run, which is checked once for all its parts."""
        if not (request_id := self._checked_runs.find_value(payload)):
            run = decode(payload, RunDocument)
            self.get_request(run.request_id, dataset).limits.check_run(run)
            request_id = self._checked_runs.store_value(payload, run.request_id, len(payload))
        return self.get_request(request_id, dataset)

    def authorize_task(self, task: tasks.Task) -> tasks.Assignment:
        """Check each run of task against its own request, and attach the code that they share."""
        if isinstance(task, tasks.VerifyIntegration | tasks.MapArrays):
            return tasks.Assignment(task, b"")
        if isinstance(task, tasks.PlanStatistic):
            return tasks.Assignment(task, self.get_request(task.request_id, task.dataset).code)
        codes = {self._check_run(signed.payload, task.dataset).code for signed in task.runs}
        if len(codes) != 1:
            raise InvalidRequestError(f"a batch has runs of {len(codes)} different statistics")
        return tasks.Assignment(task, codes.pop())
