"""The CPU time and SQL statements of a partial in one replica's state machine.

See journal/leader-cost.md.
"""

import collections
import hashlib
import os
import time

from msgspec.structs import replace

from riverbend.owner.state.commands import Candidate, DebitBatch, Settle
from riverbend.protocol.closures import DELIVERED, ClosureDocument, RunRecord
from riverbend.protocol.encoding import Signed, encode
from tests.faults.recorder import build_run_document
from tests.owner.state_harness import DATASET, OwnerHarness

BATCH_COUNT, BATCH_SIZE = 500, 8
DATASETS = [DATASET, *(f"hospital-{number}/visits" for number in range(20, 31))]


def build_run(owner, key):
    """Return the hold of a run, and its record with the closure."""
    document, commitment = (
        build_run_document("rika", owner.request_id, key, DATASETS),
        os.urandom(32),
    )
    run, run_id = Signed(encode(document), bytes(450), bytes(64)), document.compute_id()
    candidate = Candidate("1", bytes(100), commitment, bytes(800))
    closure = ClosureDocument(
        run_id=run_id,
        generation=1,
        run_digest=hashlib.sha256(run.payload).digest(),
        admitted_at=0,
        is_resumed=False,
        answers=[DELIVERED] * len(DATASETS),
        commitments=[commitment] * len(DATASETS),
        publication_ids=["publication"] * len(DATASETS),
    )
    hold = replace(owner.build_hold(run_id, 1000, run=run), candidate=candidate)
    return hold, RunRecord(run, Signed(encode(closure), bytes(450), bytes(64)))


def main():
    owner, durations, statement_counts = OwnerHarness(), collections.defaultdict(list), {}
    owner.integrate(max_runs=10_000)
    state, statements = owner.state, []

    def apply_batch(phase, holds=(), **fields):
        settle = Settle(0, state.session_id, receipted_position=state.ledger.position, **fields)
        command, started_at = encode(DebitBatch(settle, list(holds))), time.thread_time()
        assert state.apply(0, command) == ["held"] * len(holds)
        durations[phase].append((time.thread_time() - started_at) / BATCH_SIZE)
        statement_counts[phase] = len(statements) / BATCH_SIZE
        statements.clear()

    for index in range(BATCH_COUNT):
        if index == BATCH_COUNT - 1:
            owner.database.exec_trace = lambda *arguments: not statements.append(arguments)
        runs = [build_run(owner, f"{index}/{number}") for number in range(BATCH_SIZE)]
        apply_batch("hold", [hold for hold, _ in runs])
        apply_batch("verdict", verdicts=[(position, True) for position in state.debits.outbox])
        apply_batch("closure", run_records={hold.terms.run_id: record for hold, record in runs})
    for phase, seconds in durations.items():
        median = sorted(seconds)[BATCH_COUNT // 2]
        print(f"{phase} {median * 1e6:.1f} us, {statement_counts[phase]:.1f} statements", end="; ")
    print()


if __name__ == "__main__":
    main()
