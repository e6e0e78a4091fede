"""Closures: the signed statements of how runs ended, which any holder can return to the hub."""

import hashlib
from collections.abc import Sequence
from typing import Literal

import msgspec

from riverbend.migrations.format5.documents import Document, RunDocument
from riverbend.protocol.encoding import Count, Name, Signed, decode
from riverbend.system.errors import PermissionDeniedError

# An owner's answer to a run is one of these, or the reason for its exclusion.
PENDING, DELIVERED = "pending", "delivered"
FinalRunState = Literal["complete", "incomplete", "failed"]


def derive_final_state(answers: Sequence[str]) -> FinalRunState:
    """Return the state of a run that has closed with answers."""
    if (delivered_count := answers.count(DELIVERED)) == len(answers):
        return "complete"
    return "incomplete" if delivered_count else "failed"


def matches_commitment(listed: bytes, commitment: bytes) -> bool:
    """Return whether a contributor's item of ClosureDocument.commitments allows commitment."""
    # The hub has no commitment of a partial that it accepted before state format 4.
    return listed in (b"", commitment)


class ClosureDocument(Document, frozen=True, kw_only=True):
    """How one generation of the hub closed a run. The lists are parallel to the run's datasets.

    Generation 0 has the runs that closed before state format 4.
    """

    run_id: Name
    generation: Count
    # The SHA-256 of the whole encoded RunDocument, as in PartialDocument.
    run_digest: bytes
    admitted_at: Count
    is_resumed: bool
    answers: list[Name]
    # Each PartialDocument.commitment, which a recomputed partial matches too. Empty if excluded.
    commitments: list[bytes]
    # Empty if excluded.
    publication_ids: list[str]
    # Each Answer.charge. None if excluded, and the list is empty in generation 0.
    charges: list[Count | None] = []


def decode_closure(closure: Signed, run: Signed) -> ClosureDocument:
    """Return the document of closure if it closes exactly run. No signature is checked."""
    document, run_document = (
        decode(closure.payload, ClosureDocument),
        decode(run.payload, RunDocument),
    )
    lists = (document.answers, document.commitments, document.publication_ids)
    if (
        document.run_digest != hashlib.sha256(run.payload).digest()
        or document.run_id != run_document.compute_id()
        or PENDING in document.answers
        or any(len(items) != len(run_document.datasets) for items in lists)
        or len(document.charges) not in (0, len(run_document.datasets))
    ):
        raise PermissionDeniedError(f"the closure is not that of run {run_document.compute_id()}")
    return document


class RunRecord(msgspec.Struct, frozen=True, array_like=True):
    """What a researcher or a hospital keeps of a run."""

    run: Signed
    closure: Signed | None = None
    # The encoded, signed partials that the holder has, in any order.
    partials: list[bytes] = []
    # In a hospital's record without a closure: these fields of the Answer with its partial.
    publication_id: str = ""
    charge: Count | None = None
