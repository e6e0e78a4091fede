"""Replies that do not end their call."""

import asyncio

from riverbend.node.service import Service, StreamedReply
from riverbend.protocol.encoding import encode
from riverbend.transport import sockets
from riverbend.transport.group import GroupClient
from riverbend.transport.identity import Credentials
from tests.transport.test_revocation import GetName, Servers


def test_interim_replies_arrive_in_order_and_only_until_their_call_ends(tmp_path):
    servers, replies, senders = Servers(tmp_path), [], []

    async def send_replies(send_interim):
        senders.append(send_interim)
        assert [await send_interim(text) for text in ("a", "bc")] == [2, 3]
        return "final"

    async def handle_call(_caller, _call):
        return StreamedReply(send_replies)

    async def check():
        service = Service(servers.credentials[1])
        service.register(GetName, ["researcher"], handle_call)

        def dispatch_call(connection, call_id, body):
            service.dispatch(connection.peer, connection, call_id, body)

        await servers.listen(1, sockets.bind_socket(servers.addresses[1]), dispatch_call)
        client = GroupClient(servers.addresses[1:], Credentials(servers.user_files), "hub")
        assert await client.call(GetName(), 30, 30, on_interim=replies.append) == "final"
        await senders[0]("late")
        # A caller without a handler gets only the final reply.
        assert await client.call(GetName(), 30, 30) == "final"
        client.close()

    asyncio.run(check())
    assert replies == ["a", "bc"]


def test_interim_reply_of_a_revoked_replica_waits_for_the_list_of_another(tmp_path, monkeypatch):
    monkeypatch.setattr("riverbend.transport.group.STANDBY_TIMEOUT_SECONDS", 600)
    servers, replies, has_called_revoked = Servers(tmp_path), [], asyncio.Event()

    def send_name(name, connection, call_id, _body):
        connection.send_interim_reply(call_id, encode(name))
        connection.reply(call_id, encode(name))
        has_called_revoked.set()

    async def check():
        listeners = list(map(sockets.bind_socket, servers.addresses))
        await servers.listen(0, listeners[0], lambda *call: send_name("hub-1", *call))
        credentials = Credentials(servers.user_files)
        client = GroupClient(servers.addresses[:1], credentials, "hub", "", servers.addresses)
        call = asyncio.create_task(client.call(GetName(), 1, on_interim=replies.append))
        await has_called_revoked.wait()
        # The ping's reply follows both replies to the call.
        await client.endpoints[0]._connection.ping()
        await servers.listen(1, listeners[1])
        assert "is revoked" in str((await asyncio.gather(call, return_exceptions=True))[0])
        client.close()

    asyncio.run(check())
    assert replies == []
