"""Each dataset's list of excluded patients. It stays out of the ledger, which the hub copies."""

from dataclasses import dataclass

from riverbend.node.store import Store
from riverbend.owner.state import commands
from riverbend.owner.state.ledger import Ledger
from riverbend.protocol.exclusion_calls import (
    MAX_EXCLUDED_PATIENT_COUNT,
    TOKEN_BYTES,
    AddExclusionPart,
    ConfirmExclusions,
    ExclusionIndex,
    compute_list_version,
    compute_part_id,
    describe_incomplete_list,
)
from riverbend.protocol.ledger import ExclusionListEntry
from riverbend.system.errors import ConflictError, InvalidRequestError

# In Ledger.values, with a dataset's name: the position of its last ExclusionListEntry.
EXCLUSION_KEY_PREFIX = "exclusion_list/"


@dataclass
class Exclusions:
    """No command removes a patient from a list."""

    _store: Store
    _ledger: Ledger

    def apply_command(self, command: commands.ChangeExclusions) -> int:
        """Apply either call, and return the ledger's position. A repetition adds no patient."""
        if isinstance(command.call, AddExclusionPart):
            self._add_part(command.call)
        else:
            self._confirm_list(command.call)
        return self._ledger.position

    def apply_entry(self, entry: ExclusionListEntry, position: int) -> None:
        """Note that a dataset has a list, even if a restore has lost it."""
        self._ledger.values[EXCLUSION_KEY_PREFIX + entry.dataset] = position

    def _add_part(self, call: AddExclusionPart) -> None:
        index, part_id = self.find_index(call.dataset), compute_part_id(call.tokens)
        if index and index.key not in (None, call.key):
            raise ConflictError("another command has just created the list; repeat this one")
        if len(call.tokens) % TOKEN_BYTES:
            raise InvalidRequestError(f"the length of tokens is no multiple of {TOKEN_BYTES}")
        if index and part_id in index.part_ids:
            return
        query = "SELECT sum(length(tokens)) FROM exclusion_parts WHERE dataset = ?"
        byte_count = (self._store.fetch_value(query, call.dataset) or 0) + len(call.tokens)
        if byte_count > MAX_EXCLUDED_PATIENT_COUNT * TOKEN_BYTES:
            raise InvalidRequestError(f"a list has at most {MAX_EXCLUDED_PATIENT_COUNT:,} patients")
        row = (call.dataset, call.key, bool(index))
        self._store.execute("INSERT OR IGNORE INTO exclusion_lists VALUES (?, ?, ?)", row)
        if call.tokens:
            part = (call.dataset, part_id, call.tokens)
            self._store.execute("INSERT INTO exclusion_parts VALUES (?, ?, ?)", part)

    def _confirm_list(self, call: ConfirmExclusions) -> None:
        index = self.find_index(call.dataset)
        if not (index and index.key) or not set(call.part_ids).issubset(index.part_ids):
            raise ConflictError("the hospital was restored during this command; repeat it")
        if call.is_complete:
            query = "UPDATE exclusion_lists SET may_be_incomplete = FALSE WHERE dataset = ?"
            self._store.execute(query, (call.dataset,))
        self._ledger.append_entry(ExclusionListEntry(call.dataset))

    def find_conflict(self, command: commands.PublishDataset) -> str | None:
        """Return why the snapshot of command may have rows of excluded patients, if it may."""
        dataset = command.publication.dataset
        if not (index := self.find_index(dataset)):
            return None
        if index.may_be_incomplete:
            return describe_incomplete_list(dataset)
        if command.exclusion_version == compute_list_version(index.part_ids):
            return None
        return (
            f"this snapshot was not written with the current list of excluded patients of {dataset}"
            "; import again (in Python, pass get_exclusion_list(dataset) to import_files)"
        )

    def distrust_lists(self) -> None:
        """Note that the log has lost committed entries."""
        self._store.execute("UPDATE exclusion_lists SET may_be_incomplete = TRUE")

    def list_datasets(self) -> list[str]:
        """Return the datasets that have a list."""
        names = {name for (name,) in self._store.execute("SELECT dataset FROM exclusion_lists")}
        keys = (key for key in self._ledger.values if key.startswith(EXCLUSION_KEY_PREFIX))
        return sorted(names.union(key.removeprefix(EXCLUSION_KEY_PREFIX) for key in keys))

    def find_index(self, dataset: str) -> ExclusionIndex | None:
        """Return the index of a dataset's list, if it has one."""
        query = "SELECT key, may_be_incomplete FROM exclusion_lists WHERE dataset = ?"
        for key, may_be_incomplete in self._store.execute(query, (dataset,)).fetchall():
            query = "SELECT id FROM exclusion_parts WHERE dataset = ? ORDER BY id"
            part_ids = [part_id for (part_id,) in self._store.execute(query, (dataset,))]
            return ExclusionIndex(key, part_ids, bool(may_be_incomplete))
        is_lost = EXCLUSION_KEY_PREFIX + dataset in self._ledger.values
        return ExclusionIndex(None, [], may_be_incomplete=True) if is_lost else None

    def find_part(self, dataset: str, part_id: str) -> bytes | None:
        """Return the tokens of a part."""
        query = "SELECT tokens FROM exclusion_parts WHERE dataset = ? AND id = ?"
        tokens: bytes | None = self._store.fetch_value(query, dataset, part_id)
        return tokens
