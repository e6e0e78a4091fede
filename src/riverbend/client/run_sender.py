"""Sends runs, and explains why a ballot has refused one."""

import contextlib
import time
from collections.abc import Sequence

from riverbend.client.run_reader import RunReader
from riverbend.client.submissions import BallotRefusalError
from riverbend.model.request_file import parse_dataset_names
from riverbend.protocol import documents, hub_calls
from riverbend.protocol.ballots import CONTESTED, LIMIT_REASONS
from riverbend.protocol.documents import RunDocument
from riverbend.protocol.fits import is_counted_run
from riverbend.system.errors import OverloadedError, RiverbendError, UnavailableError

_MAX_OWN_RUN_COUNT = 1000
_BLOCKED_STATES = ("rejected", "revoked")
_LIST_TIMEOUT_SECONDS = 5.0


class RunSender(RunReader):
    """The part of a researcher's client between a run's document and the hub."""

    async def _send_run(
        self,
        run: RunDocument,
        started_at: float,
        is_key_new: bool,
        non_text_names: Sequence[str] = (),
        is_unchecked: bool = False,
        min_contributors: int = 1,
    ) -> hub_calls.RunStatus:
        signed = self.credentials.sign("run", run.encode_for_signature())
        waited_milliseconds = int((time.monotonic() - started_at) * 1000)
        run_id = run.compute_id()
        loss_digest = None if is_key_new else self._store.load_admission(run_id)
        call = hub_calls.SubmitRun(
            signed,
            waited_milliseconds,
            non_text_parameters=list(non_text_names),
            is_key_new=is_key_new,
            omits_partials=True,
            is_unchecked=is_unchecked,
            was_admitted=loss_digest is not None
            or (not is_key_new and run_id in self._own_run_ids),
            loss_digest=loss_digest or b"",
            min_contributors=min_contributors,
        )
        status = await self._submitter.send_submission(call)
        if not run.is_check:
            self._store.save_admission(run_id, status.loss_digest)
        if len(self._own_runs) >= _MAX_OWN_RUN_COUNT:
            del self._own_runs[next(iter(self._own_runs))]
        self._own_run_ids.add(run_id)
        self._own_runs[run_id] = call
        return status

    async def _is_run_admitted(self, run: RunDocument) -> bool:
        """After False, the hub admits no earlier submission of run, so a refusal is final."""
        if self._store.load_record(run.compute_id()):
            return True
        # A later round goes on without a hospital that cannot pay, so it must not wait for that.
        names = run.datasets if is_counted_run(run.parameters) else ()
        owners = tuple(map(documents.get_owner, names))
        refusal = hub_calls.RefuseAttempts(run.request_id, run.idempotency_key, owners=owners)
        return await self.call_hub(refusal) is None

    async def _list_active_datasets(
        self, request_id: str, datasets: Sequence[str] | None
    ) -> list[str]:
        """Return datasets, by default the request's, less those that are revoked or removed."""
        decisions = (await self.get_request(request_id)).decisions
        names = decisions if datasets is None else parse_dataset_names(datasets)
        revoked = {name for name, item in decisions.items() if item.state in _BLOCKED_STATES}
        approved_names = [name for name in names if name not in revoked]
        call = hub_calls.ListDatasets(approved_names, allows_omissions=True)
        listed_names = {status.budget.dataset for status in await self.call_hub(call)}
        if missing_names := sorted(decisions.keys() & set(approved_names) - listed_names):
            # The hub omits a removed hospital's datasets, and refuses this call for lost ones.
            with contextlib.suppress(UnavailableError):
                await self._hub.call(hub_calls.ListDatasets(missing_names), _LIST_TIMEOUT_SECONDS)
                return [name for name in approved_names if name not in missing_names]
        return approved_names

    async def _explain_refusal(self, refusal: BallotRefusalError) -> RiverbendError:
        """Return the error for users, with the limits that the hub has from the hospitals."""
        run, reasons = refusal.run, refusal.reasons
        if names := [name for name, reason in reasons.items() if reason == CONTESTED]:
            return OverloadedError(
                f"earlier runs that {names[0]} has not answered could leave too little budget for "
                "this one, which was not started; submit it again once they have ended, or without "
                "that dataset"
            )
        names = [name for name, reason in reasons.items() if reason in LIMIT_REASONS]
        pricing, budgets = await self._load_pricing(run.request_id), []
        # The refusal is final, also if the amounts cannot be read.
        with contextlib.suppress(UnavailableError):
            call = hub_calls.ListDatasets(names, allows_omissions=True)
            budgets = [item.budget for item in await self._hub.call(call, _LIST_TIMEOUT_SECONDS)]
        return pricing.build_refusal(run, reasons, budgets, refusal.min_contributors)
