"""Reads of the hub's requests, runs, catalogs and datasets, as far as the caller may see them."""

import collections
import contextlib
import functools
from collections.abc import Iterable, Iterator
from typing import Any

import msgspec

from riverbend.hub.blobs.format import Extent, Item
from riverbend.hub.messages import RUN_PAGE_BYTES, count_row_bytes
from riverbend.hub.state.machine import HubState
from riverbend.hub.state.run import Run
from riverbend.protocol import hub_calls
from riverbend.protocol.budgets import UNLISTED_KEY, BudgetStatus
from riverbend.protocol.catalogs import CatalogDocument, CatalogRow, ListCatalogs
from riverbend.protocol.closures import PENDING
from riverbend.protocol.documents import RunDocument, get_owner
from riverbend.protocol.encoding import Signed, decode, encode
from riverbend.protocol.fits import is_counted_run
from riverbend.system.caches import LruCache
from riverbend.system.errors import (
    InvalidRequestError,
    NotFoundError,
    PermissionDeniedError,
    RiverbendError,
)
from riverbend.system.text import quote_value
from riverbend.transport.identity import Identity

_MAX_WATCHER_COUNT = 8192
# Replaces the table by what the hub can vouch for. It binds :uncertain_owners and :loss_positions.
# A hospital enforces the renewal of approvals on runs itself, but only the hub can on catalogs.
_KNOWN_DECISIONS = """
WITH decisions AS NOT MATERIALIZED (
    SELECT request, owner, dataset, data_owner, reason, iif(
        state IN ('pending', 'approved')
        AND owner IN (SELECT value FROM json_each(:uncertain_owners))
        OR state = 'approved' AND :loss_positions != '{}' AND EXISTS (
            SELECT 1 FROM requests CROSS JOIN json_each(:loss_positions) AS loss
            WHERE sequence = stored.request AND is_catalog AND loss.key = stored.owner
            AND NOT EXISTS (
                SELECT 1 FROM decision_records WHERE request_id = requests.id
                AND dataset = stored.dataset AND kind = 'renewal' AND position > loss.value
            )
        ), 'unknown', state
    ) AS state FROM main.decisions AS stored
)
"""
_UNAPPROVED = """sequence IN (
    SELECT request FROM main.decisions INDEXED BY unapproved_decisions
    WHERE owner = :group AND state = :decision AND state != 'approved'
)"""

# A run to which the hospital has contributed is a distinct round of a counted fit.
_APPROVALS_QUERY = """
SELECT request, id, dataset, epsilon, max(max_runs - run_count, 0) AS unused_count, is_library,
ifnull((
    SELECT min(run_count, run_count * round_count - (
        SELECT count(DISTINCT run) FROM runs CROSS JOIN closures ON run = runs.sequence
        WHERE runs.request = requests.sequence AND instr(contributors, :contributor)
    )) FROM model_requests WHERE model_requests.request = requests.sequence AND round_count > 1
), 0) AS open_fit_count FROM decisions CROSS JOIN requests ON request = sequence
WHERE owner = :group AND request BETWEEN :first AND :last AND decisions.state = 'approved'
AND requests.state IN ('pending', 'integrated') AND (
    is_library OR run_count < max_runs OR open_fit_count > 0
    OR id IN (SELECT value FROM json_each(:open_ids))
)
"""
_NEW_APPROVALS_QUERY = f"SELECT *, 1 FROM ({_APPROVALS_QUERY}) ORDER BY request DESC LIMIT :limit"
# With max, SQLite takes the other columns from the row that has it.
_OLD_APPROVALS_QUERY = f"""
SELECT max(request), id, dataset, epsilon, unused_count, is_library, open_fit_count, count(*)
FROM ({_APPROVALS_QUERY}) GROUP BY epsilon, unused_count, is_library, open_fit_count, dataset,
iif(id IN (SELECT value FROM json_each(:separate_ids)), request, 0) ORDER BY 1 DESC
"""
# So many of a hospital's newest approvals have a row of their own.
SEPARATE_APPROVAL_COUNT = 1000
# The older ones are read in ranges of so many requests, each of which takes about 10 ms.
APPROVAL_RANGE_SIZE = 2000


def _build_visibility_filter(caller: Identity, is_list: bool = False) -> str:
    """Return the SQL condition on requests that the caller may see. It binds :name and :group."""
    if caller.role == "admin":
        return "1"
    if caller.role == "researcher":
        # Only data owners' approval puts a request in every researcher's list.
        is_listed = "requests.state = 'integrated'" if is_list else "1"
        return (
            f"((is_library OR is_catalog) AND {is_listed}"
            " OR EXISTS (SELECT 1 FROM runners WHERE name = :name AND request = sequence))"
        )
    return "EXISTS (SELECT 1 FROM decisions WHERE owner = :group AND request = sequence)"


class Listings:
    """Queries on applied state. The caller first passes a read barrier where one is needed."""

    def __init__(self, state: HubState) -> None:
        self._state = state
        # By generation and name: the last sequence examined, and those of the name's requests.
        self._own_sequences = LruCache[tuple[int, str], tuple[int, list[int]]](_MAX_WATCHER_COUNT)

    def find_request(self, caller: Identity, request_id: str) -> int:
        """Return the sequence of a request that the caller may see."""
        row = self._state.store.execute(
            f"SELECT sequence, {_build_visibility_filter(caller)} FROM requests WHERE id = :id",
            {"id": request_id, "name": caller.name, "group": caller.group},
        ).fetchone()
        if row is None:
            # An owner asks for a request while it syncs, so it must not wait for itself.
            error = (
                None if caller.role == "owner" else self._state.generations.find_omission_error()
            )
            raise error or NotFoundError(f"no request has the id {quote_value(request_id)}")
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

    def _query_known_decisions(self, query: str, parameters: dict[str, object]) -> Any:
        owners = msgspec.json.encode(sorted(self._state.owners.unsynced_names)).decode()
        positions = msgspec.json.encode(self._state.owners.get_loss_positions()).decode()
        parameters = parameters | {"uncertain_owners": owners, "loss_positions": positions}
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

    def count_visible_runs(self, caller: Identity, request_id: str) -> int:
        """Return the run count of a request. A researcher gets the one that limits her."""
        quota = self._state.requests.load_quota(request_id)
        return quota.get_run_count(caller.name) if caller.role == "researcher" else quota.run_count

    def list_endorsements(self, sequence: int) -> list[Signed]:
        """Return the endorsed approvals of a request."""
        rows = self._state.store.execute(
            "SELECT endorsement FROM requests JOIN decisions ON request = sequence"
            " CROSS JOIN decision_records USING (dataset)"
            " WHERE sequence = ? AND request_id = id AND kind = 'approval'"
            " ORDER BY decisions.owner",
            (sequence,),
        )
        return [decode(encoded, Signed) for (encoded,) in rows]

    def _check_list(self, holders: Iterable[str] | None) -> None:
        """Refuse a list that could omit a record of holders, or of any hospital if that is None."""
        if error := self._state.generations.find_omission_error(holders):
            raise error

    def list_requests(
        self, caller: Identity, call: hub_calls.ListRequests
    ) -> list[hub_calls.RequestRow]:
        """Answer ListRequests."""
        holders = list(map(get_owner, call.datasets)) if call.datasets else None
        if caller.role == "data_owner" and call.decision:
            # Her hospital has returned all that it has decided, and she must be able to revoke it.
            # Her inbox can lack only requests of an absent hospital, which wait for it anyway.
            holders = [caller.group]
        self._check_list([] if call.allows_omissions else holders)
        before = self.find_request(caller, call.before) if call.before else 2**62
        # This repeats the condition on own.state in a form that has an index.
        indexed_filter = _UNAPPROVED if call.decision in ("pending", "rejected", "revoked") else "1"
        if call.is_own:
            sequences = ", ".join(map(str, self._list_own_sequences(caller.name)))
            indexed_filter += f" AND sequence IN ({sequences})"
        rows = self._query_known_decisions(
            "SELECT id, title, author, requests.state, epsilon, max_runs, run_count, dataset_count,"
            " (SELECT count(*) FROM decisions WHERE request = sequence AND state = 'approved'),"
            " submitted_at, own.dataset, own.state,"
            " iif(:uncertain_owners = '[]' AND :loss_positions = '{}', 0,"
            " (SELECT count(*) FROM decisions WHERE request = sequence AND state = 'unknown')),"
            " study, ethics_reference, is_library, is_catalog FROM requests"
            " LEFT JOIN decisions AS own ON own.request = sequence AND own.owner = :group"
            f" WHERE sequence < :last AND {_build_visibility_filter(caller, is_list=True)}"
            " AND (:state IS NULL OR requests.state = :state)"
            " AND (:author IS NULL OR author = :author) AND (:study IS NULL OR study = :study)"
            f" AND (:decision IS NULL OR own.state = :decision) AND {indexed_filter}"
            " AND (:search IS NULL OR instr(lower(author || char(10) || title || char(10)"
            " || study || char(10) || ethics_reference), lower(:search))"
            " OR instr(id, lower(:search)) = 1)"
            " AND NOT EXISTS (SELECT 1 FROM json_each(:datasets) WHERE value NOT IN"
            " (SELECT dataset FROM main.decisions WHERE request = sequence))"
            " ORDER BY sequence DESC LIMIT :limit",
            msgspec.structs.asdict(call)
            | {"datasets": msgspec.json.encode(call.datasets or []).decode()}
            | {"last": before, "name": caller.name, "group": caller.group},
        )
        return [self._build_request_row(caller, row) for row in rows]

    def _list_own_sequences(self, name: str) -> list[int]:
        """Examine only new requests. An index by name would make a submission write many pages."""
        store, generation = self._state.store, self._state.generations.current
        cached = self._own_sequences.find_value((generation, name)) if generation else None
        last_sequence, sequences = cached or (0, [])
        query = "SELECT request FROM runners WHERE request > ? AND name = ?"
        sequences = sequences + [item for (item,) in store.execute(query, (last_sequence, name))]
        last_sequence = store.fetch_value("SELECT max(sequence) FROM requests") or 0
        self._own_sequences.store_value((generation, name), (last_sequence, sequences))
        return sequences

    def _build_request_row(self, caller: Identity, columns: Any) -> hub_calls.RequestRow:
        fields: tuple[Any, ...] = (*columns[:-2], *map(bool, columns[-2:]))
        if not (row := hub_calls.RequestRow(*fields)).is_library:
            return row
        return msgspec.structs.replace(row, run_count=self.count_visible_runs(caller, row.id))

    def iterate_approvals(
        self, caller: Identity, request_ids: list[str]
    ) -> Iterator[list[hub_calls.ApprovalRow]]:
        """Yield the rows of ListApprovals in pages, between which commands may be applied."""
        self._check_list([caller.group])
        open_counts = self._count_open_runs(caller.group)
        parameters = {
            "group": caller.group,
            "first": 0,
            "last": 2**62,
            "limit": SEPARATE_APPROVAL_COUNT,
            "separate_ids": msgspec.json.encode([*request_ids, *open_counts]).decode(),
            "open_ids": msgspec.json.encode(list(open_counts)).decode(),
            "contributor": encode(caller.group),
        }

        def build_page(rows: list[tuple[Any, ...]]) -> list[hub_calls.ApprovalRow]:
            return [
                hub_calls.ApprovalRow(
                    key, dataset, epsilon, run_count + open_counts[key], bool(is_library), *counts
                )
                for _, key, dataset, epsilon, run_count, is_library, *counts in rows
            ]

        self._state.runs.save_rows()
        rows = self._query_known_decisions(_NEW_APPROVALS_QUERY, parameters).fetchall()
        yield build_page(rows)
        end = rows[-1][0] if len(rows) == SEPARATE_APPROVAL_COUNT else 0
        for last in range(end - 1, 0, -APPROVAL_RANGE_SIZE):
            parameters |= {"first": last - APPROVAL_RANGE_SIZE + 1, "last": last}
            yield build_page(
                self._query_known_decisions(_OLD_APPROVALS_QUERY, parameters).fetchall()
            )

    def _count_open_runs(self, owner: str) -> collections.Counter[str]:
        """Return, by request id, the runs within max_runs that owner may still be charged for."""
        runs = (
            decode(decode(run.signed, Signed).payload, RunDocument)
            for run in self._state.runs.unfinished.values()
            if owner in run.list_owners(PENDING)
        )
        return collections.Counter(
            run.request_id for run in runs if is_counted_run(run.parameters) and not run.is_check
        )

    def list_catalogs(self, caller: Identity, call: ListCatalogs) -> list[CatalogRow]:
        """Answer ListCatalogs."""
        if call.request_id is None:
            self._check_list([] if call.allows_omissions else None)
        rows = self._state.store.execute(
            "SELECT sequence, id, title, author, document FROM catalogs"
            " CROSS JOIN requests ON id = request_id AND author = signer"
            " WHERE is_catalog AND state = 'integrated' AND coalesce(id = :id, 1)"
            f" AND {_build_visibility_filter(caller)} ORDER BY sequence DESC",
            {"id": call.request_id, "name": caller.name, "group": caller.group},
        ).fetchall()
        catalogs = []
        owners = self._state.owners
        for sequence, request_id, title, author, document in rows:
            served = owners.served_catalogs.get(request_id)
            signed = served or decode(document, Signed)
            catalog = decode(signed.payload, CatalogDocument)
            if call.request_id and not call.allows_omissions:
                self._check_later_publication(sequence, author, catalog)
            lost_owners = self._list_lost_partials(catalog)
            if lost_owners is not None or call.request_id:
                consents = self._get_consents(sequence, lost_owners or set())
                is_durable = bool(served) or request_id not in owners.catalog_versions
                catalogs.append(CatalogRow(title, author, signed, consents, is_durable))
        return catalogs

    def _check_later_publication(
        self, sequence: int, author: str, catalog: CatalogDocument
    ) -> None:
        """Raise UnavailableError if an absent member may hold the key of a later result."""
        generations = self._state.generations
        if not (error := generations.find_absence_error(generations.list_lost_members())):
            return
        self._state.runs.save_rows()
        for (record,) in self._state.store.execute(
            "SELECT record FROM runs JOIN closures ON run = sequence JOIN run_records"
            " USING (attempt) WHERE researcher = ? AND request = ?",
            (author, sequence),
        ).fetchall():
            run = decode(record, Run)
            number = decode(decode(run.signed, Signed).payload, RunDocument).catalog_number
            if run.state != "failed" and (number or 0) > (catalog.number or 0):
                raise error

    def _list_lost_partials(self, catalog: CatalogDocument) -> set[str] | None:
        """Return the contributors that cannot return their partial, or None if the run is lost."""
        entry = self._state.runs.find_entry(catalog.run_id)
        for attempt in entry.final if entry else ():
            if attempt.generation == catalog.generation and attempt.record is not None:
                # Only a run with all of its partials is archived.
                if isinstance(attempt.record, Extent):
                    return set()
                names = decode(attempt.record, Run).list_missing_owners()
                return set(names).difference(
                    self._state.results.list_awaited_owners(catalog.run_id)
                )
        return None

    def _get_consents(self, sequence: int, lost_owners: set[str]) -> dict[str, str]:
        consents: dict[str, str] = {}
        for dataset, decision in self.get_request_status(sequence).decisions.items():
            if get_owner(dataset) in self._state.owners.removed_names:
                consents[dataset] = "removed"
            elif decision.state == "approved" and get_owner(dataset) in lost_owners:
                consents[dataset] = hub_calls.RESTORED_REASON
            else:
                consents[dataset] = decision.state
        return consents

    def list_runs(self, researcher: str, call: hub_calls.ListRuns) -> list[tuple[str, Item]]:
        """Answer FindOwnRuns."""
        holders = self._state.votes.get_votes(call.request_id or "") or None
        self._check_list([] if call.allows_omissions else holders)
        self._state.runs.save_rows()
        before = self._find_own_run(researcher, call.before) if call.before else 2**62
        request_filter = "request = (SELECT sequence FROM requests WHERE id = :request_id)"
        rows = self._state.store.execute(
            "SELECT title, runs.id, shown_attempt, record, blob_id, offset, length FROM runs"
            " LEFT JOIN run_records ON run_records.attempt = shown_attempt"
            " LEFT JOIN closures ON closures.attempt = shown_attempt"
            " JOIN requests ON requests.sequence = request WHERE researcher = :name"
            " AND runs.sequence < :last"
            " AND (closures.attempt IS NULL OR record NOT NULL OR blob_id NOT NULL)"
            f" AND {request_filter if call.request_id else 1}"
            " AND (:fingerprint IS NULL OR fingerprint = :fingerprint)"
            " ORDER BY runs.sequence DESC LIMIT :limit",
            msgspec.structs.asdict(call) | {"last": before, "name": researcher},
        )
        page: list[tuple[str, Item]] = []
        byte_count = 0
        with contextlib.closing(rows):
            for title, run_id, sequence, record, *location in rows:
                # The table may lack the record of an unfinished attempt, or have an earlier one.
                run = self._state.runs.unfinished.get(run_id)
                is_unfinished = run is not None and run.sequence == sequence
                page.append((title, encode(run) if is_unfinished else record or Extent(*location)))
                if (byte_count := byte_count + count_row_bytes(page[-1])) >= RUN_PAGE_BYTES:
                    break
        return page

    def _find_own_run(self, researcher: str, run_id: str) -> int:
        query = "SELECT sequence FROM runs WHERE id = ? AND researcher = ?"
        sequence: int | None = self._state.store.fetch_value(query, run_id, researcher)
        if sequence is None:
            raise NotFoundError(f"{researcher} has no run with the id {quote_value(run_id)}")
        return sequence

    def resolve_id(self, caller: Identity, call: hub_calls.ResolveId) -> str:
        """Answer ResolveId."""
        condition = "researcher = :name" if call.kind == "run" else _build_visibility_filter(caller)
        self._state.runs.save_rows()
        rows = self._state.store.execute(
            f"SELECT id FROM {call.kind}s WHERE id >= :prefix AND id < :prefix || 'g'"
            f" AND {condition} LIMIT 2",
            {"prefix": call.prefix, "name": caller.name, "group": caller.group},
        ).fetchall()
        prefix = quote_value(call.prefix)
        if not rows:
            raise self._state.generations.find_omission_error() or NotFoundError(
                f"{caller.name} may see no {call.kind} whose id starts {prefix}"
            )
        if len(rows) > 1:
            raise InvalidRequestError(f"several {call.kind} ids start {prefix}; give more digits")
        return str(rows[0][0])

    def list_datasets(
        self, names: list[str] | None, allows_omissions: bool = False, user: Identity | None = None
    ) -> list[msgspec.Raw]:
        """Return the encoded DatasetStatus of the named datasets, or of all, as user may see it."""
        self._state.owners.save_changes()
        # The list may lag behind a hospital's changes, but must not omit what the hub has lost.
        query = "SELECT 1 FROM datasets WHERE ? IN (name, owner)"
        if not allows_omissions and (lost_members := self._state.generations.list_lost_members()):
            subjects = lost_members if names is None else names
            fetch_value = self._state.store.fetch_value
            self._check_list([get_owner(name) for name in subjects if not fetch_value(query, name)])
        condition = "1" if names is None else "name IN (SELECT value FROM json_each(:names))"
        rows = self._state.store.execute(
            "SELECT schema, budget, publication_id FROM datasets JOIN budgets ON dataset = name "
            f"WHERE owner NOT IN removed_owners AND {condition} ORDER BY name",
            {"names": msgspec.json.encode(names).decode()},
        )

        @functools.cache
        def is_visible(scope: str, key: str) -> bool:
            assert user
            if scope != "request" or key == UNLISTED_KEY:
                return key in (user.name, UNLISTED_KEY)
            try:
                self.find_request(user, key)
            except RiverbendError:
                return False
            return True

        def filter_usage(encoded: bytes) -> BudgetStatus | msgspec.Raw:
            if not user:
                return msgspec.Raw(encoded)
            budget = decode(encoded, BudgetStatus)
            for scope, amounts in (budget.cap_usage or {}).items():
                for key in [key for key in amounts if not is_visible(scope, key)]:
                    del amounts[key]
            return budget

        return [
            msgspec.Raw(encode((msgspec.Raw(schema), filter_usage(budget), publication_id)))
            for schema, budget, publication_id in rows
        ]
