"""The calls with which an operator extends and reads a dataset's list of excluded patients.

A list is a set of parts, each a sequence of tokens. importing/exclusions.py derives the tokens.
"""

import hashlib
from collections.abc import Iterable
from typing import Annotated

import msgspec

from riverbend.protocol.calls import Call
from riverbend.protocol.encoding import Name

TOKEN_BYTES, KEY_BYTES = 8, 32
MAX_PART_BYTES = 2**20
MAX_EXCLUDED_PATIENT_COUNT = 20_000_000
Key = Annotated[bytes, msgspec.Meta(min_length=KEY_BYTES, max_length=KEY_BYTES)]
Tokens = Annotated[bytes, msgspec.Meta(max_length=MAX_PART_BYTES)]


class ExclusionIndex(msgspec.Struct, frozen=True):
    """The key of a list's tokens, and the ids of its parts."""

    # None if a restore has lost the whole list.
    key: Key | None
    part_ids: list[str]
    # Set by a restore, until an operator gives the whole list again.
    may_be_incomplete: bool = False


class ExclusionList(msgspec.Struct, frozen=True):
    """A whole list, for an import. version changes whenever a patient is added."""

    key: bytes
    tokens: bytes
    version: str


class GetExclusionIndex(Call[ExclusionIndex | None], frozen=True):
    """Read the index of a dataset's list, or None if it has no list."""

    dataset: Name


class ReadExclusionPart(Call[bytes], frozen=True):
    """Read the tokens of one part."""

    dataset: Name
    part_id: Name


class AddExclusionPart(Call[None], frozen=True):
    """Add tokens, and create the list if there is none. Another key causes ConflictError."""

    dataset: Name
    key: Key
    tokens: Tokens


class ConfirmExclusions(Call[None], frozen=True):
    """The last call of every change. The reply waits until the hub has its ExclusionListEntry.

    ConflictError means that one of part_ids has been lost since.
    """

    dataset: Name
    part_ids: list[Name]
    # True clears may_be_incomplete.
    is_complete: bool = False


def compute_part_id(tokens: bytes) -> str:
    """Return the id of a part. A repeated call thus adds no second part."""
    return hashlib.sha256(tokens).hexdigest()[:32]


def compute_list_version(part_ids: Iterable[str]) -> str:
    """Return ExclusionList.version, which is empty for a list without patients."""
    text = " ".join(sorted(part_ids))
    return text and hashlib.sha256(text.encode()).hexdigest()[:32]


def describe_incomplete_list(dataset: str) -> str:
    """Return why dataset cannot be imported while may_be_incomplete is set."""
    return (
        f"a restore may have lost some of the excluded patients of {dataset}, so it cannot be "
        "imported; give all of them to `riverbend dataset exclude-patients --complete-list`"
    )
