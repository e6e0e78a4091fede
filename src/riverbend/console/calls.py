"""The fits and relative margins that the console continues after it has answered their form."""

import asyncio
from collections.abc import Awaitable, Callable, Mapping

from riverbend.system.futures import discard_outcome


class PendingCall:
    """A call of several runs. Its task gives the id of the run whose page has the result."""

    def __init__(
        self,
        request_id: str,
        form: Mapping[str, str],
        execute_call: Callable[["PendingCall"], Awaitable[str]],
    ) -> None:
        self.request_id = request_id
        self.form = form
        # The run that the call has last waited for.
        self.run_id: str | None = None
        # For a fit, the round of that run, such as "Round 2 of 5".
        self.round_label = ""
        self.task = asyncio.ensure_future(execute_call(self))
        self.task.add_done_callback(discard_outcome)

    def find_result_id(self) -> str | None:
        """Return the task's result, or None if it is unfinished or has failed."""
        has_result = self.task.done() and not self.task.cancelled() and not self.task.exception()
        return self.task.result() if has_result else None
