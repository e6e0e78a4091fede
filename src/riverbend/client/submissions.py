"""Sends runs to the hub, which admits none that may have been sent before a refusal of it."""

from collections.abc import Awaitable, Callable
from typing import Any

from msgspec.structs import replace

from riverbend.protocol import hub_calls
from riverbend.protocol.ballots import AGREED, ALL_CONTRIBUTORS, SILENT
from riverbend.protocol.calls import Call
from riverbend.protocol.closures import PENDING
from riverbend.protocol.documents import RunDocument
from riverbend.protocol.encoding import decode
from riverbend.protocol.hub_calls import Attempt
from riverbend.system.errors import ConflictError, UnavailableError

# Each refusal of a concurrent call with the same idempotency key can make one attempt stale.
_MAX_ATTEMPT_COUNT = 100


class BallotRefusalError(ConflictError):
    """A ballot has refused run. reasons has the datasets that it could not count on."""

    def __init__(self, run: RunDocument, answers: list[str], min_contributors: int) -> None:
        other_answers = (PENDING, AGREED, *[SILENT] * (min_contributors != ALL_CONTRIBUTORS))
        pairs = zip(run.datasets, answers, strict=False)
        self.reasons = {name: answer for name, answer in pairs if answer not in other_answers}
        self.run, self.min_contributors = run, min_contributors
        super().__init__(f"the run was refused for {self.reasons}. Nothing was charged")


class RunSubmitter:
    """Only a caller that still waits sends a further attempt, so a delayed copy stays refused."""

    def __init__(self, call_hub: Callable[[Call[Any]], Awaitable[Any]]) -> None:
        self._call_hub = call_hub
        # A connection that is older than the hub's generation needs the latter in each call.
        self._first_attempt_id = b""

    async def send_submission(self, call: hub_calls.SubmitRun) -> hub_calls.RunStatus:
        """Make call, again under a new attempt_id if the hub finds that stale."""
        attempt_id = self._first_attempt_id
        for _ in range(_MAX_ATTEMPT_COUNT):
            try:
                return await self._send_attempt(replace(call, attempt_id=attempt_id))
            except ConflictError as error:
                if str(error) != hub_calls.STALE_ATTEMPT_MESSAGE:
                    raise
            run, number = decode(call.run.payload, RunDocument), Attempt.from_id(attempt_id).number
            refusal = hub_calls.RefuseAttempts(run.request_id, run.idempotency_key, number + 1)
            if attempt := await self._call_hub(refusal):
                attempt_id = attempt.encode_id()
                self._first_attempt_id = Attempt(attempt.generation).encode_id()
        raise UnavailableError(f"{hub_calls.STALE_ATTEMPT_MESSAGE}; repeating the call is safe")

    async def _send_attempt(self, call: hub_calls.SubmitRun) -> hub_calls.RunStatus:
        """Each reply during a ballot ends one long poll."""
        while True:
            status: hub_calls.RunStatus = await self._call_hub(call)
            if not (ballot := status.ballot):
                return status
            if ballot.is_refused:
                run = decode(status.run.payload, RunDocument)
                raise BallotRefusalError(run, ballot.answers, call.min_contributors)
            call = replace(call, ballot_number=ballot.number)
