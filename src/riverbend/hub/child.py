"""The children of a hub replica: its gateways, and the process that maintains its blob store."""

import asyncio
import logging
import os
import socket

from riverbend.hub import messages
from riverbend.hub.blobs.files import BlobFiles
from riverbend.hub.blobs.maintenance import (
    AdditionListing,
    StoreMaintenance,
    check_removal,
    check_store,
    probe_peers,
)
from riverbend.hub.blobs.store import BlobStore
from riverbend.hub.gateway.server import Gateway
from riverbend.hub.link import ReplicaLink
from riverbend.node.children import run_template
from riverbend.node.service import Service
from riverbend.system.configuration import NodeConfig
from riverbend.transport.identity import Credentials
from riverbend.transport.rpc import Connection
from riverbend.transport.sockets import listen

_logger = logging.getLogger(__name__)


class HubChild:
    """A gateway if it is given a listener, and otherwise the maintenance process."""

    def __init__(
        self,
        config: NodeConfig,
        credentials: Credentials,
        node: Connection,
        listeners: list[socket.socket],
    ) -> None:
        self._credentials = credentials
        self._link = link = ReplicaLink(node, credentials)
        files = BlobFiles(config.blob_directory)
        store = BlobStore(config, credentials, files, link.report_disk_failure)
        link.handlers[messages.StoreMap].append(store.set_map)
        self._service = Service(credentials)
        listing = AdditionListing()
        self._service.register(
            messages.CheckRemoval,
            ["hub"],
            lambda _, call: check_removal(link, store, call, listing),
        )
        self._service.register(messages.CheckStore, ["hub"], lambda *_: check_store(link, store))
        node.on_message = self._handle_node_message
        self._has_settings = asyncio.Event()
        link.handlers[messages.StoreMap].append(lambda _: self._has_settings.set())
        self.task = asyncio.create_task(self._serve(store, listeners))

    async def _serve(self, store: BlobStore, listeners: list[socket.socket]) -> None:
        await self._has_settings.wait()
        if listeners:
            gateway = Gateway(self._credentials, self._link, store)
            listener, *queue_ends = listeners
            accept_connection = gateway.accept_connection
            self._server = await listen(listener, self._credentials, accept_connection, queue_ends)
        else:
            passes = StoreMaintenance(self._link, store).run_passes()
            await asyncio.gather(passes, probe_peers(self._link, store))

    def _handle_node_message(self, node: Connection, call_id: int, body: bytes) -> None:
        if call_id:
            self._service.dispatch(self._credentials.identity, node, call_id, body)
        else:
            self._link.handle_message(body)


def _exit_on_failure(task: "asyncio.Task[None]") -> None:
    if not task.cancelled() and task.exception():
        _logger.critical("a background task failed", exc_info=task.exception())
        os._exit(1)


def _start_child(
    config: NodeConfig, credentials: Credentials, node: Connection, sockets: list[socket.socket]
) -> HubChild:
    child = HubChild(config, credentials, node, sockets)
    child.task.add_done_callback(_exit_on_failure)
    return child


if __name__ == "__main__":
    run_template(_start_child)
