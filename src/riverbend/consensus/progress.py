"""A leader's record of each follower."""

from collections import deque
from dataclasses import dataclass, field


@dataclass(slots=True)
class Progress:
    """The leader's knowledge of one follower."""

    next_index: int
    contact_time: float
    # Distinguishes the rejections of appends that were sent before next_index last moved back.
    epoch: int = 0
    # The last index and the size of each unacknowledged append.
    in_flight: deque[tuple[int, int]] = field(default_factory=deque)
    in_flight_byte_count: int = 0
    sent_commit_index: int = 0
    # When the last append, heartbeat or keepalive was sent.
    sent_time: float = 0.0
    # The last index whose commit one of the follower's own requests waits for.
    awaited_index: int = 0
    # Until this time the follower waits for the commit of every entry.
    subscription_deadline: float = 0.0
    # Whether the follower is active and no majority needs it, so that appends to it can wait.
    is_spare: bool = False
    # Whether the last append was cut short by MAX_APPEND_BYTES.
    has_backlog: bool = False
    # rejoin_index by nonce, so that an earlier incarnation's delayed messages add no entries.
    rejoin_indexes: dict[int, int] = field(default_factory=dict)
    # The remaining fields describe the incarnation with this nonce.
    nonce: int = 0
    is_active: bool = False
    match_index: int = 0
    read_round: int = 0
    recorded_index: int = 0
    # An entry that was appended after the leader had learned the nonce, or 0.
    rejoin_index: int = 0
