"""A receipted debit also supersedes one with the same value and another cost."""

from tests.faults.checker.report import Report
from tests.faults.test_checker import build_history, list_events, supersede_late_hold


def test_a_replacement_with_another_cost_is_no_violation():
    history = build_history()
    supersede_late_hold(history)
    superseded, _, replacement = history.late_ledger.entries[3:6]
    superseded.commitment, superseded.cost = replacement.commitment, replacement.cost // 2
    rules = {violation.rule for violation in Report(list_events(history)).violations}
    assert "superseded_debits_are_replaced" not in rules
