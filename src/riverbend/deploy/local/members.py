"""Does for each hospital of a new cluster what its operator would do."""

import asyncio
import contextlib
import time
from collections.abc import Mapping
from pathlib import Path

from riverbend.client.asynchronous import AsyncClient
from riverbend.deploy.local.data import ProgressCallback
from riverbend.deploy.provisioning import ClusterSettings, get_data_owner_names, get_profile_path
from riverbend.protocol.documents import get_owner
from riverbend.protocol.owner_calls import InstallSnapshot
from riverbend.system.errors import UnavailableError
from riverbend.transport.endpoint import Endpoint

_CALL_TIMEOUT_SECONDS = 120.0
# A replica reads and hashes its whole snapshot before it answers.
_VERIFICATION_TIMEOUT_SECONDS = 1800.0
_MAX_CONCURRENT_HOSPITALS = 32
_POLL_SECONDS = 0.1


async def fetch_threshold_secrets(directory: Path, datasets: list[str]) -> dict[str, bytes]:
    """Return, by hospital, the secret with which its operator would import its one of datasets."""
    secrets = {}
    for dataset in datasets:
        profile_path = get_profile_path(directory, f"{get_owner(dataset)}-operator")
        async with AsyncClient(profile_path, None, _CALL_TIMEOUT_SECONDS) as operator:
            secrets[operator.group] = await operator.get_threshold_secret(dataset)
    return secrets


async def publish_datasets(
    directory: Path,
    settings: ClusterSettings,
    snapshot_ids: Mapping[str, str],
    on_progress: ProgressCallback,
) -> None:
    """List each hospital's data owners, and publish the snapshot that its replicas hold."""
    semaphore = asyncio.Semaphore(_MAX_CONCURRENT_HOSPITALS)
    hospitals = list(snapshot_ids)

    async def publish_dataset(hospital: str) -> None:
        profile_path = get_profile_path(directory, f"{hospital}-operator")
        async with semaphore, AsyncClient(profile_path, None, _CALL_TIMEOUT_SECONDS) as operator:
            for name in get_data_owner_names(hospital):
                await operator.add_data_owner(directory / "keys" / f"{name}.pem")
            snapshot_id = snapshot_ids[hospital]
            addresses = operator.profile.owner_addresses
            await asyncio.gather(*(_verify_snapshot(operator, a, snapshot_id) for a in addresses))
            dataset = f"{hospital}/{settings.schema.table}"
            await operator.publish_dataset(dataset, snapshot_id, settings.budget)
        if settings.policy_preset:
            profile_path = get_profile_path(directory, get_data_owner_names(hospital)[0])
            async with semaphore, AsyncClient(profile_path, None, _CALL_TIMEOUT_SECONDS) as owner:
                await owner.set_policy(dataset, preset=settings.policy_preset)

    on_progress("Publishing datasets", 0, len(hospitals))
    tasks = [asyncio.create_task(publish_dataset(hospital)) for hospital in hospitals]
    for count, task in enumerate(asyncio.as_completed(tasks), start=1):
        await task
        on_progress("Publishing datasets", count, len(hospitals))


async def wait_for_datasets(
    directory: Path, datasets: list[str], on_progress: ProgressCallback
) -> None:
    """Wait until the hub lists every one of datasets."""
    deadline = time.monotonic() + _CALL_TIMEOUT_SECONDS
    profile_path = get_profile_path(directory, "admin")
    async with AsyncClient(profile_path, None, _CALL_TIMEOUT_SECONDS) as admin:
        while missing := set(datasets) - {item.name for item in await admin.list_datasets()}:
            if time.monotonic() > deadline:
                raise UnavailableError(f"the hub does not list {', '.join(sorted(missing))}")
            on_progress("Waiting for the hub's list", len(datasets) - len(missing), len(datasets))
            await asyncio.sleep(_POLL_SECONDS)


async def _verify_snapshot(operator: AsyncClient, address: str, snapshot_id: str) -> None:
    with contextlib.closing(Endpoint(address, operator.credentials, operator.group)) as endpoint:
        if not await endpoint.call(InstallSnapshot(snapshot_id), _VERIFICATION_TIMEOUT_SECONDS):
            raise UnavailableError(f"{address} lacks an intact copy of snapshot {snapshot_id}")
