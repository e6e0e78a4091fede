"""Sends damaged streams and mutated calls to a local cluster, with valid certificates of each role.

hospital-01 is left alone and must still answer at the end. hospital-02 receives the owner calls.
hospital-03 is stopped, and the fuzzer calls the hub with its certificate.
"""

import asyncio
import contextlib
import json

from OpenSSL import SSL

import riverbend
from riverbend.deploy.local.cluster import LocalCluster
from riverbend.deploy.provisioning import ClusterSettings
from riverbend.protocol import hub_calls, owner_calls
from riverbend.protocol.documents import compute_request_id
from riverbend.protocol.encoding import encode
from riverbend.system.configuration import Profile, load_config, split_address
from riverbend.system.errors import RiverbendError, UnavailableError
from riverbend.transport.identity import Credentials
from riverbend.transport.sockets import dial
from tests.fuzz import corpus
from tests.fuzz.cluster_calls import ADDRESS_CALL_NAMES, CallGenerator
from tests.fuzz.frames import generate_stream
from tests.fuzz.mutation import INTEGERS, mutate_bytes, sign_documents
from tests.fuzz.releases import show_request
from tests.result_copies import disable_result_copies

CALL_TIMEOUT_SECONDS = 40
SETTINGS = ClusterSettings(hospital_count=3, researcher_count=1, budget=1000, row_counts=[2000] * 3)
PROFILE_NAMES = {
    "researcher": "rika",
    "data_owner": "hospital-02-owner-1",
    "operator": "hospital-02-operator",
    "admin": "admin",
}
NODE_NAMES = {"hub": "hub-1", "owner": "hospital-03-1", "peer": "hospital-02-1"}


def generate_client_hello(rng, credentials):
    """Return the first record of a conditional handshake, whose condition may be damaged."""
    condition = b"riverbend-unless-list-%d" % rng.choice([*INTEGERS, 10**200])
    condition = rng.choice([condition, mutate_bytes(condition, rng)[:255] or b"0"])
    connection = SSL.Connection(credentials.tls_context)
    connection.set_alpn_protos([condition] * rng.choice([1, 1, 3]))
    connection.set_connect_state()
    with contextlib.suppress(SSL.WantReadError):
        connection.do_handshake()
    return connection.bio_read(2**16)


class ClusterFuzzer:
    def __init__(self, cluster, runner):
        self._cluster, self._runner = cluster, runner
        self._credentials = {
            role: Credentials(load_config(cluster.get_profile_path(name), Profile))
            for role, name in PROFILE_NAMES.items()
        } | {role: Credentials(cluster.load_node_config(name)) for role, name in NODE_NAMES.items()}
        self._members = {
            group: cluster.load_node_config(f"{group}-1").members
            for group in ("hub", "hospital-02")
        }
        self._connections = {}
        self._control_request_id = self._integrate_request(cluster.datasets[:1])
        request_id = self._integrate_request(cluster.datasets)
        cluster.stop(*cluster.get_node_names("hospital-03"))
        self._running_names = [name for name in cluster.get_node_names() if "-03-" not in name]
        self._generator = CallGenerator(cluster, request_id, self._credentials)
        self._data_owner = self._runner.run(self._connect_data_owner())

    async def _connect_data_owner(self):
        return riverbend.connect_async(self._cluster.get_profile_path("hospital-02-owner-1"))

    def _integrate_request(self, datasets):
        document = corpus.build_request(corpus.RUNNABLE_PATH, tuple(datasets))
        signed = self._credentials["researcher"].sign("request", encode(document))
        call = hub_calls.SubmitRequest(signed)
        self._runner.run(self._send_call("researcher", "hub", 0, encode(call)))
        request_id = compute_request_id(signed.payload)
        for dataset in datasets:
            with self._cluster.connect(dataset.replace("/visits", "-owner-1")) as data_owner:
                data_owner.approve_request(request_id)
        return request_id

    async def _send_call(self, role, group, member_index, body):
        key = (role, group, member_index)
        if key not in self._connections or self._connections[key].is_closed:
            address = self._members[group][member_index].address
            self._connections[key] = await dial(address, self._credentials[role], group)
        async with asyncio.timeout(CALL_TIMEOUT_SECONDS):
            return await self._connections[key].call(body)

    async def _fuzz_call(self, rng):
        name, role, group, call = self._generator.generate_call(rng)
        if rng.random() < 0.1:
            role = rng.choice(list(self._credentials))
        call = sign_documents(call, self._credentials[role])
        body = encode(call)
        if name not in ADDRESS_CALL_NAMES and rng.random() < 0.1:
            body, call = mutate_bytes(body, rng), None
        try:
            reply = await self._send_call(role, group, rng.randrange(3), body)
        except UnavailableError as error:
            # A fuzzed hospital can report a loss, and the hub then names it as not connected.
            message = str(error).replace("has not connected since", "")
            is_failure = "internal error" in message or "connect" in message
            assert not is_failure, f"{name} by {role}: {error}: {call!r:.1000}"
            return ["unavailable"]
        except RiverbendError:
            return ["refused"]
        if call is not None:
            await self._check_reply(call, call.decode_reply(reply))
        return ["accepted", name]

    async def _check_reply(self, call, reply):
        """What the hub has stored must not break the clients of other members."""
        if isinstance(call, hub_calls.OpenSession):
            self._generator.session = reply.number
        elif isinstance(call, owner_calls.StartChange):
            self._generator.nonce = reply
        elif isinstance(call, hub_calls.SubmitRequest):
            request_id = compute_request_id(call.request.payload)
            show_request(await self._data_owner.get_request(request_id))
            await self._data_owner.list_requests(limit=1)
        elif isinstance(call, hub_calls.Report):
            for dataset in await self._data_owner.list_datasets():
                dataset._repr_html_()

    async def _fuzz_stream(self, rng):
        """Send damaged TLS records, or damaged frames inside TLS, to an API or consensus port."""
        group = rng.choice(list(self._members))
        member = rng.choice(self._members[group])
        address = rng.choice([member.address, member.peer_address])
        if rng.random() < 0.4:
            hello = generate_client_hello(rng, self._credentials["researcher"])
            _, writer = await asyncio.open_connection(*split_address(address))
            writer.write(rng.choice([hello, mutate_bytes(hello, rng), rng.randbytes(3000)]))
            await asyncio.sleep(0.002)
            writer.close()
            return ["tls_garbage"]
        connection = await dial(address, rng.choice(list(self._credentials.values())), group)
        connection.flush()
        if not connection.is_closed:
            # The connection has sent its own hello, so the generated one is dropped half the time.
            content = generate_stream(rng, encode(["GetNodeStatus"]))[rng.choice([0, 45]) :]
            stream = connection._transport
            (stream._socket if rng.random() < 0.3 else stream).write(content or b"\0")
        await asyncio.sleep(0.002)
        connection.close()
        return ["frame_garbage"]

    def run_case(self, rng):
        outcomes = self._runner.run(
            (self._fuzz_stream if rng.random() < 0.1 else self._fuzz_call)(rng)
        )
        for name in self._running_names:
            assert self._cluster.get_pid(name), f"{name} has exited"
        return outcomes

    def check_cluster(self):
        """Assert that no node logged an exception, and that a run still completes."""
        for name in self._running_names:
            for line in (self._cluster.directory / "nodes" / name / "node.log").open():
                assert "Traceback" not in line, f"{name} logged {json.loads(line)}"
                assert "a task failed" not in line and "exited" not in line, f"{name}: {line}"
        with self._cluster.connect("rika") as rika:
            run = rika.submit_run(self._control_request_id, corpus.RUN_PARAMETERS)
            rika.wait_for_result(run.id, CALL_TIMEOUT_SECONDS)
            assert rika.get_run(run.id).state == "complete"
            assert rika.list_requests() and rika.list_runs()

    async def close(self):
        await self._data_owner.close()
        for connection in self._connections.values():
            connection.close()


@contextlib.contextmanager
def open_fuzzer(directory):
    cluster = LocalCluster.provision(directory / "cluster", SETTINGS)
    disable_result_copies(cluster)
    with cluster.run(), asyncio.Runner() as runner:
        fuzzer = ClusterFuzzer(cluster, runner)
        yield fuzzer
        runner.run(fuzzer.close())
        fuzzer.check_cluster()
