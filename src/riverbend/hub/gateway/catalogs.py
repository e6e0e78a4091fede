"""The publication of a catalog's run, and the only reads of another researcher's run."""

from riverbend.hub import messages
from riverbend.hub.blobs.archive_items import decode_record
from riverbend.hub.blobs.store import BlobStore
from riverbend.hub.gateway.requests import RequestCache
from riverbend.hub.gateway.results import ResultReader, build_loss_error, select_closure
from riverbend.hub.link import ReplicaLink, decode_errors
from riverbend.hub.state.run import Run
from riverbend.node.service import LargeReply
from riverbend.protocol.catalogs import (
    STALE_CATALOG_MESSAGE,
    CatalogDocument,
    GetCatalogRun,
    ListCatalogs,
    PublishCatalog,
)
from riverbend.protocol.closures import DELIVERED
from riverbend.protocol.documents import RunDocument, get_owner
from riverbend.protocol.encoding import Signed, decode
from riverbend.system.errors import (
    ConflictError,
    InvalidRequestError,
    PermissionDeniedError,
    RiverbendError,
    UnavailableError,
)
from riverbend.transport.approvals import verify_own_document
from riverbend.transport.identity import Credentials, Identity


class CatalogApi:
    """Serves a hospital's partial only while the hub knows that the hospital approves."""

    def __init__(
        self,
        link: ReplicaLink,
        store: BlobStore,
        credentials: Credentials,
        requests: RequestCache,
        results: ResultReader,
    ) -> None:
        self._link = link
        self._store = store
        self._credentials = credentials
        self._requests = requests
        self._results = results

    async def _load_run(self, catalog: CatalogDocument, owners: set[str]) -> Run:
        """Return the closed run that catalog opens, with the partials of owners alone."""
        run_id = catalog.run_id
        (found,) = decode_errors(await self._link.call(messages.FindRuns([run_id])))
        if isinstance(found, RiverbendError):
            raise found
        if not found.entry.final:
            raise ConflictError(f"run {run_id} has no closure; its researcher must read its result")
        attempt = select_closure(run_id, found.entry, catalog.generation)
        if attempt.record is None:
            raise build_loss_error(run_id, attempt.contributors, found.awaited_owners)
        run = decode_record((await self._store.read_contents([attempt.record]))[0])
        document = decode(decode(run.signed, Signed).payload, RunDocument)
        public_key = catalog.load_key().public_key().public_bytes_raw()
        expected = (catalog.request_id, public_key, catalog.number)
        if (document.request_id, document.partial_key, document.catalog_number) != expected:
            raise InvalidRequestError(
                f"the catalog has another request, key or number than run {run_id}"
            )
        if missing_owners := sorted(owners.intersection(run.list_missing_owners())):
            raise build_loss_error(run_id, missing_owners, found.awaited_owners)
        pairs = zip(run.owners, run.partials, strict=True)
        return run.replace_partials(item if owner in owners else None for owner, item in pairs)

    async def publish_catalog(self, caller: Identity, call: PublishCatalog) -> None:
        """Answer PublishCatalog."""
        verify_own_document(self._credentials, caller, "catalog", call.catalog)
        catalog = decode(call.catalog.payload, CatalogDocument)
        await self._link.check_caller(caller)
        request = (await self._requests.load_request(caller, catalog.request_id)).limits.request
        if not request.draft.catalog or request.author != caller.name:
            raise PermissionDeniedError(
                f"{caller.name} is not the author of a catalog {catalog.request_id[:12]}"
            )
        run = await self._load_run(catalog, set())
        if run.admitted_at != catalog.admitted_at or DELIVERED not in run.answers:
            raise InvalidRequestError(f"run {run.id} has no partial, or another admitted_at")
        await self._link.call(call, caller)

    async def get_run(self, caller: Identity, call: GetCatalogRun) -> LargeReply:
        """Answer GetCatalogRun."""
        (row,) = await self._link.call(ListCatalogs(call.request_id), caller)
        catalog = decode(row.catalog.payload, CatalogDocument)
        is_approved = all(row.consents.get(name) == "approved" for name in call.datasets)
        if (catalog.run_id, catalog.generation) != (
            call.run_id,
            call.generation,
        ) or not is_approved:
            raise ConflictError(STALE_CATALOG_MESSAGE)
        if call.datasets and not row.is_durable:
            raise UnavailableError(
                f"too few hospitals have stored the key of catalog {call.request_id[:12]}: it "
                "needs more than half of them, or all that its request names"
            )
        run = await self._load_run(catalog, set(map(get_owner, call.datasets)))
        return self._results.prepare_status(run, False, [])
