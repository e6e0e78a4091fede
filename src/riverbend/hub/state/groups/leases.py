"""The leases by which several groups together admit at most max_runs runs of a request.

A lease is the count that a run group may reach, so repeating a message adds nothing. The governance
group's own count includes what the run groups have reported, and it reserves the unused rest of
each lease. It frees that rest only after the run group has committed a recall.
"""

from msgspec.structs import astuple

from riverbend.hub.state.commands import Admission, EndLease, GrantLease, ReleaseLease
from riverbend.hub.state.groups.records import Lease, LeaseKey, LeaseNeededError, LeaseUsage
from riverbend.hub.state.requests import RequestTable, RunQuota
from riverbend.node.store import Store
from riverbend.protocol.documents import RequestDocument
from riverbend.protocol.encoding import decode
from riverbend.system.errors import UnavailableError

# Beyond the runs that wait for it, a lease has this share of the free runs, up to the maximum.
_BLOCK_DIVISOR, _MAX_BLOCK_RUN_COUNT = 32, 4096


def get_lease_key(request_id: str, quota: RunQuota, researcher: str) -> LeaseKey:
    """Return the count of quota to which a run of researcher adds."""
    return LeaseKey(request_id, "" if quota.library_run_counts is None else researcher)


class GrantedLeases:
    """The governance group's side."""

    def __init__(self, store: Store, requests: RequestTable) -> None:
        self._store = store
        self._requests = requests

    def list_unused(self, key: LeaseKey) -> list[tuple[str, int, int]]:
        """Return the (group, number, unused run count) of each lease that has such runs."""
        query = (
            "SELECT run_group, number, run_limit - run_count FROM granted_leases"
            " WHERE request_id = ? AND researcher = ? AND run_limit > run_count"
        )
        return list(self._store.execute(query, astuple(key)))

    def list_holders(self, request_id: str) -> list[str]:
        """Return the groups that may have unreported runs of a request."""
        rows = self._store.execute(
            "SELECT DISTINCT run_group FROM granted_leases"
            " WHERE request_id = ? AND run_limit > run_count",
            (request_id,),
        )
        return [group for (group,) in rows]

    def has_lease(self, request_id: str, group: str) -> bool:
        """Return whether group has ever had a lease of a request."""
        query = "SELECT 1 FROM granted_leases WHERE request_id = ? AND run_group = ?"
        return bool(self._store.fetch_value(query, request_id, group))

    def _load_lease(self, key: LeaseKey, group: str) -> tuple[int, int, int]:
        """Return the run count, the run limit and the number."""
        query = (
            "SELECT run_count, run_limit, number FROM granted_leases"
            " WHERE request_id = ? AND researcher = ? AND run_group = ?"
        )
        return self._store.execute(query, (*astuple(key), group)).fetchone() or (0, 0, 0)

    def _save_lease(self, key: LeaseKey, group: str, *columns: int) -> None:
        query = "INSERT OR REPLACE INTO granted_leases VALUES (?, ?, ?, ?, ?, ?)"
        self._store.execute(query, (*astuple(key), group, *columns))

    def count_free_runs(self, key: LeaseKey, quota: RunQuota, group: str) -> int:
        """Return the runs that are neither counted nor leased to a group other than group."""
        leased_count = sum(count for name, _, count in self.list_unused(key) if name != group)
        return quota.max_runs - quota.get_run_count(key.researcher) - leased_count

    def check_admission(self, admission: Admission, quota: RunQuota) -> None:
        """Raise LeaseNeededError if all remaining runs are leased."""
        key = get_lease_key(admission.request_id, quota, admission.researcher)
        is_exhausted = quota.get_run_count(key.researcher) >= quota.max_runs
        if not is_exhausted and self.count_free_runs(key, quota, "") <= 0:
            raise LeaseNeededError("the remaining runs are leased")

    def record_usage(self, group: str, usage: LeaseUsage) -> None:
        """Raise the count and the limit of a lease to those of usage."""
        key = usage.key
        previous_count, run_limit, number = self._load_lease(key, group)
        run_count = max(previous_count, usage.run_count)
        self._save_lease(key, group, run_count, max(run_limit, usage.run_limit, run_count), number)
        if self._requests.find_state(key.request_id):
            self._add_runs(key, run_count - previous_count)

    def count_reported_runs(self, request_id: str) -> None:
        """Count the runs that groups reported before their lost request was added again."""
        query = "SELECT researcher, run_count FROM granted_leases WHERE request_id = ?"
        for researcher, run_count in self._store.execute(query, (request_id,)).fetchall():
            self._add_runs(LeaseKey(request_id, researcher), run_count)

    def _add_runs(self, key: LeaseKey, run_count: int) -> None:
        quota = self._requests.load_quota(key.request_id)
        quota.add_run(key.researcher, run_count)
        self._requests.save_quota(quota)

    def grant_lease(self, command: GrantLease, generation: int) -> Lease:
        """Apply GrantLease. The lease adds no run if none is free."""
        group, usage = command.group, command.usage
        # This raises NotFoundError before any change.
        self._requests.load_quota(usage.key.request_id)
        self.record_usage(group, LeaseUsage(key := usage.key, usage.run_count, usage.run_count))
        quota = self._requests.load_quota(key.request_id)
        run_count, reserved_limit, number = self._load_lease(key, group)
        free_count = self.count_free_runs(key, quota, group) if quota.state == "integrated" else 0
        block_count = min(max(free_count, 0) // _BLOCK_DIVISOR, _MAX_BLOCK_RUN_COUNT)
        run_limit = max(run_count + min(command.needed_count + block_count, free_count), 0)
        self._save_lease(key, group, run_count, max(reserved_limit, run_limit), number + 1)
        other_count = quota.get_run_count(key.researcher) - run_count
        revoked_owners = sorted(quota.revoked_owners)
        fields = (key, generation, number + 1, run_limit, other_count, quota.state, revoked_owners)
        return Lease(*fields, reported_run_count=run_count)

    def release_lease(self, command: ReleaseLease) -> None:
        """Apply ReleaseLease. A later lease may be in use, and is then left as it is."""
        self.record_usage(command.group, command.usage)
        run_count, _, number = self._load_lease(command.usage.key, command.group)
        if number == command.number:
            self._save_lease(command.usage.key, command.group, run_count, run_count, number)


class HeldLeases:
    """A run group's side. Its RequestTable counts only its own runs."""

    def __init__(self, store: Store, requests: RequestTable) -> None:
        self._store = store
        self._requests = requests

    def get_generation(self) -> int:
        """Return the generation of the governance group whose leases and recalls apply."""
        return self._store.get_setting("governance_generation")

    def set_generation(self, generation: int) -> None:
        """Report every lease again to a new generation, which may have lost it."""
        if generation != self.get_generation():
            self._store.set_setting("governance_generation", generation)
            self._store.execute("UPDATE held_leases SET number = 0, is_reported = 0")

    def discard_leases(self) -> None:
        """End every lease, since this group may have lost its recall."""
        self._store.execute("UPDATE held_leases SET run_limit = 0 WHERE run_limit")

    def _load_lease(self, key: LeaseKey) -> tuple[int, int, int]:
        """Return the run limit, the other groups' run count and the number."""
        query = (
            "SELECT run_limit, other_run_count, number FROM held_leases"
            " WHERE request_id = ? AND researcher = ?"
        )
        return self._store.execute(query, astuple(key)).fetchone() or (0, 0, 0)

    def _save_lease(self, key: LeaseKey, *columns: int) -> None:
        query = "INSERT OR REPLACE INTO held_leases VALUES (?, ?, ?, ?, ?, 0)"
        self._store.execute(query, (*astuple(key), *columns))

    def _check_generation(self, generation: int) -> None:
        if generation != self.get_generation():
            raise UnavailableError("the governance group has restarted since the lease")

    def get_usage(self, request_id: str, researcher: str) -> LeaseUsage:
        """Return the usage of the lease that covers researcher's runs of a request."""
        key, run_count = LeaseKey(request_id, researcher), 0
        if self._requests.find_state(request_id):
            quota = self._requests.load_quota(request_id)
            key = get_lease_key(request_id, quota, researcher)
            run_count = quota.get_run_count(researcher)
        return LeaseUsage(key, run_count, self._load_lease(key)[0])

    def check_request(self, admission: Admission) -> None:
        """Raise LeaseNeededError unless this group has the request, and its state is current."""
        state = self._requests.find_state(admission.request_id)
        if not state or (state == "pending" and not admission.is_lease_renewed):
            raise LeaseNeededError("the state of the request is not known")

    def check_admission(self, admission: Admission, quota: RunQuota) -> None:
        """Raise ConflictError past max_runs, and LeaseNeededError past the lease."""
        key = get_lease_key(admission.request_id, quota, admission.researcher)
        run_limit, other_count, _ = self._load_lease(key)
        quota.check_run_count(admission.researcher, other_count)
        if quota.get_run_count(key.researcher) >= run_limit:
            raise LeaseNeededError("the lease is used up")

    def mark_unreported(self, request_id: str, quota: RunQuota, researcher: str) -> None:
        """Note that quota has counted a run of researcher."""
        self._store.execute(
            "INSERT INTO held_leases VALUES (?, ?, 0, 0, 0, 0)"
            " ON CONFLICT DO UPDATE SET is_reported = 0 WHERE is_reported",
            astuple(get_lease_key(request_id, quota, researcher)),
        )

    def list_unreported(self, limit: int) -> list[LeaseUsage]:
        """Return up to limit usages that the governance group may lack."""
        query = "SELECT request_id, researcher FROM held_leases WHERE NOT is_reported LIMIT ?"
        return [self.get_usage(*key) for key in self._store.execute(query, (limit,)).fetchall()]

    def mark_reported(self, usages: list[LeaseUsage]) -> None:
        """Note that the governance group has committed usages."""
        self._store.execute_many(
            "UPDATE held_leases SET is_reported = 1 WHERE request_id = ? AND researcher = ?",
            [astuple(item.key) for item in usages if item == self.get_usage(*astuple(item.key))],
        )

    def store_lease(self, lease: Lease) -> None:
        """Store the request of lease, and its limit unless that has been recalled."""
        self._check_generation(lease.generation)
        request_id = lease.key.request_id
        if lease.request and not self._requests.find_state(request_id):
            document = decode(lease.request.payload, RequestDocument)
            self._requests.add_request(lease.request, document, 0)
        self._requests.copy_outcome(request_id, lease.state, lease.revoked_owners)
        run_limit, _, number = self._load_lease(lease.key)
        if lease.number > number:
            run_limit = max(run_limit, lease.run_limit)
            self._save_lease(lease.key, run_limit, lease.other_run_count, lease.number)

    def end_lease(self, command: EndLease) -> LeaseUsage:
        """Apply EndLease."""
        self._check_generation(command.generation)
        _, other_count, number = self._load_lease(command.key)
        if command.number >= number:
            self._save_lease(command.key, 0, other_count, command.number)
        return self.get_usage(*astuple(command.key))
