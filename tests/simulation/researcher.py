"""A simulated researcher's client, which keeps closures, returns them and resumes runs."""

import collections
import contextlib

from msgspec.structs import replace

from riverbend.client.early_partials import add_early_partials
from riverbend.client.submissions import RunSubmitter
from riverbend.protocol import hub_calls
from riverbend.protocol.closures import RunRecord, decode_closure
from riverbend.protocol.documents import PartialDocument, RunDocument
from riverbend.protocol.encoding import Signed, decode, encode
from riverbend.system.configuration import HUB_GROUP
from riverbend.system.errors import ConflictError, NotFoundError, OverloadedError
from tests.simulation.fakes import FakeCredentials


def is_lost_result(error):
    return str(error).startswith(hub_calls.LOST_RESULT_MESSAGE)


class Researcher:
    """Makes the calls of riverbend.client.run_reader, and passes each reply to the checker."""

    def __init__(self, deployment, workload, name):
        self.credentials = FakeCredentials(name, "researcher", "consortium")
        # False stands for a read-only home directory.
        self.keeps_closures = True
        # The RunRecord of the first result that she has read, by run id.
        self.records = {}
        self._workload, self._checker = workload, deployment.checker
        self._path_counts = deployment.simulation.path_counts
        self._early_partials = collections.defaultdict(dict)
        self._submitter = RunSubmitter(self.call_hub)

    async def call_hub(self, call):
        return await self._workload.call_group(self.credentials, HUB_GROUP, call)

    async def _stream_status(self, call):
        """Return the reply to a wait, with the partials of its and earlier interim replies."""
        early_partials = self._early_partials[call.run_id]

        def add_partials(reply):
            for key, encoded in reply.early_partials:
                self._path_counts["early partial"] += 1
                partial = decode(decode(encoded, Signed).payload, PartialDocument)
                pair = call.run_id, partial.owner
                is_accepted = pair in self._checker.hub.accepted_commitments
                assert is_accepted, "a partial was sent that the hub has not accepted"
                early_partials[key] = encoded

        call = replace(call, streams_partials=True, known_partials=list(early_partials))
        arguments = self.credentials, HUB_GROUP, call
        status = await self._workload.call_group(*arguments, on_interim=add_partials)
        return add_early_partials(status, early_partials)

    async def call_for_run(self, run_id, call):
        """Return the checked RunStatus that is the reply to call."""
        results = self._checker.results
        read = results.start_read(run_id)
        is_submission = isinstance(call, hub_calls.SubmitRun)
        send_call = self._submitter.send_submission if is_submission else self.call_hub
        if isinstance(call, hub_calls.GetRunStatus) and call.wait and run_id[0] < "8":
            send_call = self._stream_status
        try:
            status = await send_call(call)
        except (ConflictError, NotFoundError, OverloadedError) as error:
            if is_lost_result(error):
                results.check_lost_result(read)
            else:
                assert not results.is_known(read), f"an admitted run was refused: {error}"
            raise
        results.check_status(read, status, getattr(call, "generation", None))
        if status.closure and self.keeps_closures:
            partials = list(filter(None, status.partials))
            self.records.setdefault(run_id, RunRecord(status.run, status.closure, partials))
        return status

    async def get_status(self, run_id, **options):
        return await self.call_for_run(run_id, hub_calls.GetRunStatus(run_id, **options))

    async def return_result(self, run_id):
        if record := self.records.get(run_id):
            request = self._workload.requests[decode(record.run.payload, RunDocument).request_id]
            read = self._checker.results.start_read(run_id)
            await self.call_hub(hub_calls.ReturnResult(request, record))
            self._checker.results.observe_return(read, record)

    async def submit_run(self, document, is_key_new=False, allows_conflict=True, **options):
        """Return the status of the run once it no longer runs, or None if it is refused."""
        run_id, signed = document.compute_id(), self.credentials.sign("run", encode(document))
        await self.return_result(run_id)
        was_admitted = run_id in self._checker.hub.answers
        try:
            call = hub_calls.SubmitRun(signed, is_key_new=is_key_new, **options)
            await self.call_for_run(run_id, call)
        except (ConflictError, OverloadedError) as error:
            assert allows_conflict or isinstance(error, OverloadedError), error
            is_kept = was_admitted and not self._checker.losses.counts[HUB_GROUP]
            assert not is_kept, "the repetition of an admitted run was refused"
            self._path_counts[f"run refused with {type(error).__name__}"] += 1
            return None
        return await self.wait_for_result(run_id)

    async def wait_for_result(self, run_id):
        """Return a final status, or an interrupted one that only resume_run continues."""
        while True:
            status = await self.get_status(run_id, wait=True)
            if status.state == "interrupted":
                status = await self.call_for_run(run_id, hub_calls.ResumeRun(run_id, True))
                is_refused = status.state == "interrupted"
                self._path_counts[
                    f"automatic resumption {'refused' if is_refused else 'made'}"
                ] += 1
            if status.state != "running":
                return status

    async def resume_run(self, run_id):
        await self.return_result(run_id)
        await self.call_for_run(run_id, hub_calls.ResumeRun(run_id))
        return await self.wait_for_result(run_id)

    def _is_surplus_run(self, run_id, error):
        """A loss of the hub can leave a request with over max_runs. It resumes no unpaid one."""
        debits = (model.debits.get(run_id) for model in self._checker.ledgers.models.values())
        is_unpaid = all(debit.state == "refunded" for debit in debits if debit)
        is_refused = str(error).startswith(hub_calls.MAX_RUNS_MESSAGE)
        return is_refused and is_unpaid and self._checker.losses.counts[HUB_GROUP]

    async def read_closures(self, run_id):
        """After the faults: make the run final, and read each of its closures."""
        await self.return_result(run_id)
        if record := self.records.get(run_id):
            generation = decode_closure(record.closure, record.run).generation
            status = await self.get_status(run_id, generation=generation)
            assert status.closure.payload == record.closure.payload, "a stored result has changed"
        try:
            status = await self.get_status(run_id)
            if status.state not in hub_calls.FINAL_RUN_STATES:
                status = await self.resume_run(run_id)
            assert status.state in hub_calls.FINAL_RUN_STATES, "a resumed run has no result"
        except NotFoundError:
            is_lost = self._checker.losses.counts[HUB_GROUP]
            assert is_lost or run_id not in self._checker.hub.answers, "an admitted run was lost"
        except ConflictError as error:
            assert is_lost_result(error) or self._is_surplus_run(run_id, error), error
        generations = list(self._checker.hub.closures[run_id])
        for generation in generations:
            if generation not in self._checker.results.closure_answers[run_id]:
                call = hub_calls.GetRunStatus(run_id, omits_partials=True, generation=generation)
                with contextlib.suppress(ConflictError):
                    status = await self.call_hub(call)
                    self._checker.results.observe_closure(status.run, status.closure)
