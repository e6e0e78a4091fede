"""Deliberate bugs in the hub's normal path, in the form of release_bugs.RELEASE_BUGS."""

import functools

from msgspec.structs import replace

from riverbend.hub import messages
from riverbend.hub.blobs.maintenance import StoreMaintenance
from riverbend.hub.blobs.store import BlobStore
from riverbend.hub.deadlines import Deadlines
from riverbend.hub.gateway.reports import ReportApi
from riverbend.hub.gateway_api import GatewayApi
from riverbend.hub.link import ReplicaLink
from riverbend.hub.request_api import RequestApi
from riverbend.hub.state import verdicts, votes
from riverbend.hub.state.attempts import AttemptTable
from riverbend.hub.state.blobs import BlobTable
from riverbend.hub.state.machine import HubState
from riverbend.hub.state.owners import OwnerTable
from riverbend.hub.state.runs import RunTable
from riverbend.protocol.hub_calls import Outcome
from riverbend.system.errors import UnavailableError
from tests.simulation.blob_checker import is_archived
from tests.simulation.injection import Injection, limit_to_caller, replace_result


def _require_one_copy(write_chunk, store, builder):
    store._map = replace(store._map, voter_count=1)
    return write_chunk(store, builder)


async def _skip_fence(call_replica, link, call, *arguments):
    is_fence = isinstance(call, messages.FenceStore)
    return None if is_fence else await call_replica(link, call, *arguments)


async def _release_blobs_first(call_replica, link, call, *arguments):
    if isinstance(call, messages.FinishArchive):
        command = call.command
        first = replace(command, runs=[], last_receipt_sequence=0, receipt_pages=[])
        await call_replica(link, messages.FinishArchive(first))
        second = replace(command, generation=command.generation + 1, released_counts=[])
        call = messages.FinishArchive(second)
    return await call_replica(link, call, *arguments)


def _overlook_orphan_blobs(collect_garbage, maintenance, sizes):
    known_ids = maintenance._sizes.keys() | maintenance._registered_ids
    return collect_garbage(maintenance, {key: sizes[key] for key in sizes if key in known_ids})


def _overlook_orphan_chunks(collect_garbage, maintenance, sizes):
    sizes = {key: min(size, maintenance._sizes.get(key, size)) for key, size in sizes.items()}
    return collect_garbage(maintenance, sizes)


def _skip_report_numbers(apply_report, state, logged, refused_items):
    record = state.owners.get_session(logged.owner, logged.session)
    record.report_number = max(record.report_number, logged.number - 1)
    return apply_report(state, logged, refused_items)


def _accept_any_session(get_session, owners, owner, session):
    record = owners.records.get(owner)
    return get_session(owners, owner, record.session if record else session)


async def _hide_unreachable_receipts(read_receipts, *arguments):
    try:
        return await read_receipts(*arguments)
    except UnavailableError:
        return []


def _forget_archived_verdicts(derive_verdict, entry, owner):
    return derive_verdict(None if entry and is_archived(entry) else entry, owner)


def _hide_archived_entries(find_entry, *arguments):
    entry = find_entry(*arguments)
    return None if entry and is_archived(entry) else entry


async def _find_runs_locally(_, api, _caller, call):
    return [api._describe_entry(run_id, api._find_entry(run_id)) for run_id in call.run_ids]


async def _trust_stale_feed(_, link, caller):
    link._credentials.revocations.check_identity(caller)


def _reject_on_revocation(add_record, table, record):
    add_record(table, record)
    if record.kind == "block":
        query = "UPDATE requests SET state = 'rejected' WHERE id = ? AND state = 'integrated'"
        table._execute(query, (record.request_id,))


def _assume_one_approval(derive_outcome, known_votes):
    is_last = list(known_votes).count(None) == 1
    return derive_outcome([vote or "approved" for vote in known_votes] if is_last else known_votes)


def accept_instead_of(outcome):
    def derive_wrong_verdict(derive_verdict, *arguments):
        verdict = derive_verdict(*arguments)
        return Outcome.ACCEPTED if verdict == outcome else verdict

    return Injection(verdicts, "derive_verdict", derive_wrong_verdict)


def _scale_deadline(factor, track_run, deadlines, run, is_replayed):
    milliseconds = round(factor * run.deadline_milliseconds)
    track_run(deadlines, replace(run, deadline_milliseconds=milliseconds), is_replayed)


_NO_QUORUM = "not on a quorum"
_NO_ERASURE = "erasure of refused envelopes"

HUB_BUGS = {
    "referencing a blob after one copy": (
        _NO_QUORUM,
        Injection(BlobStore, "write_chunk", _require_one_copy),
    ),
    "counting the copy of an earlier incarnation": (
        _NO_QUORUM,
        replace_result(BlobTable, "check_quorum"),
    ),
    "collecting without a fence": (_NO_QUORUM, Injection(ReplicaLink, "call", _skip_fence)),
    "repairing no blob": (_NO_QUORUM, replace_result(StoreMaintenance, "_repair_blobs", 0)),
    "keeping a refused envelope": (
        _NO_ERASURE,
        Injection(BlobTable, "erase_items", lambda _, blobs, items: blobs.release_items(items)),
    ),
    "keeping an unreferenced blob": (
        _NO_ERASURE,
        Injection(StoreMaintenance, "_collect_garbage", _overlook_orphan_blobs),
    ),
    "keeping an unreferenced chunk": (
        _NO_ERASURE,
        Injection(StoreMaintenance, "_collect_garbage", _overlook_orphan_chunks),
    ),
    "releasing the small blobs before the archive's commit": (
        "reference count is wrong",
        Injection(ReplicaLink, "call", _release_blobs_first),
    ),
    "applying a report that overtakes another": (
        "receipts have a gap",
        Injection(HubState, "_apply_report", _skip_report_numbers),
    ),
    "ignoring the session fence": (
        "report of an ended session",
        Injection(OwnerTable, "get_session", _accept_any_session),
        Injection(HubState, "_apply_report", _skip_report_numbers),
    ),
    "reading an unreachable receipt as none": (
        "loss of one copy has stopped|continues without|noised again|was undone",
        Injection(ReportApi, "_read_receipts", _hide_unreachable_receipts),
    ),
    "forgetting the verdicts of an archived run": (
        "no verdict on an open or final run",
        Injection(verdicts, "derive_verdict", _forget_archived_verdicts),
    ),
    "admitting an archived run again": (
        "UNIQUE constraint failed: runs.id",
        limit_to_caller(
            HubState, "_admit_run", Injection(RunTable, "find_entry", _hide_archived_entries)
        ),
    ),
    "admitting the hedge of a refused submission": (
        "both refused and admitted",
        replace_result(AttemptTable, "check_attempt"),
    ),
    "reading a run without a barrier": (
        "stale or invented|no run has the id",
        Injection(GatewayApi, "_find_runs", _find_runs_locally),
    ),
    "reading a request without a barrier": (
        "a status omits",
        replace_result(RequestApi, "prepare_read"),
    ),
    "answering from a stale feed": (
        "answered a revoked caller",
        Injection(ReplicaLink, "check_caller", _trust_stale_feed),
    ),
    "rejecting an integrated request": (
        "outcome .* became rejected",
        Injection(votes.VoteTable, "add_record", _reject_on_revocation),
    ),
    "integrating without the last approval": (
        "integrated without the votes",
        Injection(votes, "derive_outcome", _assume_one_approval),
    ),
    "accepting a late claim": ("accepts an excluded owner", accept_instead_of(Outcome.REFUSED)),
    "closing runs late": (
        "outlasted its deadline",
        Injection(Deadlines, "track_run", functools.partial(_scale_deadline, 2)),
    ),
    "closing runs early": (
        "closed early",
        Injection(Deadlines, "track_run", functools.partial(_scale_deadline, 0.8)),
    ),
}
