"""The fields of the signed documents that the state machines read."""

import hashlib
from typing import Annotated, Literal

import msgspec

from riverbend.protocol.encoding import Count, Name, Reason, Signed, decode, encode

# A schema stays encoded, so that the hash of a ledger record that holds it cannot change.
Schema = msgspec.Raw
EncodedParameters = dict[str, str | list[str]]
DecisionKind = Literal["approve", "reject", "revoke"]
RunField = Literal["datasets", "epsilon"]


def get_owner(dataset: str) -> str:
    """Return "hospital-01" for "hospital-01/visits"."""
    return dataset.partition("/")[0]


class Document(msgspec.Struct, frozen=True, kw_only=True, forbid_unknown_fields=True):
    """The base of everything that is signed."""

    format_version: Literal[1] = 1


class RequestDraft(msgspec.Struct, frozen=True):
    """A request without its purpose and its statistic."""

    title: str
    datasets: tuple[str, ...]
    epsilon: int
    max_runs: int
    collaborators: tuple[str, ...] = ()


class _Component(msgspec.Struct, frozen=True):
    cutoff_cause: str | None = None


class _CellTable(msgspec.Struct, frozen=True):
    components: tuple[_Component, ...]


class ReleaseSpec(msgspec.Struct, frozen=True):
    """What determines the split of a run's epsilon."""

    tables: tuple[_CellTable, ...]


class RequestDocument(msgspec.Struct, frozen=True):
    """The limits that data owners approve."""

    author: Name
    draft: RequestDraft
    release: ReleaseSpec


def compute_epsilon_shares(release: ReleaseSpec) -> list[list[int]]:
    """Return each component's share, by table. The cut-off counts split a tenth of epsilon."""
    last = release.tables[-1].components if release.tables else ()
    cutoff_count = len(last) if last and last[0].cutoff_cause else 0
    tables = release.tables[:-1] if cutoff_count else release.tables
    shares = [[9 * cutoff_count or 1] * len(table.components) for table in tables]
    return [*shares, [sum(map(len, shares))] * cutoff_count] if cutoff_count else shares


class _Column(msgspec.Struct, frozen=True):
    name: str


class _Table(msgspec.Struct, frozen=True):
    table: str
    columns: tuple[_Column, ...]
    tables: "tuple[_Table, ...]" = ()


def list_columns(schema: Schema) -> set[tuple[str, str]]:
    """Return the names of each table and column of schema."""
    root = decode(bytes(schema), _Table)
    return {(table.table, item.name) for table in root.tables or (root,) for item in table.columns}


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


class RunDocument(Document, frozen=True, kw_only=True):
    """One execution of a request.

    A client can sign it without having the request. The signature covers the fields in defaults as
    empty, the hub fills them in, and everyone checks them against the request.
    """

    format_version: Literal[1, 2] = 2  # type: ignore[assignment]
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

    def compute_id(self) -> str:
        """Return the run id, which only the researcher, request and idempotency key determine."""
        fields = (self.researcher, self.request_id, self.idempotency_key)
        return hashlib.sha256(encode(fields)).hexdigest()[:32]

    def compute_fingerprint(self) -> bytes:
        """Return a digest that is equal for runs that ask the same question.

        No SQL can observe the order of a list parameter's items, or their repetition.
        """
        parameters = {
            name: value if isinstance(value, str) else sorted(set(value))
            for name, value in sorted(self.parameters.items())
        }
        fields = (self.request_id, parameters, self.datasets, self.epsilon, self.partial_key)
        return hashlib.sha256(encode((self.researcher, *fields))).digest()[:16]
