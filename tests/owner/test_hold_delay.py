"""How long a finished hold waits for others to share its commit."""

import asyncio
from types import SimpleNamespace

from riverbend.owner.leader.holds import HoldQueue


def test_holds_stop_waiting_once_the_workers_have_done_much_work_since_the_last_commit():
    async def count_proposals(work_increments):
        loop, counts, attempts = asyncio.get_running_loop(), [], []
        loop.time = lambda: 100.0
        dispatcher = SimpleNamespace(computed_seconds=7.0, is_idle=lambda: False)
        session = SimpleNamespace(
            node=SimpleNamespace(dispatcher=dispatcher),
            # propose_holds asks this once per call.
            is_hub_fresh=lambda: attempts.append(None) or True,
            are_settlements_due=lambda: False,
        )
        holds = HoldQueue(session)
        for seconds in work_increments:
            dispatcher.computed_seconds += seconds
            # A withdrawn hold needs no ledger.
            holds.submit_hold(None, received_at=99.0, deadline=130.0).cancel()
            for _ in range(2):
                await asyncio.sleep(0)
            counts.append(len(attempts))
        return counts

    assert asyncio.run(count_proposals([0.125] * 6)) == [0, 0, 1, 1, 1, 2]
