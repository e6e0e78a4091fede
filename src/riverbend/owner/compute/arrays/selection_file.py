"""Keeps a replica's last selections, so that after a restart it loads before there is a leader."""

import contextlib
from collections.abc import Mapping
from pathlib import Path

from riverbend.owner.compute import tasks
from riverbend.protocol.encoding import decode, encode
from riverbend.system.errors import InvalidRequestError

_FILE_NAME = "selections"


def write_selections(directory: Path, selections: Mapping[str, tasks.ArraySelection]) -> None:
    """Store selections without a sync, since a lost or damaged file costs only time."""
    with contextlib.suppress(OSError):
        (directory / _FILE_NAME).write_bytes(encode(tasks.SelectArrays(dict(selections))))


def read_selections(directory: Path) -> dict[str, tasks.ArraySelection]:
    """Return the stored selections, or none."""
    try:
        return decode((directory / _FILE_NAME).read_bytes(), tasks.SelectArrays).selections
    except (OSError, InvalidRequestError):
        return {}
