"""The calls with which an operator changes a dataset's rows."""

import asyncio
import datetime
import os
from collections.abc import Callable, Iterable, Mapping, Sequence
from pathlib import Path

import msgspec

from riverbend.client.base import BaseClient
from riverbend.client.changes import make_change
from riverbend.client.data_versions import check_data_date, check_increment_date, parse_data_through
from riverbend.client.researcher import Epsilon
from riverbend.client.row_loss import check_row_loss
from riverbend.model.epsilon import parse_epsilon
from riverbend.model.exclusion_lists import DEFAULT_EXCLUSION_CAPACITY, split_exclusion_list
from riverbend.model.request_file import check_dataset_name
from riverbend.protocol import calls, owner_calls
from riverbend.protocol.calls import Call, Reply
from riverbend.protocol.snapshot_calls import (
    COMPLETE_LIST_REMEDY,
    CopySnapshot,
    ExclusionList,
    GetExclusionList,
    GetPublication,
    GetRowCounts,
    MergedSnapshot,
    MergeSnapshot,
    Publication,
)
from riverbend.storage.format import MANIFEST_NAME
from riverbend.system.errors import (
    ConflictError,
    InvalidRequestError,
    NotFoundError,
    UnavailableError,
)
from riverbend.system.text import format_count
from riverbend.transport.endpoint import Endpoint

_LONG_CALL_TIMEOUT_SECONDS = 4 * 3600.0
_STATUS_INTERVAL_SECONDS = 5.0


async def _make_long_call(endpoint: Endpoint, call: Call[Reply]) -> Reply:
    """call may take minutes, so status calls tell a busy replica from a paused one."""
    reply = asyncio.ensure_future(endpoint.call(call, _LONG_CALL_TIMEOUT_SECONDS))
    try:
        while not (await asyncio.wait([reply], timeout=_STATUS_INTERVAL_SECONDS))[0]:
            await endpoint.call(calls.GetNodeStatus(), _STATUS_INTERVAL_SECONDS)
        return reply.result()
    finally:
        reply.cancel()


class DatasetLoadClient(BaseClient):
    """Only the publication, which is the last step of each load, changes what runs read."""

    async def upload_snapshot(
        self,
        snapshot_directory: str | os.PathLike[str],
        on_progress: Callable[[int, int], None] | None = None,
    ) -> str:
        """Copy a snapshot to every reachable replica that lacks it, and return its id.

        on_progress receives the bytes sent so far and in all.
        """
        self._require_role("upload snapshots", "operator")
        directory = Path(snapshot_directory).resolve()
        endpoints = self._get_hospital().endpoints
        total_bytes = sum(path.stat().st_size for path in directory.iterdir()) * len(endpoints)
        sent_bytes, installation = 0, owner_calls.InstallSnapshot(directory.name)

        def add_sent_bytes(byte_count: int) -> None:
            nonlocal sent_bytes
            sent_bytes += byte_count
            if on_progress:
                on_progress(sent_bytes, total_bytes)

        async def upload_copy(endpoint: Endpoint) -> bool:
            if await _make_long_call(endpoint, installation):
                return True
            await self._stage_files(endpoint, directory, directory.name, add_sent_bytes)
            return await _make_long_call(endpoint, installation)

        outcomes = await asyncio.gather(*map(upload_copy, endpoints), return_exceptions=True)
        errors = [outcome for outcome in outcomes if isinstance(outcome, BaseException)]
        if outcomes.count(True) <= len(endpoints) // 2:
            raise errors[0] if errors else InvalidRequestError(f"snapshot {directory} is damaged")
        return directory.name

    async def _stage_files(
        self,
        endpoint: Endpoint,
        directory: Path,
        staging_id: str,
        on_bytes: Callable[[int], None] = lambda _: None,
    ) -> None:
        for path in sorted(directory.iterdir(), key=lambda path: path.name == MANIFEST_NAME):
            with path.open("rb") as file:
                while chunk := file.read(owner_calls.SNAPSHOT_CHUNK_BYTES):
                    offset = file.tell() - len(chunk)
                    call = owner_calls.WriteSnapshotChunk(staging_id, path.name, offset, chunk)
                    await endpoint.call(call, self._timeout_seconds)
                    on_bytes(len(chunk))

    async def get_threshold_secret(self, dataset: str) -> bytes:
        """Return the threshold_secret for import_files. Never show it to a researcher."""
        return await self.call_hospital(owner_calls.GetThresholdSecret(dataset))

    async def get_exclusion_list(
        self,
        dataset: str,
        identifiers: Iterable[str | int] | None = None,
        capacity: int = DEFAULT_EXCLUSION_CAPACITY,
        *,
        is_complete: bool = False,
    ) -> ExclusionList:
        """Return the exclusion_list for import_files, with identifiers added to this copy.

        The hospital adds them when publish_dataset gets the list. At most capacity may be new.
        is_complete states that identifiers has every excluded patient, as a recovery can require.
        """
        exclusion_list = await self.call_hospital(GetExclusionList(dataset))
        if identifiers is None or not is_complete:
            exclusion_list.check_complete(dataset)
        if identifiers is None:
            return exclusion_list
        from riverbend.importing.patient_lists import parse_patient_list

        return exclusion_list.add_patients(parse_patient_list(identifiers), capacity, is_complete)

    async def check_data_through(
        self, dataset: str, data_through: datetime.date | str | None
    ) -> None:
        """Raise InvalidRequestError if an import with data_through would need allow_older."""
        if publication := await self.call_hospital(GetPublication(dataset)):
            check_data_date(dataset, publication.data_date, parse_data_through(data_through))

    async def check_row_counts(
        self, dataset: str, table_row_counts: Mapping[str, int], snapshot_id: str | None = None
    ) -> None:
        """Raise InvalidRequestError if a snapshot with table_row_counts would need allow_shrink."""
        publication = await self.call_hospital(GetPublication(dataset))
        if publication and publication.snapshot_id != snapshot_id:
            current_counts = await self.call_hospital(GetRowCounts(publication.snapshot_id))
            if current_counts is None:
                raise InvalidRequestError(
                    f"no reachable replica has the current rows of {dataset}, so this import may "
                    "shrink it; start a replica that has them, or check the export's row count and "
                    "pass --allow-shrink (in Python, allow_shrink=True)"
                )
            check_row_loss(dataset, current_counts, table_row_counts)

    async def publish_dataset(
        self,
        dataset: str,
        snapshot_id: str,
        budget: Epsilon = 10,
        *,
        allow_shrink: bool = False,
        allow_older: bool = False,
        data_through: datetime.date | str | None = None,
        exclusion_list: ExclusionList | None = None,
    ) -> None:
        """Switch a dataset to an uploaded snapshot. budget applies only if the dataset is new.

        Without allow_shrink, no table may lose more than 20% of its rows. data_through is the
        public date through which the rows are complete. Without allow_older, it must be at least
        the dataset's current date, if it has one. exclusion_list is that of import_files.
        """
        check_dataset_name(dataset)
        units = parse_epsilon(budget, "budget", allow_zero=True)
        self._require_role("publish datasets", "operator")
        addition = exclusion_list.addition if exclusion_list else None
        fields = (dataset, snapshot_id, units, parse_data_through(data_through), addition)

        async def check_replacement() -> None:
            if not allow_older:
                await self.check_data_through(dataset, data_through)
            if allow_shrink:
                return
            row_counts = await self.call_hospital(GetRowCounts(snapshot_id))
            if row_counts is None:
                raise UnavailableError(f"no reachable replica has snapshot {snapshot_id}")
            await self.check_row_counts(dataset, row_counts, snapshot_id)

        try:
            for _ in range(addition.count_publications() if addition else 1):
                await make_change(
                    self.call_hospital,
                    lambda nonce: owner_calls.PublishDataset(nonce, *fields),
                    None if allow_shrink and allow_older else check_replacement,
                )
        except ConflictError:
            # The snapshot may have the rows of a patient who was excluded since it was written.
            await self._make_temporary_copies(snapshot_id)
            raise
        if exclusion_list and addition:
            await self._check_stored_exclusions(dataset, exclusion_list.fingerprints)

    async def _check_stored_exclusions(
        self, dataset: str, expected: bytes, pending: bytes = b""
    ) -> None:
        """Raise UnavailableError unless the hospital's list and pending together have expected.

        A restore of both the hub and the hospital can undo a publication between two calls.
        """
        stored = (await self.call_hospital(GetExclusionList(dataset))).fingerprints
        if missing := split_exclusion_list(expected) - split_exclusion_list(stored + pending):
            raise UnavailableError(
                f"{self.group} lost records during this command, and the exclusion list of "
                f"{dataset} lacks {format_count(len(missing), 'patient')}; {COMPLETE_LIST_REMEDY}"
            )

    async def _make_temporary_copies(self, snapshot_id: str) -> None:
        """Have each reachable replica hold snapshot_id, and delete it unless it is published."""
        call, endpoints = CopySnapshot(snapshot_id), self._get_hospital().endpoints
        replies = (_make_long_call(endpoint, call) for endpoint in endpoints)
        await asyncio.gather(*replies, return_exceptions=True)

    async def upsert_rows(
        self,
        dataset: str,
        increment_directory: str | os.PathLike[str],
        *,
        data_through: datetime.date | str,
        keys: Mapping[str, Sequence[str]] | None = None,
    ) -> MergedSnapshot:
        """Add an increment that import_files has written. Its rows replace those with their keys.

        data_through becomes the dataset's date, and keys has the key columns by table.
        """
        key_names = {table: tuple(names) for table, names in (keys or {}).items()}
        directory, data_date = Path(increment_directory).resolve(), parse_data_through(data_through)
        check_increment_date(data_date)
        call = MergeSnapshot(dataset, "", increment_id=directory.name, keys=key_names)
        return await self._publish_merge(call, directory, data_date)

    async def exclude_patients(
        self,
        dataset: str,
        identifiers: Iterable[str | int],
        *,
        capacity: int = DEFAULT_EXCLUSION_CAPACITY,
        is_complete: bool = False,
    ) -> MergedSnapshot:
        """Remove the patients' rows from dataset, and from every later import. This is final.

        At most capacity of identifiers may be new. The hub learns capacity, but not their number.
        is_complete is that of get_exclusion_list.
        """
        self._require_role("exclude patients", "operator")
        exclusion_list = await self.get_exclusion_list(
            dataset, identifiers, capacity, is_complete=is_complete
        )
        expected, call = (
            exclusion_list.fingerprints,
            MergeSnapshot(dataset, "", exclusion_list.addition),
        )
        merged = await self._publish_merge(call, complete_list=expected if is_complete else b"")
        await self._check_stored_exclusions(dataset, expected)
        return merged

    async def _publish_merge(
        self,
        call: MergeSnapshot,
        increment_directory: Path | None = None,
        data_date: datetime.date | None = None,
        complete_list: bytes = b"",
    ) -> MergedSnapshot:
        """Apply call to the current snapshot, and again if another publication comes first.

        complete_list is the list that call.addition declares complete, with its stored part.
        """
        check_dataset_name(dataset := call.dataset)
        self._require_role("change datasets", "operator")
        attempts: list[tuple[Publication, MergedSnapshot]] = []
        published: MergedSnapshot | None = None

        async def merge_current_rows() -> None:
            if not (current := await self.call_hospital(GetPublication(dataset))):
                raise NotFoundError(f"{self.group} has no rows of {dataset}; import all of them")
            if data_date and current.data_date and data_date < current.data_date:
                raise InvalidRequestError(
                    f"data_through (--data-through) is {data_date}, but {dataset} has data through "
                    f"{current.data_date}, so this increment could replace newer rows; only an "
                    "import of all rows with --allow-older can set an earlier date"
                )
            if complete_list and call.addition:
                # The publication would end the hospital's refusal, even if the stored part is lost.
                await self._check_stored_exclusions(
                    dataset, complete_list, call.addition.fingerprints
                )
            if published and published.snapshot_id == current.snapshot_id:
                attempts.append((current, published))
                return
            merge = msgspec.structs.replace(call, snapshot_id=current.snapshot_id)
            attempts.append((current, await self._merge_snapshot(merge, increment_directory)))

        def build_publication(nonce: bytes) -> owner_calls.PublishDataset:
            current, merged = attempts[-1]
            fields = (data_date or current.data_date, call.addition)
            return owner_calls.PublishDataset(nonce, dataset, merged.snapshot_id, 0, *fields)

        for _ in range(call.addition.count_publications() if call.addition else 1):
            await make_change(self.call_hospital, build_publication, merge_current_rows)
            published = attempts[-1][1]
        return attempts[-1][1]

    async def _merge_snapshot(self, call: MergeSnapshot, directory: Path | None) -> MergedSnapshot:
        """Have the first replica that can do so execute call, and the others copy its result."""
        endpoints, failures = self._get_hospital().endpoints, []
        for endpoint in endpoints:
            try:
                if directory:
                    staging_id = os.urandom(32).hex()
                    call = msgspec.structs.replace(call, staging_id=staging_id)
                    await self._stage_files(endpoint, directory, staging_id)
                merged = await _make_long_call(endpoint, call)
            except UnavailableError as error:
                failures.append(str(error))
                continue
            # The publication is refused unless a majority has a copy.
            await self._make_temporary_copies(merged.snapshot_id)
            return merged
        raise UnavailableError(f"{call.dataset} is unchanged: {'; '.join(dict.fromkeys(failures))}")
