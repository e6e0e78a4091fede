"""Calls between simulated processes.

As with TCP, a partition delays a frame, and a frame that is lost for good resets its connection.
Unlike TCP, frames are reordered and duplicated, and they outlive their sender, as they can when a
hedged call waits in another replica. Only the replies to one streamed call keep their order.
"""

import collections
from types import SimpleNamespace

from riverbend.system.errors import RiverbendError, UnavailableError

_MEAN_RETRANSMISSION_SECONDS = 0.4


class InterimBody(bytes):
    """The body of an interim reply."""


class SimulatedConnection:
    """Both ends of one connection: the client's call and close, and the server's reply."""

    def __init__(self, client, server, identity):
        self.is_closed = False
        # Gateways send progress notices, and none is simulated.
        self.progress_notice_time = self.transfer_time = -1.0
        self._client, self._server, self._identity = client, server, identity
        self._simulation = client.simulation
        self.creation_time = server.time()
        self._gateway_end = server.accept_connection(self, identity)
        self._futures, self._interim_handlers, self._reply_callbacks = {}, {}, {}
        # By call id: the interim replies that were sent and have not arrived, and the replies that
        # have overtaken one of those.
        self._sent_bodies = collections.defaultdict(list)
        self._early_replies = collections.defaultdict(list)
        self._last_call_id = 0
        self._last_progress_time = 0.0

    @property
    def peer(self):
        name = self._server.name
        return SimpleNamespace(name=name, group="", serial_number=name, public_key=name.encode())

    def get_call_count(self):
        return len(self._futures)

    def ping(self, body, checks_health):
        """The reply is empty: owners get the revocation list from their pulls."""
        return self.call(None)

    def call(self, body, on_interim=None):
        future = self._client.create_future()
        if self.is_closed:
            future.set_exception(UnavailableError("the connection was closed"))
            return future
        if not self._futures:
            self._last_progress_time = self._simulation.now
        self._last_call_id += 1
        self._futures[self._last_call_id] = future
        self._interim_handlers[self._last_call_id] = on_interim
        self._client.call_soon(self._send_call, self._last_call_id, body)
        return future

    def set_reply_callback(self, reply, callback):
        self._reply_callbacks[reply] = callback
        reply.add_done_callback(self._run_reply_callback)

    def _run_reply_callback(self, reply):
        if callback := self._reply_callbacks.pop(reply, None):
            callback(reply)

    def flush(self):
        """An iteration of the simulated event loop takes no time."""

    def reply(self, call_id, body):
        self._server.call_soon(self._send_reply, call_id, body)

    reply_error = reply

    def send_interim_reply(self, call_id, body):
        self._simulation.path_counts["interim reply"] += 1
        self._sent_bodies[call_id].append(body := InterimBody(body))
        self._server.call_soon(self._send_reply, call_id, body)

    def get_silence_seconds(self):
        return self._simulation.now - self._last_progress_time if self._futures else 0.0

    def close(self, error=None):
        self.is_closed = True
        futures, self._futures = self._futures, {}
        for future in futures.values():
            if not future.done():
                future.set_exception(error or UnavailableError("the connection was closed"))

    def reset(self):
        """Close the client's end after a random delay."""
        self._client.call_later(self._simulation.random.random() ** 4, self.close)

    def _send_call(self, call_id, body):
        if self._client.is_closed():
            return
        if body is None:
            reply = (self._server, self._client, self._complete_call, call_id, b"")
            self._transmit(self._client, self._server, self._transmit, *reply)
        else:
            self._client.observe_call(body)
            self._transmit(self._client, self._server, self._dispatch_call, call_id, body)

    def _send_reply(self, call_id, body):
        if not self._server.is_closed():
            self._server.pass_crash_point("before a reply")
            self._transmit(self._server, self._client, self._complete_call, call_id, body)

    def _transmit(self, sender, receiver, *callback):
        simulation = self._simulation
        network, random = simulation.network, simulation.random
        if receiver.is_closed():
            return
        if (sender.name, receiver.name) in network.blocked_links:
            delay_seconds = random.expovariate(1 / _MEAN_RETRANSMISSION_SECONDS)
            simulation.schedule(delay_seconds, self._transmit, sender, receiver, *callback)
        elif simulation.draw_chance(network.loss_probability / 2):
            simulation.path_counts["call or reply lost"] += 1
            self.reset()
        else:
            delay_seconds = network.latency_seconds * (0.5 + random.random())
            if simulation.draw_chance(network.delay_probability):
                delay_seconds += random.expovariate(1 / network.mean_delay_seconds)
            receiver.call_later(delay_seconds, *callback)
            if simulation.draw_chance(network.duplication_probability):
                simulation.path_counts["call or reply duplicated"] += 1
                receiver.call_later(delay_seconds + random.expovariate(0.7), *callback)

    def _dispatch_call(self, call_id, body):
        try:
            if end := self._gateway_end:
                end.on_message(end, call_id, body)
            else:
                self._server.node.service.dispatch(self._identity, self, call_id, body)
        except RiverbendError as error:
            self.reply_error(call_id, error)

    def _complete_call(self, call_id, reply):
        if (bodies := self._sent_bodies.get(call_id)) and reply is not bodies[0]:
            self._early_replies[call_id].append(reply)
            return
        if bodies:
            del bodies[0]
        self._deliver_reply(call_id, reply)
        early_replies = self._early_replies.pop(call_id, ())
        for item in sorted(early_replies, key=lambda item: not isinstance(item, InterimBody)):
            self._complete_call(call_id, item)

    def _deliver_reply(self, call_id, reply):
        self._last_progress_time = self._simulation.now
        future, on_interim = self._futures.get(call_id), self._interim_handlers.get(call_id)
        if isinstance(reply, InterimBody):
            if future and not future.done() and on_interim:
                on_interim(reply)
            return
        self._futures.pop(call_id, None)
        self._interim_handlers.pop(call_id, None)
        if future is None or future.done():
            return
        if isinstance(reply, RiverbendError):
            future.set_exception(type(reply)(str(reply)))
        else:
            future.set_result(reply)
        self._run_reply_callback(future)
