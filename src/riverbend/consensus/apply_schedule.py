"""Decides when a follower applies committed entries.

Nothing reads a follower's state without a read barrier, except for what the application marks as
urgent. So during a burst a follower only stores the other entries, and applies them afterwards,
when it takes no CPU time from a waiting client. See journal/control-plane.md.
"""

from collections.abc import Callable

from riverbend.consensus.node import ConsensusNode

# Applying starts when no entry has committed for the first, or the oldest has waited the second.
_QUIET_SECONDS, _MAX_DELAY_SECONDS = 0.6, 5.0
# These bound the memory, and the work that a failover or a read has to wait for.
_MAX_ENTRY_COUNT, _MAX_CACHED_BYTES = 1000, 4 * 2**20


class ApplySchedule:
    """is_deferrable(command) tells whether a follower may apply a command late."""

    def __init__(self, node: ConsensusNode, is_deferrable: Callable[[bytes], bool]) -> None:
        self._node = node
        self._is_deferrable = is_deferrable
        # Entries through the first index must be applied, and those through the second may wait.
        self._due_index = self._deferred_index = 0
        self._first_commit_time = self._last_commit_time = 0.0

    def is_apply_due(self) -> bool:
        """Tell whether to apply the committed entries now. The driver asks at every tick."""
        node = self._node
        if node.applied_index >= self._due_index and not self._can_defer_entries():
            self._due_index = node.core.commit_index
        return node.applied_index < self._due_index

    def _can_defer_entries(self) -> bool:
        node = self._node
        core, now = node.core, node.clock.monotonic_time
        if (
            core.leader in (None, core.name)
            or node.has_requests()
            or not node.is_active
            or core.commit_index - node.applied_index > _MAX_ENTRY_COUNT
            or core.log.cached_byte_count > _MAX_CACHED_BYTES
        ):
            return False
        if self._deferred_index <= node.applied_index:
            self._deferred_index, self._first_commit_time = node.applied_index, now
        while self._deferred_index < core.commit_index:
            command = core.log.get_entry(self._deferred_index + 1).command
            if command is None or not self._is_deferrable(command):
                return False
            self._deferred_index += 1
            self._last_commit_time = now
        return (
            now - self._last_commit_time < _QUIET_SECONDS
            and now - self._first_commit_time < _MAX_DELAY_SECONDS
        )
