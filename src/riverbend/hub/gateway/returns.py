"""Verifies the signed records that hospitals and researchers return, and commits them."""

import asyncio
import contextlib
import functools
import logging
from collections.abc import Iterator

from riverbend.hub import messages
from riverbend.hub.gateway.reports import ReportApi
from riverbend.hub.gateway.requests import RequestCache
from riverbend.hub.link import ReplicaLink
from riverbend.hub.state import commands
from riverbend.hub.state.run import Delivery, Phase, Run
from riverbend.hub.state.verdicts import build_run
from riverbend.hub.state.votes import DecisionRecord
from riverbend.node.base import get_unix_milliseconds
from riverbend.protocol import hub_calls
from riverbend.protocol.closures import DELIVERED, RunRecord, decode_closure, matches_commitment
from riverbend.protocol.documents import (
    PartialDocument,
    RequestDocument,
    RunDocument,
    compute_request_id,
    extract_signed_part,
    get_owner,
)
from riverbend.protocol.encoding import Signed, decode
from riverbend.protocol.network_records import MembershipDocument, NetworkRecords
from riverbend.system.errors import (
    InvalidRequestError,
    PermissionDeniedError,
    RiverbendError,
    UnavailableError,
)
from riverbend.transport.identity import Credentials, Identity, RevocationList, Verifier

_logger = logging.getLogger(__name__)


@contextlib.contextmanager
def _skip_invalid_record(holder: Identity) -> Iterator[None]:
    """One invalid record must not keep its hospital from returning the others."""
    try:
        yield
    except UnavailableError:
        raise
    except RiverbendError as error:
        _logger.error("refused a record", extra={"holder": holder.name, "reason": str(error)})


def verify_request(
    verifier: Verifier, returned: hub_calls.ReturnedRequest, holder: str = ""
) -> commands.AddRequest:
    """Check the author's signature, and that any endorsements approve it for every dataset.

    Only a hospital that the request names, as holder, can return another outcome.
    """
    signed = returned.request
    request = decode(signed.payload, RequestDocument)
    if verifier.verify("request", signed).name != request.author:
        raise PermissionDeniedError("the request is not signed by its author")
    if max(abs(request.draft.epsilon), abs(request.draft.max_runs)) > 2**62:
        raise InvalidRequestError("the request's epsilon or max_runs is out of range")
    request_id, approved_datasets = compute_request_id(signed.payload), []
    for endorsement in returned.endorsements:
        record = DecisionRecord.from_endorsement(endorsement)
        expected = (request_id, "approval", verifier.verify("endorsement", endorsement).group)
        if (record.request_id, record.kind, get_owner(record.dataset)) != expected:
            raise PermissionDeniedError(f"the endorsement for {record.dataset} is no approval")
        approved_datasets.append(record.dataset)
    if approved_datasets and set(approved_datasets) != set(request.draft.datasets):
        raise PermissionDeniedError(f"request {request_id[:12]} lacks an approval")
    if returned.outcome and holder not in map(get_owner, request.draft.datasets):
        raise PermissionDeniedError(f"request {request_id[:12]} does not name {holder}")
    return commands.AddRequest(
        signed, returned.submitted_at, True, returned.endorsements, returned.outcome
    )


def verify_record(credentials: Credentials, record: RunRecord) -> commands.ReturnedRun:
    """Check every signature in record, and that its parts belong together."""
    verifier, document = credentials.verifier, decode(record.run.payload, RunDocument)
    if verifier.verify("run", extract_signed_part(record.run)).name != document.researcher:
        raise PermissionDeniedError("the run is not signed by its researcher")
    admission = commands.Admission.from_document(record.run, document, get_unix_milliseconds(), 0)
    if len(set(admission.owners)) < len(admission.owners):
        raise InvalidRequestError(f"run {admission.run_id} names a hospital twice")
    run, is_signer_revoked = build_run(admission, Phase.INTERRUPTED), False
    run.may_resume = False
    if record.closure:
        signer = verifier.verify("closure", record.closure)
        is_signer_revoked = credentials.revocations.is_revoked(signer)
        closure = decode_closure(record.closure, record.run)
        run.phase, run.closure, run.generation = Phase.FINAL, record.closure, closure.generation
        run.admitted_at, run.is_resumed = closure.admitted_at, closure.is_resumed
        run.answers = closure.answers
        run.set_deliveries(
            run.partials, closure.commitments, closure.publication_ids, closure.charges
        )
    for encoded in record.partials:
        _add_partial(verifier, run, encoded, record)
    return commands.ReturnedRun(run, document.request_id, admission.fingerprint, is_signer_revoked)


def _add_partial(verifier: Verifier, run: Run, encoded: bytes, record: RunRecord) -> None:
    signed = decode(encoded, Signed)
    partial, owner = (
        decode(signed.payload, PartialDocument),
        verifier.verify("partial", signed).group,
    )
    is_for_run = owner in run.owners and partial.run_digest == run.compute_digest()
    if partial.owner != owner or not is_for_run:
        raise PermissionDeniedError(f"the partial of {owner} does not answer run {run.id}")
    if not run.closure:
        delivery = Delivery(None, partial.commitment, record.publication_id, record.charge)
        run.set_answer(owner, DELIVERED, delivery)
    is_listed = matches_commitment(run.get_delivery(owner).commitment, partial.commitment)
    if run.get_answer(owner) != DELIVERED or not is_listed:
        raise PermissionDeniedError(f"the closure of run {run.id} lacks the partial of {owner}")
    run.set_partial(owner, encoded)


class ReturnApi:
    """A hospital returns only the runs that name it, and a researcher only her own."""

    def __init__(
        self,
        link: ReplicaLink,
        credentials: Credentials,
        requests: RequestCache,
        reports: ReportApi,
    ) -> None:
        self._link = link
        self._credentials = credentials
        self._requests = requests
        self._reports = reports
        # Every session of every hospital returns the same catalogs.
        self._verify_catalog = functools.lru_cache(4096)(
            lambda signed: credentials.verifier.verify("catalog", signed)
        )

    async def exchange_network_records(
        self, caller: Identity, call: hub_calls.ExchangeNetworkRecords
    ) -> NetworkRecords:
        """Answer ExchangeNetworkRecords."""
        verifier, records, returned_list = (
            self._credentials.verifier,
            call.records,
            RevocationList(),
        )
        if records.revocation_list:
            returned_list = verifier.load_revocation_list(records.revocation_list)
        await self._link.check_caller(caller)
        revocations = self._credentials.revocations.merge(returned_list)
        command = commands.MergeNetworkRecords(
            caller.group,
            call.session,
            call.is_history_lost,
            returned_list,
            records.roster,
            [],
            [],
            call.assumes_no_loss,
            departures=records.departures,
            uncertain_names=records.uncertain_names,
            is_restored=call.is_restored,
            uncertain_catalog_ids=records.uncertain_catalog_ids,
            generations=records.generations,
        )
        for signed in records.memberships:
            with _skip_invalid_record(caller):
                decode(signed.payload, MembershipDocument)
                admin = verifier.verify("membership", signed) if signed.certificate else None
                if admin and not revocations.is_revoked(admin):
                    command.memberships.append(signed)
                else:
                    command.unverified_memberships.append(signed)
        for signed in records.catalogs:
            with _skip_invalid_record(caller):
                signer = self._verify_catalog(signed)
                command.catalogs.append(commands.StoreCatalog(signed, signer.name))
        return await self._link.call(messages.CommitNetworkRecords(command))

    async def return_records(self, caller: Identity, call: hub_calls.ReturnRecords) -> None:
        """Answer ReturnRecords."""
        additions, runs = [], []
        for request in call.requests:
            with _skip_invalid_record(caller):
                additions.append(verify_request(self._credentials.verifier, request, caller.group))
            await asyncio.sleep(0)
        await self._link.call(messages.CommitRequests(additions))
        for record in call.runs:
            with _skip_invalid_record(caller):
                runs.append(await self._verify_owner_record(caller, record))
            await asyncio.sleep(0)
        if runs or call.lost_run_ids:
            logged = commands.LoggedReturn(caller.group, runs, call.lost_run_ids)
            await self._reports.commit_input(logged)

    async def _verify_owner_record(
        self, caller: Identity, record: RunRecord
    ) -> commands.ReturnedRun:
        returned = verify_record(self._credentials, record)
        run = returned.run
        holders = {name for name, item in zip(run.owners, run.partials, strict=True) if item}
        # The signer of a partial may be revoked, so only its own hospital can vouch for it.
        if caller.group not in run.owners or holders - {caller.group}:
            raise PermissionDeniedError(f"{caller.group} returned another hospital's record")
        limits = (await self._requests.load_request(caller, returned.request_id)).limits
        if not record.closure:
            # Only a closure's signature covers the fields that the hub has filled in.
            limits.check_run(decode(record.run.payload, RunDocument))
        return returned

    async def return_result(self, caller: Identity, call: hub_calls.ReturnResult) -> None:
        """Answer ReturnResult."""
        returned = verify_record(self._credentials, call.record)
        run = returned.run
        if run.researcher != caller.name:
            raise PermissionDeniedError(f"run {run.id} belongs to another researcher")
        signed = call.request
        if not run.closure or (
            signed and compute_request_id(signed.payload) != returned.request_id
        ):
            raise InvalidRequestError(f"the result of run {run.id} lacks its closure or request")
        await self._link.check_caller(caller)
        if signed:
            request = hub_calls.ReturnedRequest(signed, run.admitted_at)
            addition = verify_request(self._credentials.verifier, request)
            await self._link.call(messages.CommitRequests([addition]))
        else:
            await self._requests.load_request(caller, returned.request_id)
        await self._reports.commit_input(commands.LoggedReturn("", [returned]))
