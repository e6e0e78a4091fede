"""Which stored draws may answer a run. A draw is one noised copy of a question's exact values.

Each debit pays for at most one draw, and lists the earlier debits whose draws its partial repeats.
Everything here reads committed state alone, and none of it reads a value.
"""

import hashlib
import itertools
from collections.abc import Iterator
from dataclasses import dataclass

from riverbend.engine.version import get_software_version
from riverbend.model.statistic import EncodedParameters
from riverbend.owner.state.budgets import Budgets
from riverbend.owner.state.commands import ReusePlan, RunTerms
from riverbend.owner.state.debits import Debit, Debits
from riverbend.owner.state.governance import Governance
from riverbend.owner.state.run_records import StoredDraw
from riverbend.privacy.pacing import MILLISECONDS_PER_DAY
from riverbend.privacy.refinement import plan_draws
from riverbend.protocol.documents import normalize_parameters
from riverbend.protocol.encoding import encode
from riverbend.protocol.ledger import DebitEntry

# A takeover considers only this many of a question's newest draws.
_MAX_SEARCHED_DRAW_COUNT = 64


@dataclass
class ReuseRule:
    """A leader calls plan_run. The log calls is_plan_valid, when it applies the hold."""

    _governance: Governance
    _budgets: Budgets
    _debits: Debits

    def compute_question(
        self,
        run: RunTerms | DebitEntry,
        parameters: EncodedParameters,
        publication_id: str,
        engine_version: bytes,
    ) -> bytes:
        """Return a key that is equal for the runs which may use each other's draws.

        It has the random publication_id and no digest of the rows, since a hit would then show
        that an import has changed no patient.
        """
        request = self._governance.requests[run.request_id, run.dataset]
        # A zero charge shows that somebody has asked before, so both requests must allow it.
        scope = None if request.is_shared else (run.request_id, run.researcher)
        # A stored draw needs no repetition, so the machine that computed it does not matter.
        software_version = get_software_version(engine_version)
        fields = (run.dataset, publication_id, software_version, request.code_digest, scope)
        digest = hashlib.sha256(encode((fields, normalize_parameters(parameters)))).digest()
        # The prefix keeps the runs of one statistic on few pages of the index.
        return request.code_digest[:4] + digest[:28]

    def plan_run(
        self, run: RunTerms, question: bytes, year: int, is_paced: bool, max_draw_count: int
    ) -> ReusePlan | None:
        """Return the cheapest plan for run, or None if no stored draw helps."""
        is_gaussian = self._governance.requests[run.request_id, run.dataset].is_gaussian
        stored = filter(self.is_reusable, self._debits.run_records.iterate_draws(question))
        draws = list(itertools.islice(stored, max_draw_count if is_gaussian else 1))
        epsilons = [draw.epsilon for draw in draws]
        indexes, epsilon = plan_draws(is_gaussian, run.epsilon, epsilons, max_draw_count)
        reserved = self._iterate_reserved_ids(question, epsilon, year, is_paced)
        plan = ReusePlan(epsilon, tuple(draws[i].run_id for i in indexes), next(reserved, ""))
        return plan if plan.reused_run_ids or plan.reserved_run_id else None

    def plan_from_earlier_import(
        self,
        run: RunTerms,
        parameters: EncodedParameters,
        engine_version: bytes,
        day: int,
        max_draw_count: int,
    ) -> ReusePlan | None:
        """Return a free plan of the newest replaced import that reuse_days allows on day.

        No plan has draws of two imports, so a result has one data date for each hospital.
        """
        request = self._governance.requests[run.request_id, run.dataset]
        if not request.reuse_days:
            return None
        first_day = day - request.reuse_days + 1
        for publication_id, replaced_day in self._governance.list_replaced_imports(run.dataset):
            if replaced_day < first_day:
                break
            if self._governance.precedes_exclusion(run.dataset, publication_id):
                break
            question = self.compute_question(run, parameters, publication_id, engine_version)
            stored = filter(self.is_reusable, self._debits.run_records.iterate_draws(question))
            recent = (draw for draw in stored if self._get_draw_day(draw) >= first_day)
            draws = list(itertools.islice(recent, max_draw_count if request.is_gaussian else 1))
            epsilons = [draw.epsilon for draw in draws]
            indexes, lack = plan_draws(request.is_gaussian, run.epsilon, epsilons, max_draw_count)
            if not lack:
                return ReusePlan(0, tuple(draws[i].run_id for i in indexes), "", publication_id)
        return None

    def may_outlast_import(
        self, run: RunTerms, publication_id: str, question: bytes, day: int
    ) -> bool:
        """Tell whether reuse_days allows the plan of run, whose import has been replaced."""
        plan, request = run.plan, self._governance.requests[run.request_id, run.dataset]
        if not (plan and request.reuse_days) or plan.epsilon or plan.reserved_run_id:
            return False
        draws = [self._debits.run_records.find_draw(question, key) for key in plan.reused_run_ids]
        return not self._governance.precedes_exclusion(run.dataset, publication_id) and all(
            draw and day - self._get_draw_day(draw) < request.reuse_days for draw in draws
        )

    def _get_draw_day(self, draw: StoredDraw) -> int:
        """The committed day bounds the timestamp of a leader whose clock was ahead."""
        leader_day = self._debits.read_debit(draw.position).held_at // MILLISECONDS_PER_DAY
        return min(leader_day, self._budgets.get_day_at(draw.position))

    def plan_larger_takeover(
        self, run: RunTerms, question: bytes, year: int, is_paced: bool
    ) -> ReusePlan | None:
        """Return a plan that replaces the new draw of run with a more precise, reserved one.

        That charge exceeds the run's own price, so it must already count toward the run's caps.
        """
        records, reused_run_ids = (
            self._debits.run_records,
            run.plan.reused_run_ids if run.plan else (),
        )
        for draw in records.list_larger_reserves(question, run, _MAX_SEARCHED_DRAW_COUNT):
            if draw.run_id in self._iterate_reserved_ids(question, draw.epsilon, year, is_paced):
                return ReusePlan(draw.epsilon, reused_run_ids, draw.run_id)
        return None

    def is_plan_valid(self, plan: ReusePlan, question: bytes, year: int, is_paced: bool) -> bool:
        """Tell whether a run of question may still use every draw that plan names."""
        draws = [self._debits.run_records.find_draw(question, key) for key in plan.reused_run_ids]
        reserved_ids = self._iterate_reserved_ids(question, plan.epsilon, year, is_paced)
        has_source = plan.reserved_run_id in reserved_ids if plan.reserved_run_id else bool(draws)
        return has_source and all(draw and self.is_reusable(draw) for draw in draws)

    def is_reusable(self, draw: StoredDraw) -> bool:
        """A held or reserved debit may yet be refunded, and its value would then be unpaid."""
        return draw.state == "settled" and not self._find_request_prohibition(draw)

    def _find_request_prohibition(self, source: StoredDraw | DebitEntry) -> str | None:
        """The values of a revoked request are never sent again, not even for another request."""
        request = self._governance.requests[source.request_id, source.dataset]
        if request.block_position:
            return "revoked"
        return "needs_approval" if self._governance.needs_approval(request) else None

    def find_source_prohibition(self, debit: Debit) -> str | None:
        """Return why one of the earlier draws in the partial of debit may not leave."""
        options = debit.entry.options
        if not (options.reused_run_ids or options.reserved_run_id):
            return None
        run_ids = filter(None, (*options.reused_run_ids, options.reserved_run_id))
        sources = filter(None, map(self._debits.find_debit, run_ids))
        return next(filter(None, map(self._find_draw_prohibition, sources)), None)

    def _find_draw_prohibition(self, debit: Debit) -> str | None:
        """A draw that takeovers pass on belongs to all of their requests, until one is settled."""
        while not (reason := self._find_request_prohibition(debit.entry)):
            source_id = debit.state != "settled" and debit.entry.options.reserved_run_id
            source = self._debits.find_debit(source_id) if source_id else None
            # The order excludes a cycle among the debits that a recovery has repeated.
            if not source or source.position > debit.position:
                return None
            debit = source
        return reason

    def has_held_draw(self, question: bytes) -> bool:
        """Tell whether a draw of question awaits the hub's first verdict."""
        outbox = self._debits.outbox.values()
        return any(debit.question == question and debit.state == "held" for debit in outbox)

    def lacks_closure(self, question: bytes, epsilon: int) -> bool:
        """Tell whether the newest draw of question at epsilon is reserved, and has no closure."""
        records = self._debits.run_records
        draws = records.list_equal_draws(question, epsilon, 1)
        return any(d.state == "reserved" and not records.find_closure(d.run_id) for d in draws)

    def _iterate_reserved_ids(
        self, question: bytes, epsilon: int, year: int, is_paced: bool
    ) -> Iterator[str]:
        """Yield the debits whose draw and charge a new debit of epsilon may take over."""
        debits, limit = self._debits, _MAX_SEARCHED_DRAW_COUNT
        for draw in debits.run_records.list_equal_draws(question, epsilon, limit):
            if draw.state != "reserved" or draw.was_settled:
                continue
            if self._find_draw_prohibition(debit := debits.read_debit(draw.position)):
                continue
            entry = debit.entry
            # Without a closure, its own run may be resumed, and would then need the charge.
            is_final = debits.run_records.find_closure(draw.run_id)
            is_same_budget = (entry.year, entry.options.is_paced) == (year, is_paced)
            if is_final and is_same_budget and draw.position not in debits.outbox:
                yield draw.run_id
