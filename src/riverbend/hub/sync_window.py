"""The first seconds of a generation, in which users wait for the hospitals to reconnect.

The hub cannot tell a power loss from a rollback to disk images, but any hospital may show it.
"""

import asyncio
import contextlib
from collections.abc import Awaitable, Callable
from typing import Any

from riverbend.hub.proposals import BatchProposer
from riverbend.hub.state.commands import EndSyncWindow
from riverbend.hub.state.machine import HubState
from riverbend.node.store import Command
from riverbend.system.errors import UnavailableError

SYNC_WINDOW_SECONDS = 5.0
_POLL_SECONDS = 0.05


async def wait_for_sync(state: HubState) -> None:
    """Return once every member is synced or the window has ended, or raise UnavailableError."""
    loop = asyncio.get_running_loop()
    expiry_time = loop.time() + SYNC_WINDOW_SECONDS + 1
    while error := state.generations.find_window_error():
        if loop.time() >= expiry_time:
            raise error
        await asyncio.sleep(_POLL_SECONDS)


async def wait_for_access(state: HubState) -> None:
    """Like wait_for_sync, but also raise while the hub may lack a certificate revocation."""
    await wait_for_sync(state)
    if error := state.generations.find_access_error():
        raise error


async def time_sync_window(
    state: HubState, proposer: BatchProposer, commit_command: Callable[[Command], Awaitable[Any]]
) -> None:
    """End the open window after SYNC_WINDOW_SECONDS, unless another replica does so first."""
    while state.generations.is_sync_window_open and proposer.get_incarnation():
        # A later epoch replaces the session, and so gets a whole window.
        command = EndSyncWindow(proposer.session)
        await asyncio.sleep(SYNC_WINDOW_SECONDS)
        with contextlib.suppress(UnavailableError):
            await commit_command(command)
