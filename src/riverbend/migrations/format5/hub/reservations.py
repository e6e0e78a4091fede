"""The order in which checked runs and fits may use a budget.

No table here has a price: clients compute those, and each hospital checks its own budget.
hub/reservations.py times the leases. See journal/bugs/steps-pass-a-limit.md.
"""

import msgspec
from msgspec.structs import replace

from riverbend.migrations.format5.documents import RunDocument, compute_run_id, get_owner
from riverbend.migrations.format5.fits import list_round_keys
from riverbend.migrations.format5.hub.commands import Admission, ReserveRuns
from riverbend.migrations.format5.hub.requests import RunQuota
from riverbend.migrations.format5.hub.run import Phase, Run
from riverbend.migrations.format5.hub.runs import RunTable
from riverbend.migrations.format5.reservations import (
    NEEDS_RESERVATION_MESSAGE,
    RETRIED_REASONS,
    EpsilonTotals,
)
from riverbend.migrations.format5.store import Store
from riverbend.protocol.encoding import Signed, decode
from riverbend.system.errors import ConflictError

_MAX_CALLER_COUNT = 32


class ReservedRun(msgspec.Struct, frozen=True, array_like=True):
    """A run from its reservation until it closes. It has a lease while it is not running."""

    # The log index of the reservation's first command. Lower ranks come first.
    rank: int
    # The runs without a reservation precede it up to this Run.sequence.
    last_sequence: int
    researcher: str
    request_id: str
    epsilon: int
    datasets: tuple[str, ...]
    # As in ReserveDebits.
    silent_owners: tuple[str, ...] = ()
    # Only the rounds of a fit have a limit, for the epsilons of the runs that follow the fit.
    spare_epsilons: EpsilonTotals | None = None
    later_epsilons: EpsilonTotals = EpsilonTotals()
    # The hub adds the retry of a round, so a renewal does not name it.
    is_retry: bool = False
    # The ReserveDebits.caller_id of the latest calls that have not released it.
    caller_ids: tuple[int, ...] = ()

    def list_other_callers(self, caller_id: int) -> tuple[int, ...]:
        """Return caller_ids without caller_id, and with room for it."""
        return tuple(item for item in self.caller_ids if item != caller_id)[1 - _MAX_CALLER_COUNT :]

    def add_later_run(self, researcher: str, epsilon: int) -> "ReservedRun":
        """Return this row with epsilon added to later_epsilons."""
        total, own = self.later_epsilons.total, self.later_epsilons.same_researcher
        own += epsilon * (researcher == self.researcher)
        return replace(self, later_epsilons=EpsilonTotals(total + epsilon, own))

    def has_spare_epsilon(self) -> bool:
        """Tell whether later_epsilons is within spare_epsilons."""
        later, spare = self.later_epsilons, self.spare_epsilons or self.later_epsilons
        return later.total <= spare.total and later.same_researcher <= spare.same_researcher


def decode_document(signed: bytes) -> RunDocument:
    """Return the document of Run.signed or Admission.signed."""
    return decode(decode(signed, Signed).payload, RunDocument)


class ReservedRunTable:
    """rows is by run id."""

    def __init__(self, store: Store, runs: RunTable) -> None:
        self._runs = runs
        self.rows: dict[str, ReservedRun] = store.open_table("reserved_runs", ReservedRun)

    def list_leased_ids(self) -> list[str]:
        """Return the ids of the rows whose run is not admitted yet, or is interrupted."""
        return [run_id for run_id in self.rows if run_id not in self._runs.running]

    def delete_leased_rows(self, run_ids: list[str]) -> None:
        """Apply ExpireReservations."""
        for run_id in run_ids:
            if run_id not in self._runs.running:
                self.rows.pop(run_id, None)

    def reserve_runs(self, index: int, command: ReserveRuns) -> None:
        """Add, renew or end a reservation."""
        rows, datasets, caller_id = self.rows, frozenset(command.datasets), command.caller_id
        known_rows = {run_id: rows[run_id] for run_id in command.epsilons if run_id in rows}
        ranks = {row.rank for row in known_rows.values()} | ({command.rank} - {0})
        # A renewal replaces the whole reservation, which so stays within one run or one fit.
        for run_id in self.list_leased_ids():
            row = rows[run_id]
            is_own = (row.researcher, row.request_id) == (command.researcher, command.request_id)
            is_kept = datasets and (row.is_retry or run_id in self._runs.unfinished)
            if row.rank in ranks and is_own and not is_kept:
                del rows[run_id]
                others = set(row.caller_ids) - {caller_id, *command.expired_caller_ids}
                if not datasets and caller_id and others:
                    rows[run_id] = replace(
                        row, caller_ids=tuple(item for item in row.caller_ids if item in others)
                    )
        items = command.epsilons.items() if datasets else ()
        epsilons = {run_id: item for run_id, item in items if not self._runs.find_entry(run_id)}
        if not epsilons.keys() <= known_rows.keys():
            # It is new or has expired, so no check since then has counted it.
            rows |= self._add_later_run(command.researcher, sum(epsilons.values()), datasets)
            known_rows = {}
        rank = min((row.rank for row in known_rows.values()), default=index)
        sequences = [row.last_sequence for row in known_rows.values()]
        was_unchecked = any(row.spare_epsilons == EpsilonTotals() for row in known_rows.values())
        if was_unchecked and command.spare_epsilons != EpsilonTotals():
            # check_admission has let runs that allow reuse pass until now, so they precede the fit.
            sequences = []
        last_sequence = max(sequences, default=self._runs.last_sequence)
        for run_id, epsilon in epsilons.items():
            fields = (command.researcher, command.request_id, epsilon, tuple(command.datasets))
            known_row = known_rows.get(run_id)
            other_ids = known_row.list_other_callers(caller_id) if known_row else ()
            rows[run_id] = ReservedRun(
                rank,
                last_sequence,
                *fields,
                command.silent_owners,
                command.spare_epsilons,
                known_row.later_epsilons if known_row else EpsilonTotals(),
                caller_ids=(*other_ids, caller_id),
            )

    def _add_later_run(
        self, researcher: str, epsilon: int, datasets: frozenset[str]
    ) -> dict[str, ReservedRun]:
        """Return the rows of the fits that share one of datasets, with epsilon added."""
        return {
            run_id: row.add_later_run(researcher, epsilon)
            for run_id, row in self.rows.items()
            if row.spare_epsilons and not datasets.isdisjoint(row.datasets)
        }

    def check_admission(self, admission: Admission, quota: RunQuota) -> dict[str, ReservedRun]:
        """Refuse a run without a reservation that could take what a fit needs.

        Otherwise return the rows that its admission changes, for record_admission.
        """
        has_waited = admission.run_id in self.rows and not admission.skips_wait
        # A request in another state has its own refusal, and gets no reservation.
        is_plain = admission.is_counted and not has_waited and quota.state == "integrated"
        if not (is_plain and any(row.spare_epsilons for row in self.rows.values())):
            return {}
        document, researcher = decode_document(admission.signed), admission.researcher
        rows = self._add_later_run(researcher, document.epsilon, frozenset(document.datasets))
        checked_rows = list(rows.values())
        if admission.allows_reuse:
            # Most such runs are free, so each counts alone, and only against a finished check.
            checked_rows = [
                replace(row, later_epsilons=EpsilonTotals()).add_later_run(
                    researcher, document.epsilon
                )
                for row in checked_rows
                if row.spare_epsilons != EpsilonTotals()
            ]
        if not all(row.has_spare_epsilon() for row in checked_rows):
            raise ConflictError(NEEDS_RESERVATION_MESSAGE)
        return {} if admission.allows_reuse else rows

    def record_admission(self, run: Run, changed_rows: dict[str, ReservedRun]) -> None:
        """Exclude the hospitals that the check of run has not covered."""
        self.rows |= changed_rows
        for owner in self.rows[run.id].silent_owners if run.id in self.rows else ():
            if run.id in self._runs.inboxes.get(owner, ()):
                self._runs.record_answer(run, owner, "deadline")

    def record_run_change(self, run: Run) -> None:
        """Delete the row of a run that has ended. The retry of a later round keeps its rank."""
        if run.phase in (Phase.RUNNING, Phase.INTERRUPTED):
            return
        row = self.rows.pop(run.id, None)
        if not (row and run.phase == Phase.CLOSED and set(run.answers) & set(RETRIED_REASONS)):
            return
        document = decode_document(run.signed)
        keys = list_round_keys(document.parameters)
        if keys[:1] == [document.idempotency_key]:
            names = (
                name
                for name in document.datasets
                if run.get_answer(get_owner(name)) in RETRIED_REASONS
            )
            run_id = compute_run_id(run.researcher, document.request_id, keys[1])
            self.rows[run_id] = replace(row, datasets=tuple(names), is_retry=True)
