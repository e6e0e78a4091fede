"""Worker processes in simulated time. Each is sometimes slow, gets stuck or crashes."""

import asyncio
import hashlib

from riverbend.engine.version import ENGINE_VERSION
from riverbend.owner.compute import tasks
from riverbend.owner.state.commands import Candidate
from riverbend.protocol.documents import PartialDocument, RequestDocument, RunDocument, RunLimits
from riverbend.protocol.encoding import decode, encode
from riverbend.protocol.values import pack_draws, pack_values
from riverbend.system.errors import RiverbendError, UnavailableError
from riverbend.transport.approvals import verify_integration


def _seal_plaintext(plaintext, run_payload, owner):
    """The envelope is not encrypted, so that the checkers can find it on any disk."""
    deployment = asyncio.get_running_loop().deployment
    commitment = hashlib.sha256(plaintext).digest()
    deployment.checker.ledgers.observe_candidate(commitment, plaintext)
    return PartialDocument(
        run_digest=hashlib.sha256(run_payload).digest(),
        owner=owner,
        commitment=commitment,
        envelope=plaintext + deployment.envelope_padding,
    )


def seal_draws(draws, salt, run_payload, partial_key, owner):
    plaintext = salt + pack_draws(draws)
    return _seal_plaintext(plaintext, run_payload, owner), plaintext, b""


class FakeWorker:
    """The node's connection to a worker, whose value repeats for equal inputs."""

    def __init__(self):
        self._process = asyncio.get_running_loop()
        self._deployment, self._simulation = self._process.deployment, self._process.simulation
        self._closed = asyncio.Event()
        self._is_stuck = False
        self._replies = []

    @property
    def is_closed(self):
        return self._closed.is_set()

    async def wait_until_closed(self):
        await self._closed.wait()

    def close(self):
        self._closed.set()
        for reply in self._replies:
            if not reply.done():
                reply.set_exception(UnavailableError("the worker exited"))

    def set_reply_callback(self, reply, callback):
        reply.add_done_callback(callback)

    def flush(self):
        pass

    def call(self, body):
        reply = self._process.create_future()
        self._replies = [*(item for item in self._replies if not item.done()), reply]
        self._is_stuck = self._is_stuck or self._draw_fault("worker stuck", 0.2)
        if self._closed.is_set():
            self.close()
        elif not self._is_stuck:
            assignment = decode(body, tasks.Assignment)
            task, slowdown = assignment.task, 10 if self._draw_fault("worker slow", 1) else 1
            scans = task.scans if isinstance(task, tasks.ComputePass) else [(task, assignment.code)]
            items = [(*scan, *self._draw_times(scan[0], slowdown)) for scan in scans]
            seconds = sum(times[1] for _, _, times, _ in items)
            self._process.call_later(seconds, self._finish_task, task, items, reply)
        return reply

    def _draw_times(self, task, slowdown):
        """Return the CPU time and the elapsed time of task, and whether it is interrupted."""
        source = self._simulation.random
        seconds = needed_seconds = source.expovariate(500)
        if isinstance(task, tasks.ComputePartials) and not task.exact_parts:
            needed_seconds = self._deployment.compute_seconds / task.part_count * source.random()
            if self._draw_fault("scan over its limit", 1):
                needed_seconds += task.max_cpu_seconds
            seconds = min(needed_seconds, task.max_cpu_seconds, task.timeout_seconds / slowdown)
        return (seconds, seconds * slowdown), seconds < needed_seconds

    def _draw_fault(self, name, weight):
        simulation = self._simulation
        is_drawn = simulation.draw_chance(weight * simulation.network.loss_probability)
        simulation.path_counts[name] += is_drawn
        return is_drawn

    def _finish_task(self, task, items, reply):
        if self._draw_fault("worker crash", 1):
            self.close()
        if reply.done():
            return
        if isinstance(task, tasks.VerifyIntegration):
            try:
                verify_integration(self._process.node.credentials.verifier, task.entry)
                reply.set_result(encode(None))
            except RiverbendError as error:
                reply.set_exception(error)
        elif isinstance(task, tasks.PlanStatistic):
            # With the highest compute_seconds, this estimate divides a scan among several rounds.
            fields = {"max_part_count": 4, "segment_seconds": self._deployment.compute_seconds}
            reply.set_result(encode(tasks.PlanLimits(0.0001, tasks.MAX_BATCH_COUNT, **fields)))
        elif isinstance(task, tasks.ComputePass):
            reply.set_result(encode([(self._compute_scan(*item), b"") for item in items]))
        else:
            reply.set_result(self._compute_scan(*items[0]))

    def _compute_scan(self, task, code, times, is_interrupted):
        runs = [self._observe_run(signed, task.dataset, code) for signed in task.runs]
        path_counts = self._simulation.path_counts
        path_counts["batch of runs"] += len(runs) > 1
        path_counts["scan split"] += task.part_count > 1
        path_counts["scan interrupted"] += is_interrupted
        if is_interrupted or task.part_count > 1 or task.omits_candidates:
            values = [], b"" if is_interrupted else bytes(8 * len(runs))
        else:
            pairs = zip(task.runs, runs, strict=True)
            values = [self._create_candidate(task, *item) for item in pairs], b""
        return encode(tasks.Computed(*values, *times))

    def _observe_run(self, signed, dataset, code):
        """An error here ends the simulation, since the node must have refused the run."""
        run = decode(signed.payload, RunDocument)
        governance = self._process.node.state.governance
        payload = governance.read_integrated_request(run.request_id, dataset)
        request = decode(payload, RequestDocument)
        RunLimits(request).check_run(run)
        assert code == encode(tasks.extract_code(request)), "a run executed other code"
        self._deployment.checker.requests.observe_execution(payload, run, dataset)
        return run

    def _create_candidate(self, task, signed_run, run):
        credentials = self._process.node.credentials
        owner = credentials.identity.group
        epsilon = task.draw_epsilons.get(run.compute_id(), run.epsilon)
        inputs = (task.noise_secret, task.snapshot_id, signed_run.payload, epsilon)
        digest = hashlib.sha256(encode(inputs)).digest()
        # In place of the omitted count, the checker gets the epsilon that the noise really has.
        plaintext = digest[:16] + pack_values([int.from_bytes(digest[16:23])], epsilon)
        document = _seal_plaintext(plaintext, signed_run.payload, owner)
        signed = encode(credentials.sign("partial", encode(document)))
        return Candidate(run.researcher, plaintext, document.commitment, signed, ENGINE_VERSION)


class FakeWorkerTemplate:
    def __init__(self, fork_server):
        pass

    async def start_receiving_child(self):
        return FakeWorker()

    async def start_helper(self):
        raise AssertionError("a simulated node has no arrays, and so no helper")

    def get_process_id(self, worker):
        return 0

    def kill_child(self, worker):
        asyncio.get_running_loop().simulation.path_counts["worker killed"] += 1
        worker.close()
