"""A valid instance of every call type, and its mutation."""

import typing

from msgspec.structs import replace

from riverbend.hub import messages
from riverbend.hub.blobs import calls as blob_calls
from riverbend.hub.blobs.files import BlobFiles
from riverbend.hub.blobs.format import HEADER, Extent
from riverbend.owner.compute import tasks
from riverbend.owner.compute.rounds.calls import ExecuteRound, Scan
from riverbend.protocol import (
    calls,
    catalogs,
    comments,
    exclusion_calls,
    hub_calls,
    owner_calls,
    snapshot_calls,
)
from riverbend.protocol.ballots import ReleaseRounds
from riverbend.protocol.closures import RunRecord
from riverbend.protocol.documents import compute_request_id
from riverbend.protocol.encoding import encode
from riverbend.protocol.network_records import MembershipDocument, NetworkRecords
from riverbend.protocol.uploads import UploadSlice
from riverbend.system.configuration import Member
from tests.fuzz import corpus
from tests.fuzz.hub_state import build_report
from tests.fuzz.mutation import TEXTS, Unsigned, mutate_repeatedly
from tests.fuzz.owner_state import generate_policy_changes
from tests.fuzz.releases import generate_request

HOSPITAL, DATASET = "hospital-02", "hospital-02/visits"
STAGED_SNAPSHOT_ID = "0" * 64
# A node accepts these only inside RunTask, and sends the last only to its workers.
WORKER_CALL_TYPES = {*typing.get_args(tasks.Task), tasks.ComputePass}
# None is a valid host:port, so no node resolves or dials one.
MALFORMED_ADDRESSES = ["", "host", "a..b:1", "x" * 64 + ":1", "127.0.0.1:" + "9" * 5000]
# These are never mutated, so that they keep such an address.
ADDRESS_CALL_NAMES = ("AddMember", "FetchSnapshots")


class CallGenerator:
    """No mutant names hospital-01 or a running replica, or holds an address that can be dialed."""

    def __init__(self, cluster, request_id, credentials):
        self.session = 0
        self.nonce = bytes(32)
        self._datasets = tuple(cluster.datasets)
        self._snapshot_id = cluster.get_snapshot_path(HOSPITAL).name
        self._request_id = request_id
        self._blob_files = BlobFiles(cluster.load_node_config("hub-1").blob_directory)
        self._credentials = credentials
        request = corpus.build_request(corpus.RUNNABLE_PATH, self._datasets)
        self._pending_request = replace(request, draft=replace(request.draft, revision=1))
        self._pending_id = compute_request_id(encode(self._pending_request))
        self._run_ids = ["0" * 32]
        self._known_texts = (DATASET, "hospital-03/visits", "hospital-02/other", self._pending_id)

    def generate_call(self, rng):
        """Return the call type's name, the role and group that it is meant for, and a mutant."""
        run = corpus.build_run(self._request_id, self._datasets[1:], str(rng.random()))
        candidates = [
            *((role, "hub", call) for role, call in self._list_hub_calls(rng, run)),
            *((role, HOSPITAL, call) for role, call in self._list_owner_calls(rng, run)),
        ]
        for call in (
            calls.GetNodeStatus(),
            calls.CheckProgress(),
            calls.RemoveMember("extra"),
            calls.Vouch(),
        ):
            candidates += [("admin", "hub", call), ("operator", HOSPITAL, call)]
        member = Member(rng.choice(["extra", *TEXTS]), *[rng.choice(MALFORMED_ADDRESSES)] * 2)
        candidates.append(("operator", HOSPITAL, calls.AddMember(member)))
        fetch = tasks.FetchSnapshots({"1" * 64: [member.address]})
        candidates.append(("peer", HOSPITAL, fetch))
        candidates.append(("peer", HOSPITAL, tasks.SelectArrays({})))
        candidates.append(("peer", HOSPITAL, tasks.OfferLayouts([])))
        missing_types = set(calls.Call.__subclasses__()) - {type(item[2]) for item in candidates}
        # Only a node's own children can send those of hub.messages.
        missing_types = {item for item in missing_types if item.__module__ != messages.__name__}
        assert missing_types == WORKER_CALL_TYPES, missing_types
        role, group, call = rng.choice(candidates)
        name = type(call).__name__
        if name == "SubmitRun":
            self._run_ids = [*self._run_ids[-3:], run.compute_id()]
        elif name == "SubmitRequest" and rng.random() < 0.9:
            request = Unsigned("request", generate_request(rng, (DATASET,)))
            return name, role, group, hub_calls.SubmitRequest(request)
        if name not in ADDRESS_CALL_NAMES:
            call = mutate_repeatedly(call, rng, self._known_texts, (0, 1, 1, 1, 2))
        return name, role, group, call

    def _list_hub_calls(self, rng, run):
        request_id = rng.choice([self._request_id, self._pending_id])
        report = build_report(
            rng, self.session, "hospital-03/visits", [self._pending_id], self._run_ids
        )
        request, record = (
            Unsigned("request", self._pending_request),
            RunRecord(Unsigned("run", run)),
        )
        admission = MembershipDocument(owner="hospital-03", is_removed=False, number=1)
        membership = Unsigned("membership", admission)
        fields = {"request_id": request_id, "run_id": self._run_ids[-1], "private_key": bytes(32)}
        catalog = Unsigned(
            "catalog", catalogs.CatalogDocument(generation=1, admitted_at=1, **fields)
        )
        comment = Unsigned(
            "comment",
            comments.CommentDocument(request_id=request_id, author="rika", hospital="", text="?"),
        )
        user_calls = [
            comments.AddComment(comment),
            comments.ListComments(request_id, rng.choice([None, "0" * 32])),
            comments.ListNewComments(comments.CommentCursor()),
            catalogs.PublishCatalog(catalog),
            catalogs.ListCatalogs(rng.choice([None, request_id])),
            catalogs.GetCatalogRun(request_id, self._run_ids[-1], 1, [DATASET]),
            hub_calls.ResumeRun(self._run_ids[-1]),
            hub_calls.ReturnResult(request, record),
            *[hub_calls.SubmitRequest(Unsigned("request", self._pending_request))] * 5,
            *[hub_calls.SubmitRun(Unsigned("run", run))] * 5,
            hub_calls.ReturnRequest(Unsigned("request", self._pending_request)),
            hub_calls.GetRequestDocument(request_id),
            hub_calls.GetRequestStatus(request_id),
            hub_calls.GetRequestState(request_id),
            hub_calls.ListRequests("pending", "rika", None, request_id, 10),
            hub_calls.WithdrawRequest(request_id),
            hub_calls.RefuseAttempts(request_id, run.idempotency_key, 1),
            hub_calls.ResolveId(rng.choice(["request", "run"]), request_id[:4]),
            hub_calls.GetRunStatus(self._run_ids[-1], rng.random() < 0.5, 0.01),
            hub_calls.ListRuns(request_id, None, self._run_ids[-1], 10),
            hub_calls.ListDatasets([DATASET]),
            ReleaseRounds(request_id, [run.idempotency_key]),
            hub_calls.ListAbsentOwners(),
            hub_calls.ListApprovals(),
        ]
        node_calls = [
            comments.FindChainPosition(self.session, [comments.ChainPosition(1, bytes(32))]),
            comments.ReturnComments(
                self.session,
                [
                    comments.CommentRecord("request", request, 1),
                    comments.CommentRecord("comment", comment, 1),
                ],
            ),
            comments.FetchComments(self.session, rng.randrange(3)),
            hub_calls.OpenSession(rng.randbytes(16)),
            hub_calls.ListReceipts(100),
            UploadSlice(bytes(32), rng.choice([0, 100]), bytes(100)),
            hub_calls.ListOpenRuns(self.session),
            hub_calls.PullWork(0, 0, 0, 0.01),
            hub_calls.PullWork(rng.randrange(3), 0, 0, 0.01, self.session, rng.random() < 0.5),
            hub_calls.GetIntegration(request_id),
            hub_calls.FetchRunRecords(self._run_ids, rng.random() < 0.5),
            hub_calls.ReturnRecords(
                [hub_calls.ReturnedRequest(request, 0)], [record], self._run_ids
            ),
            hub_calls.ExchangeNetworkRecords(
                self.session, NetworkRecords(memberships=[membership], catalogs=[catalog])
            ),
            *[report] * 5,
        ]
        blob_id = rng.choice([*self._blob_files.list_sizes(), 1])
        store_calls = [
            # The stores trust the content of each other's chunks, so this names no real blob.
            blob_calls.WriteBlob(1, rng.choice([0, len(HEADER)]), HEADER),
            blob_calls.ReadBlob(blob_id),
            blob_calls.ReadItems([Extent(blob_id, len(HEADER), 100)]),
            blob_calls.ListMissingBlobs([(blob_id, 100)]),
            blob_calls.HasSpace(100),
        ]
        revocation_list = b"-----BEGIN X509 CRL-----\nMAA=\n-----END X509 CRL-----\n"
        return [
            *(("researcher", call) for call in user_calls),
            *(("owner", call) for call in node_calls),
            *(("hub", call) for call in store_calls),
            ("admin", hub_calls.PublishRevocations(revocation_list)),
            ("admin", hub_calls.StartMembershipChange("hospital-03")),
            ("admin", hub_calls.SetMembership(membership)),
        ]

    def _list_owner_calls(self, rng, run):
        nonce, kind = self.nonce, rng.choice(["approve", "reject", "revoke"])
        snapshot_id = rng.choice([self._snapshot_id, STAGED_SNAPSHOT_ID])
        data_owner_calls = [
            owner_calls.Decide(corpus.build_decision(self._pending_id, DATASET, kind), nonce),
            owner_calls.GetBudget(DATASET),
            *[owner_calls.SetPolicy(nonce, DATASET, generate_policy_changes(rng))] * 2,
            owner_calls.ListDebits(DATASET, "rika", self._request_id, None, 10),
            owner_calls.GetSpending(DATASET),
            owner_calls.ListBudgets(),
            owner_calls.GetDatasetSchema(DATASET),
            owner_calls.ListRequestDatasets(self._request_id),
            owner_calls.GetDecisions(self._request_id, DATASET),
            owner_calls.GetIntegratedRequest(self._request_id),
            owner_calls.GetLedgerHead(),
            owner_calls.StartChange(),
            owner_calls.ConfirmBudget(nonce, DATASET, 10**9),
            owner_calls.OpenYear(nonce, 2027),
            owner_calls.ReadLedger(1, 100),
        ]
        operator_calls = [
            owner_calls.ListDataOwners(),
            snapshot_calls.GetPublication(DATASET),
            snapshot_calls.GetRowCounts(snapshot_id),
            snapshot_calls.ListSnapshots(),
            snapshot_calls.DiscardSnapshot(snapshot_id),
            owner_calls.AddDataOwner(nonce, self._credentials["data_owner"].certificate, ()),
            owner_calls.RemoveDataOwner(nonce, "hospital-02-owner-2"),
            owner_calls.WriteSnapshotChunk(snapshot_id, "manifest.json", 0, b"{}"),
            owner_calls.GetThresholdSecret(DATASET),
            exclusion_calls.GetExclusionIndex(DATASET),
            exclusion_calls.ReadExclusionPart(DATASET, exclusion_calls.compute_part_id(bytes(8))),
            exclusion_calls.AddExclusionPart(DATASET, bytes(32), bytes(8)),
            exclusion_calls.ConfirmExclusions(DATASET, []),
            owner_calls.InstallSnapshot(snapshot_id),
            owner_calls.PublishDataset(nonce, DATASET, snapshot_id, 10**9),
        ]
        signed_run = self._credentials["researcher"].sign("run", encode(run))
        runs = [signed_run] * rng.choice([1, 2, tasks.MAX_BATCH_COUNT])
        task = tasks.ComputePartials(DATASET, self._snapshot_id, runs, bytes(32))
        # Most of these lengths differ from that of the statistic's exact values.
        exact_parts = [rng.randbytes(8 * len(runs) * rng.randrange(100))] * 2
        peer_calls = [
            tasks.RunTask(0, task),
            tasks.RunTask(0, replace(task, part_index=1, part_count=2)),
            tasks.RunTask(0, replace(task, exact_parts=exact_parts)),
            tasks.RunTask(0, tasks.PlanStatistic(self._request_id, DATASET, self._snapshot_id)),
            ExecuteRound([Scan(task, [0], 0.001)], 0.001, [0.01]),
            tasks.GetPeerStatus(),
            tasks.ProbeHub(),
            owner_calls.RequestReceipt(),
            tasks.ReadSnapshotChunk(snapshot_id, "manifest.json", 0),
        ]
        return [
            *(("data_owner", call) for call in data_owner_calls),
            *(("operator", call) for call in operator_calls),
            *(("peer", call) for call in peer_calls),
        ]
