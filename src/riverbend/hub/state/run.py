"""One attempt at a run, and the table of its transitions.

The normal path is RUNNING, CLOSED, FINAL. Only the package recovery causes the other events.
"""

import bisect
import enum
import hashlib
from collections.abc import Iterable, Sequence
from itertools import repeat

import msgspec
from msgspec.structs import replace

from riverbend.hub.blobs.format import Item
from riverbend.protocol.closures import DELIVERED, ClosureDocument, derive_final_state
from riverbend.protocol.documents import RunDocument
from riverbend.protocol.encoding import Count, Signed, decode, encode
from riverbend.protocol.hub_calls import RunState


class Phase(enum.IntEnum):
    """The progress of an attempt."""

    RUNNING = 1
    CLOSED = 2
    FINAL = 3
    INTERRUPTED = 4
    SUPERSEDED = 5


class Event(enum.Enum):
    """What changes the phase of an attempt."""

    CLOSE = enum.auto()
    SIGN = enum.auto()
    END_GENERATION = enum.auto()
    RESUME = enum.auto()
    RETURN_CLOSURE = enum.auto()


TRANSITIONS: dict[Phase, dict[Event, Phase]] = {
    Phase.RUNNING: {
        # Every owner has answered, or has been excluded at the deadline.
        Event.CLOSE: Phase.CLOSED,
        # The log may be an old copy, whose generation went on to close the run.
        Event.END_GENERATION: Phase.INTERRUPTED,
        # An earlier generation has closed the run, and a client may have seen that.
        Event.RETURN_CLOSURE: Phase.SUPERSEDED,
    },
    Phase.CLOSED: {
        # Only now is the result shown, so whoever has seen it holds a proof of it.
        Event.SIGN: Phase.FINAL,
        # A disk image can hold a close that was never committed, and that its history replaced.
        Event.END_GENERATION: Phase.INTERRUPTED,
        Event.RETURN_CLOSURE: Phase.SUPERSEDED,
    },
    Phase.INTERRUPTED: {
        Event.RESUME: Phase.RUNNING,
        Event.RETURN_CLOSURE: Phase.SUPERSEDED,
    },
    Phase.FINAL: {},
    Phase.SUPERSEDED: {},
}


class ClockReading(msgspec.Struct, frozen=True, array_like=True, gc=False):
    """A time on the monotonic clock of one machine between two of its reboots."""

    clock_id: Count = 0
    milliseconds: Count = 0


class Delivery(msgspec.Struct, frozen=True, array_like=True, gc=False):
    """What a run keeps of an owner's claim. partial is None if there is none, or it is lost."""

    partial: Item | None = None
    commitment: bytes = b""
    publication_id: str = ""
    charge: int | None = None


NO_DELIVERY = encode(Delivery())
# The array header and the first field.
_NO_PARTIAL_PREFIX = NO_DELIVERY[:2]


def decode_deliveries(encoded: Sequence[bytes]) -> list[Delivery]:
    """Decode each item of encoded. One MessagePack array is far cheaper than a call for each."""
    return decode(b"".join((b"\xdd", len(encoded).to_bytes(4), *encoded)), list[Delivery])


def decode_document(signed: bytes) -> RunDocument:
    """Return the document of Run.signed or Admission.signed."""
    return decode(decode(signed, Signed).payload, RunDocument)


class Run(msgspec.Struct, array_like=True, gc=False):
    """The lists are parallel to owners. signed is the encoded, signed RunDocument.

    Archives are immutable, so every earlier layout of this record must decode. The defaults
    describe a run that was archived before state format 4.
    """

    # Unique among attempts, and increasing. Owners pull runs in this order.
    sequence: int
    id: str
    researcher: str
    signed: bytes
    admitted_at: int
    deadline_milliseconds: int
    # The part of the deadline that had passed at opened_at.
    waited_milliseconds: int
    owners: list[str]
    answers: list[str]
    # Before format 6, the four fields with this prefix held the columns of deliveries.
    old_partials: tuple[Item | None, ...] = ()
    # Archives from before format 4 have other fields at these three indexes.
    reserved_text: str = ""
    reserved_number: int = 0
    reserved_names: tuple[str, ...] = ()
    phase: Phase = Phase.FINAL
    generation: int = 0
    old_commitments: tuple[bytes, ...] = ()
    old_publication_ids: tuple[str, ...] = ()
    opened_at: ClockReading = ClockReading()
    # The signed ClosureDocument of a final run. One of generation 0 is signed when it is read. Its
    # payload is empty unless it was returned, or signed before format 6; see build_signed_closure.
    closure: Signed | None = None
    is_resumed: bool = False
    # False once a known loss may have taken a closure of this attempt.
    may_resume: bool = True
    old_charges: tuple[int | None, ...] = ()
    # The owners whose partial a resumption has kept, and which it has therefore not asked.
    kept_owners: tuple[str, ...] = ()
    # As in OpenRun. It stays set in later resumptions.
    follows_loss: bool = False
    # Each is an encoded Delivery. Gateways encode and decode them, and replicas only store them.
    deliveries: list[bytes] = []
    # True if each partial is the location of one archived item, which has all of them.
    is_bundled: bool = False

    def __post_init__(self) -> None:
        if self.old_partials:
            self.set_deliveries(
                self.old_partials, self.old_commitments, self.old_publication_ids, self.old_charges
            )
            self.old_partials = self.old_commitments = ()
            self.old_publication_ids = self.old_charges = ()

    def set_deliveries(
        self,
        partials: Sequence[Item | None],
        commitments: Sequence[bytes],
        publication_ids: Sequence[str],
        charges: Sequence[int | None],
    ) -> None:
        """Build deliveries from their columns. Old records and closures lack the last three."""
        columns = (
            commitments or repeat(b""),
            publication_ids or repeat(""),
            charges or repeat(None),
        )
        self.deliveries = list(map(encode, map(Delivery, partials, *columns)))

    def list_deliveries(self) -> list[Delivery]:
        """Return the decoded deliveries."""
        return decode_deliveries(self.deliveries)

    def get_delivery(self, owner: str) -> Delivery:
        """Return the delivery of one of the run's owners."""
        return decode(self.deliveries[self.get_owner_index(owner)], Delivery)

    def set_answer(self, owner: str, answer: str, delivery: Delivery) -> None:
        """Replace the answer of one of the run's owners."""
        index = self.get_owner_index(owner)
        self.answers[index], self.deliveries[index] = answer, encode(delivery)

    def set_partial(self, owner: str, partial: Item | None) -> None:
        """Replace the partial of one of the run's owners, and keep the rest of its delivery."""
        delivery = replace(self.get_delivery(owner), partial=partial)
        self.deliveries[self.get_owner_index(owner)] = encode(delivery)

    def replace_partials(self, partials: Iterable[Item | None]) -> "Run":
        """Return a copy with other partials."""
        pairs = zip(self.list_deliveries(), partials, strict=True)
        deliveries = [encode(replace(delivery, partial=partial)) for delivery, partial in pairs]
        return replace(self, deliveries=deliveries)

    @property
    def partials(self) -> tuple[Item | None, ...]:
        """The partial of each owner. Each access decodes the deliveries."""
        return tuple(delivery.partial for delivery in self.list_deliveries())

    @property
    def state(self) -> RunState:
        """The state that users see."""
        if self.phase == Phase.FINAL:
            return derive_final_state(self.answers)
        return "interrupted" if self.phase == Phase.INTERRUPTED else "running"

    def get_owner_index(self, owner: str) -> int:
        """Return the index of one of the run's owners, which clients usually sort."""
        index = bisect.bisect_right(self.owners, owner) - 1
        return index if index >= 0 and self.owners[index] == owner else self.owners.index(owner)

    def get_answer(self, owner: str) -> str:
        """Return the answer of one of the run's owners."""
        return self.answers[self.get_owner_index(owner)]

    def list_owners(self, answer: str) -> list[str]:
        """Return the owners that have the given answer. The caller must not change the list."""
        if (count := self.answers.count(answer)) in (0, len(self.owners)):
            return self.owners if count else []
        return [
            name for name, item in zip(self.owners, self.answers, strict=True) if item == answer
        ]

    def list_missing_owners(self) -> list[str]:
        """Return the owners that have delivered a partial which the hub has lost."""
        if _NO_PARTIAL_PREFIX not in b"".join(self.deliveries):
            return []
        rows = zip(self.owners, self.answers, self.partials, strict=True)
        return [name for name, answer, item in rows if answer == DELIVERED and item is None]

    def compute_digest(self) -> bytes:
        """Return the SHA-256 of the encoded RunDocument."""
        return hashlib.sha256(decode(self.signed, Signed).payload).digest()

    def build_closure(self) -> ClosureDocument:
        """Return the document that states how the run has closed."""
        assert self.phase in (Phase.CLOSED, Phase.FINAL)
        deliveries = self.list_deliveries()
        return ClosureDocument(
            run_id=self.id,
            generation=self.generation,
            run_digest=self.compute_digest(),
            admitted_at=self.admitted_at,
            is_resumed=self.is_resumed,
            answers=self.answers,
            commitments=[item.commitment for item in deliveries],
            publication_ids=[item.publication_id for item in deliveries],
            charges=[item.charge for item in deliveries] if self.generation else [],
        )

    def build_signed_closure(self) -> Signed | None:
        """Return closure with its payload. So the encoding of build_closure must never change."""
        if not self.closure or self.closure.payload:
            return self.closure
        return replace(self.closure, payload=encode(self.build_closure()))
