"""The signed documents: requests, decisions, endorsements, runs and partials."""

import hashlib
import os
from typing import Annotated, Literal

import msgspec

from riverbend.model.design import split_epsilon
from riverbend.model.epsilon import format_epsilon, validate_epsilon
from riverbend.model.parameter_ranges import ParameterRange
from riverbend.model.release import ReleaseSpec
from riverbend.model.request_file import RequestDraft
from riverbend.model.statistic import (
    STATISTIC_VERSION,
    EncodedParameters,
    ParameterValue,
    Statistic,
    decode_parameters,
)
from riverbend.protocol import fits
from riverbend.protocol.encoding import Count, Name, Reason, Signed, decode, encode
from riverbend.system.errors import InvalidRequestError, PermissionDeniedError
from riverbend.system.text import quote_value

DEFAULT_DEADLINE_SECONDS = 30
MAX_DEADLINE_SECONDS = 86_400
MAX_RUN_BYTES = 64 * 1024

DecisionKind = Literal["approve", "reject", "revoke"]
Reuse = Literal["never", "allowed"]
# The reason with which a hospital declines a run with is_check that it would otherwise debit.
AFFORDABLE = "affordable"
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
    # Only requests of release 0.5 have these two, and nothing reads them.
    redundant_tests: tuple[str, ...] | msgspec.UnsetType = msgspec.UNSET
    limited_keys: tuple[tuple[str, str], ...] | msgspec.UnsetType = msgspec.UNSET

    @property
    def needs_run_check(self) -> bool:
        """Whether a run can have an unmatched condition that the submission did not refuse."""
        return self.needs_compilation or bool(self.parameter_ranges)

    @property
    def needs_compilation(self) -> bool:
        """Whether the check of a run needs the SQL's plan, and so the datasets' schemas."""
        statistic = self.draft.statistic
        is_unchecked = statistic.version != STATISTIC_VERSION or has_unlisted_texts(statistic)
        return is_unchecked or self.has_unmatched_values is True


def has_unlisted_texts(statistic: Statistic) -> bool:
    """Return whether a run can pass a text that the check of its request has not seen."""
    return any(
        item.type == "text" and not item.values for item in statistic.own_parameters.values()
    )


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
    # Whether hospitals answer from values that they have released. UNSET is "allowed" for a request
    # with shared or reuse_days, and otherwise "never".
    reuse: Reuse | msgspec.UnsetType = msgspec.UNSET
    # Set if no other run has partial_key, so that its private key can be published.
    has_own_key: bool | msgspec.UnsetType = msgspec.UNSET
    # Set if each hospital is to decline the run: as AFFORDABLE, or for its usual reason.
    # A text in place of True is bound_run_id.
    is_check: bool | Name | msgspec.UnsetType = msgspec.UNSET
    # Of a catalog's run: above that of every earlier run. Release 0.4 signed none.
    catalog_number: Count | msgspec.UnsetType = msgspec.UNSET
    # A 16th field would give every run another MessagePack header, and so void its signature.

    @property
    def bound_run_id(self) -> str:
        """The earlier run that this check makes its idempotency key name, or ""."""
        return self.is_check if isinstance(self.is_check, str) else ""

    def encode_for_signature(self) -> bytes:
        """Return the bytes that the researcher signs."""
        empty_fields = {str(name): _EMPTY_RUN_FIELDS[name] for name in self.defaults or ()}
        return encode(msgspec.structs.replace(self, **empty_fields))

    def allows_reuse(self, default: bool) -> bool:
        """Tell whether stored values may answer the run. default is its request's."""
        return self.reuse != "never" if self.reuse else default

    def compute_id(self) -> str:
        """Return the run id, which only the researcher, request and idempotency key determine."""
        return compute_run_id(self.researcher, self.request_id, self.idempotency_key)

    def list_previous_ids(self) -> list[str]:
        """Return the run ids of the preceding round of a fit, or none if max_runs counts this."""
        keys = fits.list_previous_keys(self.parameters)
        return [compute_run_id(self.researcher, self.request_id, key) for key in keys]

    def compute_alternate_id(self) -> str:
        """Return the id of the other run of this round of a fit, or "" if it can have none."""
        keys = [key for key in fits.list_round_keys(self.parameters) if key != self.idempotency_key]
        return compute_run_id(self.researcher, self.request_id, keys[0]) if keys else ""

    def compute_fingerprint(self) -> bytes:
        """Return a digest that is equal for runs that ask the same question."""
        parameters = normalize_parameters(self.parameters)
        partial_key = b"" if self.has_own_key else self.partial_key
        fields = (self.request_id, parameters, self.datasets, self.epsilon, partial_key)
        return hashlib.sha256(encode((self.researcher, *fields))).digest()[:16]


def compute_run_id(researcher: str, request_id: str, idempotency_key: str) -> str:
    """Return the id of a researcher's run."""
    return hashlib.sha256(encode((researcher, request_id, idempotency_key))).hexdigest()[:32]


def generate_idempotency_key() -> str:
    """Return a random key, for a run whose researcher has chosen none."""
    return f"generated-{os.urandom(16).hex()}"


def extract_signed_part(run: Signed) -> Signed:
    """Return a run as its researcher signed it."""
    document = decode(run.payload, RunDocument)
    if not document.defaults:
        return run
    # Otherwise one signature would cover several payloads, each with its own noise.
    if encode(document) != run.payload:
        raise InvalidRequestError("a run with defaults must be in canonical encoding")
    return Signed(document.encode_for_signature(), run.certificate, run.signature)


class PartialDocument(Document, frozen=True, kw_only=True):
    """One owner's noised values for one run, sealed to the run's key."""

    # The SHA-256 of the whole encoded RunDocument.
    run_digest: bytes
    owner: Name
    # The SHA-256 of the plaintext, which starts with a secret salt.
    commitment: bytes
    envelope: bytes


class RunLimits:
    """What a request allows its runs. Client, hub and owner all check a run against it."""

    def __init__(self, request: RequestDocument) -> None:
        self.request = request
        self._runners = frozenset((request.author, *request.draft.collaborators))
        self._datasets = frozenset(request.draft.datasets)

    def fill_defaults(self, run: RunDocument) -> RunDocument:
        """Return run with the request's value in each field that run.defaults names."""
        fields = {str(name): getattr(self.request.draft, name) for name in run.defaults or ()}
        return msgspec.structs.replace(run, **fields)

    def check_run(self, run: RunDocument) -> dict[str, ParameterValue]:
        """Return the run's typed parameters, or raise if the request does not allow the run."""
        draft = self.request.draft
        if run.researcher not in self._runners and not draft.all_researchers:
            raise PermissionDeniedError(
                f"{run.researcher} is neither the author nor a collaborator of the request"
            )
        if run.defaults and run != self.fill_defaults(run):
            raise PermissionDeniedError(f"{' or '.join(run.defaults)} differs from the request's")
        if not self._datasets.issuperset(run.datasets):
            unknown_dataset = min(set(run.datasets) - self._datasets)
            raise InvalidRequestError(
                f"dataset {quote_value(unknown_dataset)} is not one of the request's datasets"
            )
        if not run.datasets or len(set(run.datasets)) != len(run.datasets):
            raise InvalidRequestError("datasets must list at least one dataset, and each only once")
        if draft.catalog and not run.has_own_key:
            raise InvalidRequestError("a run of a catalog needs a partial_key of its own")
        validate_epsilon(run.epsilon)
        if run.epsilon > draft.epsilon:
            raise InvalidRequestError(
                f"epsilon {format_epsilon(run.epsilon)} exceeds the request's "
                f"{format_epsilon(draft.epsilon)}"
            )
        check_deadline(run.deadline_milliseconds / 1000)
        # A check is never debited. It asks for the price of a whole fit.
        if draft.statistic.model and not run.is_check:
            epsilons = split_epsilon(draft.statistic, draft.epsilon)
            keys = fits.check_round(run.parameters, run.epsilon, epsilons)
            if run.idempotency_key not in keys:
                raise InvalidRequestError(f"this round must have the idempotency key {keys[0]!r}")
        return decode_parameters(draft.statistic.parameters, run.parameters)


def check_deadline(deadline_seconds: float, name: str = "deadline_seconds") -> None:
    """Raise InvalidRequestError unless deadline_seconds, which name labels, is within limits."""
    if not 0.001 <= deadline_seconds <= MAX_DEADLINE_SECONDS:
        raise InvalidRequestError(
            f"{name} must be from 0.001 to {MAX_DEADLINE_SECONDS}, got {deadline_seconds}"
        )
