"""Which stored draws may answer a run. A draw is one noised copy of a question's exact values."""

import hashlib
from collections.abc import Iterator

from riverbend.migrations.format5.documents import normalize_parameters
from riverbend.migrations.format5.ledger import DebitEntry
from riverbend.migrations.format5.owner import reuse as format5
from riverbend.migrations.format5.owner.commands import RunTerms
from riverbend.migrations.format5.owner.reuse import _MAX_SEARCHED_DRAW_COUNT
from riverbend.migrations.format5.owner.run_records import StoredDraw
from riverbend.model.statistic import EncodedParameters
from riverbend.protocol.encoding import encode


class ReuseRule(format5.ReuseRule):
    """The methods that format 5 changed."""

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
        fields = (run.dataset, publication_id, engine_version, request.code_digest, scope)
        digest = hashlib.sha256(encode((fields, normalize_parameters(parameters)))).digest()
        # The prefix keeps the runs of one statistic on few pages of the index.
        return request.code_digest[:4] + digest[:28]

    def is_reusable(self, draw: StoredDraw) -> bool:
        """A held or reserved debit may yet be refunded, and its value would then be unpaid."""
        return draw.state == "settled" and self.is_approved(draw)

    def is_approved(self, draw: StoredDraw) -> bool:
        """The values of a revoked request are never sent again, not even for another request."""
        request = self._governance.requests[draw.request_id, draw.dataset]
        return not (request.block_position or self._governance.needs_approval(request))

    def _iterate_reserved_ids(
        self, question: bytes, epsilon: int, year: int, is_paced: bool
    ) -> Iterator[str]:
        """Yield the debits whose draw and charge a new debit of epsilon may take over."""
        debits, limit = self._debits, _MAX_SEARCHED_DRAW_COUNT
        for draw in debits.run_records.list_equal_draws(question, epsilon, limit):
            if draw.state != "reserved" or draw.was_settled or not self.is_approved(draw):
                continue
            entry = debits.read_debit(draw.position).entry
            # Without a closure, its own run may be resumed, and would then need the charge.
            is_final = debits.run_records.find_closure(draw.run_id)
            is_same_budget = (entry.year, entry.options.is_paced) == (year, is_paced)
            if is_final and is_same_budget and draw.position not in debits.outbox:
                yield draw.run_id
