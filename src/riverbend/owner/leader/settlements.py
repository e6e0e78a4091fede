"""Committing the hub's verdicts, and which of the refused envelopes never left this process."""

import asyncio
import functools
from collections.abc import Callable

from riverbend.node.base import get_unix_milliseconds
from riverbend.owner.leader.envelopes import Sender
from riverbend.owner.state.commands import Settle, Verdict
from riverbend.owner.state.machine import OwnerState
from riverbend.protocol.encoding import encode
from riverbend.protocol.hub_calls import Outcome
from riverbend.system.timers import Timer

# No researcher waits for the settlement of an escrow debit, so it can wait for the next hold.
_MAX_DELAY_SECONDS = 0.12

Propose = Callable[[bytes], "asyncio.Future[object]"]


class Settlements:
    """One per process: a verdict outlives its session, and a deposed leader still answers."""

    def __init__(self, state: OwnerState, propose: Propose, sender: Sender) -> None:
        self._state = state
        self._propose = propose
        self.sender = sender
        # Called after each proposal. If it failed, the next report asks for its verdicts again.
        self.on_finished: Callable[[], None] = lambda: None
        # The debits whose verdict is queued or being committed.
        self.positions: set[int] = set()
        self._verdicts: list[Verdict] = []
        self._reported_position = 0
        self._last_refused_position = 0
        self._timer = Timer(self.commit_verdicts)

    def add_verdicts(
        self, verdicts: list[Verdict], reported_position: int, is_urgent: bool
    ) -> None:
        """Queue the hub's reply to a report whose receipts end at reported_position."""
        self._verdicts += verdicts
        self.positions.update(position for position, _, _ in verdicts)
        self._reported_position = max(self._reported_position, reported_position)
        if is_urgent:
            self.commit_verdicts()
        else:
            self._timer.schedule_after(_MAX_DELAY_SECONDS)

    def check_refusals(self) -> None:
        """Answer for the envelopes of this process whose refusal another leader has committed."""
        position = next(reversed(self._state.debits.outbox.refused_senders), 0)
        if position != self._last_refused_position:
            self._last_refused_position = position
            self._timer.schedule_after(_MAX_DELAY_SECONDS)

    def commit_verdicts(self) -> None:
        """Propose whatever is queued."""
        self._timer.cancel()
        outbox = self._state.debits.outbox
        verdicts, self._verdicts = self._verdicts, []
        senders = outbox.refused_senders | {
            position: outbox.debits[position].sender
            for position, outcome, _ in verdicts
            if outcome == Outcome.REFUSED and position in outbox.debits
        }
        unsent = [(key, senders[key]) for key in self.sender.withhold_envelopes(senders)]
        position, self._reported_position = self._reported_position, 0
        if verdicts or unsent or position > self._state.reported_position:
            settle = Settle(get_unix_milliseconds(), verdicts, position, unsent)
            proposal = self._propose(encode(settle))
            proposal.add_done_callback(functools.partial(self._finish_proposal, settle))

    def _finish_proposal(self, settle: Settle, proposal: "asyncio.Future[object]") -> None:
        self.positions.difference_update(position for position, _, _ in settle.outcomes)
        self.sender.forget_finished(self._state.debits.outbox)
        if proposal.exception():
            self.add_verdicts([], settle.reported_position, is_urgent=False)
        self.on_finished()
