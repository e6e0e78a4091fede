"""The stored requests, and their quotas of runs. votes.py decides their outcomes."""

from dataclasses import dataclass

from riverbend.node.store import Store
from riverbend.protocol.documents import RequestDocument, compute_request_id, get_owner
from riverbend.protocol.encoding import Signed, decode, encode
from riverbend.protocol.hub_calls import MAX_RUNS_MESSAGE, RequestState
from riverbend.system.errors import ConflictError, NotFoundError


@dataclass(slots=True)
class RunQuota:
    """What the admission of runs needs to know of one request."""

    sequence: int
    state: RequestState
    run_count: int
    max_runs: int
    revoked_owners: set[str]
    # By sequence and researcher. It is None unless max_runs counts per researcher.
    library_run_counts: dict[tuple[int, str], int] | None

    def get_run_count(self, researcher: str) -> int:
        """Return the number of runs that count against max_runs for researcher."""
        counts = self.library_run_counts
        return self.run_count if counts is None else counts[self.sequence, researcher]

    def add_run(self, researcher: str) -> None:
        """Count a run, even past max_runs."""
        self.run_count += 1
        if self.library_run_counts is not None:
            self.library_run_counts[self.sequence, researcher] += 1

    def check_run(self, researcher: str, is_counted: bool) -> None:
        """Raise ConflictError unless a new run is allowed. It needs room if is_counted."""
        if self.state != "integrated":
            raise ConflictError(
                f"the request is {self.state}, and only an integrated request can run"
            )
        if is_counted and self.get_run_count(researcher) >= self.max_runs:
            scope = "" if self.library_run_counts is None else f", for {researcher}"
            raise ConflictError(f"{MAX_RUNS_MESSAGE}, {self.max_runs}{scope}")


class RequestTable:
    """Runs depend on their request only through its RunQuota."""

    def __init__(self, store: Store) -> None:
        self._store = store
        self._execute = store.execute
        self.library_run_counts = store.open_table("library_run_counts", int, is_lazy=True)

    def find_state(self, request_id: str) -> RequestState | None:
        """Return the state of a request without any tentative outcome, or None if it is unknown."""
        row = self._execute("SELECT state FROM requests WHERE id = ?", (request_id,)).fetchone()
        return row[0] if row else None

    def find_unknown_dataset(self, request: RequestDocument) -> str | None:
        """Return a dataset of request that no member of the network has reported."""
        query = "SELECT 1 FROM datasets WHERE name = ? AND owner NOT IN removed_owners"
        names = request.draft.datasets
        return next((name for name in names if not self._store.fetch_value(query, name)), None)

    def add_request(self, signed: Signed, request: RequestDocument, submitted_at: int) -> None:
        """Store a new request as pending. request is the payload of signed."""
        draft, request_id = request.draft, compute_request_id(signed.payload)
        row = (request_id, draft.title, request.author, draft.epsilon, draft.max_runs)
        flags = (bool(draft.all_researchers), bool(draft.catalog))
        labels = (draft.study or "", draft.ethics_reference or "")
        ((sequence,),) = self._execute(
            "INSERT INTO requests VALUES"
            " (NULL, ?, ?, ?, 'pending', ?, ?, 0, ?, ?, NULL, ?, ?, ?, ?) RETURNING sequence",
            (*row, len(draft.datasets), submitted_at, *flags, *labels),
        ).fetchall()
        self._execute("INSERT INTO request_documents VALUES (?, ?)", (sequence, encode(signed)))
        if model := draft.statistic.model:
            self._execute("INSERT INTO model_requests VALUES (?, ?)", (sequence, model.round_count))
        self._store.execute_many(
            "INSERT OR IGNORE INTO runners VALUES (?, ?)",
            [(sequence, name) for name in sorted((request.author, *draft.collaborators))],
        )
        self._store.execute_many(
            "INSERT OR IGNORE INTO decisions VALUES (?, ?, ?, 'pending', '', '', NULL)",
            [(sequence, get_owner(dataset), dataset) for dataset in draft.datasets],
        )

    def load_document(self, request_id: str) -> RequestDocument:
        """Return the document of a stored request."""
        query = "SELECT document FROM request_documents JOIN requests USING (sequence) WHERE id = ?"
        signed = decode(self._store.fetch_value(query, request_id), Signed)
        return decode(signed.payload, RequestDocument)

    def load_quota(self, request_id: str) -> RunQuota:
        """Return the quota of a request. save_quota stores the runs that it has counted."""
        query = "SELECT sequence, state, run_count, max_runs, is_library FROM requests WHERE id = ?"
        row = self._execute(query, (request_id,)).fetchone()
        if row is None:
            raise NotFoundError(f"no request has the id {request_id!r}")
        sequence, state, run_count, max_runs, is_library = row
        rows = self._execute(
            "SELECT owner FROM decisions INDEXED BY revoked_decisions"
            " WHERE request = ? AND state = 'revoked'",
            (sequence,),
        )
        counts = self.library_run_counts if is_library else None
        return RunQuota(sequence, state, run_count, max_runs, {owner for (owner,) in rows}, counts)

    def save_quota(self, quota: RunQuota) -> None:
        """Store the run count of a request."""
        query = "UPDATE requests SET run_count = ? WHERE sequence = ?"
        self._execute(query, (quota.run_count, quota.sequence))
