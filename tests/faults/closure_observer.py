"""A process that records when the hub's closure of a run arrives, and opens no result.

The recorder acts for every researcher in one thread. Its times also include the results that it
decrypts for the others, which no real client does.
"""

import asyncio
import contextlib
import subprocess
import sys
import time
from pathlib import Path

import uvloop

from riverbend import RiverbendError
from riverbend.protocol.hub_calls import GetRunStatus
from tests.faults import history
from tests.faults.recorder import Recorder, load_profiles

_POLL_SECONDS = 0.2
# A run that is still open this long before its deadline gets a wait.
_LEAD_SECONDS = 3.0


@contextlib.contextmanager
def observe_closures(profile_directory, history_path):
    """For a block, append a ClosureArrival to history_path for each run that nears its deadline."""
    command = [sys.executable, "-m", __name__, profile_directory, history_path]
    pipes = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE}
    with subprocess.Popen(command, cwd=Path(__file__).parents[2], **pipes) as process:
        assert process.stdout.readline() == b"ready\n"
        yield
    assert process.returncode == 0, f"the closure observer exited with {process.returncode}"


async def _record_arrival(recorder, submission, ended_ids):
    due_at = submission.completed_at + submission.deadline_seconds - _LEAD_SECONDS
    await asyncio.sleep(due_at - time.monotonic())
    client = recorder.get_client(submission.client)
    call = GetRunStatus(submission.run_id, wait=True, omits_partials=True)
    while submission.run_id not in ended_ids:
        try:
            status = await client.call_hub(call)
        except RiverbendError:
            return
        if status.closure:
            event = history.ClosureArrival(run_id=submission.run_id, arrived_at=time.monotonic())
            recorder.writer.append(event)
        if status.state != "running":
            return


async def _follow_history(profile_directory, history_path):
    """Serve until stdin ends."""
    writer = history.HistoryWriter(history_path, is_new=False)
    recorder, content = Recorder(load_profiles(profile_directory), writer), b""
    tasks, ended_ids = {}, set()
    stdin_task = asyncio.create_task(asyncio.to_thread(sys.stdin.read))
    print("ready", flush=True)
    with writer.path.open("rb") as file:
        while not stdin_task.done():
            lines, _, content = (content + file.read()).rpartition(b"\n")
            for event in history.decode_events(lines):
                if not (isinstance(event, history.RunOperation) and event.view):
                    continue
                if event.view.result:
                    ended_ids.add(event.run_id)
                elif isinstance(event, history.RunSubmission) and event.run_id not in tasks:
                    wait = _record_arrival(recorder, event, ended_ids)
                    tasks[event.run_id] = asyncio.create_task(wait)
            await asyncio.sleep(_POLL_SECONDS)
    for task in tasks.values():
        if not task.cancel():
            task.result()
    await recorder.aclose()


if __name__ == "__main__":
    uvloop.run(_follow_history(*sys.argv[1:]))
