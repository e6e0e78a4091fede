"""Interrupted runs, their resumption, and the union with the records that their holders return."""

from msgspec.structs import replace

from riverbend.migrations.format5.closures import DELIVERED, PENDING
from riverbend.migrations.format5.documents import RunDocument
from riverbend.migrations.format5.hub.commands import ReopenRun, ReturnedRun
from riverbend.migrations.format5.hub.recovery import results as format5
from riverbend.migrations.format5.hub.recovery.results import (
    is_same_closure,
    is_superseded,
    lists_partial,
    reset_answers,
)
from riverbend.migrations.format5.hub.run import Event, Phase, Run
from riverbend.migrations.format5.hub.runs import RunEntry
from riverbend.migrations.format5.hub_calls import MAX_RUNS_MESSAGE
from riverbend.migrations.format5.items import Item
from riverbend.protocol.encoding import Signed, decode
from riverbend.system.errors import ConflictError, UnavailableError


class ResultRecovery(format5.ResultRecovery):
    """The methods that format 5 changed."""

    def forbid_automatic_resumption(self) -> None:
        """Leave it to the researchers to resume runs of which only they may hold a closure."""
        for run in self._runs.unfinished.values():
            if run.phase == Phase.INTERRUPTED and run.may_resume:
                run.may_resume = False
                self._runs.mark_changed(run)

    def reopen_run(self, command: ReopenRun, generation: int) -> None:
        """Open an interrupted run in generation, with the partials that it has."""
        entry = self._runs.find_entry(command.run_id)
        if not entry or entry.final or not (run := entry.unfinished):
            return
        if run.phase != Phase.INTERRUPTED or (command.is_automatic and not run.may_resume):
            return
        request_id = decode(decode(run.signed, Signed).payload, RunDocument).request_id
        quota = self._requests.load_quota(request_id)
        if quota.state != "integrated":
            raise UnavailableError(f"no hospital has returned the integration of run {run.id}")
        if quota.get_run_count(run.researcher) > quota.max_runs and not any(run.partials):
            # An image can have an admission that was never committed, and whose slot was reused.
            raise ConflictError(f"{MAX_RUNS_MESSAGE}, {quota.max_runs}")
        reset_answers(run)
        run.generation, run.opened_at, run.waited_milliseconds = generation, command.clock, 0
        run.is_resumed = run.may_resume = True
        self._runs.apply_event(run, Event.RESUME)
        if PENDING in run.answers:
            self._verdicts.exclude_ineligible_owners(run, quota)
        else:
            self._runs.apply_event(run, Event.CLOSE)

    def _merge_closure(self, entry: RunEntry, final: Run, returned: ReturnedRun) -> None:
        for known in entry.final:
            if is_same_closure(known, final):
                if known.record is None:
                    self._runs.mark_changed(replace(final, sequence=known.sequence))
                return
        attempt = entry.unfinished
        is_open = attempt is not None and attempt.phase != Phase.INTERRUPTED
        if returned.is_signer_revoked and (entry.final or is_open):
            # The key may have been stolen, so its closure can only fill a gap.
            return
        if attempt and is_superseded(attempt, final):
            for owner in attempt.list_owners(DELIVERED):
                if lists_partial(final, attempt, owner):
                    index = attempt.get_owner_index(owner)
                    final.partials[index], attempt.partials[index] = attempt.partials[index], None
            self._blobs.erase_items(attempt.partials)
            self._runs.apply_event(attempt, Event.RETURN_CLOSURE)
        self._runs.add_attempt(final)
        if not entry.final:
            self._runs.show_attempt(final, returned.fingerprint)

    def _merge_partials(self, source: Run, holder: str) -> list[Item]:
        entry = self._runs.find_entry(source.id)
        assert entry
        records = [item.record for item in entry.final if isinstance(item.record, bytes)]
        attempts = [decode(record, Run) for record in records]
        attempts.sort(key=lambda attempt: attempt.generation != source.generation)
        attempts += [entry.unfinished] if entry.unfinished else []
        adopted_items, refused_owners = [], set()
        for owner, item in zip(source.owners, source.partials, strict=True):
            if item is not None:
                self._stop_awaiting_partial(owner, source.id)
                if any(self._adopt_partial(attempt, source, owner) for attempt in attempts):
                    adopted_items.append(item)
                else:
                    refused_owners.add(owner)
        for attempt in attempts:
            for owner in set(attempt.list_missing_owners()) - refused_owners:
                self._await_partial(owner, source.id)
        return adopted_items
