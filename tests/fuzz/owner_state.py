"""No command that an owner proposes raises in apply, or makes replicas diverge."""

import hashlib

from msgspec.structs import replace

from riverbend.migrations import owner_schema
from riverbend.model.epsilon import validate_epsilon
from riverbend.model.request_file import check_dataset_name, validate_draft
from riverbend.model.schema import validate_schema
from riverbend.node.store import StoreRevocations
from riverbend.owner.state import commands
from riverbend.owner.state.machine import OwnerState
from riverbend.owner.state.publications import Publication
from riverbend.privacy.pacing import get_year_start
from riverbend.protocol import ledger
from riverbend.protocol.budgets import Policy
from riverbend.protocol.closures import ClosureDocument, RunRecord
from riverbend.protocol.comments import ChainPosition, CommentRecord, CopyPage
from riverbend.protocol.documents import RequestDocument, compute_request_id
from riverbend.protocol.encoding import decode, decode_union, encode
from riverbend.protocol.exclusion_calls import AddExclusionPart, ConfirmExclusions
from riverbend.protocol.hub_calls import ReturnedRequest
from riverbend.protocol.network_records import NetworkRecords
from riverbend.protocol.owner_calls import build_nonce
from riverbend.protocol.schema import load_default_schema
from riverbend.system.errors import RiverbendError
from riverbend.transport.identity import RevocationList
from tests.fuzz import corpus
from tests.fuzz.hub_state import KNOWN_TEXTS, REQUEST_IDS, REQUESTS
from tests.fuzz.mutation import Unsigned, mutate_repeatedly, sign_documents
from tests.fuzz.replicas import COMMAND_COUNT, ReplicaPair, dump_tables
from tests.owner.state_harness import OPERATOR, build_identity

DATASET = "a/visits"
DATA_OWNER = ("owner", b"key")
NOW = 1_800_000_000_000
AMOUNTS = [0, 1, 10**8, 10**9, 10**10, 10**18]
# A plain tuple, which the mutations can rebuild.
PUBLICATION = tuple(Publication("operator", DATASET, "id", load_default_schema(), "snapshot"))
CALLER = build_identity(*DATA_OWNER)
# The tables that a replay of the ledger must reproduce.
DERIVED_TABLES = ["derived_values", "budgets", "spending", "data_owners", "publications"]
DERIVED_TABLES += ["requests", "debits", "changes", "ledger"]
SENDERS = [b"", b"first", b"second"]
DATA_OWNER_ENTRY = ledger.DataOwnerEntry("operator", *DATA_OWNER, ())


def build_integration(request):
    entry = ledger.IntegrationEntry(Unsigned("request", request), [])
    return commands.Integrate(NOW, entry, DATASET)


def build_approval(request, kind="approve", nonce=b""):
    decision = corpus.build_decision(compute_request_id(encode(request)), DATASET, kind)
    return commands.Decide(NOW, CALLER, nonce, decision)


def generate_policy_changes(rng):
    changes = {name: rng.choice([*AMOUNTS, None]) for name in Policy.__struct_fields__}
    changes["accountant"] = rng.choice(["basic", "zcdp"])
    return dict(rng.sample(sorted(changes.items()), rng.choice([1, 1, 2])))


def build_start_nonce(state, position):
    return build_nonce(position, state.ledger.find_record_hash(position), bytes(16))


def list_random_records(rng, state):
    """Return any part of the chain. A mutated record would not match its signed receipt."""
    start = rng.choice([max(state.ledger.position - 3, 0), rng.randrange(state.ledger.position)])
    return state.ledger.list_records(start, rng.choice([1, 2, 5, 1000]), 2**20)


def generate_command(rng, state):
    # One nonce in ten starts at an earlier record, and so is mostly stale.
    position, request = state.ledger.position, rng.choice(REQUESTS)
    nonce = build_start_nonce(state, position if rng.randrange(10) else rng.randint(1, position))
    request_id = rng.choice([REQUEST_IDS[0], *REQUEST_IDS])
    run = corpus.build_run(request_id, (DATASET,), str(rng.randrange(8)))
    terms = commands.RunTerms(run.compute_id(), request_id, DATASET, "rika", 10**8)
    if state.budgets.find_budget(DATASET, state.budgets.year) and rng.randrange(2):
        question = state.release.reuse.compute_question(terms, {"a": "1"}, "id", b"")
        terms = state.release.plan_reuse(terms, question, 8)
    candidate = commands.Candidate("1", b"plaintext", b"commitment", b"partial")
    signed_run, sender = Unsigned("run", run), rng.choice(SENDERS)
    hold = commands.Hold(NOW, terms, signed_run, {"a": "1"}, "id", candidate, sender)
    resume = commands.Resume(terms, signed_run, CALLER, sender, rng.choice([None, candidate]))
    closure = ClosureDocument(
        run_id=terms.run_id,
        generation=1,
        run_digest=hashlib.sha256(encode(run)).digest(),
        admitted_at=0,
        is_resumed=False,
        answers=[rng.choice(["delivered", "deadline"])],
        commitments=[b"commitment"],
        publication_ids=[""],
    )
    positions = [*state.debits.outbox, *state.debits.refused_senders, position]
    verdicts = [(rng.choice(positions), rng.random() < 0.5) for _ in range(3)]
    unsent_envelopes = [(verdict[0], rng.choice(SENDERS)) for verdict in verdicts]
    session_id = rng.choice([state.session_id] * 4 + [b"earlier"])
    records = {terms.run_id: sign_documents(RunRecord(signed_run, Unsigned("closure", closure)))}
    settle = commands.Settle(NOW, session_id, verdicts, position, unsent_envelopes, records)
    if rng.random() < 0.5:
        settle = replace(
            settle, run_records={}, closures={terms.run_id: records[terms.run_id].closure}
        )
    caller = replace(CALLER, serial_number=rng.choice("1112"))
    loss = rng.choice([None, None, None, ledger.LossEntry(2027)])
    year, chain = state.budgets.year + 1, list_random_records(rng, state)
    changes = generate_policy_changes(rng)
    comment = CommentRecord("comment", sign_documents(signed_run), NOW)
    weights_by_command = [
        (commands.StartSession(NOW, rng.randbytes(16), rng.randbytes(32), loss), 2),
        (commands.SetDataOwner(NOW, OPERATOR, nonce, DATA_OWNER_ENTRY), 1),
        (commands.PublishDataset(NOW, OPERATOR, nonce, PUBLICATION, rng.choice(AMOUNTS)), 1),
        (commands.SetPolicy(NOW, caller, nonce, DATASET, changes), 5),
        (commands.ConfirmBudget(NOW, caller, nonce, DATASET, rng.choice(AMOUNTS)), 2),
        (commands.OpenYear(NOW, year), 1),
        (commands.OpenYearManually(get_year_start(year), caller, nonce, year), 1),
        (commands.SetDay(NOW, state.budgets.day, state.budgets.day + 1), 1),
        (commands.AdvanceClock(NOW, get_year_start(year)), 1),
        (commands.RewindClock(NOW, get_year_start(year - 1)), 1),
        (build_approval(request, rng.choice(["approve"] * 6 + ["reject", "revoke"]), nonce), 2),
        (commands.Veto(NOW, [ledger.VetoEntry(request_id, DATASET, "withdrawn")]), 1),
        (build_integration(request), 2),
        (commands.AbandonPublication(NOW, rng.choice(["id", *["other"] * 9])), 1),
        (commands.RecordLostVerdicts(NOW, session_id), 1),
        (hold, 8),
        (resume, 4),
        (settle, 6),
        (commands.DebitBatch(settle, [hold, hold, resume]), 3),
        (commands.RaiseSlot(NOW, DATASET, b"digest", rng.randrange(10**6)), 1),
        (commands.KeepRequest(ReturnedRequest(Unsigned("request", request), NOW)), 1),
        (commands.KeepComments(session_id, CopyPage([(1, comment)], 1, ChainPosition(1))), 1),
        (commands.ChangeExclusions(0, AddExclusionPart(DATASET, bytes(32), bytes(8))), 1),
        (commands.ChangeExclusions(0, ConfirmExclusions(DATASET, [], True)), 1),
        (commands.DiscardRecords(chain), 1),
        (commands.FinishFetch(session_id), 1),
        (commands.RepeatRecords(session_id), 1),
        (commands.ConfirmLedger(session_id, rng.randint(0, position)), 2),
        (commands.StoreNetworkRecords(NetworkRecords(rng.randrange(3))), 1),
        (StoreRevocations(RevocationList(rng.randrange(5), frozenset("23"), b"pem")), 1),
    ]
    return rng.choices(*zip(*weights_by_command, strict=True))[0]


def check_command(command):
    """Raise RiverbendError where the API or a worker would, before a proposal."""
    command = decode_union(encode(command), commands.OwnerCommand)
    if isinstance(command, commands.PublishDataset):
        check_dataset_name(command.publication.dataset)
        validate_epsilon(command.budget, "budget", allow_zero=True)
        validate_schema(command.publication.schema)
    elif isinstance(command, commands.Integrate):
        validate_draft(decode(command.entry.request.payload, RequestDocument).draft)


def apply_random_commands(pair, rng, command_count):
    for _ in range(command_count):
        command = generate_command(rng, pair.state)
        # The year comes from the node's own clock, and records from the hospital's own receipts.
        counts = (
            (0,)
            if isinstance(command, commands.OpenYear | commands.DiscardRecords)
            else (0, 0, 1, 1, 2)
        )
        command = sign_documents(mutate_repeatedly(command, rng, KNOWN_TEXTS, counts))
        try:
            check_command(command)
        except RiverbendError:
            continue
        pair.apply_command(command)


def restore_and_recover(pair, rng, backup):
    """Restore backup, make further changes, and adopt the records that the hub would hold."""
    chain, expected = (
        pair.state.ledger.list_records(0, 2**62, 2**62),
        dump_tables(pair.databases[0]),
    )
    pair.restore_backup(backup)
    records = chain[pair.state.ledger.position :]
    apply_random_commands(pair, rng, rng.randrange(4))
    pair.begin_epoch(rng.random() < 0.5)
    apply_random_commands(pair, rng, rng.randrange(4))
    for batch in (records[:3], records[3:]):
        while batch or pair.state.recovery.is_replaying():
            result = pair.apply_command(commands.AdoptRecords(pair.state.ledger.record_hash, batch))
            assert result is None, f"the recovery was refused: {result!r}"
            batch = []
    tables = dump_tables(pair.databases[0])
    for name in DERIVED_TABLES if records else ():
        assert tables[name] == expected[name], f"the replay gives another table {name}"
    pair.apply_command(commands.StartSession(NOW, b"recovery", bytes(32)))
    result = pair.apply_command(commands.ConfirmLedger(b"recovery", 0))
    assert result is None, f"the end of the recovery was refused: {result!r}"


def run_case(rng):
    pair = ReplicaPair(OwnerState, owner_schema.TABLES)
    backups = []
    for command in (
        commands.StartSession(NOW, b"first", bytes(32)),
        commands.ConfirmLedger(b"first", 1),
        commands.OpenYear(NOW, 2027),
        commands.SetDataOwner(NOW, OPERATOR, b"", DATA_OWNER_ENTRY),
        commands.PublishDataset(NOW, OPERATOR, b"", PUBLICATION, rng.choice(AMOUNTS[3:])),
        build_approval(REQUESTS[0]),
        build_integration(REQUESTS[0]),
    ):
        if isinstance(command, commands.CallCommand):
            nonce = build_start_nonce(pair.state, pair.state.ledger.position)
            command = replace(command, nonce=nonce)
        pair.apply_command(sign_documents(command))
        backups.append(pair.create_backup())
    apply_random_commands(pair, rng, COMMAND_COUNT // 3)
    backups.append(pair.create_backup())
    apply_random_commands(pair, rng, COMMAND_COUNT // 3)
    if rng.random() < 0.5:
        restore_and_recover(pair, rng, rng.choice(backups))
    apply_random_commands(pair, rng, COMMAND_COUNT // 3)
    return pair.outcomes
