"""Reads of the hub's requests, runs and datasets, limited to what the caller may see."""

import contextlib
import sqlite3

import msgspec

from riverbend.hub.blobs.format import Extent, Item
from riverbend.hub.messages import RUN_PAGE_BYTES, count_row_bytes
from riverbend.hub.state.machine import HubState
from riverbend.protocol import hub_calls
from riverbend.protocol.encoding import Signed, decode, encode
from riverbend.system.errors import InvalidRequestError, NotFoundError, PermissionDeniedError
from riverbend.system.text import quote_value
from riverbend.transport.identity import Identity

# Replaces the table by what the hub can vouch for. It binds :uncertain_owners.
_KNOWN_DECISIONS = """
WITH decisions AS NOT MATERIALIZED (
    SELECT request, owner, dataset, data_owner, reason, iif(
        state IN ('pending', 'approved')
        AND owner IN (SELECT value FROM json_each(:uncertain_owners)), 'unknown', state
    ) AS state FROM main.decisions
)
"""


def _build_visibility_filter(caller: Identity) -> str:
    """Return the SQL condition on requests that the caller may see. It binds :name and :group."""
    if caller.role == "admin":
        return "1"
    if caller.role == "researcher":
        return "EXISTS (SELECT 1 FROM runners WHERE name = :name AND request = sequence)"
    return "EXISTS (SELECT 1 FROM decisions WHERE owner = :group AND request = sequence)"


class Catalog:
    """Queries on applied state. The caller first passes a read barrier where one is needed."""

    def __init__(self, state: HubState) -> None:
        self._state = state

    def _check_revocations_returned(self, caller: Identity) -> None:
        """Refuse users until the first hospital has returned the lost certificate revocations."""
        owners = self._state.owners
        error = owners.find_recovery_error()
        if error and caller.role != "owner" and not any(map(owners.has_reported, owners.records)):
            raise error

    def find_request(self, caller: Identity, request_id: str) -> int:
        """Return the sequence of a request that the caller may see."""
        self._check_revocations_returned(caller)
        row = self._state.store.execute(
            f"SELECT sequence, {_build_visibility_filter(caller)} FROM requests WHERE id = :id",
            {"id": request_id, "name": caller.name, "group": caller.group},
        ).fetchone()
        if row is None:
            raise self._state.owners.find_recovery_error() or NotFoundError(
                f"no request has the id {quote_value(request_id)}"
            )
        if not row[1]:
            raise PermissionDeniedError(
                f"{caller.name} is neither an author, a collaborator nor of a hospital that "
                f"request {request_id[:12]} names"
            )
        return int(row[0])

    def load_document(self, request_id: str) -> Signed:
        """Return the signed document of an existing request."""
        (document,) = self._state.store.execute(
            "SELECT document FROM requests JOIN request_documents USING (sequence) WHERE id = ?",
            (request_id,),
        ).fetchone()
        return decode(document, Signed)

    def _query_known_decisions(self, query: str, parameters: dict[str, object]) -> sqlite3.Cursor:
        owners = msgspec.json.encode(self._state.owners.list_uncertain_owners()).decode()
        parameters = parameters | {"uncertain_owners": owners}
        return self._state.store.execute(_KNOWN_DECISIONS + query, parameters)

    def get_request_status(self, sequence: int) -> hub_calls.RequestStatus:
        """Return the state and decisions of a request."""
        state, run_count, submitted_at = self._state.store.execute(
            "SELECT state, run_count, submitted_at FROM requests WHERE sequence = ?", (sequence,)
        ).fetchone()
        rows = self._query_known_decisions(
            "SELECT dataset, state, data_owner, reason FROM decisions WHERE request = :sequence",
            {"sequence": sequence},
        )
        decisions = {dataset: hub_calls.Decision(*fields) for dataset, *fields in rows}
        return hub_calls.RequestStatus(state, decisions, run_count, submitted_at)

    def list_endorsements(self, sequence: int) -> list[Signed]:
        """Return the endorsed approvals of a request."""
        rows = self._state.store.execute(
            "SELECT owner, endorsement FROM requests JOIN returned_endorsements ON request_id = id"
            " WHERE sequence = ?",
            (sequence,),
        ).fetchall()
        query = "SELECT owner, endorsement FROM endorsements WHERE request = ?"
        endorsements = dict([*rows, *self._state.store.execute(query, (sequence,))])
        return [decode(encoded, Signed) for _, encoded in sorted(endorsements.items())]

    def list_requests(
        self, caller: Identity, call: hub_calls.ListRequests
    ) -> list[hub_calls.RequestRow]:
        """Answer ListRequests. During a recovery, a list could omit a lost request.

        A synced hospital has returned all that it has decided, which its data owners may revoke.
        """
        owners = self._state.owners
        may_revoke = caller.role == "data_owner" and owners.has_reported(caller.group)
        if (error := owners.find_recovery_error()) and not may_revoke:
            raise error
        before = self.find_request(caller, call.before) if call.before else 2**62
        rows = self._query_known_decisions(
            "SELECT id, title, author, requests.state, epsilon, max_runs, run_count, dataset_count,"
            " (SELECT count(*) FROM decisions WHERE request = sequence AND state = 'approved'),"
            " submitted_at, own.dataset, own.state, iif(:uncertain_owners = '[]', 0,"
            " (SELECT count(*) FROM decisions WHERE request = sequence AND state = 'unknown'))"
            " FROM requests"
            " LEFT JOIN decisions AS own ON own.request = sequence AND own.owner = :group"
            f" WHERE sequence < :last AND {_build_visibility_filter(caller)}"
            " AND (:state IS NULL OR requests.state = :state)"
            " AND (:author IS NULL OR author = :author)"
            " AND (:decision IS NULL OR own.state = :decision)"
            " AND (:search IS NULL OR instr(lower(author || char(10) || title), lower(:search))"
            " OR instr(id, lower(:search)) = 1)"
            " ORDER BY sequence DESC LIMIT :limit",
            msgspec.structs.asdict(call)
            | {"last": before, "name": caller.name, "group": caller.group},
        )
        return [hub_calls.RequestRow(*row) for row in rows]

    def list_runs(self, researcher: str, call: hub_calls.ListRuns) -> list[tuple[str, Item]]:
        """Answer FindOwnRuns."""
        before = self._find_own_run(researcher, call.before) if call.before else 2**62
        rows = self._state.store.execute(
            "SELECT title, record, blob_id, offset, length FROM runs"
            " LEFT JOIN run_records USING (sequence) LEFT JOIN final_runs USING (sequence)"
            " JOIN requests ON requests.sequence = request WHERE researcher = :name"
            " AND runs.sequence < :last AND runs.id NOT IN lost_runs"
            " AND (:request_id IS NULL OR requests.id = :request_id)"
            " AND (:fingerprint IS NULL OR fingerprint = :fingerprint)"
            " ORDER BY runs.sequence DESC LIMIT :limit",
            msgspec.structs.asdict(call) | {"last": before, "name": researcher},
        )
        page: list[tuple[str, Item]] = []
        byte_count = 0
        with contextlib.closing(rows):
            for title, record, *location in rows:
                page.append((title, record or Extent(*location)))
                if (byte_count := byte_count + count_row_bytes(page[-1])) >= RUN_PAGE_BYTES:
                    break
        return page

    def _find_own_run(self, researcher: str, run_id: str) -> int:
        entry = self._state.runs.find_entry(run_id)
        if entry is None or entry.researcher != researcher:
            raise NotFoundError(f"{researcher} has no run with the id {quote_value(run_id)}")
        return entry.sequence

    def resolve_id(self, caller: Identity, call: hub_calls.ResolveId) -> str:
        """Answer ResolveId."""
        self._check_revocations_returned(caller)
        condition = "researcher = :name" if call.kind == "run" else _build_visibility_filter(caller)
        rows = self._state.store.execute(
            f"SELECT id FROM {call.kind}s WHERE id >= :prefix AND id < :prefix || 'g'"
            f" AND {condition} LIMIT 2",
            {"prefix": call.prefix, "name": caller.name, "group": caller.group},
        ).fetchall()
        prefix = quote_value(call.prefix)
        if not rows:
            raise self._state.owners.find_recovery_error() or NotFoundError(
                f"{caller.name} may see no {call.kind} whose id starts {prefix}"
            )
        if len(rows) > 1:
            raise InvalidRequestError(f"several {call.kind} ids start {prefix}; give more digits")
        return str(rows[0][0])

    def list_datasets(self, names: list[str] | None) -> list[msgspec.Raw]:
        """Return the encoded DatasetStatus of the named datasets, or of all."""
        self._state.flush()
        condition = "1" if names is None else "name IN (SELECT value FROM json_each(:names))"
        rows = self._state.store.execute(
            "SELECT schema, budget FROM datasets JOIN budgets ON dataset = name "
            f"WHERE owner NOT IN removed_owners AND {condition} ORDER BY name",
            {"names": msgspec.json.encode(names).decode()},
        )
        return [msgspec.Raw(encode(list(map(msgspec.Raw, row)))) for row in rows]
