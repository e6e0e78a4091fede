"""No command that the hub's API proposes raises in apply, or makes replicas diverge."""

from msgspec.structs import replace

from riverbend.hub.catalog import Catalog
from riverbend.hub.state import commands
from riverbend.hub.state.machine import HubState
from riverbend.model.request_file import validate_draft
from riverbend.node.store import Command, StoreRevocations
from riverbend.protocol import hub_calls
from riverbend.protocol.documents import RequestDocument, RunDocument, RunLimits, compute_request_id
from riverbend.protocol.encoding import Name, Signed, decode, decode_union, encode
from riverbend.protocol.ledger import OutcomeEntry, Policy
from riverbend.protocol.schema import load_default_schema
from riverbend.system.errors import NotFoundError, RiverbendError
from riverbend.transport.identity import RevocationList
from tests.fuzz import corpus
from tests.fuzz.mutation import Unsigned, mutate_repeatedly, sign_documents
from tests.fuzz.replicas import COMMAND_COUNT, ReplicaPair

OWNERS = ("a", "b")
DATASETS = ("a/visits", "b/visits")
REQUEST = corpus.build_request(corpus.RUNNABLE_PATH, DATASETS)
REQUESTS = [replace(REQUEST, draft=replace(REQUEST.draft, revision=n)) for n in range(3)]
REQUEST_IDS = [compute_request_id(encode(request)) for request in REQUESTS]
RUNS = [corpus.build_run(REQUEST_IDS[n // 5], DATASETS, str(n)) for n in range(6)]
RUN_IDS = [run.compute_id() for run in RUNS]
KNOWN_TEXTS = (*OWNERS, *DATASETS, "a/other", *REQUEST_IDS, *RUN_IDS, "accepted", "lost")
STORE = commands.StoreSession("hub-1", 1)


class Submission(Command, frozen=True):
    run: Signed


class OwnerReport(Command, frozen=True):
    owner: Name
    report: hub_calls.Report


def build_report(rng, session, dataset, request_ids, run_ids):
    kind = rng.choice(["approve", "approve", "approve", "reject", "revoke"])
    answers = [
        hub_calls.Answer(run_id, rng.choice(["", "", "restored", "other"]), rng.choice([b"", b"p"]))
        for run_id in rng.choices(run_ids, k=2)
    ]
    outcome = rng.choice(["integrated", "rejected", "withdrawn", "expired"])
    subject_id = rng.choice(run_ids if outcome == "expired" else request_ids)
    return hub_calls.Report(
        session=session,
        receipt=Signed(b"receipt", b"", b""),
        endorsements=[corpus.build_endorsement(rng.choice(request_ids), dataset, kind)],
        answers=answers,
        schemas={dataset: load_default_schema()},
        budgets=[hub_calls.BudgetStatus(dataset, 2027, Policy())],
        number=1,
        outcomes=[OutcomeEntry(subject_id, outcome, OWNERS[:1])],
        verdicts={rng.choice(run_ids): rng.random() < 0.5} if rng.random() < 0.1 else {},
        is_complete=rng.random() < 0.5,
    )


def generate_input(rng, state):
    owner = rng.choice(OWNERS)
    record = state.owners.records[owner]
    run_ids = [run_id for run_id in RUN_IDS if state.runs.find_entry(run_id)] + RUN_IDS[-1:]
    report = build_report(rng, record.session, f"{owner}/visits", REQUEST_IDS, run_ids)
    weights_by_input = [
        (commands.AddRequest(Unsigned("request", rng.choice(REQUESTS)), 1), 3),
        (commands.StartWithdrawal(rng.choice(REQUEST_IDS)), 1),
        (Submission(Unsigned("run", rng.choice(RUNS))), 6),
        (commands.StartSession(owner, rng.randbytes(16)), 2),
        (OwnerReport(owner, replace(report, number=record.report_number + 1)), 12),
        (commands.SetOwnerMembership(owner, rng.random() < 0.3), 1),
        (StoreRevocations(RevocationList(rng.randrange(5), frozenset("abc"), b"pem")), 1),
    ]
    return rng.choices(*zip(*weights_by_input, strict=True))[0]


def build_command(value, pair, due_run_ids=()):
    """Return the command for an input, or raise RiverbendError where a gateway would."""
    value = decode_union(encode(value), commands.HubCommand | Submission | OwnerReport)
    batch = commands.ApplyBatch(STORE, pair.index + 1, list(due_run_ids), list(due_run_ids[1:]))
    if isinstance(value, OwnerReport):
        report = value.report
        partials = [answer.partial or None for answer in report.answers]
        logged = commands.LoggedReport(value.owner, report, encode(report.receipt), partials)
        return replace(batch, report_groups=[encode(commands.ReportGroup(None, [logged]))])
    if isinstance(value, Submission):
        run = decode(value.run.payload, RunDocument)
        if not pair.state.requests.find_state(run.request_id):
            raise NotFoundError(run.request_id)
        request = Catalog(pair.state).load_document(run.request_id)
        RunLimits(decode(request.payload, RequestDocument)).check_run(run)
        return replace(batch, admissions=[commands.Admission.from_document(value.run, run, 1, 0)])
    if isinstance(value, commands.AddRequest):
        validate_draft(decode(value.request.payload, RequestDocument).draft)
    return value


def run_case(rng):
    pair = ReplicaPair(HubState)

    def apply_report(owner, **fields):
        record = pair.state.owners.records[owner]
        report = hub_calls.Report(record.session, number=record.report_number + 1, **fields)
        pair.apply_command(build_command(OwnerReport(owner, report), pair))

    pair.apply_command(commands.OpenStore(STORE, 0, 1))
    for owner, dataset in zip(OWNERS, DATASETS, strict=True):
        pair.apply_command(commands.StartSession(owner, b""))
        apply_report(owner, schemas={dataset: load_default_schema()}, is_complete=True)
    pair.apply_command(sign_documents(commands.AddRequest(Unsigned("request", REQUESTS[0]), 1)))
    for owner, dataset in zip(OWNERS, DATASETS, strict=True):
        endorsement = corpus.build_endorsement(REQUEST_IDS[0], dataset, "approve")
        apply_report(owner, endorsements=[sign_documents(endorsement)])
    apply_report("a", outcomes=[OutcomeEntry(REQUEST_IDS[0], "integrated")])
    for _ in range(COMMAND_COUNT):
        value = generate_input(rng, pair.state)
        value = sign_documents(mutate_repeatedly(value, rng, KNOWN_TEXTS, (0, 0, 1, 1, 2)))
        try:
            command = build_command(value, pair, rng.sample(RUN_IDS, rng.choice([0, 0, 0, 2])))
        except RiverbendError:
            continue
        pair.apply_command(command)
    return pair.outcomes
