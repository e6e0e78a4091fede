"""The key that opens a catalog's run to all members, and the hub's calls about catalogs."""

from typing import Annotated

import msgspec

from riverbend.migrations.format5.documents import Document
from riverbend.protocol.encoding import Count, Name


class CatalogDocument(Document, frozen=True, kw_only=True):
    """An author's publication of one closure of her run. The highest number replaces others."""

    request_id: Name
    run_id: Name
    generation: Count
    admitted_at: Count
    # The private key of the run's partial_key, which no other run has.
    private_key: Annotated[bytes, msgspec.Meta(min_length=32, max_length=32)]
    # The run's catalog_number.
    number: Count | msgspec.UnsetType = msgspec.UNSET

    def get_rank(self) -> tuple[int, int, str, int]:
        """Return the key by which the same publication wins in any order of arrival."""
        # The runs of release 0.4 have only the hub's wall clock.
        return (
            self.number or 0,
            0 if self.number else self.admitted_at,
            self.run_id,
            self.generation,
        )
