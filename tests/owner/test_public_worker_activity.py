"""The hub sees a slow leader's handover, so the activity behind it must not show a scan's end."""

import asyncio

from tests.owner.rounds.test_new_leaders import Node, get_time, simulate_clock  # noqa: F401
from tests.simulation.simulated_time import run_in_simulated_time


def test_workers_count_as_active_for_a_time_that_is_independent_of_the_scan():
    async def sample_activity(scan_seconds):
        node, samples = Node(scan_seconds), []
        for index in range(20_000):
            if index == 1:
                node.start_run()
            await asyncio.sleep(0.1)
            samples.append(node._workers.may_have_worked_since(get_time()))
        return samples

    short, long = (run_in_simulated_time(sample_activity(seconds), 2001) for seconds in (4.0, 4.2))
    assert short == long
    assert not short[0] and all(short[5:45]) and not short[-1]
