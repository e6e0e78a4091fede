"""Decisions and changes by users. None applies twice, and no change applies over a later one.

The record of a call carries its id, so every history that has its effect also knows the call.
The nonce of a change names the ledger's last record at its start.
"""

import contextlib
import hashlib
from collections.abc import Iterator
from dataclasses import dataclass

from riverbend.node.store import Store
from riverbend.owner.state import commands
from riverbend.owner.state.budgets import Budgets
from riverbend.owner.state.exclusions import Exclusions
from riverbend.owner.state.governance import Governance
from riverbend.owner.state.ledger import Ledger
from riverbend.owner.state.publications import encrypt_publication
from riverbend.privacy.pacing import get_year_start
from riverbend.protocol import ledger as entries
from riverbend.protocol.documents import DecisionDocument
from riverbend.protocol.encoding import decode, encode
from riverbend.protocol.owner_calls import build_nonce, get_nonce_position
from riverbend.system import errors
from riverbend.system.errors import ConflictError


def compute_decision_id(command: commands.Decide) -> bytes:
    """Return the change_id of a decision."""
    fields = (command.nonce, command.caller.public_key, command.decision.payload)
    return hashlib.sha256(encode(fields)).digest()


def _get_subject(change: entries.Change | commands.Change) -> str:
    """Return a name for what changes, which is equal for changes that undo each other."""
    match change:
        case commands.SetDataOwner(entry=item) | (entries.DataOwnerEntry() as item):
            return f"data_owner/{item.name}"
        case commands.PublishDataset():
            return f"snapshot/{change.publication.dataset}"
        case entries.PublicationEntry():
            return f"snapshot/{change.dataset}"
        case commands.OpenYearManually() | entries.ManualYearEntry():
            return "year"
        case entries.DecisionEntry():
            return "decision"
    return f"policy/{change.dataset}"


@dataclass
class Changes:
    """The outcome of every call, by its id."""

    _store: Store
    _ledger: Ledger
    _governance: Governance
    _budgets: Budgets
    _exclusions: Exclusions

    def apply_record(self, record: entries.LedgerRecord) -> None:
        """Apply record, if it concerns calls."""
        match entry := record.entry:
            case entries.ChangeEntry():
                row = (entry.change_id, record.position)
                self._store.execute("REPLACE INTO changes VALUES (?, ?)", row)
                self._ledger.values[f"changed_at/{_get_subject(entry.change)}"] = record.position
            case entries.LeaderEntry(follows_epoch=True):
                self._ledger.values["epoch_position"] = record.position

    def find_position(self, change_id: bytes) -> int:
        """Return the position of the record of a call, or 0 if it has none."""
        return self._store.fetch_value("SELECT position FROM changes WHERE id = ?", change_id) or 0

    def apply_decision(self, command: commands.Decide) -> int | None:
        """Apply Decide once, and return the position of the entry that expresses the decision.

        Return None for an outdated approval.
        """
        change_id = compute_decision_id(command)
        if position := self.find_position(change_id):
            return position
        entry = entries.DecisionEntry(command.caller.name, command.decision)
        with self._keep_refusal(change_id):
            if position := self._governance.check_decision(entry, command.caller.public_key):
                return position
        if self._is_outdated_approval(command):
            return None
        self.save_caller(command)
        return self._ledger.append_entry(entries.ChangeEntry(change_id, entry))

    def _is_outdated_approval(self, command: commands.Decide) -> bool:
        """Tell whether the hospital may have refused a repetition since the approval began.

        Only a listing, an import or a lost history turns a refusal into an acceptance.
        """
        decision = decode(command.decision.payload, DecisionDocument)
        if decision.kind != "approve":
            return False
        subjects = (f"data_owner/{command.caller.name}", f"snapshot/{decision.dataset}")
        position = max(map(self.get_change_position, subjects))
        return self.precedes_epoch(command.nonce) or get_nonce_position(command.nonce) < position

    def save_caller(self, command: commands.Decide) -> None:
        """Note the certificate that made a decision, which a recovery checks again."""
        row = (compute_decision_id(command), encode(command.caller))
        self._store.execute("INSERT OR IGNORE INTO attempts VALUES (?, ?, NULL)", row)

    def apply_change(self, command: commands.Change) -> int:
        """Apply a change once. Return its position, or 0 if another change has overtaken it."""
        if position := self.find_position(command.nonce):
            return position
        with self._keep_refusal(command.nonce):
            if self.precedes_epoch(command.nonce):
                raise ConflictError(
                    "most replicas were rebooted or restored during this change, and it is not "
                    "in force; review the current state before you make it again"
                )
            if self.is_overtaken(command):
                return 0
            entry = self._build_entry(command)
        position = self._ledger.append_entry(entries.ChangeEntry(command.nonce, entry))
        if isinstance(command, commands.PublishDataset) and self._exclusions.find_conflict(command):
            # The republished rows predate the list, so reuse_days must not apply to them.
            self._ledger.append_entry(entries.ExclusionListEntry(command.publication.dataset))
        return position

    def precedes_epoch(self, nonce: bytes) -> bool:
        """A lost history may have applied and shown such a change, or refused it."""
        position = min(get_nonce_position(nonce), self._ledger.position)
        has_start = nonce == build_nonce(position, self._ledger.find_record_hash(position), nonce)
        return not has_start or position < self._ledger.values.get("epoch_position", 0)

    def is_overtaken(self, command: commands.Change) -> bool:
        """A delayed change would undo a later one of its subject."""
        return get_nonce_position(command.nonce) < self.get_change_position(_get_subject(command))

    def check_refusal(self, change_id: bytes) -> None:
        """Raise the refusal that an earlier copy of a call got, if any."""
        query = "SELECT refusal FROM attempts WHERE id = ?"
        if refusal := self._store.fetch_value(query, change_id):
            error_type, _, message = refusal.partition(": ")
            raise getattr(errors, error_type)(message)

    @contextlib.contextmanager
    def _keep_refusal(self, change_id: bytes) -> Iterator[None]:
        """A refusal is final, although a delayed copy of the call might pass the checks."""
        self.check_refusal(change_id)
        try:
            yield
        except errors.RiverbendError as error:
            row = (change_id, f"{type(error).__name__}: {error}")
            self._store.execute("REPLACE INTO attempts VALUES (?, NULL, ?)", row)
            raise

    def get_change_position(self, subject: str) -> int:
        """Return the position of the last change of subject, or 0."""
        return self._ledger.values.get(f"changed_at/{subject}", 0)

    def compute_policy_version(self, dataset: str) -> str:
        """Return a text that differs after each change of a policy, also to its earlier values."""
        position = self.get_change_position(f"policy/{dataset}")
        policy = self._budgets.get_budget(dataset).policy.clear_move()
        fields = (self._ledger.find_record_hash(position), policy)
        return hashlib.sha256(encode(fields)).hexdigest()[:16]

    def _check_policy_version(self, command: commands.SetPolicy) -> None:
        """A change whose values are in force undoes nothing, so its caller can repeat it."""
        if command.expected_version in (None, self.compute_policy_version(command.dataset)):
            return
        policy = self._budgets.get_budget(command.dataset).policy
        if policy.apply_changes(command.changes) != policy:
            raise ConflictError(
                f"the policy of {command.dataset} has changed since it was read, so this change "
                "was not made; review the policy that is in force"
            )

    def _check_listing(self, command: commands.SetDataOwner) -> None:
        """A listing replaces the earlier one, so a useless one would take a data owner's power."""
        if command.member and self._store.revocations.is_revoked(command.member):
            raise ConflictError(
                f"certificate {command.member.serial_number} of {command.member.name} was revoked; "
                "add her current one"
            )
        names = self._governance.list_dataset_names()
        # Data owners may be listed before the hospital's first import.
        if unknown_names := sorted(set(command.entry.datasets) - set(names)) if names else []:
            raise errors.NotFoundError(
                f"this hospital has no dataset {unknown_names[0]!r}, only {', '.join(names)}; "
                "import a dataset before you list its data owners"
            )

    def _check_exclusions(self, command: commands.PublishDataset) -> None:
        """Only the current snapshot may be published without the current exclusion list."""
        current = self._governance.datasets.get(command.publication.dataset)
        is_current = current and current.snapshot_id == command.publication.snapshot_id
        if not is_current and (conflict := self._exclusions.find_conflict(command)):
            raise ConflictError(conflict)

    def _build_entry(self, command: commands.Change) -> entries.Change:
        governance, budgets, caller = self._governance, self._budgets, command.caller
        match command:
            case commands.SetDataOwner():
                self._check_listing(command)
                return command.entry
            case commands.PublishDataset():
                self._check_exclusions(command)
                governance.add_first_policy(command.publication, command.budget)
                return encrypt_publication(command.publication, governance.read_noise_secret())
            case commands.SetPolicy():
                governance.check_grantor(caller.name, caller.public_key, command.dataset)
                self._check_policy_version(command)
                return budgets.build_policy_entry(caller.name, command.dataset, command.changes)
            case commands.ConfirmBudget():
                governance.check_grantor(caller.name, caller.public_key, command.dataset)
                return budgets.build_confirmation(caller.name, command.dataset, command.remaining)
        # A year renews the budget of every dataset.
        for dataset in [None, *governance.list_dataset_names()]:
            governance.check_grantor(caller.name, caller.public_key, dataset)
        if (
            not get_year_start(command.year)
            <= command.recorded_at
            < get_year_start(command.year + 1)
        ):
            raise ConflictError(f"the hospital's clock is not in {command.year}")
        if command.year <= budgets.year:
            raise ConflictError(f"the budget year {budgets.year} is open already")
        return entries.ManualYearEntry(command.year, caller.name)
