"""Executes tasks in another interpreter, for work on which threads contend for its lock.

The process runs a module that calls serve_tasks. Tasks, progress and results are lines of JSON.
"""

import subprocess
import sys
from collections.abc import Callable, Collection
from typing import Any, TypeVar

import msgspec

from riverbend.system.core_dumps import disable_core_dumps
from riverbend.system.errors import InvalidRequestError

Task = TypeVar("Task")
Result = TypeVar("Result")
ProgressCallback = Callable[[int], None]


class _Message(msgspec.Struct, omit_defaults=True):
    progress: int | None = None
    result: Any = None
    refusal: str = ""
    failure: str = ""


class TaskProcess:
    """A process that executes one task at a time. It ends with its parent."""

    def __init__(self, module_name: str, descriptors: Collection[int] = ()) -> None:
        # In its own session, Ctrl-C reaches only the parent, which then stops it.
        self._process = subprocess.Popen(
            [sys.executable, "-P", "-m", module_name],
            stdin=subprocess.PIPE,
            stdout=subprocess.PIPE,
            pass_fds=descriptors,
            start_new_session=True,
        )

    def execute_task(
        self, task: object, result_type: type[Result], on_progress: ProgressCallback | None = None
    ) -> Result:
        """Return the task's result, or raise its InvalidRequestError or OSError."""
        assert self._process.stdin and self._process.stdout
        self._process.stdin.write(msgspec.json.encode(task) + b"\n")
        self._process.stdin.flush()
        for message in map(msgspec.json.Decoder(_Message).decode, self._process.stdout):
            if message.refusal:
                raise InvalidRequestError(message.refusal)
            if message.failure:
                raise OSError(message.failure)
            if message.progress is None:
                return msgspec.convert(message.result, result_type)
            if on_progress:
                on_progress(message.progress)
        raise OSError(f"a worker process exited with the status {self._process.wait()}")

    def kill(self) -> None:
        """End the process, which also ends a call of execute_task on another thread."""
        self._process.kill()

    def close(self) -> None:
        """End the process, wait for it, and close its pipes."""
        self.kill()
        self._process.communicate()


def serve_tasks(task_type: type[Task], execute: Callable[[Task, ProgressCallback], object]) -> None:
    """Answer the parent's TaskProcess until it closes."""

    def send_message(**fields: Any) -> None:
        sys.stdout.buffer.write(msgspec.json.encode(_Message(**fields)) + b"\n")
        sys.stdout.buffer.flush()

    disable_core_dumps()
    for task in map(msgspec.json.Decoder(task_type).decode, sys.stdin.buffer):
        try:
            send_message(result=execute(task, lambda count: send_message(progress=count)))
        except InvalidRequestError as error:
            send_message(refusal=str(error))
        except OSError as error:
            send_message(failure=str(error))
