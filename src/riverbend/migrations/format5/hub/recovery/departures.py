"""The final votes of a hospital that is removed and whose certificates are revoked.

It can never sync again, so a hub that has lost its ledger would wait for it indefinitely. The other
hospitals therefore store, as a Departure, those of its votes that an outcome can depend on.
"""

from collections.abc import Mapping

from riverbend.migrations.format5.documents import get_owner
from riverbend.migrations.format5.hub.owners import OwnerTable
from riverbend.migrations.format5.hub.votes import DecisionRecord, VoteTable
from riverbend.migrations.format5.hub_calls import Cancellation
from riverbend.migrations.format5.identity import Identity
from riverbend.migrations.format5.network_records import Departure
from riverbend.migrations.format5.store import Store


class DepartureRecovery:
    """Maintains each OwnerRecord's departure."""

    def __init__(self, store: Store, owners: OwnerTable, votes: VoteTable) -> None:
        self._store = store
        self._owners = owners
        self._votes = votes

    def record_departures(self) -> None:
        """Record each removed and revoked hospital whose ledger the hub has not lost."""
        owners = self._owners
        for name in sorted(filter(owners.is_removed_and_revoked, owners.removed_names)):
            if not (owners.has_departed(name) or owners.is_copy_lost(name)):
                owners.end_session(name)
                self._set_departure(name, self._build_departure(name))

    def _build_departure(self, owner: str) -> Departure:
        departure = Departure(self._get_number(owner) + 1)
        for request_id, dataset, vote in self._store.execute(
            "SELECT id, dataset, vote FROM decisions CROSS JOIN requests ON request = sequence"
            " WHERE owner = ? AND (vote != 'approved' OR vote IS NULL AND"
            " requests.state = 'pending') ORDER BY request",
            (owner,),
        ):
            if vote:
                departure.negative_votes.append((request_id, dataset, vote))
            else:
                departure.undecided_request_ids.append(request_id)
        return departure

    def cancel_departure(self, leader: Identity) -> None:
        """Cancel the departure of leader's hospital if leader has a new, valid certificate."""
        owner = leader.group
        departure = self._owners.records[owner].departure
        if departure and departure.is_active and not self._store.revocations.is_revoked(leader):
            self._set_departure(owner, Departure(departure.number + 1, is_active=False))

    def merge_departures(self, departures: Mapping[str, Departure]) -> None:
        """Adopt the returned departures with a higher number, if the authority has revoked them."""
        owners = self._owners
        for name in sorted(departures.keys() & owners.records.keys()):
            departure = departures[name]
            if departure.number <= self._get_number(name) or not owners.get_issue_limit(name):
                continue
            for request_id, dataset, cause in departure.negative_votes:
                if get_owner(dataset) == name:
                    veto = Cancellation(request_id, dataset, cause)
                    self._votes.add_record(DecisionRecord.from_veto(0, veto))
            self._set_departure(name, departure)

    def _get_number(self, owner: str) -> int:
        departure = self._owners.records[owner].departure
        return departure.number if departure else 0

    def _set_departure(self, owner: str, departure: Departure) -> None:
        self._owners.records[owner].departure = departure
        self._owners.unsaved_names.add(owner)
        self._owners.advance_records_version()
        self._votes.recount_votes(owner)
