"""The events of a recorded history, stored as one JSON object per line.

Times are time.monotonic() seconds, so all recorders of one history run on one machine. Amounts are
epsilon in units of 1e-9, and digests are hexadecimal.
"""

import array
import contextlib
import gc
import hashlib
import os
from pathlib import Path
from typing import Literal

import msgspec

FORMAT_VERSION = 3
# After these errors an operation may still take effect, at any later time.
INDEFINITE_ERRORS = ("UnavailableError", "CancelledError")
# While the hub is available, a run closes at most this long after its deadline.
MAX_CLOSURE_SECONDS = 1.0
# The envelope_digest of a claim whose upload_key decrypts no slices that the tap has seen.
UNKNOWN_UPLOAD = "unknown upload"
# After these actions, a replica is not active until it has caught up.
_DISK_LOSSES = (
    "cut_power",
    "restore",
    "erase_disk",
    "damage",
    "delete_witness",
    "set_disk_faults ",
)
# A partial of one value, or the digest of a longer one.
PartialView = list[int] | str


def compute_digest(content):
    return hashlib.sha256(content).hexdigest()[:16]


# One count, and the counts of the patients whom its limits affect.
_MAX_LISTED_VALUE_COUNT = 3


def summarize_partial(values):
    """Return a PartialView. A burst's values would take a hundred times the space of its events."""
    if values is None or len(values) <= _MAX_LISTED_VALUE_COUNT:
        return values
    return f"{len(values)}:{compute_digest(array.array('q', values))}"


def format_parameters(parameters):
    """Return text that is equal for equal encoded parameters."""
    return " ".join(
        f"{name}={value if isinstance(value, str) else sorted(value)}"
        for name, value in sorted(parameters.items())
    )


class Record(msgspec.Struct, kw_only=True, tag=True, omit_defaults=True):
    """The base of all that is stored."""


class Header(Record, kw_only=True):
    """The first line of a history file."""

    format_version: Literal[3]


class RequestView(msgspec.Struct):
    """A request as a client saw it. decisions maps each dataset to its state."""

    state: str
    decisions: dict[str, str]
    run_count: int


class ResultView(msgspec.Struct):
    """A result as a client saw it. total is the combined value of a statistic that is one count.

    table_digest covers the rows and intervals. If the result has an exclusion, the recorder also
    combines the contributors' partials itself, which gives expected_table_digest.
    """

    contributors: list[str]
    excluded: dict[str, str]
    partials: dict[str, PartialView]
    commitments: dict[str, str]
    total: int | None
    is_single_count: bool = True
    table_digest: str = ""
    expected_table_digest: str = ""
    # As table_digest, with the intervals that also cover detected cut-offs.
    widened_digest: str = ""
    generation: int = 0
    is_resumed: bool = False
    charges: dict[str, int] = {}
    # By owner, and then by the id of the run that paid for it: the digest of each draw.
    draws: dict[str, dict[str, str]] = {}


class RunView(msgspec.Struct):
    """A run as a client saw it. owners maps each owner to its progress or exclusion reason."""

    state: str
    owners: dict[str, str]
    result: ResultView | None = None


class BudgetView(msgspec.Struct, frozen=True):
    """A budget as a client saw it. spent includes held."""

    year: int
    limit: int
    spent: int
    held: int


class Operation(Record, kw_only=True):
    """One client call. error is the name of the exception's class, or empty."""

    client: str = ""
    address: str = ""
    invoked_at: float = 0.0
    completed_at: float = 0.0
    error: str = ""
    message: str = ""


class RequestOperation(Operation, kw_only=True):
    request_id: str = ""
    view: RequestView | None = None


class RequestSubmission(RequestOperation, kw_only=True):
    datasets: list[str]
    max_runs: int
    is_shared: bool = False
    is_paced: bool = False
    reuse_days: int = 0


class RequestRead(RequestOperation, kw_only=True):
    pass


class Decision(RequestOperation, kw_only=True):
    """dataset is empty for a withdrawal."""

    kind: Literal["approve", "reject", "revoke", "withdraw"]
    dataset: str = ""


class RunOperation(Operation, kw_only=True):
    run_id: str
    view: RunView | None = None


class RunSubmission(RunOperation, kw_only=True):
    """minimum_age is None unless the statistic is the one that ExactCounts answers."""

    request_id: str
    datasets: list[str]
    epsilon: int
    minimum_age: int | None
    parameters: str = ""
    deadline_seconds: float
    reuse: bool | None = None
    min_contributors: int | str | None = 1


class RunRead(RunOperation, kw_only=True):
    pass


class RunResumption(RunOperation, kw_only=True):
    pass


class ProvisionalRead(Operation, kw_only=True):
    """A wait that accepts a provisional result. It got one if the view's state is "running"."""

    run_id: str
    view: RunView | None = None


class OtherClosure(Record, kw_only=True):
    """A closure that the hub has beside the one that the run's researcher has seen."""

    run_id: str
    result: ResultView


class BudgetOperation(Operation, kw_only=True):
    dataset: str
    view: BudgetView | None = None
    is_confirmed: bool = True
    reserved: int = 0
    unresolved: int = 0


class BudgetRead(BudgetOperation, kw_only=True):
    pass


class BudgetChange(BudgetOperation, kw_only=True):
    limit: int


class Listing(Operation, kw_only=True):
    """One page of list_requests or list_runs. view maps each id to its state."""

    subject: Literal["request", "run"]
    view: dict[str, str] | None = None


class OwnerAnswer(Record, kw_only=True):
    """A claim or decline that left an owner. Without an envelope, both digests are empty."""

    owner: str
    node: str
    run_id: str
    sent_at: float
    decline_reason: str = ""
    commitment: str = ""
    envelope_digest: str = ""
    # True for an envelope that went back to a hub that had lost it.
    is_returned: bool = False


class HubVerdict(Record, kw_only=True):
    """The hub's reply to an OwnerAnswer."""

    owner: str
    run_id: str
    sent_at: float
    outcome: Literal["accepted", "refused", "interrupted"]


class Fault(Record, kw_only=True):
    """An injected fault or repair. restore_group also stands for the erasure of every disk."""

    injected_at: float
    action: str
    targets: list[str]
    # Of restore_group: when the backup began, unless that is unknown or there is none.
    backup_at: float | None = None

    def is_disk_loss(self):
        return self.action.startswith(_DISK_LOSSES) and not self.action.endswith("_seconds")


class GroupRecovery(Record, kw_only=True):
    """A poll that found all replica_count voters of group active, under one leader."""

    group: str
    replica_count: int
    invoked_at: float
    completed_at: float


class OwnerSync(Record, kw_only=True):
    """A poll that found that a hospital and the recovered hub have each other's records."""

    owner: str
    invoked_at: float
    completed_at: float


class ClosureArrival(Record, kw_only=True):
    """When a process that does nothing else got the closure of a run."""

    run_id: str
    arrived_at: float


class Burst(Record, kw_only=True):
    """The runs that were scheduled within a second from started_at."""

    started_at: float
    run_ids: list[str]
    # True if every fault was repaired and every earlier burst had ended.
    is_final: bool = False


class ValueCheck(Record, kw_only=True):
    """The comparison of a sample of stored partials with exact values from the snapshots."""

    partial_count: int
    problems: list[str]


class ExportCheck(Record, kw_only=True):
    """The offline verification of a hospital's final audit export. error is empty if it passed."""

    dataset: str
    release_count: int = 0
    error: str = ""


class ExactCounts(Record, kw_only=True):
    """A dataset's true answers, indexed by minimum_age."""

    dataset: str
    counts: list[int]


class LedgerEntry(Record, kw_only=True):
    position: int
    is_recovered: bool = False


class Hold(LedgerEntry, kw_only=True):
    run_id: str
    request_id: str
    year: int
    epsilon: int
    # The amount that counts toward the budget, the caps and the escrow window.
    charge: int
    commitment: str
    researcher: str = ""
    parameters: str = ""
    # Under zcdp, as the recorder derives it from the request.
    rho: float = 0.0
    # As in DebitOptions.
    reused_run_ids: tuple[str, ...] = ()
    reserved_run_id: str = ""
    run_epsilon: int = 0
    is_paced: bool = False


class Commitment(LedgerEntry, kw_only=True):
    """The value of an early debit, whose Hold has an empty commitment."""

    run_id: str
    commitment: str


class Settlement(LedgerEntry, kw_only=True):
    """The run ids of the debits that enter each state, in the order of the fields."""

    settled: list[str] = []
    reserved: list[str] = []
    refunded: list[str] = []


class Loss(LedgerEntry, kw_only=True):
    """The hospital found that both copies of its ledger may have lost records."""

    recorded_at: float


class LostVerdicts(LedgerEntry, kw_only=True):
    """The debits of run_ids awaited a verdict when the hospital learned of an epoch of the hub."""

    run_ids: list[str]
    recorded_at: float


class DataOwnerListing(LedgerEntry, kw_only=True):
    name: str


class BudgetConfirmation(LedgerEntry, kw_only=True):
    remaining: int


class LoggedDecision(LedgerEntry, kw_only=True):
    request_id: str
    kind: str


class Integration(LedgerEntry, kw_only=True):
    """request_id is the hash that the recorder computed from the logged document."""

    request_id: str


class PolicyChange(LedgerEntry, kw_only=True):
    year: int
    limit: int
    escrow_window: int
    request_cap: int | None = None
    researcher_cap: int | None = None


class PaceState(msgspec.Struct):
    """The largest charge of a paced run after position. limits has it by researcher."""

    position: int
    default_limit: int
    limits: dict[str, int] = {}


class DebitView(msgspec.Struct):
    """One line of list_debits."""

    run_id: str
    state: str
    partial: PartialView | None

    def get_ledger_state(self):
        """Return state as LedgerLog.get_state has it. checker/reserves.py checks the difference."""
        return "voided" if self.state == "unresolved" else self.state


class Ledger(Record, kw_only=True):
    """A dataset's final ledger, read after all other operations have ended."""

    dataset: str
    entries: list[
        Hold
        | Commitment
        | Settlement
        | Loss
        | LostVerdicts
        | DataOwnerListing
        | BudgetConfirmation
        | LoggedDecision
        | Integration
        | PolicyChange
    ]
    debits: list[DebitView]
    # The previous_hash and own hash of every record, from position 1.
    chain: list[tuple[str, str]]
    # The last position and hash that each replica reported afterwards, by address.
    heads: dict[str, tuple[int, str]]
    # get_spending's totals of the open year, by researcher and by request id.
    spending: dict[str, int] | None = None
    # The UTC year on the recorder's clock.
    true_year: int | None = None
    # With reuse or pacing: the first rule of the simulator's LedgerModel that a record breaks, and
    # the limits after each record.
    model_error: str = ""
    pace_states: list[PaceState] = []


Event = (
    Header
    | RequestSubmission
    | RequestRead
    | Decision
    | RunSubmission
    | RunRead
    | RunResumption
    | ProvisionalRead
    | OtherClosure
    | BudgetRead
    | BudgetChange
    | Listing
    | OwnerAnswer
    | HubVerdict
    | Fault
    | GroupRecovery
    | OwnerSync
    | ClosureArrival
    | Burst
    | ValueCheck
    | ExportCheck
    | ExactCounts
    | Ledger
)


class HistoryWriter:
    """Appends events to a file. Each is one write, so several processes can share the file."""

    def __init__(self, path, is_new=True):
        self.path = Path(path)
        flags = os.O_WRONLY | os.O_APPEND | (os.O_CREAT | os.O_EXCL) * is_new
        self._descriptor = os.open(self.path, flags, 0o644)
        if is_new:
            self.append(Header(format_version=FORMAT_VERSION))

    def append(self, event):
        line = msgspec.json.encode(event) + b"\n"
        if os.write(self._descriptor, line) != len(line):
            raise OSError(f"an event was truncated in {self.path}")

    def close(self):
        os.close(self._descriptor)


decode_events = msgspec.json.Decoder(Event).decode_lines


@contextlib.contextmanager
def suspend_garbage_collection():
    """The collector would traverse millions of events many times, and find no garbage."""
    gc.disable()
    try:
        yield
    finally:
        gc.enable()


def load_events(paths):
    """Return the events of the history files."""
    with suspend_garbage_collection():
        return [event for path in paths for event in decode_events(Path(path).read_bytes())]
