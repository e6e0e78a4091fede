"""The calls inside a hospital: from the leader to its peers, and from a node to its workers.

Exact values travel only in these calls.
"""

from typing import Annotated, NamedTuple

import msgspec

from riverbend.model.release import ReleaseSpec
from riverbend.model.schema import Schema
from riverbend.model.statistic import Statistic
from riverbend.owner.compute.memory_shares import MAX_WORKER_BYTES
from riverbend.owner.state.commands import Candidate, NoiseSecret
from riverbend.protocol.calls import Call
from riverbend.protocol.documents import RequestDocument
from riverbend.protocol.encoding import Count, Name, Signed
from riverbend.protocol.ledger import IntegrationEntry
from riverbend.protocol.owner_calls import FileName, SnapshotId
from riverbend.storage.array_groups import ArrayGroup
from riverbend.storage.tiles.filtered_layouts import MIN_LAYOUT_ID, FilteredLayout
from riverbend.storage.tiles.version import TILE_VERSION
from riverbend.system.errors import RiverbendError

MAX_BATCH_COUNT = 64
_Seconds = Annotated[float, msgspec.Meta(ge=0, le=1e7)]
# A snapshot id followed by a publication id, under which chunks and plans are cached. A snapshot id
# is a hash of the rows, so a hit under it alone would show that an import has changed none of them.
CacheId = Annotated[str, msgspec.Meta(pattern=r"^[0-9a-f]{64}", max_length=512)]
_SNAPSHOT_ID_LENGTH = 64
# A CacheId, the index of a segment, and the number of an array group.
ChunkKey = tuple[str, int, int]
# A CacheId, and the id of a filtered layout, which is the third item of its chunks' keys.
LayoutKey = tuple[str, int]


def get_snapshot_id(cache_id: str) -> str:
    """Return the first part of a CacheId."""
    return cache_id[:_SNAPSHOT_ID_LENGTH]


class ExecutionError(RiverbendError):
    """A worker could not execute a plan. The message never depends on the data."""


class DamagedSnapshotError(RiverbendError):
    """A worker could not read its replica's copy of a snapshot, or found it damaged."""


class SlowCompilationError(RiverbendError):
    """A task's plan was not compiled within its max_compilation_seconds."""


class NotCompiledError(RiverbendError):
    """A task has the limits of a compiled plan, which this worker could not compile."""


class Code(msgspec.Struct, frozen=True, array_like=True):
    """The part of a request that determines its plan."""

    statistic: Statistic
    release: ReleaseSpec
    columns_read: tuple[str, ...]


def extract_code(request: RequestDocument) -> Code:
    """Return the code of request."""
    return Code(request.draft.statistic, request.release, request.columns_read)


class VerifyIntegration(Call[None], frozen=True):
    """Check the author's signature, every dataset's approval, and the SQL against schema."""

    entry: IntegrationEntry
    schema: Schema
    max_compilation_seconds: _Seconds = 0.0


class FilteredPlan(NamedTuple):
    """A plan's filtered layout. segment_seconds replaces that of PlanLimits where it is read."""

    layout_id: Count
    layout: FilteredLayout
    segment_seconds: float
    # A nominal size.
    segment_bytes: Annotated[int, msgspec.Meta(ge=1)]


class PlanLimits(msgspec.Struct, frozen=True, array_like=True):
    """What the scheduler knows of a plan. Only segment_count depends on the data."""

    patient_seconds: float
    max_run_count: int
    min_memory_bytes: int = 0
    # Whether it orders by an identifier that a release before 0.4 has ranked.
    reads_earlier_order: bool = False
    numbered_groups: tuple[tuple[int, ArrayGroup], ...] = ()
    segment_count: int = 0
    # Further parts would have no rows. 0 means no limit.
    max_part_count: int = 0
    value_count: int = 0
    # A guess of one run's CPU time for each segment, from the plan alone, or 0 without one.
    segment_seconds: float = 0.0
    filtered: FilteredPlan | None = None

    @property
    def array_groups(self) -> dict[int, ArrayGroup]:
        """The groups that the plan's scans may read, by number."""
        return dict(self.numbered_groups)


class PlanStatistic(Call[PlanLimits], frozen=True):
    """Plan the code of an integrated request on a snapshot."""

    request_id: Name
    dataset: Name
    snapshot_id: SnapshotId
    max_compilation_seconds: _Seconds = 0.0
    publication_id: str = ""
    # Whether the reply has DuckDB's limits, even if the worker could compile the plan.
    uses_duckdb: bool = False


class Computed(msgspec.Struct, frozen=True, array_like=True):
    """Each run's candidate or, for one part, the exact int64 values of each run in turn.

    An interrupted scan has neither.
    """

    candidates: list[Candidate]
    exact_values: bytes
    # The times of the scan, which only the node's gate and its trace may read.
    cpu_seconds: _Seconds
    wall_seconds: _Seconds
    # The software that computed exact_values.
    engine_version: bytes = b""


class ComputePartials(Call[Computed], frozen=True):
    """Check a batch of signed runs with equal code, and compute them. If one fails, the call does.

    With one part, the reply has the candidates. With more, each part's reply has its exact values,
    and a last call with exact_parts adds them and makes the candidates.
    """

    dataset: Name
    snapshot_id: SnapshotId
    runs: Annotated[list[Signed], msgspec.Meta(min_length=1, max_length=MAX_BATCH_COUNT)]
    noise_secret: NoiseSecret
    part_index: Count = 0
    part_count: Count = 1
    exact_parts: list[bytes] = []
    # The scan is interrupted when it has taken this much CPU time, or this much elapsed time.
    max_cpu_seconds: _Seconds = 1.0
    timeout_seconds: _Seconds = 1.0
    # The engine versions that computed exact_parts.
    part_versions: list[bytes] = []
    # The CPU time that compiling the plan may take, or 0 for no limit. The other tasks have it too.
    max_compilation_seconds: _Seconds = 0.0
    # By run id: the epsilon of the noise, for each run that refines stored draws.
    draw_epsilons: dict[Name, Count] = {}
    # The keys of PlanLimits.array_groups, which the node loads before the scan.
    array_groups: tuple[Count, ...] = ()
    publication_id: str = ""
    # Whether the reply has exact values in place of candidates even with one part.
    omits_candidates: bool = False
    # The leader's, since the tiles of two versions may have a patient in different parts.
    tile_version: Count = TILE_VERSION
    # What the leader's noise hides. Another processor may have slower kernels than the planner's.
    patient_seconds: _Seconds = 1e7
    # That of PlanLimits.filtered, or 0. The node sends the worker those of its chunks that it has.
    filtered_layout_id: Count = 0

    def __post_init__(self) -> None:
        if self.part_index >= self.part_count:
            raise ValueError(f"part_index {self.part_index} is not below {self.part_count}")
        if self.exact_parts and self.part_count > 1:
            raise ValueError(f"exact_parts requires part_count 1, got {self.part_count}")


class MapArrays(Call[None], frozen=True):
    """Map those of a snapshot's chunks that the node has loaded, so that no later scan has to."""

    cache_id: CacheId
    segment_indexes: list[Count]
    array_groups: tuple[Count, ...]
    max_compilation_seconds: _Seconds = 0.0
    # Whether the worker unmaps every evicted chunk. Any other task unmaps only a few.
    unmaps_all: bool = False

    @property
    def snapshot_id(self) -> str:
        """As in the other tasks."""
        return get_snapshot_id(self.cache_id)


def get_cache_id(task: ComputePartials | PlanStatistic) -> str:
    """Return the CacheId of the import that task reads."""
    return task.snapshot_id + task.publication_id


Task = ComputePartials | PlanStatistic | VerifyIntegration | MapArrays


class RunTask(Call[msgspec.Raw], frozen=True):
    """Give a task to one of a peer's workers, and return the task's reply."""

    worker_index: Count
    task: Task


class ComputePass(Call[list[tuple[bytes, bytes]]], frozen=True):
    """From a node to its worker: several tasks, each with its encoded Code.

    Each has its own limits and its own outcome: an encoded Computed, or else the result of
    encode_error. Compiled scans of equal tiles read them once.
    """

    scans: list[tuple[ComputePartials, bytes]]


class Assignment(msgspec.Struct, frozen=True, array_like=True):
    """From a node to its worker: a task, with the encoded Code from the node's own ledger."""

    task: Task | ComputePass
    code: bytes
    memory_bytes: int = MAX_WORKER_BYTES
    # The worker first unmaps and maps these. The node has sent the added chunks' descriptors.
    removed_chunks: list[ChunkKey] = []
    added_chunks: list[ChunkKey] = []


class ArrayCapacity(NamedTuple):
    """The limits of a node's chunks, and whether a leader has told it which to load."""

    max_bytes: Annotated[int, msgspec.Meta(ge=1)] = 1
    max_count: Annotated[int, msgspec.Meta(ge=1)] = 1
    has_selection: bool = False


class ArraySelection(NamedTuple):
    """The chunks of a snapshot that a replica should hold, in order, while it has capacity."""

    array_groups: Annotated[tuple[Count, ...], msgspec.Meta(min_length=1)]
    preferred_segments: list[Count]
    other_segments: list[Count]


class SelectArrays(Call[bool], frozen=True):
    """Have a replica load chunks in the background. The reply tells whether it has finished."""

    selections: dict[CacheId, ArraySelection]
    # The min_memory_bytes of large plans that have runs. The chunks leave a worker that much.
    plan_sizes: frozenset[Count] = frozenset()


class LayoutOffer(NamedTuple):
    """A filtered layout that a replica may derive. Those with a higher priority come first."""

    cache_id: CacheId
    layout_id: Annotated[int, msgspec.Meta(ge=MIN_LAYOUT_ID)]
    layout: FilteredLayout
    priority: float


class LayoutStatus(NamedTuple):
    """The offered layouts that a replica has for all segments, and whether it needs no more."""

    ready: list[LayoutKey]
    is_done: bool


class OfferLayouts(Call[LayoutStatus], frozen=True):
    """Have a replica derive the layouts that fit its spare memory, if it is idle."""

    offers: list[LayoutOffer]


class PeerStatus(msgspec.Struct, frozen=True):
    """What a replica can compute. clock is Unix time."""

    worker_count: int
    snapshot_ids: frozenset[str]
    clock: float
    # The memory of each worker, in bytes.
    memory_shares: tuple[int, ...] = ()
    array_capacity: ArrayCapacity = ArrayCapacity()
    engine_version: bytes = b""
    # That of its ArrayCache.
    is_cold: bool = False


class GetPeerStatus(Call[PeerStatus], frozen=True):
    """Also serves as the check that the peer is alive."""

    # The snapshot whose copies a publication counts, and which the peer must then keep.
    pinned_snapshot_id: SnapshotId | None = None


class ProbeHub(Call[None], frozen=True):
    """Fail unless the hub answers the receiving replica now."""


class FetchSnapshots(Call[frozenset[str]], frozen=True):
    """Have a joining replica fetch snapshots from their holders. It returns those that it has."""

    addresses_by_id: dict[SnapshotId, list[str]]


class ReadSnapshotChunk(Call[bytes], frozen=True):
    """Read part of a file of a verified snapshot."""

    snapshot_id: SnapshotId
    file_name: FileName
    offset: Count
