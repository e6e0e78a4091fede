"""What a hospital stores of each run, and the two forms in which closures are committed."""

import hashlib
import itertools

import pytest
from cryptography.hazmat.primitives.asymmetric.x25519 import X25519PrivateKey
from msgspec.structs import replace

from riverbend.owner.state import listings
from riverbend.owner.state.commands import Candidate, Hold
from riverbend.protocol.closures import DELIVERED, ClosureDocument, RunRecord
from riverbend.protocol.encoding import Signed, encode
from riverbend.protocol.envelope import seal_values
from riverbend.protocol.hub_calls import Outcome
from riverbend.protocol.owner_calls import ListDebits
from tests.faults.recorder import build_run_document
from tests.owner.state_harness import DATASET, OwnerHarness

RESEARCHER_CERTIFICATE, NODE_CERTIFICATE, HUB_CERTIFICATE = b"r" * 400, b"n" * 400, b"h" * 400
ALL_DEBITS = ListDebits(DATASET, None, None, None, 10)


@pytest.fixture
def owner():
    owner = OwnerHarness()
    owner.integrate()
    return owner


def hold_run(owner, key):
    """Return the id, the signed run and the partial of a new debit."""
    document = build_run_document("rika", owner.request_id, key, [DATASET])
    run = Signed(encode(document), RESEARCHER_CERTIFICATE, b"signature")
    partial = encode(Signed(key.encode(), NODE_CERTIFICATE, b"signature"))
    hold = owner.build_hold(document.compute_id(), run=run)
    candidate = Candidate("1", b"plaintext", b"hash-" + key.encode(), partial)
    fields = (hold.terms, run, hold.parameters, hold.publication_id, candidate, hold.sender)
    assert owner.apply(Hold, *fields) == "held"
    return document.compute_id(), run, partial


def build_closure(run_id, run, answer, commitment, generation=1):
    document = ClosureDocument(
        run_id=run_id,
        generation=generation,
        run_digest=hashlib.sha256(run.payload).digest(),
        admitted_at=0,
        is_resumed=False,
        answers=[answer],
        commitments=[commitment],
        publication_ids=[""],
    )
    return Signed(encode(document), HUB_CERTIFICATE, b"signature")


def read_record(owner, run_id):
    return owner.state.release.build_run_record(owner.state.debits.find_debit(run_id))


def read_tables(owner):
    owner.state.flush()
    names = ("ledger", "debits", "partials", "closures", "incomplete_runs", "budgets")
    return {name: sorted(owner.database.execute(f"SELECT * FROM {name}")) for name in names}


def test_each_certificate_is_stored_once_and_returned_with_every_document(owner):
    expected = {}
    for key in "abc":
        run_id, run, partial = hold_run(owner, key)
        owner.answer_claims()
        closure = build_closure(run_id, run, DELIVERED, b"hash-" + key.encode())
        owner.settle(closures={run_id: closure})
        expected[run_id] = (run, closure, [partial])
    reopened, stored_bytes = owner.copy(), owner.database.serialize("main")
    for run_id, fields in expected.items():
        record = read_record(reopened, run_id)
        assert (record.run, record.closure, record.partials) == fields
    for certificate in (RESEARCHER_CERTIFICATE, NODE_CERTIFICATE, HUB_CERTIFICATE):
        assert stored_bytes.count(certificate) == 1


def test_rows_that_include_their_certificates_are_read_unchanged(owner):
    run_id, run, partial = hold_run(owner, "a")
    owner.answer_claims()
    closure = build_closure(run_id, run, DELIVERED, b"hash-a")
    owner.database.execute("UPDATE partials SET run = ?, partial = ?", (encode(run), partial))
    owner.database.execute("INSERT INTO closures VALUES (?, 1, ?)", (run_id, encode(closure)))
    owner.database.execute("DELETE FROM certificates")
    record = read_record(owner, run_id)
    assert (record.run, record.closure, record.partials) == (run, closure, [partial])


def hold_sealed_values(owner, values, replace_key=lambda key: key):
    """Return the candidate of a new debit of the run "run"."""
    partial_key = X25519PrivateKey.generate().public_key().public_bytes_raw()
    document, plaintext, key = seal_values(values, b"s" * 16, b"run", partial_key, "hospital-01", 3)
    partial = encode(Signed(encode(document), NODE_CERTIFICATE, b"signature"))
    candidate = Candidate("1", plaintext, document.commitment, partial)
    hold = replace(
        owner.build_hold("run"), candidate=replace(candidate, envelope_key=replace_key(key))
    )
    assert owner.apply_command(hold) == "held"
    return candidate


@pytest.mark.parametrize(
    ("replace_key", "is_compact"),
    [(lambda key: key, True), (lambda _: b"", False), (lambda key: key[::-1], False)],
)
def test_values_are_stored_once_and_read_back_unchanged(owner, replace_key, is_compact):
    values = [-(2**63), 2**63 - 1, *range(-500, 500)]
    candidate = hold_sealed_values(owner, values, replace_key)
    owner = owner.copy()
    assert owner.list_envelopes() == {"run": candidate.partial}
    owner.answer_claims()
    state = owner.state
    assert read_record(owner, "run").partials == [candidate.partial]
    [(row, _)] = listings.iterate_debits(state, ALL_DEBITS)
    exported = [
        item for _, item in listings.iterate_ledger(state, 1, state.ledger.position) if item
    ]
    reused = state.debits.run_records.find_plaintext(row.hold)
    assert [row.plaintext, reused, *exported] == [candidate.plaintext] * 3
    byte_count = state.store.fetch_value("SELECT length(plaintext) + length(partial) FROM partials")
    assert (byte_count < 4 * len(values)) == is_compact


@pytest.mark.parametrize("is_refunded", [False, True])
def test_the_compact_values_of_a_refused_debit_are_not_shown(owner, is_refunded):
    hold_sealed_values(owner, [7])
    owner.answer_claims(Outcome.REFUSED, is_unsent=is_refunded)
    state = owner.state
    [(row, _)] = listings.iterate_debits(state, ALL_DEBITS)
    assert row.plaintext is None
    assert not any(item for _, item in listings.iterate_ledger(state, 1, state.ledger.position))
    assert bool(state.debits.run_records.find_plaintext(row.hold)) != is_refunded


LISTINGS = [
    (DELIVERED, b"hash-a"),
    (DELIVERED, b""),
    (DELIVERED, b"other"),
    ("deadline", b"hash-a"),
]


@pytest.mark.parametrize("verdict", [None, "accepted", "refused", "unsent"])
def test_a_closure_without_its_run_has_the_effect_of_the_whole_record(owner, verdict):
    run_id, run, _ = hold_run(owner, "a")
    if verdict:
        outcome = Outcome.ACCEPTED if verdict == "accepted" else Outcome.REFUSED
        owner.answer_claims(outcome, is_unsent=verdict == "unsent")
    for pair in itertools.product(LISTINGS, repeat=2):
        expected, actual = owner.copy(), owner.copy()
        for generation, listing in enumerate(pair):
            closure = build_closure(run_id, run, *listing, generation)
            expected.settle(run_records={run_id: RunRecord(run, closure)})
            actual.settle(closures={run_id: closure})
            assert read_tables(actual) == read_tables(expected), pair
            assert read_record(actual, run_id).closure
