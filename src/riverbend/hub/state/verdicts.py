"""The normal path of a run: its admission, the owners' answers, its deadline and its signature."""

import sys
from collections.abc import Callable

from riverbend.hub.blobs.format import Item
from riverbend.hub.state.commands import Admission
from riverbend.hub.state.owners import OwnerTable
from riverbend.hub.state.requests import RunQuota
from riverbend.hub.state.run import ClockReading, Event, Phase, Run
from riverbend.hub.state.runs import RunEntry, RunTable
from riverbend.protocol.closures import DELIVERED, PENDING
from riverbend.protocol.encoding import Signed
from riverbend.protocol.hub_calls import Answer, Outcome


def build_run(admission: Admission, phase: Phase) -> Run:
    """Return an attempt without answers. RunTable gives it its sequence."""
    owner_count = len(admission.owners)
    return Run(
        sequence=0,
        id=admission.run_id,
        researcher=admission.researcher,
        signed=admission.signed,
        admitted_at=admission.admitted_at,
        deadline_milliseconds=admission.deadline_milliseconds,
        waited_milliseconds=admission.waited_milliseconds,
        owners=list(map(sys.intern, admission.owners)),
        answers=[PENDING] * owner_count,
        partials=[None] * owner_count,
        phase=phase,
        commitments=[b""] * owner_count,
        publication_ids=[""] * owner_count,
        charges=[None] * owner_count,
    )


def derive_verdict(entry: RunEntry | None, owner: str) -> Outcome:
    """Return what is committed about owner's part in a run. Nothing follows from an absence."""
    if entry is None:
        return Outcome.INTERRUPTED
    if any(owner in attempt.contributors for attempt in entry.final):
        return Outcome.ACCEPTED
    run = entry.unfinished
    if run and run.phase != Phase.INTERRUPTED and owner in run.owners:
        outcomes = {PENDING: Outcome.OPEN, DELIVERED: Outcome.ACCEPTED}
        return outcomes.get(run.get_answer(owner), Outcome.REFUSED)
    # The partials of an interrupted attempt may stem from log entries that were never committed.
    return Outcome.REFUSED if entry.final else Outcome.INTERRUPTED


class VerdictRule:
    """An owner's first answer is final, and a closed run takes none."""

    def __init__(
        self, runs: RunTable, owners: OwnerTable, on_owner_change: Callable[[str], None]
    ) -> None:
        self._runs = runs
        self._owners = owners
        self._on_owner_change = on_owner_change

    def open_run(
        self, admission: Admission, quota: RunQuota, generation: int, clock: ClockReading
    ) -> Run:
        """Count a run whose id is new toward max_runs, and offer it to its owners."""
        quota.count_run(admission.researcher, admission.is_counted)
        run = build_run(admission, Phase.RUNNING)
        run.generation, run.opened_at = generation, clock
        self._runs.add_run(run, quota.sequence, admission.fingerprint)
        self.exclude_ineligible_owners(run, quota)
        return run

    def exclude_ineligible_owners(self, run: Run, quota: RunQuota) -> None:
        """Exclude from an opened run the owners that have revoked its request or were removed."""
        removed_owners = self._owners.removed_names
        for owner in run.list_owners(PENDING) if quota.revoked_owners or removed_owners else ():
            if owner in removed_owners:
                self._runs.record_answer(run, owner, "removed")
            elif owner in quota.revoked_owners:
                self._runs.record_answer(run, owner, "revoked")

    def exclude_removed_owner(self, owner: str) -> None:
        """Stop waiting for the answers of owner. The partials that it has delivered stay."""
        for run in list(self._runs.inboxes[owner].values()):
            self._runs.record_answer(run, owner, "removed")
        self._on_owner_change(owner)

    def apply_answer(
        self, owner: str, answer: Answer, partial: Item | None
    ) -> tuple[Outcome, bool]:
        """Return the verdict on a claim, decline or query, and whether partial was adopted."""
        run = self._runs.inboxes[owner].get(answer.run_id)
        # The hub may lack the receipt of an unsynced owner's debit.
        if run and self._owners.is_synced(owner):
            if reason := answer.decline_reason:
                is_reserved = reason in (PENDING, DELIVERED)
                self._runs.record_answer(run, owner, "declined" if is_reserved else reason)
                return Outcome.REFUSED, False
            if partial is not None:
                fields = (answer.commitment, answer.publication_id, answer.charge)
                self._runs.record_answer(run, owner, DELIVERED, partial, *fields)
                return Outcome.ACCEPTED, True
        return derive_verdict(self._runs.find_entry(answer.run_id), owner), False

    def expire_run(self, run_id: str) -> None:
        """Close a run at its deadline, without the owners that have not answered."""
        if run := self._runs.running.get(run_id):
            for owner in run.list_owners(PENDING):
                self._runs.record_answer(run, owner, "deadline")

    def finalize_run(self, run: Run, certificate: bytes, signature: bytes) -> None:
        """Store the signature of the closure of a run that this generation has closed."""
        run.closure = Signed(b"", certificate, signature)
        self._runs.apply_event(run, Event.SIGN)
