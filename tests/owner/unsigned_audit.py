"""The audit's replay of an OwnerHarness, whose documents and values are not signed."""

from types import SimpleNamespace
from unittest import mock

from riverbend.audit import rules
from riverbend.owner.state import listings
from riverbend.protocol.documents import RequestDocument
from riverbend.protocol.encoding import decode
from riverbend.protocol.ledger import LedgerRecord
from riverbend.protocol.values import Draw
from tests.owner.state_harness import DATASET


def check_audit(owner):
    """Require that the ledger breaks no rule, and that the audit derives the same budgets."""
    payload = owner.state.governance.read_integrated_request(owner.request_id, DATASET)
    values = [0] * decode(payload, RequestDocument).release.value_count
    # Whoever a record names has signed it, with the key that the ledger lists.
    signer = SimpleNamespace(name="", public_key=mock.ANY, group="hospital-01")
    ranges = listings.summarize_chain(owner.state).adopted_ranges
    replay = rules.LedgerRules(SimpleNamespace(verify=lambda *_: signer), signer.group, ranges)

    def list_draws(debit):
        run_ids = [*debit.options.reused_run_ids, *[debit.run_id] * bool(debit.epsilon)]
        entries = (owner.state.debits.find_debit(run_id).entry for run_id in run_ids)
        return [Draw(entry.run_id, entry.epsilon, values, 0) for entry in entries]

    with mock.patch.multiple(
        rules,
        check_commitment=lambda *_: None,
        read_draws=lambda *_: list_draws(record.entry),
        verify_integration=lambda _, entry: decode(entry.request.payload, RequestDocument),
    ):
        for encoded, plaintext in listings.iterate_ledger(owner.state, 1, 2**62):
            record = decode(encoded, LedgerRecord)
            signer.name = getattr(record.get_content(), "data_owner", "")
            replay.check_record(record, plaintext)
    for budget in replay.list_budgets():
        assert budget == owner.state.budgets.get_budget(budget.dataset, budget.year)
