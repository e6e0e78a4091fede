"""A process that has used the synchronous client exits with its own exit code."""

import subprocess
import sys

import pytest

# The C exit handler extends the time between the interpreter's finalization and the process's end.
LATE_EVENT_SCRIPT = """
import asyncio, ctypes, sys, riverbend

async def schedule_late_event():
    asyncio.get_running_loop().call_later(0.7, int)

with riverbend.connect(sys.argv[1]) as client:
    client.list_datasets()
    client.run_coroutine(schedule_late_event())
library = ctypes.CDLL(None)
library.__cxa_atexit(library.sleep, ctypes.c_void_p(1), None)
"""


@pytest.mark.skipif(sys.platform != "linux", reason="the script calls __cxa_atexit")
def test_event_after_finalization_does_not_crash_the_process(cluster):
    command = [sys.executable, "-c", LATE_EVENT_SCRIPT, cluster.get_profile_path("rika")]
    process = subprocess.run(command, capture_output=True, text=True)
    assert (process.returncode, process.stderr) == (0, "")
