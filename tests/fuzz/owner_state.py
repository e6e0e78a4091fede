"""No command that an owner proposes raises in apply, or makes replicas diverge."""

from msgspec.structs import astuple, replace

from riverbend.model.epsilon import validate_epsilon
from riverbend.model.request_file import check_dataset_name, validate_draft
from riverbend.model.schema import validate_schema
from riverbend.node.store import StoreRevocations
from riverbend.owner.state import commands
from riverbend.owner.state.machine import OwnerState
from riverbend.protocol import ledger
from riverbend.protocol.documents import RequestDocument, compute_request_id
from riverbend.protocol.encoding import decode, decode_union, encode
from riverbend.protocol.hub_calls import Outcome
from riverbend.protocol.owner_calls import build_nonce
from riverbend.protocol.schema import load_default_schema
from riverbend.system.errors import RiverbendError
from riverbend.transport.identity import RevocationList
from tests.fuzz import corpus
from tests.fuzz.hub_state import KNOWN_TEXTS, REQUEST_IDS, REQUESTS
from tests.fuzz.mutation import Unsigned, mutate_repeatedly, sign_documents
from tests.fuzz.replicas import COMMAND_COUNT, ReplicaPair

DATASET = "a/visits"
DATA_OWNER = ("owner", b"key")
NOW = 1_800_000_000_000
AMOUNTS = [0, 1, 10**8, 10**9, 10**10, 10**18]
DATASET_ENTRY = ledger.DatasetEntry("operator", DATASET, "snapshot", load_default_schema())
SALTED_DATASET_ENTRY = ledger.SaltedDatasetEntry(*astuple(DATASET_ENTRY), bytes(16))
SENDERS = [b"", b"first", b"second"]
DATA_OWNER_ENTRY = ledger.DataOwnerEntry("operator", *DATA_OWNER, ())


def build_integration(request):
    entry = ledger.IntegrationEntry(Unsigned("request", request), [])
    return commands.Integrate(NOW, entry, DATASET)


def build_approval(request, kind="approve"):
    decision = corpus.build_decision(compute_request_id(encode(request)), DATASET, kind)
    return commands.Decide(NOW, *DATA_OWNER, decision)


def generate_policy_changes(rng):
    changes = {name: rng.choice([*AMOUNTS, None]) for name in ledger.Policy.__struct_fields__}
    changes["accountant"] = rng.choice(["basic", "zcdp"])
    return dict(rng.sample(sorted(changes.items()), rng.choice([1, 1, 2])))


def build_start_nonce(state, position):
    return build_nonce(position, state.ledger.find_record_hash(position))


def generate_command(rng, state):
    # One nonce in ten starts at an earlier record, and so is mostly stale.
    position, request = state.ledger.position, rng.choice(REQUESTS)
    nonce = build_start_nonce(state, position if rng.randrange(10) else rng.randint(1, position))
    request_id = rng.choice([REQUEST_IDS[0], *REQUEST_IDS])
    is_set = rng.random() < 0.7
    terms = commands.RunTerms(str(rng.randrange(40)), request_id, DATASET, "rika", 10**8, is_set)
    candidate = commands.Candidate("1", b"plaintext", b"commitment", b"partial")
    outcomes = [
        (rng.randint(1, state.ledger.position), rng.choice(list(Outcome)), rng.random() < 0.5)
        for _ in range(6)
    ]
    hold = commands.Hold(NOW, terms, {"a": "1"}, "snapshot", candidate, rng.random() < 0.5)
    hold = replace(hold, sender=rng.choice(SENDERS), inputs_id=rng.choice(["", "a", "b"]))
    unsent_envelopes = [(verdict[0], rng.choice(SENDERS)) for verdict in outcomes[::2]]
    fence = rng.choice([state.outcome_fence] * 4 + [0])
    settle = commands.Settle(NOW, outcomes, position, unsent_envelopes, fence if is_set else None)
    entries = [
        ledger.DeclineEntry(terms.run_id, "failed"),
        ledger.OutcomeEntry(terms.run_id, "expired", ("a",)),
        ledger.OutcomeEntry(request_id, rng.choice(["integrated", "rejected", "withdrawn"])),
    ]
    open_runs = ledger.EarlierRunsEntry(list(map(str, rng.sample(range(40), 10))), ["a"])
    debit_position = rng.choice([*state.debits.outbox, position])
    changes = generate_policy_changes(rng)
    dataset_entry = SALTED_DATASET_ENTRY if is_set else DATASET_ENTRY
    serial_number = rng.choice("12") if state.ledger.is_upgraded else ""
    weights_by_command = [
        (commands.StartChange(NOW, ledger.ChangeStartEntry("operator", rng.randbytes(16))), 3),
        (commands.SetDataOwner(NOW, nonce, DATA_OWNER_ENTRY, serial_number), 1),
        (commands.PublishDataset(NOW, nonce, dataset_entry, rng.choice(AMOUNTS), serial_number), 1),
        (
            commands.SetPolicy(
                NOW, nonce, *DATA_OWNER, DATASET, changes, is_set, None, serial_number
            ),
            5,
        ),
        (commands.OpenYear(NOW, state.budgets.year + 1), 1),
        (build_approval(request, rng.choice(["approve"] * 6 + ["reject", "revoke"])), 2),
        (build_integration(request), 2),
        (hold, 8),
        (settle, 4),
        (commands.DebitBatch(settle, [hold, hold]), 3),
        (commands.UpgradeRules(NOW), 2),
        (commands.RepublishDatasets(NOW), 1),
        (commands.UndoRevokedChanges(NOW, rng.randint(0, position)), 1),
        (commands.PrepareSession(rng.randbytes(32)), 1),
        (commands.RecordOutcomes(NOW, fence, rng.sample(entries, 2)), 2),
        (commands.RaiseSlot(NOW, DATASET, b"digest", rng.randrange(10**6)), 1),
        (commands.RestorePartial(debit_position, b"commitment", b"partial"), 1),
        (commands.KeepRequest(NOW, Unsigned("request", request)), 1),
        (commands.FinishRequestFetch(position), 1),
        (commands.KeepPartials(((debit_position, None),)), 1),
        (commands.ConfirmLedger(NOW, rng.randrange(4), open_runs, rng.randint(0, position)), 1),
        (StoreRevocations(RevocationList(rng.randrange(5), frozenset("23"), b"pem")), 1),
    ]
    return rng.choices(*zip(*weights_by_command, strict=True))[0]


def check_command(command):
    """Raise RiverbendError where the API or a worker would, before a proposal."""
    command = decode_union(encode(command), commands.OwnerCommand)
    if isinstance(command, commands.PublishDataset):
        check_dataset_name(command.entry.dataset)
        validate_epsilon(command.budget, "budget", allow_zero=True)
        validate_schema(command.entry.schema)
    elif isinstance(command, commands.Integrate):
        validate_draft(decode(command.entry.request.payload, RequestDocument).draft)


def apply_random_commands(pair, rng, command_count):
    for _ in range(command_count):
        command = generate_command(rng, pair.state)
        # The year comes from the node's own clock.
        counts = (0,) if isinstance(command, commands.OpenYear) else (0, 0, 1, 1, 2)
        command = sign_documents(mutate_repeatedly(command, rng, KNOWN_TEXTS, counts))
        try:
            check_command(command)
        except RiverbendError:
            continue
        pair.apply_command(command)


def restore_and_recover(pair, rng, backup):
    """Restore backup, make further changes, and recover the records that the hub would hold."""
    reported = pair.state.ledger.list_reported_records(0, 2**62)
    position, last_record = reported[-1]
    record_hash = ledger.compute_record_hash(last_record)
    receipt = ledger.ReceiptDocument(position=position, record_hash=record_hash, records=[])
    is_upgraded = pair.state.ledger.is_upgraded
    pair.restore_backup(backup)
    resume_position = pair.state.ledger.position
    # A session starts with this command, so no older release recovers a newer one's records.
    if is_upgraded:
        pair.apply_command(commands.UpgradeRules(NOW))
    for _ in range(rng.randrange(4)):
        command = sign_documents(generate_command(rng, pair.state))
        if not isinstance(command, commands.Hold):
            pair.apply_command(command)
    records = [record for position, record in reported if position > resume_position]
    result = pair.apply_command(commands.RecoverRecords(NOW, records, rng.random() < 0.7))
    assert result is None, f"the recovery was refused: {result!r}"
    signed = sign_documents(Unsigned("receipt", receipt))
    result = pair.apply_command(commands.FinishRecovery(NOW, signed, resume_position))
    assert result is None, f"the end of the recovery was refused: {result!r}"


def run_case(rng):
    pair = ReplicaPair(OwnerState)
    backups = []
    for command in (
        commands.OpenYear(NOW, 2027),
        commands.SetDataOwner(NOW, bytes(16), DATA_OWNER_ENTRY),
        commands.PublishDataset(NOW, bytes(16), DATASET_ENTRY, rng.choice(AMOUNTS[3:])),
        build_approval(REQUESTS[0]),
        build_integration(REQUESTS[0]),
    ):
        if isinstance(command, commands.Change):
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
