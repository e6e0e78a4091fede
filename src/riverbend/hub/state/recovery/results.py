"""Interrupted runs, their resumption, and the union with the records that their holders return.

A merge only adds what a signature proves, so its inputs can arrive in any order and at any time.
"""

from collections.abc import Callable

from msgspec.structs import replace

from riverbend.hub.blobs.format import Extent, Item, is_in_tail
from riverbend.hub.state.blobs import BlobTable
from riverbend.hub.state.commands import LoggedReturn, ReopenRun, ReturnedRun
from riverbend.hub.state.requests import RequestTable
from riverbend.hub.state.run import Delivery, Event, Phase, Run
from riverbend.hub.state.runs import FinalAttempt, RunEntry, RunTable
from riverbend.hub.state.verdicts import VerdictRule
from riverbend.hub.state.votes import VoteTable
from riverbend.node.store import Store
from riverbend.protocol.closures import DELIVERED, PENDING, matches_commitment
from riverbend.protocol.documents import RunDocument, extract_signed_part
from riverbend.protocol.encoding import Signed, decode, encode
from riverbend.protocol.fits import is_counted_run
from riverbend.protocol.hub_calls import MAX_RUNS_MESSAGE
from riverbend.system.errors import ConflictError, UnavailableError


def is_same_closure(known: FinalAttempt, returned: Run) -> bool:
    """Return whether both are one result. Only generation 0 can have closed a run twice."""
    contributors = set(known.contributors).intersection(returned.owners)
    is_equal = contributors == set(returned.list_owners(DELIVERED))
    return is_equal and known.generation == returned.generation


def lists_partial(run: Run, source: Run, owner: str) -> bool:
    """Return whether run counts the very partial that owner has delivered to source."""
    if run.compute_digest() != source.compute_digest():
        return False
    listed, delivered = (item.get_delivery(owner).commitment for item in (run, source))
    return run.get_answer(owner) == DELIVERED and matches_commitment(listed, delivered)


def is_superseded(attempt: Run, final: Run) -> bool:
    """Return whether a returned closure ends an unfinished attempt at its run.

    An owner whose partial the attempt has accepted is charged, so some result must list it.
    """
    return attempt.phase == Phase.INTERRUPTED or all(
        lists_partial(final, attempt, owner) for owner in attempt.list_owners(DELIVERED)
    )


def reset_answers(run: Run) -> None:
    """Ask every owner again whose partial the hub does not have."""
    for owner, partial in zip(run.owners, run.partials, strict=True):
        if partial is None:
            run.set_answer(owner, PENDING, Delivery())


class ResultRecovery:
    """on_owner_change is called with an owner whose list_missing_run_ids has changed."""

    def __init__(
        self,
        store: Store,
        blobs: BlobTable,
        requests: RequestTable,
        votes: VoteTable,
        runs: RunTable,
        verdicts: VerdictRule,
        on_owner_change: Callable[[str], None],
    ) -> None:
        self._store = store
        self._blobs = blobs
        self._requests = requests
        self._votes = votes
        self._runs = runs
        self._verdicts = verdicts
        self._on_owner_change = on_owner_change

    # Interruption

    def interrupt_runs(self) -> None:
        """Keep later generations from closing or signing the attempts of the one that has ended."""
        self._runs.compact_answers()
        for run in (*self._runs.running.values(), *self._runs.closed.values()):
            self._runs.apply_event(run, Event.END_GENERATION)
            reset_answers(run)

    def forbid_automatic_resumption(self) -> None:
        """Leave it to the researchers to resume runs of which only they may hold a closure."""
        for run in self._runs.unfinished.values():
            if run.phase == Phase.INTERRUPTED and run.may_resume:
                run.may_resume = False
                self._runs.mark_changed(run)
            elif run.phase == Phase.RUNNING and run.is_resumed and not run.follows_loss:
                # It was resumed while a rollback still looked like a power loss.
                run.follows_loss = True
                self._runs.mark_changed(run)

    def resume_run(
        self,
        command: ReopenRun,
        generation: int,
        find_error: Callable[[Run], UnavailableError | None],
    ) -> None:
        """Open an interrupted run in generation, with its partials, unless find_error has one."""
        entry = self._runs.find_entry(command.run_id)
        if not entry or entry.final or not (run := entry.unfinished):
            return
        if run.phase != Phase.INTERRUPTED or (command.is_automatic and not run.may_resume):
            return
        if error := find_error(run):
            raise error
        signed = decode(run.signed, Signed)
        if command.run and command.run.certificate != signed.certificate:
            # The first certificate may have been revoked, or have expired.
            if extract_signed_part(command.run).payload != extract_signed_part(signed).payload:
                return
            signed = replace(command.run, payload=signed.payload)
        request_id = decode(signed.payload, RunDocument).request_id
        quota = self._requests.load_quota(request_id)
        if quota.state != "integrated":
            raise UnavailableError(f"no hospital has returned the integration of run {run.id}")
        if quota.get_run_count(run.researcher) > quota.max_runs and not any(run.partials):
            # An image can have an admission that was never committed, and whose slot was reused.
            raise ConflictError(f"{MAX_RUNS_MESSAGE}, {quota.max_runs}")
        reset_answers(run)
        run.generation, run.opened_at, run.waited_milliseconds = generation, command.clock, 0
        run.follows_loss |= not run.may_resume
        run.is_resumed = run.may_resume = True
        run.signed, run.kept_owners = encode(signed), tuple(run.list_owners(DELIVERED))
        self._runs.apply_event(run, Event.RESUME)
        if PENDING in run.answers:
            self._verdicts.exclude_ineligible_owners(run, quota)
        else:
            self._runs.apply_event(run, Event.CLOSE)

    def announce_closure(self, run: Run) -> None:
        """Make the owners of kept partials fetch a resumed run's closure, which charges them."""
        for owner in run.kept_owners:
            self._await_partial(owner, run.id)

    # Returned records

    def merge_records(self, logged: LoggedReturn, adopted_items: list[Item | None]) -> None:
        """Add what the hub lacks of verified records. Append its new partials to adopted_items."""
        for returned in logged.runs:
            adopted_items += self._merge_run(returned, logged.holder)
        for run_id in logged.lost_run_ids:
            self._stop_awaiting_partial(logged.holder, run_id)

    def _merge_run(self, returned: ReturnedRun, holder: str) -> list[Item]:
        run = returned.run
        if not self._requests.find_state(returned.request_id):
            raise UnavailableError(f"the hub has lost the request of run {run.id} again")
        if run.closure and not returned.is_signer_revoked:
            # No generation admits a run before it has confirmed the integration.
            self._votes.set_outcome(returned.request_id, "integrated")
        attempt = run.replace_partials([None] * len(run.owners))
        if (entry := self._runs.find_entry(run.id)) is None:
            quota = self._requests.load_quota(returned.request_id)
            submitted = decode(decode(run.signed, Signed).payload, RunDocument)
            if is_counted_run(submitted.parameters) and not submitted.is_check:
                quota.add_run(run.researcher)
            self._requests.save_quota(quota)
            self._runs.add_run(attempt, quota.sequence, returned.fingerprint)
        elif run.closure:
            self._merge_closure(entry, attempt, returned)
        self._runs.save_changes()
        adopted_items = self._merge_partials(run, holder)
        self._runs.save_changes()
        return adopted_items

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
                    final.set_partial(owner, attempt.get_delivery(owner).partial)
                    attempt.set_partial(owner, None)
            self._blobs.erase_items(attempt.partials)
            self._runs.apply_event(attempt, Event.RETURN_CLOSURE)
        self._runs.add_attempt(final)
        if not entry.final:
            self._runs.show_attempt(final, returned.fingerprint)
        # A hospital that has stored a closure which excludes it asks for no other.
        for known in entry.final:
            for owner in sorted(set(known.contributors) ^ set(final.list_owners(DELIVERED))):
                self._await_partial(owner, final.id)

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
                # Only the hospital's own return shows that it has the closure that lists it.
                if owner == holder or len(entry.final) < 2:
                    self._stop_awaiting_partial(owner, source.id)
                if any(self._adopt_partial(attempt, source, owner) for attempt in attempts):
                    adopted_items.append(item)
                else:
                    refused_owners.add(owner)
        for attempt in attempts:
            for owner in set(attempt.list_missing_owners()) - refused_owners:
                self._await_partial(owner, source.id)
        return adopted_items

    def _adopt_partial(self, run: Run, source: Run, owner: str) -> bool:
        if run.compute_digest() != source.compute_digest():
            return False
        if run.get_delivery(owner).partial is not None:
            return False
        delivery = source.get_delivery(owner)
        if run.phase == Phase.INTERRUPTED:
            run.set_answer(owner, DELIVERED, delivery)
        elif lists_partial(run, source, owner):
            run.set_partial(owner, delivery.partial)
        else:
            return False
        self._runs.mark_changed(run)
        return True

    # Missing partials

    def _await_partial(self, owner: str, run_id: str) -> None:
        self._store.execute("INSERT OR IGNORE INTO missing_partials VALUES (?, ?)", (owner, run_id))
        self._on_owner_change(owner)

    def _stop_awaiting_partial(self, owner: str, run_id: str) -> None:
        """Note that owner has returned its partial of a run, or cannot."""
        query = "DELETE FROM missing_partials WHERE owner = ? AND run_id = ? RETURNING 1"
        if self._store.execute(query, (owner, run_id)).fetchall():
            self._on_owner_change(owner)

    def list_awaited_owners(self, run_id: str) -> list[str]:
        """Return the owners that may yet return a partial of the run which the hub has lost."""
        query = "SELECT owner FROM missing_partials WHERE run_id = ?"
        return [owner for (owner,) in self._store.execute(query, (run_id,))]

    def list_missing_run_ids(self, owner: str, limit: int) -> list[str]:
        """Return up to limit runs that await a partial from owner."""
        query = "SELECT run_id FROM missing_partials WHERE owner = ? LIMIT ?"
        return [run_id for (run_id,) in self._store.execute(query, (owner, limit))]

    def lose_blob(self, blob_id: int, offset: int, end_offset: int) -> None:
        """Ask the hospitals for the partials in a range of a blob, which no machine has."""
        self._runs.compact_answers()
        self._runs.save_rows()
        rows = self._store.execute("SELECT record FROM run_records JOIN closures USING (attempt)")
        for run in [*self._runs.unfinished.values(), *(decode(record, Run) for (record,) in rows)]:
            for owner, item in zip(run.owners, run.partials, strict=True):
                if is_in_tail(item, blob_id, offset, end_offset):
                    self._blobs.release_items([item])
                    run.set_partial(owner, None)
                    self._runs.mark_changed(run)
                    self._await_partial(owner, run.id)
        for run_id, sequence, contributors, *location in self._store.execute(
            "SELECT id, attempt, contributors, offset, length FROM closures"
            " JOIN runs ON run = sequence WHERE blob_id = ? AND offset >= ? ORDER BY offset",
            (blob_id, offset),
        ).fetchall():
            query = "UPDATE closures SET (blob_id, offset, length) = (NULL, NULL, NULL)"
            self._store.execute(f"{query} WHERE attempt = ?", (sequence,))
            for owner in decode(contributors, list[str]):
                self._await_partial(owner, run_id)
            # In an archive, a run's record follows its partials.
            if Extent(blob_id, *location).end_offset >= end_offset:
                break
