"""The end of a recovery: the changes that no receipt carries are made again, or undone."""

from collections.abc import Callable, Container
from dataclasses import dataclass

from msgspec.structs import replace

from riverbend.migrations.format3 import ledger as entries
from riverbend.migrations.format3.documents import list_columns
from riverbend.migrations.format3.owner.budgets import Budgets
from riverbend.migrations.format3.owner.changes import Changes, get_subject
from riverbend.migrations.format3.owner.governance import Governance
from riverbend.migrations.format3.owner.ledger import Ledger
from riverbend.migrations.format3.owner.publications import WITHDRAWN_ID, WITHDRAWN_SCHEMA_ID
from riverbend.migrations.format3.owner_calls import STALE_CHANGE_MESSAGE
from riverbend.system.errors import RiverbendError

# The record and the nonce of each change, in ledger order.
ChangeList = list[tuple[entries.LedgerRecord, bytes]]


def is_restriction(policy: entries.Policy, name: str, value: object) -> bool:
    """Tell whether setting a field of policy to value raises no limit, now or later."""
    limit = policy.get_field(name)
    if value is None and name.startswith(entries.NAMED_CAP_PREFIX):
        value = policy.researcher_cap
    if limit is None and (name == "escrow_allowance" or name.startswith(entries.NAMED_CAP_PREFIX)):
        # A positive value would override a later, lower budget or researcher_cap.
        limit = 0
    return isinstance(value, int) and (not isinstance(limit, int) or value <= limit)


@dataclass
class ChangeRepeater:
    """A change is made again as a whole and with all of its checks, or else it is refused."""

    _ledger: Ledger
    _governance: Governance
    _budgets: Budgets
    _changes: Changes
    # Whether a recovered record of a subject follows a position.
    _is_recovered_after: Callable[[str, int], bool]
    # The changes of revoked certificates, and of the data owners whose listings those changed.
    # They stand only as far as they restrict.
    _revoked_positions: Container[int]

    def repeat_changes(self, valid_changes: ChangeList, stale_changes: ChangeList) -> None:
        """Put valid_changes on top of the recovered records, and refuse stale_changes."""
        if self._ledger.is_upgraded:
            records = [record for record, _ in valid_changes + stale_changes]
            first_positions: dict[str, int] = {}
            for record in sorted(records, key=lambda record: record.position):
                if isinstance(record.entry, entries.PolicyEntry):
                    first_positions.setdefault(record.entry.dataset, record.position)
            for dataset, position in first_positions.items():
                self._reinstate_policies(dataset, position)
        for record, nonce in reversed(stale_changes):
            if not self._ledger.is_upgraded:
                self._undo_fields(record)
            self._changes.save_outcome(nonce, 0, STALE_CHANGE_MESSAGE)
        for record, nonce in valid_changes:
            position = self._repeat_change(record)
            self._changes.save_outcome(nonce, position, None if position else STALE_CHANGE_MESSAGE)

    def withdraw_grants(self, records: list[entries.LedgerRecord]) -> dict[str, int]:
        """Undo the listings and imports of revoked certificates.

        Return the position of the last one of each subject.
        A certificate may have been valid when it replaced a key or rows, so those do not return.
        """
        subjects = {}
        for record in records:
            entry = record.entry
            if record.position in self._revoked_positions and isinstance(
                entry, entries.DataOwnerEntry | entries.PublicationEntry
            ):
                self._ledger.exclude_from_receipts(record.position)
                subjects[get_subject(entry)] = record.position
                if isinstance(entry, entries.DataOwnerEntry):
                    self._governance.set_data_owner(
                        replace(entry, operator="recovery", public_key=b"")
                    )
                else:
                    self._withdraw_import(entry, record.position)
        return subjects

    def _withdraw_import(self, entry: entries.PublicationEntry, position: int) -> None:
        """The earlier schema returns only if that publishes no column which entry withheld."""
        earlier = self._governance.find_import(entry.dataset, position)
        entry = replace(entry, publication_id=WITHDRAWN_SCHEMA_ID)
        if (
            earlier
            and getattr(earlier, "publication_id", "") != WITHDRAWN_SCHEMA_ID
            and list_columns(earlier.schema) <= list_columns(entry.schema)
        ):
            entry = replace(entry, publication_id=WITHDRAWN_ID, schema=earlier.schema)
        self._governance.recover_publication(replace(entry, operator="recovery", ciphertext=b""))

    def limit_first_budgets(self, records: list[entries.LedgerRecord]) -> None:
        """Reset the policy of a new dataset that a revoked certificate gave over DEFAULT_BUDGET.

        Call this before repeat_changes, which applies the later changes to the default policy.
        """
        imports = {
            (record.entry.dataset, record.recorded_at)
            for record in records
            if record.position in self._revoked_positions
            and isinstance(record.entry, entries.PublicationEntry)
        }
        for record in records:
            entry = record.entry
            if (
                isinstance(entry, entries.PolicyEntry)
                and (entry.dataset, record.recorded_at) in imports
                and not entry.changed_fields
                and entry.policy.budget > entries.DEFAULT_BUDGET
            ):
                entry = entries.PolicyEntry(
                    "recovery", entry.dataset, self._budgets.year, entries.Policy(), ("budget",)
                )
                with self._ledger.append_as_recovered(self._ledger.recorded_at):
                    self._budgets.record_policy(entry)

    def _reinstate_policies(self, dataset: str, position: int) -> None:
        """Give each year the policy that it would have without the changes from position on."""
        earlier = self._ledger.find_earlier_policy(dataset, position)
        assert earlier is not None
        policies = {earlier.year: earlier.policy}
        for record in self._ledger.list_records((entries.PolicyEntry,), position):
            entry = record.entry
            assert isinstance(entry, entries.PolicyEntry)
            if entry.dataset == dataset and self._ledger.is_reported(record.position):
                policies[entry.year] = entry.policy
        policy = earlier.policy
        for name, year in sorted(self._budgets.statuses):
            if name == dataset and year >= min(policies):
                policy = policies.get(year) or policy.clear_move()
                if policy != self._budgets.statuses[name, year].policy:
                    entry = entries.PolicyEntry("recovery", name, year, policy)
                    with self._ledger.append_as_recovered(self._ledger.recorded_at):
                        self._ledger.exclude_from_receipts(self._budgets.record_policy(entry))

    def _undo_fields(self, record: entries.LedgerRecord) -> None:
        """Undo a change as releases 0.1 and 0.2 did, unless a recovered policy has replaced it."""
        entry = record.entry
        if isinstance(entry, entries.PolicyEntry) and not self._is_recovered_after(
            get_subject(entry), record.position
        ):
            earlier = self._ledger.find_earlier_policy(entry.dataset, record.position)
            assert earlier is not None
            entry = replace(entry, author="recovery", policy=earlier.policy)
            self._ledger.exclude_from_receipts(self._repeat_change(replace(record, entry=entry)))

    def _repeat_change(self, record: entries.LedgerRecord) -> int:
        """Return the position of the repetition, or 0 if the change cannot apply."""
        with self._ledger.append_as_recovered(record.recorded_at):
            match entry := record.entry:
                case entries.DataOwnerEntry():
                    self._governance.set_data_owner(entry)
                case entries.PublicationEntry():
                    published = self._ledger.read_entry(record.position - 1)
                    if isinstance(published, entries.SaltedDatasetEntry):
                        self._governance.publish_dataset(published, budget=0)
                    else:
                        self._governance.recover_publication(entry)
                case entries.PolicyEntry() if not self._ledger.is_upgraded:
                    return self._budgets.repeat_change(entry)
                case entries.PolicyEntry():
                    changes = {name: entry.policy.get_field(name) for name in entry.changed_fields}
                    if record.position in self._revoked_positions:
                        policy = self._budgets.get_budget(entry.dataset).policy
                        changes = {
                            name: value
                            for name, value in changes.items()
                            if is_restriction(policy, name, value)
                        }
                        if not changes:
                            return 0
                    try:
                        self._budgets.change_policy(entry.author, entry.dataset, changes, True)
                    except RiverbendError:
                        return 0
        return self._ledger.position
