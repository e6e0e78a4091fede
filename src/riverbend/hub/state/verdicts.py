"""The normal path of a run: its admission, the owners' answers, its deadline and its signature."""

from collections.abc import Callable

from riverbend.hub.state.commands import Admission, LoggedReport
from riverbend.hub.state.owners import OwnerTable
from riverbend.hub.state.requests import RunQuota
from riverbend.hub.state.run import NO_DELIVERY, ClockReading, Event, Phase, Run
from riverbend.hub.state.runs import RunEntry, RunTable
from riverbend.protocol.closures import DELIVERED, PENDING
from riverbend.protocol.encoding import Signed
from riverbend.protocol.hub_calls import Outcome

# Reading a member from its Enum takes as long as a dict lookup.
_ACCEPTED, _REFUSED, _OPEN = Outcome.ACCEPTED, Outcome.REFUSED, Outcome.OPEN


def build_run(admission: Admission, phase: Phase) -> Run:
    """Return an attempt without answers. RunTable gives it its sequence."""
    owner_count = len(admission.owners)
    return Run(
        0,
        admission.run_id,
        admission.researcher,
        admission.signed,
        admission.admitted_at,
        admission.deadline_milliseconds,
        admission.waited_milliseconds,
        admission.owners,
        [PENDING] * owner_count,
        phase=phase,
        deliveries=[NO_DELIVERY] * owner_count,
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
        """Count a new run that quota allows toward max_runs, and offer it to its owners."""
        if admission.is_counted:
            quota.add_run(admission.researcher)
        run = build_run(admission, Phase.RUNNING)
        run.generation, run.opened_at = generation, clock
        self._runs.add_run(run, quota.sequence, admission.fingerprint)
        self.exclude_ineligible_owners(run, quota)
        return run

    def list_exclusions(self, owners: list[str], quota: RunQuota) -> dict[str, str]:
        """Return the reason for each of owners that has revoked the request, or was removed."""
        removed_owners = self._owners.removed_names
        return {
            owner: "removed" if owner in removed_owners else "revoked"
            for owner in (owners if quota.revoked_owners or removed_owners else ())
            if owner in removed_owners or owner in quota.revoked_owners
        }

    def exclude_ineligible_owners(self, run: Run, quota: RunQuota) -> None:
        """Exclude from an opened run the owners that have revoked its request or were removed."""
        self.exclude_owners(run, self.list_exclusions(run.owners, quota))

    def exclude_owners(self, run: Run, reasons: dict[str, str]) -> None:
        """Record each reason as the answer of its owner, unless that has one."""
        for owner, reason in reasons.items():
            if run.get_answer(owner) == PENDING:
                self._runs.record_answer(run, owner, reason)

    def exclude_removed_owner(self, owner: str) -> None:
        """Stop waiting for the answers of owner. The partials that it has delivered stay."""
        for run in list(self._runs.inboxes[owner].values()):
            self._runs.record_answer(run, owner, "removed")
        self._on_owner_change(owner)

    def apply_answers(self, report: LoggedReport, refused_deliveries: list[bytes]) -> list[Outcome]:
        """Return the verdict on each answer. Add the deliveries that no run keeps to the list."""
        runs, owner, outcomes = self._runs, report.owner, []
        # The hub may lack the receipt of an unsynced owner's debit.
        inbox = runs.inboxes[owner] if self._owners.is_synced(owner) else {}
        for run_id, answer in zip(report.run_ids, report.answers, strict=True):
            if answer is None and run_id in inbox and run_id not in runs.ids_with_closure:
                outcomes.append(_OPEN)
            elif answer is None or not (run := inbox.get(run_id)):
                outcomes.append(self._find_verdict(run_id, owner))
                if isinstance(answer, bytes):
                    refused_deliveries.append(answer)
            elif isinstance(answer, bytes):
                runs.record_answer(run, owner, DELIVERED, answer)
                outcomes.append(_ACCEPTED)
            else:
                runs.record_answer(run, owner, answer.reason)
                outcomes.append(_REFUSED)
        return outcomes

    def _find_verdict(self, run_id: str, owner: str) -> Outcome:
        """An overloaded hub gets many repeated answers, so those to open runs read no table."""
        run = self._runs.unfinished.get(run_id)
        if run and run_id not in self._runs.ids_with_closure:
            return derive_verdict(RunEntry(run.researcher, b"", [], run), owner)
        return derive_verdict(self._runs.find_entry(run_id), owner)

    def expire_run(self, run_id: str) -> None:
        """Close a run at its deadline, without the owners that have not answered."""
        if run := self._runs.running.get(run_id):
            for owner in run.list_owners(PENDING):
                self._runs.record_answer(run, owner, "deadline")

    def finalize_run(self, run: Run, certificate: bytes, signature: bytes) -> None:
        """Store the signature of the closure of a run that this generation has closed."""
        run.closure = Signed(b"", certificate, signature)
        self._runs.apply_event(run, Event.SIGN)
