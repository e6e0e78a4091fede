"""Records how long other work on this machine keeps the recorder and the hub from running."""

import asyncio
import contextlib
import time
from pathlib import Path

from tests.faults import history

_SAMPLE_SECONDS = 0.05
# Shorter delays are common on an idle machine.
_MIN_DELAY_SECONDS = 0.01


def _read_wait_seconds(pid):
    """Return the total time that a process has waited for a core, or 0 if that is unknown."""
    with contextlib.suppress(OSError):
        return int(Path(f"/proc/{pid}/schedstat").read_text().split()[1]) / 1e9
    return 0.0


async def record_scheduling_delays(writer, pids):
    """Until cancelled, record the lag of this event loop or, if longer, the wait of any of pids."""
    previous_waits = list(map(_read_wait_seconds, pids))
    while True:
        due_at = time.monotonic() + _SAMPLE_SECONDS
        await asyncio.sleep(_SAMPLE_SECONDS)
        now, waits = time.monotonic(), list(map(_read_wait_seconds, pids))
        pairs = zip(waits, previous_waits, strict=True)
        seconds = max(now - due_at, *(wait - previous for wait, previous in pairs))
        if seconds > _MIN_DELAY_SECONDS:
            writer.append(history.SchedulingDelay(started_at=now - seconds, ended_at=now))
        previous_waits = waits
