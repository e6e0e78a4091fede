"""The key that opens a catalog's run to all members, and the hub's calls about catalogs."""

from typing import Annotated

import msgspec

from riverbend.migrations.format4.documents import Document
from riverbend.protocol.encoding import Count, Name


class CatalogDocument(Document, frozen=True, kw_only=True):
    """An author's publication of one closure of her run. The latest admission replaces others."""

    request_id: Name
    run_id: Name
    generation: Count
    admitted_at: Count
    # The private key of the run's partial_key, which no other run has.
    private_key: Annotated[bytes, msgspec.Meta(min_length=32, max_length=32)]

    def get_rank(self) -> tuple[int, str, int]:
        """Return the key by which the same publication wins in any order of arrival."""
        return self.admitted_at, self.run_id, self.generation
