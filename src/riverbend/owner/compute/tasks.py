"""The calls inside a hospital: from the leader to its peers, and from a node to its workers.

Exact values travel only in these calls.
"""

from typing import Annotated

import msgspec

from riverbend.model.schema import Schema
from riverbend.owner.state.commands import Candidate
from riverbend.protocol.calls import Call
from riverbend.protocol.encoding import Count, Name, Signed
from riverbend.protocol.ledger import IntegrationEntry
from riverbend.protocol.owner_calls import FileName, SnapshotId
from riverbend.system.errors import RiverbendError

# (request id, snapshot id)
StatisticKey = tuple[str, str]
MAX_BATCH_COUNT = 32


class ExecutionError(RiverbendError):
    """A worker could not execute a plan. The message never depends on the data."""


class VerifyIntegration(Call[None], frozen=True):
    """Check the author's signature, every dataset's approval, and the SQL against schema."""

    entry: IntegrationEntry
    schema: Schema


class PrepareStatistic(Call[None], frozen=True):
    """Plan an integrated RequestDocument on a snapshot, and forget the plan under evicted_key."""

    key: StatisticKey
    request: bytes
    evicted_key: StatisticKey | None


class ListStatistics(Call[list[StatisticKey]], frozen=True):
    """Return the keys of the worker's plans, which at first are those of its template."""


class Computed(msgspec.Struct, frozen=True, array_like=True):
    """Each run's candidate or, for one part, the exact int64 values of each run in turn."""

    candidates: list[Candidate]
    exact_values: bytes
    # The time of the scans alone, and of everything else, for all runs together.
    scan_seconds: float
    other_seconds: float
    # How long the worker has waited for a core, since it last computed.
    delay_seconds: float = 0.0


class ComputePartials(Call[Computed], frozen=True):
    """Check a batch of signed runs of one request, and compute them. If one fails, the call does.

    With one part, the reply has the candidates. With more, each part's reply has its exact values,
    and a last call with exact_parts adds them and makes the candidates.
    """

    request_id: Name
    dataset: Name
    snapshot_id: SnapshotId
    runs: Annotated[list[Signed], msgspec.Meta(min_length=1, max_length=MAX_BATCH_COUNT)]
    part_index: Count = 0
    part_count: Count = 1
    exact_parts: list[bytes] = []
    estimated_seconds: float = 0.0
    noise_secret: bytes = b""

    def __post_init__(self) -> None:
        if self.part_index >= self.part_count:
            raise ValueError(f"part_index {self.part_index} is not below {self.part_count}")


class ReloadCertificate(Call[None], frozen=True):
    """Read the node's certificate again."""


class PeerStatus(msgspec.Struct, frozen=True):
    """What a replica can compute. clock is Unix time."""

    worker_count: int
    snapshot_ids: frozenset[str]
    clock: float


class GetPeerStatus(Call[PeerStatus], frozen=True):
    """Also serves as the check that the peer is alive."""


class ReadSnapshotChunk(Call[bytes], frozen=True):
    """Read part of a file of a verified snapshot."""

    snapshot_id: SnapshotId
    file_name: FileName
    offset: Count
