"""The routing table, and the slots in which this group admits runs.

A run stays in the group that admitted it. A group stops admitting in a slot when it applies the
slot's next assignment. The next group starts only once it has stored the ids of the slot's runs in
every earlier group, which lists them after it has stopped. So no two groups admit one run id.
"""

from riverbend.hub.state.commands import AcquireSlots
from riverbend.hub.state.requests import ATTEMPT_SEPARATOR
from riverbend.node.store import Store
from riverbend.protocol.encoding import Signed, decode_union, encode
from riverbend.protocol.routing import RoutingTable, compute_slot


def load_routing_documents(store: Store) -> list[Signed]:
    """Return the signed RoutingDocuments in store."""
    encoded = store.fetch_value("SELECT value FROM settings WHERE name = 'routing'")
    documents: list[Signed] = decode_union(encoded, list[Signed]) if encoded else []
    return documents


class SlotTable:
    """group is the name of this replica's group."""

    def __init__(self, store: Store, group: str) -> None:
        self._store = store
        self._group = group
        self.routing = RoutingTable(load_routing_documents(store))
        # By slot: the length of its history when this group acquired it.
        self._history_lengths: dict[int, int] = store.open_table("acquired_slots", int)
        encoded = store.fetch_value("SELECT value FROM settings WHERE name = 'awaited_owners'")
        # By slot: the removed hospitals that may hold runs which its handover did not list.
        self.awaited_owners: dict[int, list[str]] = dict(
            decode_union(encoded, list[tuple[int, list[str]]]) if encoded else ()
        )
        self._update_pending_slots()

    def lacks_documents(self, documents: list[Signed]) -> bool:
        """Return whether merge_documents would change the routing table."""
        payloads = {signed.payload for signed in self.routing.documents}
        return any(signed.payload not in payloads for signed in documents)

    def merge_documents(self, documents: list[Signed]) -> None:
        """Add verified RoutingDocuments."""
        self.routing = RoutingTable([*documents, *self.routing.documents])
        self._store.set_setting("routing", encode(self.routing.documents))
        self._update_pending_slots()

    def is_slot_served(self, slot: int) -> bool:
        """Return whether this group alone may admit a new run in slot."""
        history = self.routing.histories[slot]
        return history[-1] == self._group and self._history_lengths.get(slot, 1) == len(history)

    def _update_pending_slots(self) -> None:
        slots = self.routing.list_slots(self._group)
        # The slots that are assigned to this group, and that it has yet to acquire.
        self.pending_slots = [slot for slot in slots if not self.is_slot_served(slot)]

    def list_incomplete_slots(self) -> list[int]:
        """Return the pending slots, and the served ones whose handover must be repeated."""
        return [*self.pending_slots, *filter(self.is_slot_served, self.awaited_owners)]

    def find_location(self, run_id: str) -> str | None:
        """Return the other group that admitted a run of a served slot, if any did."""
        if len(self.routing.histories[compute_slot(run_id)]) == 1:
            return None
        query = "SELECT run_group FROM run_locations WHERE id = ?"
        group: str | None = self._store.fetch_value(query, run_id)
        return group

    def list_run_ids(self, slots: list[int], after_id: str, limit: int) -> list[str]:
        """Return, in order, up to limit ids above after_id of this group's runs in slots.

        They include the keys of refused_attempts, since a late copy can reach the next group.
        """
        run_ids: list[str] = []
        for slot in sorted(slots):
            rows = self._store.execute(
                "SELECT id FROM runs WHERE id > ?1 AND id < ?2 UNION ALL"
                " SELECT id FROM refused_attempts WHERE id > ?1 AND id < ?2 ORDER BY id LIMIT ?3",
                (max(after_id, f"{slot:02x}"), f"{slot:02x}g", limit - len(run_ids)),
            )
            run_ids += [run_id for (run_id,) in rows]
        return run_ids

    def store_locations(self, group: str, run_ids: list[str]) -> None:
        """Store what list_run_ids has returned in another group."""
        keys = [(key,) for key in run_ids if ATTEMPT_SEPARATOR in key]
        self._store.execute_many("INSERT OR IGNORE INTO refused_attempts VALUES (?)", keys)
        rows = [(run_id, group) for run_id in run_ids if ATTEMPT_SEPARATOR not in run_id]
        self._store.execute_many("INSERT OR REPLACE INTO run_locations VALUES (?, ?)", rows)

    def mark_misrouted_runs(self, after_sequence: int) -> None:
        """Note the runs after a sequence whose slots this group does not serve."""
        rows = self._store.execute("SELECT id FROM runs WHERE sequence > ?", (after_sequence,))
        run_ids = [run_id for (run_id,) in rows if not self.is_slot_served(compute_slot(run_id))]
        self.store_misrouted_runs(dict.fromkeys(run_ids, self._group))

    def store_misrouted_runs(self, groups: dict[str, str]) -> None:
        """Note the group of each run that the handover of its slot has missed, by run id."""
        rows = sorted(groups.items())
        self._store.execute_many("INSERT OR IGNORE INTO misrouted_runs VALUES (?, ?)", rows)
        for run_id, group in rows:
            if group != self._group:
                self.store_locations(group, [run_id])

    def get_misrouted_runs(self) -> dict[str, str]:
        """Return all that store_misrouted_runs has noted."""
        return dict(self._store.execute("SELECT id, run_group FROM misrouted_runs"))

    def acquire_slots(self, command: AcquireSlots) -> None:
        """Apply AcquireSlots. A slot whose history has grown since stays pending."""
        for slot, history_length in command.history_lengths:
            if history_length == len(self.routing.histories[slot]):
                self._history_lengths[slot] = history_length
                self.awaited_owners[slot] = command.awaited_owners
        items = sorted(item for item in self.awaited_owners.items() if item[1])
        self.awaited_owners = dict(items)
        self._store.set_setting("awaited_owners", encode(items))
        self._update_pending_slots()
