"""The key that opens a catalog's run to all members, and the hub's calls about catalogs."""

from typing import Annotated

import msgspec
from cryptography.hazmat.primitives.asymmetric.x25519 import X25519PrivateKey

from riverbend.protocol.calls import Call
from riverbend.protocol.documents import Document
from riverbend.protocol.encoding import Count, Name, Signed
from riverbend.protocol.hub_calls import RunStatus

# Each hospital stores the publications of all catalogs in one command, at about 800 bytes each.
MAX_CATALOG_COUNT = 10_000
STALE_CATALOG_MESSAGE = "the catalog has changed since it was listed"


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

    def load_key(self) -> X25519PrivateKey:
        """Return the key that opens the run's partials."""
        return X25519PrivateKey.from_private_bytes(self.private_key)


class CatalogRow(msgspec.Struct, frozen=True, array_like=True):
    """A request with catalog = true, and its signed CatalogDocument."""

    title: str
    author: str
    catalog: Signed
    # By dataset: its DecisionState, "removed", or RESTORED_REASON if its partial is lost.
    # The hub serves only those that are "approved".
    consents: dict[str, str]
    # False if a restore could bring an earlier publication back, and a lost history may have served
    # this one. The hub then serves no partial.
    is_durable: bool = True


class PublishCatalog(Call[None], frozen=True):
    """Store the caller's signed CatalogDocument. The reply waits until it is durable."""

    catalog: Signed


class ListCatalogs(Call[list[CatalogRow]], frozen=True):
    """List the published catalogs that the caller may see, newest request first.

    A list omits a catalog whose run the hub has lost. With request_id, the reply has exactly that
    catalog, or is an error. With allows_omissions too, it is empty if the hub has no publication.
    """

    request_id: Name | None = None
    # As in ListRuns.
    allows_omissions: bool = False
    # A run that the caller is waiting for. The list may be as old as that run's admission.
    run_id: Name | None = None


class GetCatalogRun(Call[RunStatus], frozen=True):
    """Read the run of a CatalogRow, with the partials of datasets.

    If the row has changed so that it no longer allows this, the error has STALE_CATALOG_MESSAGE.
    """

    request_id: Name
    run_id: Name
    generation: Count
    datasets: Annotated[list[Name], msgspec.Meta(max_length=1000)]
