"""Reads a dataset's final ledger into the history."""

import asyncio
import datetime
import hashlib
import tempfile
import time

from riverbend import UnavailableError
from riverbend.audit.export import stream_ledger
from riverbend.audit.lines import VerificationError
from riverbend.audit.verify import verify_export
from riverbend.model.epsilon import parse_epsilon
from riverbend.privacy.sensitivity import compute_epsilon_shares
from riverbend.protocol import ledger, owner_calls
from riverbend.protocol.documents import DecisionDocument, RequestDocument
from riverbend.protocol.encoding import decode
from tests.faults import history

_POLL_SECONDS = 0.2


def _compute_rho(entry, request):
    release = decode(request.payload, RequestDocument).release
    shares = [share for table_shares in compute_epsilon_shares(release) for share in table_shares]
    return sum((entry.epsilon / 10**9 * share / sum(shares)) ** 2 for share in shares) / 2


def _convert_entry(record, dataset, requests):
    """Return the history's form of a record, or None if no rule reads it.

    requests collects the integrated requests by id.
    """
    entry = record.entry
    common = {"position": record.position, "is_recovered": record.is_recovered}
    match entry:
        case ledger.HoldEntry() if entry.dataset == dataset:
            names = ("run_id", "request_id", "researcher", "year", "epsilon", "cost", "is_escrow")
            fields = {name: getattr(entry, name) for name in names}
            fields["parameters"] = history.format_parameters(entry.parameters)
            if isinstance(entry, ledger.ChargedZcdpHoldEntry):
                fields["zcdp_charge"] = entry.charge
                fields["rho"] = _compute_rho(entry, requests[entry.request_id])
            return history.Hold(commitment=entry.commitment.hex(), **fields, **common)
        case ledger.SettlementEntry():
            return history.Settlement(settled=entry.settled, voided=entry.voided, **common)
        case ledger.UnsentEntry():
            return history.Settlement(unsent=entry.run_ids, **common)
        case ledger.SupersessionEntry():
            return history.Supersession(run_id=entry.run_id, **common)
        case ledger.DecisionEntry():
            decision = decode(entry.decision.payload, DecisionDocument)
            return history.LoggedDecision(
                request_id=decision.request_id, kind=decision.kind, **common
            )
        case ledger.IntegrationEntry():
            request_id = hashlib.sha256(entry.request.payload).hexdigest()
            requests[request_id] = entry.request
            return history.Integration(request_id=request_id, **common)
        case ledger.PolicyEntry() if entry.dataset == dataset:
            allowance = entry.policy.escrow_allowance
            return history.PolicyChange(
                year=entry.year,
                limit=entry.policy.budget,
                escrow_allowance=entry.policy.budget // 4 if allowance is None else allowance,
                request_cap=entry.policy.request_cap,
                researcher_cap=entry.policy.researcher_cap,
                **common,
            )
    return None


async def _read_head(client):
    signed = await client.call_hospital(owner_calls.GetLedgerHead())
    head = decode(signed.payload, owner_calls.LedgerHeadDocument)
    return head.position, head.record_hash.hex()


async def _read_ledger(client, dataset):
    last_position, _ = await _read_head(client)
    result = history.Ledger(dataset=dataset, entries=[], debits=[], chain=[], heads={})
    result.true_year = datetime.datetime.now(datetime.UTC).year
    requests, clock_offset = {}, time.monotonic() - time.time()
    while len(result.chain) < last_position:
        call = owner_calls.ReadLedger(len(result.chain) + 1, last_position)
        for encoded, _ in await client.call_hospital(call):
            record = decode(encoded, ledger.LedgerRecord)
            result.chain.append((record.previous_hash.hex(), hashlib.sha256(encoded).hexdigest()))
            if entry := _convert_entry(record, dataset, requests):
                result.entries.append(entry)
            elif isinstance(record.entry, ledger.OutcomeEntry):
                recorded_at = record.recorded_at / 1000 + clock_offset
                result.witnessed_times.setdefault(record.entry.subject_id, recorded_at)
    result.debits = [
        history.DebitView(debit.run_id, debit.state, history.summarize_partial(debit.partial))
        for debit in await client.list_debits(dataset)
    ]
    spending = await client.get_spending(dataset)
    totals = (spending.by_researcher | spending.by_request).items()
    result.spending = {key: parse_epsilon(total) for key, total in totals if total}
    return result


def _is_resolved(result, run_ids):
    states = {debit.state for debit in result.debits if debit.run_id in run_ids}
    unresolved = {entry.run_id for entry in result.entries if isinstance(entry, history.Hold)}
    for entry in result.entries:
        if isinstance(entry, history.Settlement):
            unresolved.difference_update(entry.settled, entry.voided)
    # A strict debit shows its values once its delivery is confirmed.
    holds = (entry for entry in result.entries if isinstance(entry, history.Hold))
    strict_ids = {hold.run_id for hold in holds if not (hold.is_escrow or hold.is_recovered)}
    unresolved |= strict_ids.intersection(
        debit.run_id for debit in result.debits if debit.state == "settled" and not debit.partial
    )
    return "held" not in states and not unresolved & run_ids


async def record_ledger(recorder, dataset, run_ids):
    """Record the ledger once no debit of run_ids is held, or else as it was when cancelled."""
    name = recorder.get_data_owner(dataset)
    result = None
    try:
        while not result or not _is_resolved(result, run_ids):
            await asyncio.sleep(_POLL_SECONDS)
            try:
                result = await _read_ledger(recorder.get_client(name), dataset)
            except UnavailableError:
                continue
        for address in recorder.get_owner_addresses(dataset):
            try:
                result.heads[address] = await _read_head(recorder.get_client(name, address))
            except UnavailableError:
                continue
    finally:
        if result:
            recorder.writer.append(result)


async def record_export(recorder, dataset):
    """Export the ledger of dataset's hospital, and record whether `audit verify` accepts it."""
    client = recorder.get_client(recorder.get_data_owner(dataset))
    event = history.ExportCheck(dataset=dataset)
    with tempfile.NamedTemporaryFile("w") as file:
        async for text in stream_ledger(client):
            file.write(text)
        file.flush()
        try:
            report = verify_export(file.name, client.profile.ca_certificate)
            event.release_count = report.release_count
        except VerificationError as error:
            event.error = str(error)
    recorder.writer.append(event)
