"""Keeps a replica's last selections, so that after a restart it loads before there is a leader."""

import contextlib
from collections.abc import Mapping
from pathlib import Path

import msgspec

from riverbend.owner.compute import tasks
from riverbend.protocol.encoding import decode, encode
from riverbend.storage.array_groups import ArrayGroup
from riverbend.system.errors import InvalidRequestError

_FILE_NAME, _FILTERED_FILE_NAME = "selections", "filtered-layouts"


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


def write_filtered_groups(directory: Path, groups: Mapping[tasks.LayoutKey, ArrayGroup]) -> None:
    """Like write_selections, for the filtered layouts that the replica holds."""
    with contextlib.suppress(OSError):
        (directory / _FILTERED_FILE_NAME).write_bytes(msgspec.json.encode(list(groups.items())))


def read_filtered_groups(directory: Path) -> dict[tasks.LayoutKey, ArrayGroup]:
    """Return the stored groups of filtered layouts, or none."""
    try:
        content = (directory / _FILTERED_FILE_NAME).read_bytes()
        return dict(msgspec.json.decode(content, type=list[tuple[tasks.LayoutKey, ArrayGroup]]))
    except (OSError, msgspec.DecodeError):
        return {}
