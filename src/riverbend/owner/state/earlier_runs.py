"""The runs that a lost history may have noised, and the inputs under which their noise repeats.

An inputs id stands for the noise secret, the software and one publication of a dataset. Each
receipt lists the current ids. An envelope leaves only if the hub has its debit, but for release 0.2
its id was enough. So an envelope without a trace was noised under the ids of the latest receipt.
A hospital cannot tell a restore from a power loss, so after either it binds the open runs to them.
"""

import functools
import hmac
from dataclasses import dataclass

from riverbend.owner.state.ledger import Ledger
from riverbend.protocol.encoding import encode
from riverbend.protocol.ledger import EarlierRunsEntry

MIGRATION = "CREATE TABLE earlier_runs (run_id TEXT PRIMARY KEY, inputs_ids TEXT) WITHOUT ROWID;"


@functools.lru_cache(maxsize=256)
def compute_inputs_id(
    noise_secret: bytes, engine_version: bytes, dataset: str, publication_id: str
) -> str:
    """Return an id that is equal only where a run gets the same partial. No row affects it."""
    message = encode(("riverbend/2/inputs", engine_version, dataset, publication_id))
    return hmac.digest(noise_secret, message, "sha256")[:16].hex()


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
