"""The signed documents: requests, decisions, endorsements, runs and partials."""

import hashlib
from typing import Annotated, Literal

import msgspec

from riverbend.model.parameter_ranges import ParameterRange
from riverbend.model.release import ReleaseSpec
from riverbend.model.request_file import RequestDraft
from riverbend.model.statistic import EncodedParameters
from riverbend.protocol.encoding import Count, Name, Reason, Signed, decode, encode
from riverbend.system.errors import InvalidRequestError

DecisionKind = Literal["approve", "reject", "revoke"]
Reuse = Literal["never", "allowed"]
RunField = Literal["datasets", "epsilon"]
_EMPTY_RUN_FIELDS: dict[str, object] = {"datasets": (), "epsilon": 0}


def get_owner(dataset: str) -> str:
    """Return "hospital-01" for "hospital-01/visits"."""
    return dataset.partition("/")[0]


class Document(msgspec.Struct, frozen=True, kw_only=True, forbid_unknown_fields=True):
    """The base of everything that is signed."""

    format_version: Literal[1] = 1


class RequestDocument(Document, frozen=True, kw_only=True):
    """The exact code and limits that data owners approve."""

    author: Name
    draft: RequestDraft
    # Both are derived from the draft. Each owner derives them again and requires equality.
    release: ReleaseSpec
    columns_read: tuple[str, ...]
    # Present if the author's client found a listed parameter value that matches no declared text.
    has_unmatched_values: bool | msgspec.UnsetType = msgspec.UNSET
    # The ranges of the SQL that the author's client found a run's parameters can leave empty.
    parameter_ranges: tuple[ParameterRange, ...] | msgspec.UnsetType = msgspec.UNSET
    # The SQL of each filter or CASE of a key that it found to drop no later time in any schema.
    redundant_tests: tuple[str, ...] | msgspec.UnsetType = msgspec.UNSET
    # The keys for which it found that the SQL can drop later times, each with the test or "".
    limited_keys: tuple[tuple[str, str], ...] | msgspec.UnsetType = msgspec.UNSET


def compute_request_id(payload: bytes) -> str:
    """Return the id of an encoded RequestDocument."""
    return hashlib.sha256(payload).hexdigest()


class DecisionDocument(Document, frozen=True, kw_only=True):
    """A data owner's decision on one request for one dataset."""

    request_id: Name
    dataset: Name
    kind: DecisionKind
    reason: Reason = ""


class EndorsementDocument(Document, frozen=True, kw_only=True):
    """A hospital's statement that its ledger holds a signed decision at a position."""

    position: Count
    data_owner: Name
    decision: Signed


def normalize_parameters(parameters: EncodedParameters) -> dict[str, str | list[str]]:
    """No SQL can observe the order of a list parameter's items, or their repetition."""
    return {
        name: value if isinstance(value, str) else sorted(set(value))
        for name, value in parameters.items()
    }


class RunDocument(Document, frozen=True, kw_only=True):
    """One execution of a request.

    A client can sign it without having the request. The signature covers the fields in defaults as
    empty, the hub fills them in, and everyone checks them against the request.
    """

    format_version: Literal[1, 2, 3] = 3  # type: ignore[assignment]
    researcher: Name
    request_id: Name
    idempotency_key: Name
    parameters: EncodedParameters
    datasets: tuple[Name, ...]
    epsilon: Count
    deadline_milliseconds: Count
    # The X25519 public key to which partials are sealed.
    partial_key: Annotated[bytes, msgspec.Meta(min_length=32, max_length=32)]
    # The fields that have the request's value. Version 1 has none.
    defaults: tuple[RunField, ...] | msgspec.UnsetType = msgspec.UNSET
    # Identifies the revocation list that the client had; see client/revoked_signers.py. Like the
    # deadline, it is in neither the id nor the fingerprint, so a repetition may differ in it.
    # Versions 1 and 2 have none.
    revocation_digest: Name | msgspec.UnsetType = msgspec.UNSET
    # Whether hospitals answer from values that they have released. UNSET is "allowed" for a shared
    # request, and otherwise "never".
    reuse: Reuse | msgspec.UnsetType = msgspec.UNSET
    # Set if no other run has partial_key, so that its private key can be published.
    has_own_key: bool | msgspec.UnsetType = msgspec.UNSET
    # Set if each hospital is to decline the run: as AFFORDABLE, or for its usual reason.
    # A text in place of True is bound_run_id.
    is_check: bool | Name | msgspec.UnsetType = msgspec.UNSET
    # Of a catalog's run: above that of every earlier run. Release 0.4 signed none.
    catalog_number: Count | msgspec.UnsetType = msgspec.UNSET
    # A 16th field would give every run another MessagePack header, and so void its signature.

    def encode_for_signature(self) -> bytes:
        """Return the bytes that the researcher signs."""
        empty_fields = {str(name): _EMPTY_RUN_FIELDS[name] for name in self.defaults or ()}
        return encode(msgspec.structs.replace(self, **empty_fields))

    def allows_reuse(self, is_shared: bool) -> bool:
        """Tell whether stored values may answer the run. is_shared is its request's key."""
        return self.reuse != "never" if self.reuse else is_shared

    def compute_id(self) -> str:
        """Return the run id, which only the researcher, request and idempotency key determine."""
        return compute_run_id(self.researcher, self.request_id, self.idempotency_key)


def compute_run_id(researcher: str, request_id: str, idempotency_key: str) -> str:
    """Return the id of a researcher's run."""
    return hashlib.sha256(encode((researcher, request_id, idempotency_key))).hexdigest()[:32]


def extract_signed_part(run: Signed) -> Signed:
    """Return a run as its researcher signed it."""
    document = decode(run.payload, RunDocument)
    if not document.defaults:
        return run
    # Otherwise one signature would cover several payloads, each with its own noise.
    if encode(document) != run.payload:
        raise InvalidRequestError("a run with defaults must be in canonical encoding")
    return Signed(document.encode_for_signature(), run.certificate, run.signature)
