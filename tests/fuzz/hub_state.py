"""No command that the hub's API proposes raises in apply, or makes replicas diverge."""

import asyncio
import collections
from types import SimpleNamespace

from msgspec.structs import replace

from riverbend.hub import messages
from riverbend.hub.blobs.archive_items import decode_record
from riverbend.hub.blobs.archives import write_archive
from riverbend.hub.blobs.format import BlobBuilder, Extent, unpack_item
from riverbend.hub.gateway.reports import pack_input
from riverbend.hub.gateway.returns import verify_record
from riverbend.hub.listings import Listings
from riverbend.hub.state import commands
from riverbend.hub.state.machine import HubState
from riverbend.hub.state.run import ClockReading, Phase
from riverbend.hub.state.verdicts import build_run
from riverbend.migrations import hub_schema
from riverbend.model.request_file import validate_draft
from riverbend.node.store import Command, StoreRevocations
from riverbend.privacy.limits import RequestPrices
from riverbend.protocol import hub_calls
from riverbend.protocol.budgets import BudgetStatus, Policy
from riverbend.protocol.catalogs import CatalogDocument
from riverbend.protocol.closures import RunRecord
from riverbend.protocol.comments import CommentDocument, CommentRecord
from riverbend.protocol.documents import RequestDocument, RunDocument, RunLimits, compute_request_id
from riverbend.protocol.encoding import Name, Signed, decode, decode_union, encode
from riverbend.protocol.network_records import MembershipDocument
from riverbend.protocol.schema import load_default_schema
from riverbend.system.errors import NotFoundError, RiverbendError
from riverbend.transport.identity import RevocationList
from tests.fuzz import corpus
from tests.fuzz.mutation import Unsigned, mutate_repeatedly, sign_documents
from tests.fuzz.replicas import COMMAND_COUNT, ReplicaPair
from tests.hub.harness import STORE, build_confirmation, build_leader, wrap_document

OWNERS = ("a", "b")
DATASETS = ("a/visits", "b/visits")
REQUEST = corpus.build_request(corpus.RUNNABLE_PATH, DATASETS)
REQUESTS = [replace(REQUEST, draft=replace(REQUEST.draft, revision=n)) for n in range(3)]
REQUEST_IDS = [compute_request_id(encode(request)) for request in REQUESTS]
RUNS = [corpus.build_run(REQUEST_IDS[n // 5], DATASETS, str(n)) for n in range(6)]
RUN_IDS = [run.compute_id() for run in RUNS]
KNOWN_TEXTS = (*OWNERS, *DATASETS, "a/other", *REQUEST_IDS, *RUN_IDS, "accepted", "lost")


class Submission(Command, frozen=True):
    run: Signed
    attempt_id: bytes
    is_key_new: bool


class OwnerReport(Command, frozen=True):
    owner: Name
    report: hub_calls.Report


class ResultReturn(Command, frozen=True):
    holder: str
    record: RunRecord
    lost_run_ids: list[Name]


INPUT_TYPES = commands.HubCommand | Submission | OwnerReport | ResultReturn
# Accepts every signature, as that of the researcher of RUNS.
CREDENTIALS = SimpleNamespace(
    verifier=SimpleNamespace(verify=lambda *_: SimpleNamespace(name=RUNS[0].researcher)),
    revocations=SimpleNamespace(is_revoked=lambda _: False),
)


class BlobFuzzer:
    """The blob store and the replica link of write_archive, in memory."""

    def __init__(self, pair, rng):
        self._pair, self._rng = pair, rng
        self._contents, self._archive_ids = {}, set()
        self._open_blob_id = None

    def create_builder(self, may_extend=False):
        if may_extend and self._open_blob_id and self._rng.random() < 0.6:
            return BlobBuilder(self._open_blob_id, len(self._contents[self._open_blob_id]))
        return BlobBuilder(len(self._contents) + 1)

    def store_chunk(self, builder):
        blob_id = self._open_blob_id = builder.blob_id
        self._contents[blob_id] = self._contents.get(blob_id, b"") + builder.build_content()
        incarnations = {STORE.name: 1 if self._rng.random() < 0.95 else 2}
        byte_count = len(self._contents[blob_id])
        return commands.StoredBlob(blob_id, byte_count, [], incarnations, 1, builder.start_offset)

    async def write_chunk(self, builder):
        blob = self.store_chunk(builder)
        self._archive_ids.add(blob.id)
        self._open_blob_id = None
        return blob

    def read_item(self, item):
        if not isinstance(item, Extent):
            return item
        content = unpack_item(item, self._contents[item.blob_id][item.offset : item.end_offset])
        assert content is not None, f"{item} is no item"
        return content

    async def read_items(self, items):
        return list(map(self.read_item, items))

    read_contents = read_items

    async def call(self, call):
        """Other commands can overtake the archive."""
        state, limit = self._pair.state, self._rng.choice([1, 100])
        if isinstance(call, messages.PlanArchive):
            runs = list(state.runs.iterate_archivable_runs(limit))
            receipts = state.receipts.list_oldest(limit)
            return messages.ArchivePlan(STORE, state.blobs.generation, runs, receipts)
        apply_random_commands(self._pair, self, self._rng, self._rng.choice([0, 3]))
        return self._pair.apply_command(call.command)

    def generate_loss(self):
        """A blob is lost from its start, or from that of an item."""
        extent = self._rng.choice([*self._list_referenced_extents(), Extent(1, 0, 0)])
        self._open_blob_id = None
        return commands.DropBlob(extent.blob_id, self._rng.choice([0, extent.offset]))

    def _list_referenced_extents(self):
        state, items = self._pair.state, []
        state.runs.save_rows()
        state.receipts.save_changes()
        for (run_id,) in state.store.execute("SELECT id FROM runs").fetchall():
            entry = state.runs.find_entry(run_id)
            items += entry.unfinished.partials if entry.unfinished else []
            for record in filter(None, (attempt.record for attempt in entry.final)):
                run = decode_record(self.read_item(record))
                assert run.id == run_id
                items += [record] if isinstance(record, Extent) else run.partials
        query = "SELECT item FROM receipts UNION ALL SELECT item FROM receipt_pages"
        items += [decode_union(item, bytes | Extent) for (item,) in state.store.execute(query)]
        return [item for item in items if isinstance(item, Extent)]

    def check_references(self):
        """The stores keep only registered blobs, so each must count exactly its references."""
        extents = self._list_referenced_extents()
        execute = self._pair.state.store.execute
        sizes = dict(execute("SELECT id, byte_count FROM blobs"))
        counts = dict(execute("SELECT id, reference_count FROM blobs"))
        surplus = collections.Counter(counts)
        surplus.subtract(extent.blob_id for extent in extents)
        # An archive is permanent, and still counts the runs of a lost tail.
        assert not -surplus and (+surplus).keys() <= self._archive_ids, surplus
        assert set(extents).isdisjoint(self._pair.state.blobs.list_erasures())
        assert all(extent.end_offset <= sizes[extent.blob_id] for extent in extents)


def build_report(rng, session, dataset, request_ids, run_ids):
    kind = rng.choice(["approve", "approve", "approve", "reject", "revoke"])
    answers = [
        hub_calls.Answer(
            run_id,
            rng.choice(["", "", "restored", "other"]),
            rng.choice([b"", b"p"]),
        )
        for run_id in rng.choices(run_ids, k=2)
    ]
    veto = hub_calls.Cancellation(rng.choice(request_ids), dataset, "withdrawn")
    return hub_calls.Report(
        session=session,
        receipt=Signed(b"receipt", b"", b""),
        endorsements=[corpus.build_endorsement(rng.choice(request_ids), dataset, kind)],
        answers=answers,
        schemas={dataset: load_default_schema()},
        budgets=[BudgetStatus(dataset, 2027, Policy())],
        number=1,
        first_position=rng.randrange(3),
        vetoes=[(2, veto)] * (rng.random() < 0.1),
        is_complete=rng.random() < 0.5,
    )


def generate_catalog(rng):
    numbers = {"generation": rng.randrange(2), "admitted_at": rng.randrange(3)}
    catalog = CatalogDocument(request_id="a", run_id="b", private_key=bytes(32), **numbers)
    return commands.StoreCatalog(wrap_document(catalog), rng.choice("ab"))


def generate_return(rng, holder):
    """Return what a gateway makes of a verified record."""
    document = rng.choice(RUNS)
    document = replace(document, datasets=rng.choice([DATASETS, DATASETS, DATASETS[1:]]))
    admission = commands.Admission.from_document(wrap_document(document), document, 1, 0)
    run = build_run(admission, rng.choice([Phase.INTERRUPTED, Phase.FINAL]))
    absence = "deadline" if run.phase == Phase.FINAL else "pending"
    run.answers = [rng.choice(["delivered", absence]) for _ in run.owners]
    choices = [b"p", None] if run.phase == Phase.FINAL else [b"p"]
    run = run.replace_partials(
        rng.choice(choices) if item == "delivered" else None for item in run.answers
    )
    if run.phase == Phase.FINAL:
        run.generation = rng.randrange(3)
        run.closure = wrap_document(run.build_closure())
    returned = commands.ReturnedRun(
        run, document.request_id, admission.fingerprint, rng.random() < 0.1
    )
    return commands.LoggedReturn(holder, [returned], rng.sample(RUN_IDS, 1))


def generate_result_return(rng, holder):
    """Return a gateway's input. Unlike its output, that can be mutated without becoming invalid."""
    run = generate_return(rng, holder).runs[0].run
    document = next(item for item in RUNS if item.compute_id() == run.id)
    document = replace(document, datasets=DATASETS[-len(run.owners) :])
    closure = Unsigned("closure", run.build_closure()) if run.closure else None
    record = RunRecord(Unsigned("run", document), closure)
    return ResultReturn(holder, record, rng.sample(RUN_IDS, 1))


def generate_input(rng, state):
    owner = rng.choice(OWNERS)
    record = state.owners.records[owner]
    run_ids = [run_id for run_id in RUN_IDS if state.runs.find_entry(run_id)] + RUN_IDS[-1:]
    report = build_report(rng, record.session, f"{owner}/visits", REQUEST_IDS, run_ids)
    is_set = rng.random() < 0.5
    change_number = rng.choice([0, state.store.get_setting("last_change_number")])
    document = MembershipDocument(owner=owner, is_removed=rng.random() < 0.3, number=change_number)
    membership, roster = Unsigned("membership", document), {rng.choice(OWNERS): [b"origin"]}
    records = (RevocationList(), roster, [wrap_document(document)], [wrap_document(document)])
    fields = {"author": "rika", "hospital": "", "text": rng.choice("abc")}
    comment = wrap_document(CommentDocument(request_id=rng.choice(REQUEST_IDS), **fields))
    weights_by_input = [
        (commands.AddRequest(Unsigned("request", rng.choice(REQUESTS)), 1), 3),
        (commands.StartWithdrawal(rng.choice(REQUEST_IDS)), 1),
        (commands.RefuseRunAttempts(rng.choice(RUNS).compute_id()), 1),
        (Submission(Unsigned("run", rng.choice(RUNS)), rng.choice([b"", b"a"]), is_set), 6),
        (commands.StartSession(build_leader(owner), rng.randbytes(16)), 2),
        (OwnerReport(owner, replace(report, number=record.report_number + 1)), 12),
        (commands.ShareDeadlines(STORE, is_set, [(1, 1000)]), 1),
        (commands.EndWaits(STORE, 99, [owner], [rng.randrange(9)], [], ClockReading()), 1),
        (commands.ReleaseHolds(run_ids), 1),
        (commands.EndSyncWindow(STORE), 2),
        (build_confirmation(state), 4),
        (commands.ReopenRun(STORE, rng.choice(run_ids), is_set), 2),
        (generate_return(rng, owner), 3),
        (generate_result_return(rng, owner), 2),
        (commands.MergeNetworkRecords(owner, record.session, rng.random() < 0.1, *records), 1),
        (commands.DrawChangeNumber(rng.randrange(3)), 1),
        (commands.StoreMembership(membership), 1),
        (generate_catalog(rng), 1),
        (commands.StoreComment(comment, 1), 1),
        (commands.MergeComments(owner, record.session, [CommentRecord("comment", comment, 1)]), 1),
        (commands.ConfirmComments(owner, record.session, rng.randrange(9)), 1),
        (StoreRevocations(RevocationList(rng.randrange(5), frozenset("abc"), b"pem")), 1),
    ]
    return rng.choices(*zip(*weights_by_input, strict=True))[0]


def build_command(value, pair, blobs, due_run_ids=()):
    """Return the command for an input, or raise RiverbendError where a gateway would."""
    if not isinstance(value, commands.LoggedReturn):
        value = decode_union(encode(value), INPUT_TYPES)
    if isinstance(value, commands.RefuseRunAttempts) and len(value.run_id.encode()) != 32:
        # The API computes this id from the caller's request and key.
        raise NotFoundError(value.run_id)
    if isinstance(value, ResultReturn):
        returned = verify_record(CREDENTIALS, value.record)
        value = commands.LoggedReturn(value.holder, [returned], value.lost_run_ids)
    if isinstance(value, commands.MergeComments) and "request" in [r.kind for r in value.records]:
        # The API verifies a returned request, and no comment passes that.
        raise NotFoundError(value.owner)
    if isinstance(value, commands.MergeNetworkRecords):
        for signed in (*value.memberships, *value.unverified_memberships):
            decode(signed.payload, MembershipDocument)
    batch = commands.ApplyBatch(STORE, pair.index + 1, list(due_run_ids))
    if isinstance(value, OwnerReport):
        value = value.owner, value.report
    if isinstance(value, tuple | commands.LoggedReturn):
        builder = blobs.create_builder(may_extend=True)
        logged = pack_input(builder, value)
        blob = blobs.store_chunk(builder) if builder.item_count else None
        group = commands.ReportGroup(blob, [logged], builder.item_count)
        return replace(batch, report_groups=[encode(group)])
    if isinstance(value, Submission):
        run = decode(value.run.payload, RunDocument)
        if not pair.state.requests.find_state(run.request_id):
            raise NotFoundError(run.request_id)
        request = Listings(pair.state).load_document(run.request_id)
        RunLimits(document := decode(request.payload, RequestDocument)).check_run(run)
        admission = commands.Admission.from_document(value.run, run, 1, 0)
        admission = replace(admission, attempt_id=value.attempt_id, is_key_new=value.is_key_new)
        terms, min_count = RequestPrices(document).build_terms(run), batch.number % 4 - 1
        admission = replace(admission, terms=terms, min_contributors=min_count)
        return replace(batch, admissions=[admission])
    if isinstance(value, commands.AddRequest):
        validate_draft(decode(value.request.payload, RequestDocument).draft)
    return value


def apply_random_commands(pair, blobs, rng, command_count):
    for _ in range(command_count):
        if (choice := rng.random()) < 0.02:
            pair.apply_command(blobs.generate_loss())
        elif choice < 0.03:
            pair.begin_epoch(is_history_lost=choice < 0.025)
            pair.apply_command(commands.OpenStore(STORE, 0, 1))
        value = generate_input(rng, pair.state)
        # Only verify_record builds this command, so a ResultReturn takes its mutations.
        if not isinstance(value, commands.LoggedReturn):
            value = sign_documents(mutate_repeatedly(value, rng, KNOWN_TEXTS, (0, 0, 1, 1, 2)))
        due_run_ids = rng.sample(RUN_IDS, rng.choice([0, 0, 0, 2]))
        try:
            command = build_command(value, pair, blobs, due_run_ids)
        except RiverbendError:
            continue
        pair.apply_command(command)
        blobs.check_references()


def run_case(rng):
    pair = ReplicaPair(HubState, hub_schema.TABLES)
    blobs = BlobFuzzer(pair, rng)

    def apply_report(owner, **fields):
        record = pair.state.owners.records[owner]
        report = hub_calls.Report(record.session, number=record.report_number + 1, **fields)
        pair.apply_command(build_command(OwnerReport(owner, report), pair, blobs))

    pair.apply_command(commands.OpenStore(STORE, 0, 1))
    for owner, dataset in zip(OWNERS, DATASETS, strict=True):
        pair.apply_command(commands.StartSession(build_leader(owner), b""))
        apply_report(
            owner,
            schemas={dataset: load_default_schema()},
            is_complete=True,
            ledger_origin=b"origin",
        )
    pair.apply_command(sign_documents(commands.AddRequest(Unsigned("request", REQUESTS[0]), 1)))
    for owner, dataset in zip(OWNERS, DATASETS, strict=True):
        endorsement = corpus.build_endorsement(REQUEST_IDS[0], dataset, "approve")
        apply_report(owner, endorsements=[sign_documents(endorsement)])
    pair.apply_command(build_confirmation(pair.state))
    for _ in range(3):
        apply_random_commands(pair, blobs, rng, COMMAND_COUNT // 3)
        asyncio.run(write_archive(blobs, blobs))
        blobs.check_references()
    return pair.outcomes
