"""Answers a leader's rounds on another replica."""

from collections.abc import Awaitable, Callable
from dataclasses import dataclass

from riverbend.owner.compute.rounds.calls import ExecuteRound, RoundResult
from riverbend.owner.compute.rounds.gate import RoundGate
from riverbend.owner.compute.supervisor import WorkerSupervisor
from riverbend.owner.snapshots import SnapshotStore
from riverbend.system.errors import ConflictError, RiverbendError, UnavailableError
from riverbend.transport.identity import Identity


@dataclass
class RoundApi:
    """_read_barrier returns once this replica has applied all that is committed."""

    _gate: RoundGate
    _supervisor: WorkerSupervisor
    _snapshots: SnapshotStore
    _read_barrier: Callable[[], Awaitable[object]]

    async def execute_round(self, _caller: Identity, call: ExecuteRound) -> RoundResult:
        """Answer ExecuteRound."""
        for scan in call.scans:
            if not self._snapshots.has_snapshot(scan.task.snapshot_id):
                raise UnavailableError(f"this replica lacks snapshot {scan.task.snapshot_id}")
            try:
                self._supervisor.check_task(scan.task)
            except ConflictError:
                # This replica may not yet have applied the integration.
                await self._read_barrier()
            except RiverbendError:
                # The round checks each scan again, and reports the error for that scan alone.
                continue
        return await self._gate.start_round(call)
