"""No command that the hub's API proposes raises in apply, or makes replicas diverge."""

from msgspec.structs import replace

from riverbend.hub import commands
from riverbend.hub.catalog import Catalog
from riverbend.hub.state import HubState
from riverbend.model.request_file import validate_draft
from riverbend.node.store import StoreRevocations
from riverbend.protocol import hub_calls
from riverbend.protocol.documents import RequestDocument, RunDocument, compute_request_id
from riverbend.protocol.encoding import Signed, decode, decode_union, encode
from riverbend.protocol.ledger import Policy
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


def build_report(rng, session, dataset, request_ids, run_ids):
    kind = rng.choice(["approve", "approve", "approve", "reject", "revoke"])
    answers = [
        hub_calls.Answer(run_id, rng.choice(["", "", "restored", "other"]), rng.choice([b"", b"p"]))
        for run_id in rng.choices(run_ids, k=2)
    ]
    return hub_calls.Report(
        session,
        Signed(b"receipt", b"", b""),
        rng.randrange(100),
        [corpus.build_endorsement(rng.choice(request_ids), dataset, kind)],
        answers,
        {dataset: load_default_schema()},
        [hub_calls.BudgetStatus(dataset, 2027, Policy())],
    )


def generate_command(rng, sessions):
    owner = rng.choice(OWNERS)
    report = build_report(rng, sessions[owner], f"{owner}/visits", REQUEST_IDS, RUN_IDS)
    weights_by_command = [
        (commands.AddRequest(Unsigned("request", rng.choice(REQUESTS)), 1), 3),
        (commands.WithdrawRequest(rng.choice(REQUEST_IDS)), 1),
        (commands.AdmitRun(Unsigned("run", rng.choice(RUNS)), 1), 6),
        (commands.CloseRun(rng.choice(RUN_IDS)), 1),
        (commands.OpenSession(owner, rng.randbytes(16)), 2),
        (commands.ApplyReport(owner, report), 12),
        (commands.SetOwnerRemoved(owner, rng.random() < 0.3), 1),
        (StoreRevocations(RevocationList(rng.randrange(5), frozenset("abc"), b"pem")), 1),
    ]
    return rng.choices(*zip(*weights_by_command, strict=True))[0]


def check_command(command, catalog):
    """Raise RiverbendError where the gateway or the API would, before a proposal."""
    command = decode_union(encode(command), commands.HubCommand)
    if isinstance(command, commands.AddRequest):
        validate_draft(decode(command.request.payload, RequestDocument).draft)
    elif isinstance(command, commands.AdmitRun):
        run = decode(command.run.payload, RunDocument)
        if not catalog.find_request_state(run.request_id):
            raise NotFoundError(run.request_id)
        catalog.load_run_limits(run.request_id).check_run(run)


def run_case(rng):
    pair, sessions = ReplicaPair(HubState), {}
    for owner, dataset in zip(OWNERS, DATASETS, strict=True):
        sessions[owner] = pair.apply_command(commands.OpenSession(owner, b"")).number
        report = hub_calls.Report(sessions[owner], schemas={dataset: load_default_schema()})
        pair.apply_command(commands.ApplyReport(owner, report))
    pair.apply_command(sign_documents(commands.AddRequest(Unsigned("request", REQUESTS[0]), 1)))
    for owner, dataset in zip(OWNERS, DATASETS, strict=True):
        endorsement = corpus.build_endorsement(REQUEST_IDS[0], dataset, "approve")
        report = hub_calls.Report(sessions[owner], endorsements=[sign_documents(endorsement)])
        pair.apply_command(commands.ApplyReport(owner, report))
    catalog = Catalog(pair.state)
    for _ in range(COMMAND_COUNT):
        command = generate_command(rng, sessions)
        command = sign_documents(mutate_repeatedly(command, rng, KNOWN_TEXTS, (0, 0, 1, 1, 2)))
        try:
            check_command(command, catalog)
        except RiverbendError:
            continue
        result = pair.apply_command(command)
        if isinstance(result, hub_calls.Session):
            sessions[command.owner] = result.number
    return pair.outcomes
