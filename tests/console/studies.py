"""Requests for the tests of the console and of audits."""

import asyncio
import contextlib
import itertools
import shutil
from pathlib import Path

import aiohttp
import pytest

from riverbend import ConflictError
from riverbend.consensus.witness import Witness
from riverbend.console.server import serve_console
from riverbend.deploy.backup import create_backup, restore_backup
from tests.deploy.waiting import wait_until

_REVISIONS = itertools.count(1)


def submit_study(cluster, researcher="rika", **fields):
    defaults = {
        "title": "Visits in total",
        "purpose": "Sizing a study",
        "datasets": cluster.datasets,
        "epsilon": "0.1",
        "max_runs": 5,
        "max_rows_per_patient": 3,
        "revision": next(_REVISIONS),
        "sql": "SELECT COUNT(*) AS visits FROM visits",
    }
    with cluster.connect(researcher) as client:
        return client.submit_request(defaults | fields)


def approve_study(cluster, request, hospitals=None):
    for hospital in hospitals or cluster.hospitals:
        with cluster.connect(f"{hospital}-owner-1") as data_owner:
            data_owner.approve_request(request.id)
    return request


def run_study(cluster, request, **arguments):
    """Return the result of those who can pay, once each has settled its debit."""
    with cluster.connect(request.author) as client:
        result = client.execute_run(request.id, min_contributors=1, **arguments)
    for hospital in result.contributors:
        wait_for_settlement(cluster, hospital)
    return result


def wait_for_settlement(cluster, hospital):
    with cluster.connect(f"{hospital}-owner-1") as data_owner:
        wait_until(lambda: data_owner.get_budget(f"{hospital}/visits").held == 0)


async def post_form(url, path, form):
    """Return the reply to a form, with its body read. A page of progress is polled to its end."""
    async with aiohttp.ClientSession(headers={"Origin": url.rsplit("/", 2)[0]}) as session:
        response = await session.post(url + path, data=form)
        await response.read()
        while "/calls/" in response.url.path and response.status != 404:
            await asyncio.sleep(0.1)
            response = await session.get(response.url)
            await response.read()
        return response


def fetch_pages(cluster, profile, paths):
    async def fetch_all():
        texts = []
        async with serve_console(cluster.get_profile_path(profile)) as url:
            for path in paths:
                async with aiohttp.request("GET", url + path, raise_for_status=True) as response:
                    texts.append(await response.text())
        return texts

    return asyncio.run(fetch_all())


@contextlib.contextmanager
def restore_hospital_afterward(cluster, backup_directory):
    """Restore every disk of hospital-01 to its state before the block."""
    names = cluster.get_node_names("hospital-01")
    for name in names:
        create_backup(cluster.load_node_config(name), backup_directory / name)
    yield
    cluster.stop(*names)
    for name in names:
        restore_backup(cluster.load_node_config(name), backup_directory / name)
        cluster.start(name)
    addresses = [cluster.wait_until_reachable(name).address for name in names]
    with cluster.connect("hospital-01-operator") as operator:
        for address in addresses[:2]:
            # A follower that stored nothing since its backup is current, and refuses a vouch.
            with contextlib.suppress(ConflictError):
                operator.vouch(address)
    cluster.wait_until_ready()


def reboot_hub(cluster, is_erased=False):
    """Cut the power of every hub machine, and start them again, with empty disks if is_erased."""
    names = cluster.get_node_names("hub")
    cluster.stop(*names, force=True)
    for config in map(cluster.load_node_config, names):
        for path in Path(config.witness_directory).glob(f"hub@{config.name}.*"):
            path.unlink()
        if is_erased:
            shutil.rmtree(config.data_directory)
    for name in names:
        cluster.start(name)


@contextlib.contextmanager
def stop_groups(cluster, *groups):
    """Keep every node of groups down during the block."""
    names = [name for group in groups for name in cluster.get_node_names(group)]
    cluster.stop(*names, force=True)
    yield
    for name in names:
        cluster.start(name)
    cluster.wait_until_ready()


def interrupt_run(cluster, client, request):
    """Return a run that a reboot of the hub interrupts once all but the last hospital answered."""
    with stop_groups(cluster, cluster.hospitals[-1]):
        run = client.submit_run(request.id, deadline_seconds=300)
        wait_until(lambda: client.get_run(run.id).list_awaited_owners() == cluster.hospitals[-1:])
        reboot_hub(cluster)
    return run


def interrupt_fit(client, request, round_count, **options):
    """Start or continue a fit, and stop once it has round_count finished rounds."""

    def stop_fit(finished_count, _):
        if finished_count == round_count:
            raise InterruptedError

    with pytest.raises(InterruptedError):
        client.run_coroutine(
            client.asynchronous.fit_model(request.id, on_progress=stop_fit, **options)
        )


def erase_hub(cluster):
    names = cluster.get_node_names("hub")
    cluster.stop(*names)
    for config in map(cluster.load_node_config, names):
        shutil.rmtree(config.data_directory)
        Witness(Path(config.witness_directory), config.group, config.name).delete()
        cluster.start(config.name)
