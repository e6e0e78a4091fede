"""Each dataset's exclusion list: the union of what the ledger's publications have added to it."""

from dataclasses import dataclass

from riverbend.model.exclusion_lists import DEFAULT_EXCLUSION_CAPACITY, FINGERPRINT_BYTES
from riverbend.owner.state.ledger import Ledger
from riverbend.owner.state.publications import Publication, decrypt_publication
from riverbend.protocol.ledger import PublicationEntry


@dataclass
class PatientExclusions:
    """No record removes a patient from a list."""

    _ledger: Ledger

    def apply_publication(
        self, position: int, entry: PublicationEntry, publication: Publication | None
    ) -> None:
        """Apply the entry at position. publication is None if its noise secret is lost."""
        if len(entry.ciphertext) < DEFAULT_EXCLUSION_CAPACITY * FINGERPRINT_BYTES:
            return
        values, dataset = self._ledger.values, entry.dataset
        values[f"exclusions_published_at/{dataset}"] = position
        if publication is None or publication.leaves_list_incomplete:
            values[f"exclusions_lost_at/{dataset}"] = position
        if publication and publication.added_exclusions:
            count = values.get(f"exclusion_count/{dataset}", 0)
            values[f"excluded_at/{dataset}/{count}"] = position
            values[f"exclusion_count/{dataset}"] = count + 1

    def has_list(self, dataset: str) -> bool:
        """Tell whether an operator has ever given dataset a list, even an empty one."""
        return bool(self._ledger.values.get(f"exclusions_published_at/{dataset}"))

    def may_be_incomplete(self, dataset: str) -> bool:
        """Tell whether records or their secret were lost, and the list not yet given again."""
        values = self._ledger.values
        lost_at = max(
            values.get(f"exclusions_lost_at/{dataset}", 0), values.get("loss_position", 0)
        )
        return 0 < values.get(f"exclusions_published_at/{dataset}", 0) <= lost_at

    def list_additions(self, dataset: str, noise_secret: bytes) -> list[bytes]:
        """Return the exclusion lists whose union is that of dataset."""
        values, additions = self._ledger.values, []
        for index in range(values.get(f"exclusion_count/{dataset}", 0)):
            entry = self._ledger.read_record(values[f"excluded_at/{dataset}/{index}"]).get_content()
            assert isinstance(entry, PublicationEntry)
            publication = decrypt_publication(entry, noise_secret)
            assert publication
            additions.append(publication.added_exclusions)
        return additions
