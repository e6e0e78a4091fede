"""Runs one coroutine on simulated time, for unit tests of timers."""

import asyncio

from tests.simulation.event_loop import SimulatedLoop
from tests.simulation.scheduler import Simulation


def run_in_simulated_time(coroutine, timeout_seconds=60):
    """Return the result of coroutine. The loop's time starts at 0, and only timers advance it."""
    simulation = Simulation(seed=0)
    loop = SimulatedLoop(simulation, lambda _, callback: simulation.schedule(0, callback))
    try:
        task = loop.create_task(coroutine)
        assert simulation.run_until(task.done, timeout_seconds), "the coroutine did not finish"
        return task.result()
    finally:
        loop.close()
        asyncio._set_running_loop(None)
