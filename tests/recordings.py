"""JSON files in which a test run stores what makes the next ones faster."""

import contextlib
import fcntl
import json


@contextlib.contextmanager
def update_recording(path):
    """Yield the object in path, and store it afterwards. Concurrent updates wait for a lock."""
    with path.open("a+") as file:
        fcntl.flock(file, fcntl.LOCK_EX)
        file.seek(0)
        recording = json.loads(file.read() or "{}")
        yield recording
        file.truncate(0)
        file.write(json.dumps(recording, indent=0, sort_keys=True) + "\n")
