"""The runs that a lost history may have noised, and the inputs under which their noise repeats.

An inputs id stands for the noise secret, the software and one publication of a dataset. Each
receipt lists the current ids. An envelope leaves only if the hub has its debit, but for release 0.2
its id was enough. So an envelope without a trace was noised under the ids of the latest receipt.
A hospital cannot tell a restore from a power loss, so after either it binds the open runs to them.
"""

from dataclasses import dataclass

from riverbend.migrations.format3.ledger import EarlierRunsEntry
from riverbend.migrations.format3.owner.ledger import Ledger

MIGRATION = "CREATE TABLE earlier_runs (run_id TEXT PRIMARY KEY, inputs_ids TEXT) WITHOUT ROWID;"


@dataclass
class EarlierRuns:
    """A run's first binding is final."""

    _ledger: Ledger
    # Separated by spaces, by run id.
    _inputs_ids: dict[str, str]

    def bind_runs(self, entry: EarlierRunsEntry) -> None:
        """Record entry. Receipts carry it, so that a further restore keeps the bindings."""
        for run_id in entry.run_ids:
            self._inputs_ids.setdefault(run_id, " ".join(entry.inputs_ids))
        self._ledger.append_entry(entry)

    def allows_inputs(self, run_id: str, inputs_id: str) -> bool:
        """Tell whether a partial under inputs_id equals any that the run may have had."""
        return run_id not in self._inputs_ids or inputs_id in self._inputs_ids[run_id].split()
