"""The audit's replay of an OwnerHarness, whose documents and values are not signed."""

from types import SimpleNamespace
from unittest import mock

from msgspec.structs import replace

from riverbend.audit import rules
from riverbend.protocol.documents import RequestDocument
from riverbend.protocol.encoding import decode
from riverbend.protocol.ledger import LedgerRecord
from tests.owner.state_harness import DATASET


def check_audit(owner):
    """Require that the ledger breaks no rule, and that the audit derives the same budgets."""
    payload = owner.state.governance.read_integrated_request(owner.request_id, DATASET)
    values = [0] * decode(payload, RequestDocument).release.value_count
    # Whoever a record names has signed it, with the key that the ledger lists.
    signer = SimpleNamespace(name="", public_key=mock.ANY, group="hospital-01")
    replay = rules.LedgerRules(SimpleNamespace(verify=lambda *_: signer), signer.group)
    with mock.patch.multiple(
        rules,
        read_values=lambda *_: values,
        verify_integration=lambda _, entry: decode(entry.request.payload, RequestDocument),
    ):
        for encoded, plaintext in owner.state.debits.read_ledger(1, 2**62):
            record = decode(encoded, LedgerRecord)
            signer.name = getattr(record.entry, "data_owner", "")
            replay.check_record(record, plaintext)
    assert replay.find_missing_values(owner.state.debits.list_withheld_run_ids()) is None
    for key, budget in replay.budgets.items():
        expected = owner.state.budgets.get_budget(*key)
        if not owner.state.ledger.is_upgraded:
            # Only the upgrade's record states the allowance that a recovery has forfeited.
            assert budget.escrow_voided <= expected.escrow_voided
            budget = replace(budget, escrow_voided=expected.escrow_voided)
        assert budget == expected
