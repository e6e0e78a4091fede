"""The audit names each rule of early debits that a signed ledger breaks."""

import pytest
from msgspec.structs import replace

from riverbend.audit.lines import VerificationError
from riverbend.protocol import ledger
from tests.audit.forgery import Forgery


def test_each_broken_rule_of_early_debits_is_named(cluster, history, tmp_path):
    forgery = Forgery(cluster, history, tmp_path / "forged.jsonl")
    run_id, options = forgery.debit.run_id, ledger.DebitOptions(inputs_id="ab" * 16)
    start = [*forgery.prefix, debit := forgery.change_debit(commitment=b"", options=options)]
    commitment = ledger.CommitmentEntry(run_id, options.inputs_id, forgery.debit.commitment)
    settlement, refund = ledger.VerdictEntry([run_id]), ledger.VerdictEntry([], [run_id], [run_id])
    assert forgery.verify_entries([*start, commitment, settlement]).release_count == 1
    [budget] = forgery.verify_entries([*start, refund], valueless=[debit]).budgets
    assert (budget.spent, budget.reserved) == (0, 0)
    violations = [
        ("do not match its commitment", [*start, settlement]),
        ("do not match its commitment", [*start, replace(commitment, commitment=bytes(32))]),
        ("other inputs", [*start, replace(commitment, inputs_id="cd" * 16)]),
        ("rejected or revoked", [*start, forgery.revocation, commitment]),
        ("no early debit", [*start, commitment, commitment]),
        ("no early debit", [*start, refund, commitment]),
        ("no early debit", [*forgery.prefix, forgery.debit, commitment]),
        ("has a commitment", [*forgery.prefix, forgery.change_debit(options=options)]),
        ("nothing fixes", [*forgery.prefix, forgery.change_debit(commitment=b"")]),
    ]
    for cause, entries in violations:
        with pytest.raises(VerificationError, match=cause):
            forgery.verify_entries(entries, valueless=[debit] * (refund in entries))
    with pytest.raises(VerificationError, match="were removed"):
        forgery.verify_entries([*start, commitment, settlement], valueless=[debit])
