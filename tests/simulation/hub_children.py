"""The production gateways and store maintenance of a hub node, inside its simulated process."""

import asyncio
import collections
import contextlib

from riverbend.hub.blobs.format import ITEM_HEADER, unpack_item
from riverbend.hub.child import HubChild
from riverbend.protocol.closures import DELIVERED
from riverbend.protocol.encoding import encode
from riverbend.transport.rpc import Connection
from tests.simulation.blob_checker import expand_blob

get_process = asyncio.get_running_loop


class FakeBlobFiles:
    """The blobs of the process's Disk. A write is atomic."""

    def __init__(self, directory):
        self._blobs = get_process().replica.disk.blobs

    def prepare_directory(self):
        pass

    def finish_interrupted_writes(self):
        pass

    def has_space(self, byte_count):
        return True

    can_repair = has_space

    def list_sizes(self):
        return {blob_id: len(content) for blob_id, content in self._blobs.items()}

    def repair_blob(self, blob_id, content):
        get_process().simulation.path_counts["blob repaired"] += 1
        self._blobs[blob_id] = content + self._blobs.get(blob_id, b"")[len(content) :]

    def truncate_blob(self, blob_id, byte_count):
        is_longer = len(self._blobs[blob_id]) > byte_count
        get_process().simulation.path_counts["chunk collected"] += is_longer
        self._blobs[blob_id] = self._blobs[blob_id][:byte_count]

    def write_chunk(self, blob_id, offset, content):
        if offset:
            is_next = len(self._blobs.get(blob_id, b"")) == offset
            if is_next:
                self._blobs[blob_id] += content
            get_process().simulation.path_counts[
                "chunk appended" if is_next else "chunk refused"
            ] += 1
            return is_next
        self._blobs.setdefault(blob_id, content)
        deployment = get_process().deployment
        copies = [blob_id in item.disk.blobs for item in deployment.groups["hub"].replicas.values()]
        # Only an archive holds the answers of a run.
        if sum(copies) == 1 and encode(DELIVERED) in expand_blob(content):
            deployment.on_archive_step("first copy")
        return True

    def read_blob(self, blob_id):
        return self._blobs.get(blob_id)

    def read_item(self, extent):
        process = get_process()
        if process.simulation.now < process.deployment.blob_outage_end_time:
            process.simulation.path_counts["item unreachable"] += 1
            return None
        end = extent.offset + ITEM_HEADER.size + extent.length
        return unpack_item(extent, self._blobs.get(extent.blob_id, b"")[extent.offset : end])

    def erase_items(self, blob_id, extents):
        content = bytearray(self._blobs[blob_id])
        for extent in extents:
            start = extent.offset + ITEM_HEADER.size
            content[start : start + extent.length] = bytes(extent.length)
        self._blobs[blob_id] = bytes(content)
        get_process().simulation.path_counts["item erased"] += 1

    def delete_blobs(self, blob_ids):
        for blob_id in blob_ids:
            self._blobs.pop(blob_id, None)
            get_process().simulation.path_counts["blob collected"] += 1
        deployment = get_process().deployment
        deployment.collected_blob_ids.update(blob_ids)
        if not deployment.checker.hub.archived_blob_ids.isdisjoint(blob_ids):
            deployment.on_archive_step("deletion")


class _PipeTransport:
    """One direction of a socket pair. It keeps the order, and stalls as for a paused reader."""

    def __init__(self, process, receiver):
        self._process, self._receiver = process, receiver
        self._chunks = collections.deque()

    def get_extra_info(self, name):
        return None

    def is_closing(self):
        return self._process.is_closed()

    def get_write_buffer_size(self):
        return 0

    def write(self, data):
        self._chunks.append(data)
        if len(self._chunks) == 1:
            simulation = self._process.simulation
            delay_seconds = simulation.random.random() * 0.0004
            if simulation.draw_chance(simulation.network.delay_probability / 8):
                simulation.path_counts["gateway paused"] += 1
                delay_seconds = simulation.random.expovariate(1.5)
            self._process.call_later(delay_seconds + self._aim_fault(data), self._deliver_chunks)

    def _aim_fault(self, data):
        """Open the windows that random delays rarely do. Return the further delay of data."""
        simulation = self._process.simulation
        deployment = self._process.deployment
        for tag, step in ((b"PlanArchive", "plan"), (b"FinishArchive", "quorum")):
            if tag in data:
                deployment.on_archive_step(step)
        if not simulation.network.delay_probability:
            return 0
        if b"CommitSession" in data and simulation.draw_chance(0.3):
            deployment.blob_outage_end_time = simulation.now + 0.5
        if b"CommitReports" in data and simulation.draw_chance(0.1):
            # Long enough for a store to collect the blob, and too short for the owner to hedge.
            # Only a StoredBlob names the hub's machines.
            if b"hub-" in data:
                simulation.schedule(0, deployment.on_reference_delayed, self._process.replica)
            return 0.5
        if b"SetRevocations" in data and simulation.draw_chance(0.05):
            simulation.path_counts["gateway paused during a revocation"] += 1
            return 0.6
        return 0

    def _deliver_chunks(self):
        data = b"".join(self._chunks)
        self._chunks.clear()
        self._receiver.data_received(data)


class FakeChildTemplate:
    """Starts each HubChild on the node's own event loop, so that it crashes with the node."""

    def __init__(self, *arguments):
        pass

    async def start_child(self, listeners, on_message):
        process = get_process()
        node_end, child_end = Connection(), Connection()
        node_end.on_message = on_message
        node_end.connection_made(_PipeTransport(process, child_end))
        child_end.connection_made(_PipeTransport(process, node_end))
        credentials = process.node.credentials
        credentials = type(credentials)(process.name, "hub", "hub")
        child = HubChild(process.node.config, credentials, child_end, listeners)
        child.task.add_done_callback(lambda task: task.cancelled() or task.result())
        return node_end


async def listen_as_gateway(listener, credentials, on_open, queue_ends):
    get_process().gateways.append(on_open)
    get_process().is_listening = True


class GatewayEnd:
    """What a gateway sees of a SimulatedConnection."""

    def __init__(self, connection, identity):
        self.peer, self.peer_certificate = identity, encode(identity)
        self.reply, self.reply_error = connection.reply, connection.reply_error
        self.send_interim_reply = connection.send_interim_reply
        self.on_message, self.creation_time = None, connection.creation_time

    def limit_buffers(self):
        pass

    def reserve_bytes(self, byte_count):
        return contextlib.nullcontext()

    def send_progress_notice(self):
        pass

    def send_keepalive(self):
        pass


async def run_in_thread(function, *arguments, **options):
    """Stands in for asyncio.to_thread. The process can crash before and after function runs."""
    process = get_process()
    await asyncio.sleep(process.replica.sync_seconds * process.simulation.random.random())
    result = function(*arguments, **options)
    await asyncio.sleep(process.replica.sync_seconds * process.simulation.random.random())
    return result
