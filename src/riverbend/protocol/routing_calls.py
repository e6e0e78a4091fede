"""The calls with which the hub's operators add run groups and move slots."""

from typing import Annotated

import msgspec

from riverbend.protocol.calls import Call
from riverbend.protocol.routing import MAX_RUN_GROUP_COUNT, RoutingDocument


class RunGroupStatus(msgspec.Struct, frozen=True):
    """One consensus group of the hub. Only the first three fields are set unless is_reachable."""

    name: str
    addresses: list[str]
    slots: list[int]
    is_reachable: bool = False
    # Those of slots that it does not serve yet, since it lacks the ids of their earlier runs.
    pending_slots: list[int] = []
    open_run_count: int = 0
    run_count: int = 0
    # Why the group does not answer, or cannot hand over a slot.
    problem: str = ""


class RoutingStatus(msgspec.Struct, frozen=True):
    """Every group, the governance group first, and the highest RoutingDocument.number."""

    groups: list[RunGroupStatus]
    last_number: int


class GetRouting(Call[RoutingStatus], frozen=True):
    """Read the routing table, and ask each group for its state."""


class ChangeRouting(Call[None], frozen=True):
    """Sign and apply documents. The reply waits until most hospitals have them."""

    documents: Annotated[list[RoutingDocument], msgspec.Meta(max_length=MAX_RUN_GROUP_COUNT + 1)]
