"""The base of all remote calls, and the calls that every node answers."""

import functools
from typing import Annotated, Any, Generic, TypeVar, get_args

import msgspec

from riverbend.protocol.encoding import Count, Name, decode_union
from riverbend.protocol.replica_status import ReplicaStatus
from riverbend.system.configuration import Member

Reply = TypeVar("Reply")


class Call(msgspec.Struct, Generic[Reply], frozen=True, tag=True, array_like=True):
    """A remote call whose reply has type Reply. Every call is idempotent."""

    def decode_reply(self, body: bytes) -> Reply:
        """Decode the reply to this call."""
        reply: Reply = decode_union(body, _get_reply_type(type(self)))
        return reply

    def is_refusal_final(self, error: BaseException) -> bool:
        """Return whether error, in reply to one copy of this call, shows that no copy applies."""
        return True


@functools.cache
def _get_reply_type(call_type: Any) -> Any:
    return get_args(call_type.__orig_bases__[0])[0]


class NodeStatus(msgspec.Struct, frozen=True):
    """One node's view of itself. It is healthy if problems is empty."""

    replica: ReplicaStatus
    software_version: str
    # Unix time.
    clock: float
    certificate_expires_at: float
    problems: list[str]
    # On an owner's leader: the seconds since the hub last answered. Otherwise None.
    hub_silence_seconds: float | None = None
    warnings: list[str] = []
    # On an owner's leader: whether requests are still being planned, or their arrays loaded.
    is_preparing: bool = False


class GetNodeStatus(Call[NodeStatus], frozen=True):
    """Answered from local state, also while the replica recovers."""


class CheckProgress(Call[None], frozen=True):
    """Fail unless the receiving replica can sync its log and serve a read now."""


class AddMember(Call[None], frozen=True):
    """Add a replica to the group, unless the members have changed after the log's known_index."""

    member: Member
    known_index: Count | None = None

    def is_refusal_final(self, error: BaseException) -> bool:
        # No log records the refusal, and another copy may find the new replica reachable.
        return False


class RemoveMember(Call[None], frozen=True):
    """Remove a replica from the group, unless the members have changed after known_index."""

    name: Name
    known_index: Count | None = None

    def is_refusal_final(self, error: BaseException) -> bool:
        # No log records the refusal, and another copy may find more voters reachable.
        return False


class Vouch(Call[None], frozen=True):
    """Declare that the receiving replica's disk is current."""

    # The voters that have answered the operator. No leader is elected before their logs are known.
    running_names: Annotated[tuple[Name, ...], msgspec.Meta(max_length=32)] = ()
