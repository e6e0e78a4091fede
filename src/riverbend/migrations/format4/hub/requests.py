"""The stored requests, and their quotas of runs. votes.py decides their outcomes."""

from riverbend.migrations.format5.documents import RequestDocument, compute_request_id, get_owner
from riverbend.migrations.format5.hub import requests as format5
from riverbend.protocol.encoding import Signed, encode
from riverbend.system.errors import ConflictError


class RequestTable(format5.RequestTable):
    """The methods that format 5 changed."""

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
        self._store.execute_many(
            "INSERT OR IGNORE INTO runners VALUES (?, ?)",
            [(sequence, name) for name in sorted((request.author, *draft.collaborators))],
        )
        self._store.execute_many(
            "INSERT OR IGNORE INTO decisions VALUES (?, ?, ?, 'pending', '', '', NULL)",
            [(sequence, get_owner(dataset), dataset) for dataset in draft.datasets],
        )

    def check_attempt(self, attempt_id: bytes, state: str) -> None:
        """Refuse every copy of a submission that has once found its request pending."""
        query = "SELECT 1 FROM refused_attempts WHERE id = ?"
        if state == "pending":
            self._execute("INSERT OR IGNORE INTO refused_attempts VALUES (?)", (attempt_id,))
        elif self._execute(query, (attempt_id,)).fetchone():
            raise ConflictError("the request was pending, and only an integrated request can run")
