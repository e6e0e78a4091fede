"""The leader's part of reuse: waiting for an equal run, and sealing stored draws for a new one."""

import asyncio
import contextlib
import hmac
import weakref
from collections.abc import AsyncIterator, Iterator

from msgspec.structs import replace

from riverbend.engine.version import ENGINE_VERSION
from riverbend.owner.compute.approved_code import ApprovedCode
from riverbend.owner.leader.debit_queue import DebitQueue
from riverbend.owner.state.commands import Candidate, ReusePlan, RunTerms
from riverbend.owner.state.machine import OwnerState
from riverbend.protocol.documents import RunDocument
from riverbend.protocol.encoding import Signed, encode
from riverbend.protocol.envelope import SALT_BYTES, read_draws, seal_draws
from riverbend.protocol.values import (
    MAX_UNMERGED_VALUE_COUNT,
    Draw,
    count_max_draws,
    pack_draws,
    share_mean,
)
from riverbend.transport.approvals import verify_run
from riverbend.transport.identity import Credentials, Identity

# A run waits this long for the closure that would let it take over a reserved draw.
_CLOSURE_TIMEOUT_SECONDS = 2.0


class DrawReuser:
    """It handles only noised values, so a run that needs no new draw reaches no worker."""

    def __init__(self, credentials: Credentials, state: OwnerState, queue: DebitQueue) -> None:
        self._credentials = credentials
        self._state = state
        self._queue = queue
        self._code = ApprovedCode(state.governance.read_integrated_request)
        self._locks = weakref.WeakValueDictionary[bytes, asyncio.Lock]()
        # By question, an event for each run without reuse that has no debit or decline yet.
        self._plain_runs: dict[bytes, set[asyncio.Event]] = {}

    def check_run(self, signed: Signed, dataset: str) -> Identity:
        """Make the checks that precede a scan, and return the signer of the run."""
        run, signer = verify_run(self._credentials, signed)
        self._code.get_request(run.request_id, dataset).limits.check_run(run)
        return signer

    def compute_question(self, terms: RunTerms, run: RunDocument) -> bytes:
        """Return the question of run on the current rows."""
        publication_id = self._state.governance.publications[terms.dataset].publication_id
        fields = (run.parameters, publication_id, ENGINE_VERSION)
        return self._state.release.reuse.compute_question(terms, *fields)

    def count_values(self, terms: RunTerms) -> int:
        """Return the number of values in one draw of a run."""
        return self._code.get_request(terms.request_id, terms.dataset).value_count

    def plan_run(self, terms: RunTerms, run: RunDocument) -> RunTerms:
        """Return terms with the cheapest plan for run."""
        max_count = count_max_draws(self.count_values(terms), len(run.datasets))
        rule = self._state.release
        planned = rule.plan_reuse(terms, self.compute_question(terms, run), max_count)
        if not planned.get_new_epsilon():
            return planned
        inputs = (run.parameters, ENGINE_VERSION, rule.get_day(terms), max_count)
        plan = rule.reuse.plan_from_earlier_import(terms, *inputs)
        return replace(terms, plan=plan) if plan else planned

    @contextlib.contextmanager
    def announce_question(self, question: bytes) -> Iterator[None]:
        """Make lock_question wait for the block, in which a run without reuse gets its debit."""
        events, has_ended = self._plain_runs.setdefault(question, set()), asyncio.Event()
        events.add(has_ended)
        try:
            yield
        finally:
            has_ended.set()
            events.remove(has_ended)
            if not events:
                del self._plain_runs[question]

    @contextlib.asynccontextmanager
    async def lock_question(
        self, question: bytes, epsilon: int, deadline: float
    ) -> AsyncIterator[None]:
        """Enter the block once every earlier run of question has its verdict, or has no debit.

        The wait only saves budget, so it leaves the run half of the time until deadline.
        epsilon is that of the draw which the run lacks.
        """
        lock, rule = self._locks.setdefault(question, asyncio.Lock()), self._state.release.reuse
        earlier_runs = list(self._plain_runs.get(question, ()))
        async with contextlib.AsyncExitStack() as stack:
            with contextlib.suppress(TimeoutError):
                async with asyncio.timeout((deadline - asyncio.get_running_loop().time()) / 2):
                    await stack.enter_async_context(lock)
                    for has_ended in earlier_runs:
                        await has_ended.wait()
                    while rule.has_held_draw(question):
                        await self._queue.wait_for_settlement()
                    async with asyncio.timeout(_CLOSURE_TIMEOUT_SECONDS):
                        while rule.lacks_closure(question, epsilon):
                            await self._queue.wait_for_settlement()
            yield

    async def load_draws(self, plan: ReusePlan, run_id: str) -> list[Draw] | None:
        """Return the stored draws of plan for a run, or None if a restore has lost one."""
        debits, draws = self._state.debits, []
        for source_id in filter(None, (*plan.reused_run_ids, plan.reserved_run_id)):
            debit = debits.find_debit(source_id)
            if not (debit and (plaintext := debits.run_records.find_plaintext(debit.entry))):
                return None
            # A debit's own draw is the last of its partial.
            draw = read_draws(plaintext, source_id, debit.entry.epsilon)[-1]
            draws.append(draw._replace(id=run_id) if source_id == plan.reserved_run_id else draw)
        count = len(plan.reused_run_ids)
        if count > 1 and len(draws[0].values) > MAX_UNMERGED_VALUE_COUNT:
            # This takes up to a second, in which the replica must keep answering.
            draws[:count] = await asyncio.to_thread(share_mean, draws[:count])
        return draws

    def seal_candidate(
        self, signed: Signed, run: RunDocument, signer: Identity, draws: list[Draw]
    ) -> Candidate:
        """Return the partial of draws for a run. Equal arguments give an equal commitment."""
        message = encode(("riverbend/4/reuse", signed.payload, pack_draws(draws)))
        salt = hmac.digest(self._state.noise_secret, message, "sha256")[:SALT_BYTES]
        owner = self._credentials.identity.group
        document, plaintext, key = seal_draws(draws, salt, signed.payload, run.partial_key, owner)
        partial = encode(self._credentials.sign("partial", encode(document)))
        fields = (plaintext, document.commitment, partial, ENGINE_VERSION)
        return Candidate(signer.serial_number, *fields, signer, key)
