"""The calls of operators and of the consortium's admin."""

import asyncio
import collections
import contextlib
import datetime
import itertools
import os
from collections.abc import Callable, Mapping, Sequence
from pathlib import Path

import msgspec
from cryptography.hazmat.primitives.serialization import Encoding

from riverbend.client.changes import CONCURRENT_CHANGES_MESSAGE, MAX_ATTEMPT_COUNT, make_change
from riverbend.client.data_dates import check_data_date, parse_data_through
from riverbend.client.exclusions import ExclusionClient
from riverbend.client.group_status import describe_group
from riverbend.client.membership import change_membership
from riverbend.client.researcher import Epsilon
from riverbend.client.row_loss import check_row_loss
from riverbend.model.epsilon import parse_epsilon
from riverbend.model.request_file import check_dataset_name, parse_dataset_names
from riverbend.protocol import calls, hub_calls, owner_calls
from riverbend.protocol.calls import Call, Reply
from riverbend.protocol.snapshot_calls import (
    DiscardSnapshot,
    GetPublication,
    GetRowCounts,
    ListSnapshots,
    SnapshotCopy,
)
from riverbend.storage.format import MANIFEST_NAME
from riverbend.system.configuration import HUB_GROUP, Member
from riverbend.system.errors import (
    ConflictError,
    InvalidRequestError,
    NotFoundError,
    UnavailableError,
)
from riverbend.system.files import read_file
from riverbend.transport.endpoint import Endpoint
from riverbend.transport.identity import load_certificate

_INSTALL_TIMEOUT_SECONDS = 1800.0
_INSTALL_POLL_SECONDS = 5.0
_CHECK_TIMEOUT_SECONDS = 5.0
# Once a majority has a snapshot, the others get as long again, and at least this long.
_MIN_STRAGGLER_SECONDS = 10.0


def _get_known_index(statuses: list[calls.NodeStatus]) -> int:
    if not statuses:
        raise UnavailableError("no replica of the group answers; see `riverbend group status`")
    return max(status.replica.commit_index for status in statuses)


async def _wait_for_majority(uploads: list["asyncio.Task[bool]"], member_count: int) -> bool:
    """Return whether most members have the snapshot. The others fetch it by themselves."""
    loop = asyncio.get_running_loop()
    start_time, pending, success_count = loop.time(), set(uploads), 0
    try:
        while pending and success_count <= member_count // 2:
            done, pending = await asyncio.wait(pending, return_when=asyncio.FIRST_COMPLETED)
            success_count += sum(not task.exception() and task.result() for task in done)
        if pending:
            timeout_seconds = max(_MIN_STRAGGLER_SECONDS, loop.time() - start_time)
            await asyncio.wait(pending, timeout=timeout_seconds)
    finally:
        for task in uploads:
            task.cancel()
        await asyncio.gather(*uploads, return_exceptions=True)
    return success_count > member_count // 2


class OperatorClient(ExclusionClient):
    """Group calls go to the profile's hospital, or to the hub for its operators and the admin."""

    def _get_operated_group(self) -> str:
        return self.group if self._hospital else HUB_GROUP

    async def _call_group(self, call: Call[Reply]) -> Reply:
        return await (self.call_hospital(call) if self._hospital else self.call_hub(call))

    async def get_group_status(
        self, checks_progress: bool = False
    ) -> dict[str, calls.NodeStatus | None]:
        """Return the status of each member by address, or None for one that does not answer.

        With checks_progress, an operator has each healthy member sync its log and serve a read.
        """
        checks_progress &= self.role in ("operator", "admin")
        group = self._get_operated_group()
        statuses: dict[str, calls.NodeStatus | None] = {}

        async def query_node(address: str) -> None:
            statuses[address] = None
            try:
                status = statuses[address] = await self.get_node_status(address, group)
            except UnavailableError:
                return
            addresses = {member.address for member in status.replica.members} - statuses.keys()
            await asyncio.gather(*map(query_node, addresses))
            if checks_progress and not status.problems:
                try:
                    await self._call_node(
                        calls.CheckProgress(), address, group, _CHECK_TIMEOUT_SECONDS
                    )
                except UnavailableError as error:
                    statuses[address] = msgspec.structs.replace(status, problems=[str(error)])

        endpoints = (self._hospital or self._hub).endpoints
        await asyncio.gather(*(query_node(endpoint.address) for endpoint in endpoints))
        return dict(sorted(statuses.items()))

    async def add_member(self, member: Member) -> None:
        """Add a running replica that was configured with joining = true."""
        statuses = list(filter(None, (await self.get_group_status()).values()))
        await self._call_group(calls.AddMember(member, _get_known_index(statuses)))

    async def remove_member(self, name: str) -> None:
        """Remove a replica from the group."""
        statuses = list(filter(None, (await self.get_group_status()).values()))
        names = sorted({member.name for status in statuses for member in status.replica.members})
        if names and name not in names:
            raise NotFoundError(
                f"{self._get_operated_group()} has no replica {name!r}, only {', '.join(names)}"
            )
        await self._call_group(calls.RemoveMember(name, _get_known_index(statuses)))

    async def vouch(self, address: str) -> None:
        """Declare that the disk of the replica at address has lost nothing."""
        group = self._get_operated_group()
        name = (await self.get_node_status(address, group, self._timeout_seconds)).replica.name
        running_names = {
            status.replica.name
            for status in filter(None, (await self.get_group_status()).values())
            # Only such a replica requests the vote of name.
            if {name, status.replica.name}
            <= {member.name for member in status.replica.members if not member.is_learner}
        }
        call = calls.Vouch(tuple(sorted(running_names)))
        await self._call_node(call, address, group, self._timeout_seconds)

    async def list_data_owners(self) -> list[owner_calls.DataOwner]:
        """Return the data owners that the hospital's log lists."""
        return await self.call_hospital(owner_calls.ListDataOwners())

    async def add_data_owner(
        self, certificate_path: str | os.PathLike[str], datasets: Sequence[str] = ()
    ) -> None:
        """List a data owner's key, for the given datasets or else for all of the hospital's."""
        der = load_certificate(Path(certificate_path)).public_bytes(Encoding.DER)
        names = parse_dataset_names(datasets)
        await make_change(
            self.call_hospital, lambda nonce: owner_calls.AddDataOwner(nonce, der, names)
        )

    async def remove_data_owner(self, name: str) -> None:
        """Remove a data owner. Her earlier decisions stand."""
        await make_change(
            self.call_hospital, lambda nonce: owner_calls.RemoveDataOwner(nonce, name)
        )

    async def upload_snapshot(
        self,
        snapshot_directory: str | os.PathLike[str],
        on_progress: Callable[[int, int], None] | None = None,
    ) -> str:
        """Copy a snapshot to every reachable replica, and return its id.

        A replica that has it receives it too, so that the duration does not show equal rows.
        on_progress receives the bytes sent so far and in all.
        """
        self._require_role("upload snapshots", "operator")
        directory = Path(snapshot_directory).resolve()
        paths = sorted(directory.iterdir(), key=lambda path: path.name == MANIFEST_NAME)
        addresses, member_count = await self._list_upload_addresses()
        endpoints = [Endpoint(address, self.credentials, self.group) for address in addresses]
        total_bytes = sum(path.stat().st_size for path in paths) * len(endpoints)
        sent_bytes = 0

        async def upload(endpoint: Endpoint) -> bool:
            nonlocal sent_bytes
            # This finds a paused replica sooner than a chunk's timeout would.
            await self._install_snapshot(endpoint, directory.name)
            for path in paths:
                with path.open("rb") as file:
                    while chunk := file.read(owner_calls.SNAPSHOT_CHUNK_BYTES):
                        offset = file.tell() - len(chunk)
                        call = owner_calls.WriteSnapshotChunk(
                            directory.name, path.name, offset, chunk
                        )
                        await endpoint.transfer(call, self._timeout_seconds)
                        sent_bytes += len(chunk)
                        if on_progress:
                            on_progress(sent_bytes, total_bytes)
            return await self._install_snapshot(endpoint, directory.name)

        uploads = [asyncio.create_task(upload(endpoint)) for endpoint in endpoints]
        try:
            has_majority = await _wait_for_majority(uploads, member_count)
        finally:
            for endpoint in endpoints:
                endpoint.close()
        if not has_majority:
            errors = list(filter(None, (task.exception() for task in uploads)))
            # A replica that is down does not explain the failure, if another one lacks space.
            errors.sort(key=lambda error: isinstance(error, UnavailableError))
            if errors:
                raise errors[0]
            if not all(task.result() for task in uploads):
                raise InvalidRequestError(f"snapshot {directory} is damaged")
            raise UnavailableError(f"no majority of the {member_count} replicas answers")
        return directory.name

    async def discard_snapshot(self, snapshot_id: str) -> None:
        """Delete an upload from the replicas that answer. Never call this after publish_dataset."""
        self._require_role("discard snapshots", "operator")

        async def discard_copy(address: str) -> None:
            with contextlib.suppress(UnavailableError):
                call = DiscardSnapshot(snapshot_id)
                await self._call_node(call, address, self.group, _CHECK_TIMEOUT_SECONDS)

        addresses, _ = await self._list_upload_addresses()
        await asyncio.gather(*map(discard_copy, addresses))

    async def _list_upload_addresses(self) -> tuple[list[str], int]:
        """Return the addresses of the members, which the profile may lack, and their number."""
        self._get_hospital()
        statuses = await self.get_group_status()
        # A replica may answer at its address in the profile, and at another in the group.
        addresses = {item.replica.name: address for address, item in statuses.items() if item}
        rows = describe_group(statuses)
        member_addresses = {addresses.get(row["name"], row["address"]) for row in rows}
        member_count = len({row["name"] for row in rows if row["name"]}) or len(rows)
        return sorted(member_addresses), member_count

    async def _install_snapshot(self, endpoint: Endpoint, snapshot_id: str) -> bool:
        """Verification may take minutes, so status calls tell a busy replica from a paused one."""
        call = owner_calls.InstallSnapshot(snapshot_id)
        installation = asyncio.ensure_future(endpoint.transfer(call, _INSTALL_TIMEOUT_SECONDS))
        try:
            while not (await asyncio.wait([installation], timeout=_INSTALL_POLL_SECONDS))[0]:
                await endpoint.transfer(calls.GetNodeStatus(), _INSTALL_POLL_SECONDS)
            return installation.result()
        finally:
            installation.cancel()

    async def get_threshold_secret(self, dataset: str) -> bytes:
        """Return the threshold_secret for import_files. Never show it to a researcher."""
        return await self.call_hospital(owner_calls.GetThresholdSecret(dataset))

    async def check_row_counts(
        self, dataset: str, table_row_counts: Mapping[str, int], snapshot_id: str | None = None
    ) -> None:
        """Raise InvalidRequestError if an ImportReport's source_row_counts need allow_shrink."""
        publication = await self.call_hospital(GetPublication(dataset))
        if publication:
            if publication.snapshot_id is None:
                raise InvalidRequestError(
                    f"a recovery has lost the row counts of {dataset}, so this import may shrink "
                    "it; check the export's row count and pass --allow-shrink (in Python, "
                    "allow_shrink=True)"
                )
            # Also for equal rows, so that both cases make the same calls.
            current_counts = await self.call_hospital(GetRowCounts(publication.snapshot_id))
            if publication.snapshot_id == snapshot_id:
                return
            if current_counts is None:
                raise InvalidRequestError(
                    f"no reachable replica has the current rows of {dataset}, so this import may "
                    "shrink it; start a replica that has them, or check the export's row count and "
                    "pass --allow-shrink (in Python, allow_shrink=True)"
                )
            check_row_loss(dataset, current_counts, table_row_counts)

    async def check_data_through(
        self, dataset: str, data_through: datetime.date | str | None
    ) -> None:
        """Raise InvalidRequestError if an import with data_through would need allow_older."""
        if publication := await self.call_hospital(GetPublication(dataset)):
            check_data_date(dataset, publication.data_date, parse_data_through(data_through))

    async def publish_dataset(
        self,
        dataset: str,
        snapshot_id: str,
        budget: Epsilon = 10,
        *,
        allow_shrink: bool = False,
        data_through: datetime.date | str | None = None,
        allow_older: bool = False,
    ) -> None:
        """Switch a dataset to an uploaded snapshot. budget applies only if the dataset is new.

        Without allow_shrink, no table may lose more than 20% of its rows. data_through is the
        last day that the rows cover. Without allow_older, it cannot precede the current one.
        """
        data_date = parse_data_through(data_through)
        check_dataset_name(dataset)
        units = parse_epsilon(budget, "budget", allow_zero=True)
        self._require_role("publish datasets", "operator")

        async def check_replacement() -> None:
            if not allow_older:
                await self.check_data_through(dataset, data_date)
            if allow_shrink:
                return
            row_counts = await self.call_hospital(GetRowCounts(snapshot_id))
            if row_counts is None:
                raise UnavailableError(f"no reachable replica has snapshot {snapshot_id}")
            await self.check_row_counts(dataset, row_counts, snapshot_id)

        await make_change(
            self.call_hospital,
            lambda nonce: owner_calls.PublishDataset(nonce, dataset, snapshot_id, units, data_date),
            check_replacement,
        )

    async def confirm_dataset(self, dataset: str) -> bool:
        """Declare that an earlier release read and ordered dataset's rows correctly.

        Return False, and change nothing, if dataset needs no confirmation.
        """
        check_dataset_name(dataset)
        self._require_role("confirm datasets", "operator")
        has_confirmed = False
        # A first publication directly after an upgrade from 0.1 can count as the upgrade's own.
        for _ in range(MAX_ATTEMPT_COUNT):
            # The nonce precedes the read, so an import that the read misses invalidates it.
            nonce = await self.call_hospital(owner_calls.StartChange())
            publication = await self.call_hospital(GetPublication(dataset))
            if not publication or publication.snapshot_id is None:
                raise NotFoundError(f"{self.group} has no rows of {dataset}; import them")
            if not publication.needs_confirmation:
                return has_confirmed
            call = owner_calls.PublishDataset(nonce, dataset, publication.snapshot_id, budget=0)
            has_confirmed |= bool(await self.call_hospital(call))
        raise ConflictError(CONCURRENT_CHANGES_MESSAGE)

    async def list_snapshots(self) -> list[SnapshotCopy]:
        """Return the snapshots on each replica's disk, with the time of each scheduled deletion."""
        self._require_role("list snapshots", "operator")
        self._get_hospital()
        statuses = await self.get_group_status()
        members = (m for status in filter(None, statuses.values()) for m in status.replica.members)
        names_by_address = collections.defaultdict(set)
        for member in members:
            names_by_address[member.address].add(member.name)

        async def list_copies(address: str) -> list[SnapshotCopy]:
            copies, silent_names = [], names_by_address[address] or {address}
            if status := statuses[address]:
                with contextlib.suppress(UnavailableError):
                    call = ListSnapshots()
                    copies = await self._call_node(
                        call, address, self.group, _CHECK_TIMEOUT_SECONDS
                    )
                    silent_names = names_by_address[address] - {status.replica.name}
            return copies + [SnapshotCopy(name, None, "unreachable") for name in silent_names]

        copies = itertools.chain(*await asyncio.gather(*map(list_copies, statuses)))
        return sorted(copies, key=lambda item: (item.replica, item.state))

    async def publish_revocation_list(self, path: str | os.PathLike[str]) -> None:
        """Distribute the CA's revocation list to every node.

        ConflictError means that it applies, but that the CA lacked earlier revocations.
        """
        pem, credentials = read_file(Path(path)), self.credentials
        await self.call_hub(hub_calls.PublishRevocations(pem))
        published = credentials.verifier.load_revocation_list(pem)
        credentials.adopt_revocations(published)
        if credentials.revocations.has_diverged_from(published):
            raise ConflictError(
                f"{path} is published, but may spare a key, because the authority lacks earlier "
                f"revocations; run `certificate recover` there with {credentials.revocation_path}, "
                "and revoke and publish again. With --keep-newest-key, sign another new key first"
            )

    async def set_hospital_removed(self, hospital: str, is_removed: bool = True) -> None:
        """Unlist a hospital's datasets and exclude it from new runs, or admit it again."""
        await change_membership(self.call_hub, self.credentials, hospital, is_removed)
