"""The CPU time and bytes that one partial costs a hospital's state machine.

Runs have 12 hospitals, and 180 values on average, like benchmarks/validation. Each gets an
early debit, a partial, a verdict and a closure. See journal/hospital-storage.md.
"""

import argparse
import collections
import hashlib
import os
import random
import time

import numpy as np

from riverbend.engine.version import ENGINE_VERSION
from riverbend.owner.state.commands import Candidate, DebitBatch, Hold, RunTerms, Settle
from riverbend.protocol.closures import DELIVERED, ClosureDocument
from riverbend.protocol.documents import RunDocument, generate_idempotency_key
from riverbend.protocol.encoding import Signed, encode
from riverbend.protocol.envelope import seal_values
from tests.owner.state_harness import DATASET, SENDER, OwnerHarness, build_identity

OWNERS = [f"hospital-{number:02}" for number in range(1, 41)]
PUBLICATION_IDS = {owner: os.urandom(8).hex() for owner in OWNERS}
EPSILON, NOISE_SCALE, MERKLE_PATH_BYTES = 100_000, 20_000, 4 * 33
VALUE_COUNTS = (4, 4, 7, 20, 26, 1005)
SIGNER = build_identity("researcher-001", bytes(32), "researcher", "f" * 32)


def sign_document(document, role, path=b""):
    return Signed(encode(document), role.encode() * 100, os.urandom(64) + path)


def build_run(owner):
    """Return the early hold, the hold with the partial, and the closure of a new run."""
    owners = [OWNERS[0], *sorted(random.sample(OWNERS[1:], 11))]
    document = RunDocument(
        researcher=SIGNER.name,
        request_id=owner.request_id,
        idempotency_key=generate_idempotency_key(),
        parameters={"min_age": str(random.randrange(90)), "first_day": "2020-01-01"},
        datasets=tuple(f"{name}/visits" for name in owners),
        epsilon=EPSILON,
        deadline_milliseconds=30_000,
        partial_key=os.urandom(32),
        defaults=(),
        revocation_digest="0-" + "0" * 16,
    )
    run = sign_document(document, "user")
    run_digest = hashlib.sha256(run.payload).digest()
    values = np.random.default_rng().laplace(0, NOISE_SCALE, random.choice(VALUE_COUNTS))
    arguments = os.urandom(16), run.payload, document.partial_key, owners[0], 0
    partial, plaintext, envelope_key = seal_values(values.astype(int).tolist(), *arguments)
    commitment = partial.commitment
    closure = ClosureDocument(
        run_id=document.compute_id(),
        generation=1,
        run_digest=run_digest,
        admitted_at=2 * 10**12,
        is_resumed=False,
        answers=[DELIVERED] * len(owners),
        commitments=[commitment, *(os.urandom(32) for _ in owners[1:])],
        publication_ids=[PUBLICATION_IDS[name] for name in owners],
        charges=[EPSILON] * len(owners),
    )
    publication_id = owner.state.governance.publications[DATASET].publication_id
    fields = (RunTerms.from_document(document, DATASET), run, document.parameters, publication_id)
    values = plaintext, commitment, encode(sign_document(partial, "node"))
    candidates = (
        Candidate(SIGNER.serial_number, b"", b"", b"", ENGINE_VERSION, SIGNER),
        Candidate(SIGNER.serial_number, *values, ENGINE_VERSION, SIGNER, envelope_key),
    )
    holds = (Hold(0, *fields, candidate, SENDER) for candidate in candidates)
    return *holds, sign_document(closure, "hub-", os.urandom(MERKLE_PATH_BYTES))


def apply_batches(owner, batch_size, seconds):
    """Take batch_size runs through their four commands, and add the time of each to seconds."""
    state = owner.state
    early_holds, holds, closures = zip(*(build_run(owner) for _ in range(batch_size)), strict=True)

    def apply_batch(name, holds=(), **fields):
        command = encode(DebitBatch(Settle(0, state.session_id, **fields), list(holds)))
        started_at = time.process_time()
        assert state.apply(0, command) == ["held"] * len(holds)
        seconds[name] += time.process_time() - started_at

    apply_batch("early debit", early_holds)
    apply_batch("partial", holds)
    apply_batch("verdict", verdicts=[(position, True) for position in state.debits.outbox])
    run_ids = [hold.terms.run_id for hold in holds]
    apply_batch("closure", closures=dict(zip(run_ids, closures, strict=True)))


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--runs", type=int, default=4000)
    parser.add_argument("--batch-size", type=int, default=20)
    arguments, owner, seconds = parser.parse_args(), OwnerHarness(), collections.Counter()
    owner.integrate(max_runs=arguments.runs)
    query = "SELECT name, sum(pgsize) FROM dbstat GROUP BY 1"
    with owner.database:
        initial_sizes = collections.Counter(dict(owner.database.execute(query)))
        for _ in range(arguments.runs // arguments.batch_size):
            apply_batches(owner, arguments.batch_size, seconds)
        started_at = time.process_time()
        owner.state.flush()
        seconds["flush"] = time.process_time() - started_at
    sizes = collections.Counter(dict(owner.database.execute(query))) - initial_sizes
    for unit, totals, factor in (("µs", seconds, 1e6), ("bytes", sizes, 1)):
        items = [("total", totals.total()), *totals.items()]
        cells = (f"{name} {total * factor / arguments.runs:.0f}" for name, total in items)
        print(f"{unit} per partial:", ", ".join(cells))


if __name__ == "__main__":
    main()
