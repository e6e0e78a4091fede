"""The checked runs of one client whose debits a hospital's report may not show yet."""

import asyncio
import collections
import contextlib
import math
import time
from collections.abc import Collection, Iterator, Mapping
from dataclasses import dataclass, field

from riverbend.client.affordability import RunPricing
from riverbend.privacy.charges import Charge
from riverbend.protocol.budgets import BudgetStatus
from riverbend.system.errors import ConflictError, InvalidRequestError, OverloadedError


@dataclass
class OpenRun:
    """The mappings are by dataset. Times are monotonic."""

    pricing: RunPricing
    debits: Mapping[str, Charge]
    # After it, each hospital has reported its debit or has been excluded.
    expiry_time: float
    # When the hospital was seen to have answered. Its report precedes its answer.
    answer_times: dict[str, float] = field(default_factory=dict)
    # Set once the submission has ended in any way.
    is_sent: asyncio.Event = field(default_factory=asyncio.Event)

    def is_unreported(self, dataset: str, read_time: float) -> bool:
        """Tell whether a read of dataset's report that began at read_time may lack the debit."""
        return dataset in self.debits and self.answer_times.get(dataset, math.inf) > read_time

    def record_answers(self, datasets: Collection[str]) -> None:
        """Note that the run no longer awaits datasets."""
        self.answer_times = dict.fromkeys(datasets, time.monotonic()) | self.answer_times


class OpenRuns:
    """By run id. The rounds of a fit count as one run, under the id of the last."""

    def __init__(self) -> None:
        self._runs: dict[str, OpenRun] = {}
        # Held by the one submission that waits for open runs, so the others read no reports.
        self.wait_lock = asyncio.Lock()

    def list_runs(self, read_time: float) -> dict[str, OpenRun]:
        """Return a copy without the runs that had expired at read_time."""
        self._runs = {key: run for key, run in self._runs.items() if run.expiry_time > read_time}
        return dict(self._runs)

    @contextlib.contextmanager
    def add_run(
        self,
        run_id: str,
        pricing: RunPricing,
        debits: Mapping[str, Charge],
        lifetime_seconds: float,
    ) -> Iterator[None]:
        """Count a run that the block submits, unless that is refused."""
        run = self._runs[run_id] = OpenRun(pricing, debits, time.monotonic() + lifetime_seconds)
        try:
            yield
        except (ConflictError, InvalidRequestError, OverloadedError):
            self._runs.pop(run_id, None)
            raise
        finally:
            run.is_sent.set()

    def record_answers(self, run_id: str, datasets: Collection[str]) -> None:
        """As OpenRun.record_answers, if run_id is counted."""
        if run := self._runs.get(run_id):
            run.record_answers(datasets)


def add_open_debits(
    pricing: RunPricing, budget: BudgetStatus, runs: Mapping[str, OpenRun], read_time: float
) -> BudgetStatus:
    """Return budget less the most that runs can take beyond a report read from read_time on.

    The result is budget itself if they can take nothing.
    """
    runs_by_request = collections.defaultdict(list)
    for run in runs.values():
        if run.is_unreported(budget.dataset, read_time):
            runs_by_request[run.pricing.request_id].append(run)
    for group in runs_by_request.values():
        total = sum_debits([run.debits[budget.dataset] for run in group])
        budget = pricing.add_debit(budget, total, is_worst_case=True, source=group[0].pricing)
    return budget


def sum_debits(debits: Collection[Charge]) -> Charge:
    """Return the total of debits."""
    return Charge(sum(item.epsilon for item in debits), sum(item.rho for item in debits))
