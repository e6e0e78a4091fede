"""Which of the hub's consensus groups has a run. See journal/run-groups.md."""

from collections.abc import Iterable
from typing import Annotated, Any

import msgspec

from riverbend.protocol.calls import Call
from riverbend.protocol.documents import Document
from riverbend.protocol.encoding import Count, Name, Signed, decode
from riverbend.system.configuration import GOVERNANCE_GROUP

SLOT_COUNT = 256
MAX_RUN_GROUP_COUNT = 64
MAX_ADDRESS_COUNT = 32
Slot = Annotated[int, msgspec.Meta(ge=0, lt=SLOT_COUNT)]


def compute_slot(run_id: str) -> int:
    """Return the first byte of run_id, or 0 for a text that is the id of no run."""
    try:
        return bytes.fromhex(run_id[:2])[0]
    except (ValueError, IndexError):
        return 0


class RoutingDocument(Document, frozen=True, kw_only=True):
    """Sets the addresses of group unless they are empty, and assigns slots to it.

    The highest number wins. A hub node signs it, and every hospital keeps a copy.
    """

    number: Count
    group: Name
    addresses: Annotated[list[str], msgspec.Meta(max_length=MAX_ADDRESS_COUNT)] = []
    slots: Annotated[list[Slot], msgspec.Meta(max_length=SLOT_COUNT)] = []


class RoutingTable:
    """The union of signed RoutingDocuments, which does not depend on their order."""

    def __init__(self, documents: Iterable[Signed] = ()) -> None:
        signed_by_payload = {signed.payload: signed for signed in documents}
        decoded = {payload: decode(payload, RoutingDocument) for payload in signed_by_payload}
        payloads = sorted(decoded, key=lambda payload: (decoded[payload].number, payload))
        self.documents = [signed_by_payload[payload] for payload in payloads]
        self.last_number = decoded[payloads[-1]].number if payloads else 0
        # Those of the run groups, by name. Each node's configuration has the governance group's.
        self.addresses: dict[str, list[str]] = {}
        # By slot: the group of each assignment, oldest first.
        self.histories = [[GOVERNANCE_GROUP] for _ in range(SLOT_COUNT)]
        for document in map(decoded.__getitem__, payloads):
            if document.addresses:
                self.addresses[document.group] = document.addresses
            for slot in document.slots:
                self.histories[slot].append(document.group)
        # The groups that have ever had a slot, and so may have runs.
        self.assigned_groups = sorted({group for history in self.histories for group in history})

    def get_group(self, run_id: str) -> str:
        """Return the group to which the slot of run_id is assigned."""
        return self.histories[compute_slot(run_id)][-1]

    def list_slots(self, group: str) -> list[int]:
        """Return the slots that are assigned to group."""
        return [slot for slot, history in enumerate(self.histories) if history[-1] == group]


class GroupCall(Call[Any], frozen=True):
    """Makes call, which is a Call, in one group of the hub. Any gateway forwards it."""

    group: str
    call: Any

    def decode_reply(self, body: bytes) -> Any:
        return self.call.decode_reply(body)

    def is_refusal_final(self, error: BaseException) -> bool:
        return bool(self.call.is_refusal_final(error))
