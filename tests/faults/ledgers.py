"""Reads a dataset's final ledger into the history."""

import asyncio
import datetime
import hashlib
import tempfile
import time

import msgspec

from riverbend import UnavailableError
from riverbend.audit.export import stream_ledger
from riverbend.audit.lines import VerificationError
from riverbend.audit.verify import verify_export
from riverbend.model.epsilon import parse_epsilon
from riverbend.privacy.sensitivity import compute_cost_shares
from riverbend.protocol import ledger, owner_calls
from riverbend.protocol.documents import DecisionDocument, RequestDocument
from riverbend.protocol.encoding import decode
from tests.faults import history
from tests.simulation.ledger_model import LedgerModel, sum_charges

_POLL_SECONDS = 0.2


def _compute_rho(entry, request):
    release = decode(request.payload, RequestDocument).release
    if release.is_gaussian:
        return (entry.epsilon / 10**9) ** 2 / 2
    shares = [share for table_shares in compute_cost_shares(release) for share in table_shares]
    return sum((entry.epsilon / 10**9 * share / sum(shares)) ** 2 for share in shares) / 2


def _convert_entry(record, dataset, requests):
    """Return the history's form of a record, or None if no rule reads it.

    requests collects the integrated requests by id.
    """
    entry = record.get_content()
    common = {"position": record.position, "is_recovered": record.is_recovered}
    recorded_at = record.recorded_at / 1000 + time.monotonic() - time.time()
    match entry:
        case ledger.DebitEntry() if entry.dataset == dataset:
            names = ("run_id", "request_id", "researcher", "year", "epsilon", "charge")
            fields = {name: getattr(entry, name) for name in names}
            fields["parameters"] = history.format_parameters(entry.parameters)
            for name in ("reused_run_ids", "reserved_run_id", "run_epsilon", "is_paced"):
                fields[name] = getattr(entry.options, name)
            if entry.rho:
                fields["rho"] = _compute_rho(entry, requests[entry.request_id])
            return history.Hold(commitment=entry.commitment.hex(), **fields, **common)
        case ledger.CommitmentEntry():
            fields = {"run_id": entry.run_id, "commitment": entry.commitment.hex()}
            return history.Commitment(**fields, **common)
        case ledger.VerdictEntry():
            return history.Settlement(**msgspec.structs.asdict(entry), **common)
        case ledger.LossEntry():
            return history.Loss(recorded_at=recorded_at, **common)
        case ledger.LostVerdictsEntry():
            return history.LostVerdicts(run_ids=entry.run_ids, recorded_at=recorded_at, **common)
        case ledger.DataOwnerEntry() if entry.public_key:
            return history.DataOwnerListing(name=entry.name, **common)
        case ledger.BudgetConfirmationEntry() if entry.dataset == dataset:
            return history.BudgetConfirmation(remaining=entry.remaining, **common)
        case ledger.VetoEntry():
            return history.LoggedDecision(request_id=entry.request_id, kind="veto", **common)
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
            allowance, limit = entry.policy.escrow_allowance, entry.policy.budget
            return history.PolicyChange(
                year=entry.year,
                limit=limit,
                escrow_window=limit // 20 if allowance is None else max(allowance, limit // 100),
                request_cap=entry.policy.request_cap,
                researcher_cap=entry.policy.researcher_cap,
                **common,
            )
    return None


def _build_pace_state(model):
    used = sum_charges(model.list_paced_entries())
    names = {debit.entry.researcher for debit in model.debits.values()}
    limits = {name: model.pace.compute_limit(used, name) for name in names}
    return history.PaceState(model.position, model.pace.compute_limit(used, ""), limits)


def _replay_model(records, result):
    """The model takes quadratic time, so only a ledger with reuse or pacing is replayed."""
    model = LedgerModel()
    try:
        for encoded in records:
            model.append_record(encoded)
            if model.pace.share.fraction:
                result.pace_states.append(_build_pace_state(model))
    except AssertionError as error:
        result.model_error = f"position {model.position}: {error}"


async def _read_head(client):
    signed = await client.call_hospital(owner_calls.GetLedgerHead())
    head = decode(signed.payload, owner_calls.LedgerHeadDocument)
    return head.position, head.record_hash.hex()


async def _read_ledger(client, dataset):
    last_position, _ = await _read_head(client)
    result = history.Ledger(dataset=dataset, entries=[], debits=[], chain=[], heads={})
    result.true_year = datetime.datetime.now(datetime.UTC).year
    requests, records = {}, []
    while len(result.chain) < last_position:
        call = owner_calls.ReadLedger(len(result.chain) + 1, last_position)
        for encoded, _ in await client.call_hospital(call):
            record = decode(encoded, ledger.LedgerRecord)
            records.append(encoded)
            result.chain.append((record.previous_hash.hex(), hashlib.sha256(encoded).hexdigest()))
            if entry := _convert_entry(record, dataset, requests):
                result.entries.append(entry)
    holds = (entry for entry in result.entries if isinstance(entry, history.Hold))
    if any(hold.run_epsilon or hold.is_paced for hold in holds):
        _replay_model(records, result)
    result.debits = [
        history.DebitView(debit.run_id, debit.state, history.summarize_partial(debit.partial))
        for debit in await client.list_debits(dataset)
    ]
    spending = await client.get_spending(dataset)
    totals = (spending.by_researcher | spending.by_request).items()
    result.spending = {key: parse_epsilon(total) for key, total in totals if total}
    return result


def _is_resolved(result, run_ids, expected_states):
    expected_items = (item for item in result.debits if item.run_id in expected_states)
    if any(item.get_ledger_state() != expected_states[item.run_id] for item in expected_items):
        return False
    states = {debit.state for debit in result.debits if debit.run_id in run_ids}
    unresolved = {entry.run_id for entry in result.entries if isinstance(entry, history.Hold)}
    for entry in result.entries:
        if isinstance(entry, history.Settlement):
            unresolved.difference_update(entry.settled, entry.reserved)
    return "held" not in states and not unresolved & run_ids


async def record_ledger(recorder, dataset, run_ids, expected_states):
    """Record the ledger once no debit of run_ids is held, or else as it was when cancelled.

    It also waits for expected_states, by run id, which a hospital learns from closures.
    """
    name = recorder.get_data_owner(dataset)
    result = None
    try:
        while not result or not _is_resolved(result, run_ids, expected_states):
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
