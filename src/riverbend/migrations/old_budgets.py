"""The budgets of earlier releases, as the hub and the hospitals stored them."""

from msgspec.structs import astuple

from riverbend.migrations.format3 import hub_calls as old_calls
from riverbend.migrations.format3.charges import convert_amount
from riverbend.migrations.format5.budgets import BudgetStatus, Policy, PrivacyLoss
from riverbend.protocol.encoding import decode, encode


def convert_budget(old: old_calls.BudgetStatus) -> BudgetStatus:
    """Return old in charges. The hub may still have the costs that release 0.1 or 0.2 reported."""
    spent, held, reserved = (
        convert_amount(old, n) for n in (old.spent, old.held, old.escrow_voided)
    )
    loss = PrivacyLoss(spent, voided_epsilon=reserved)
    if old.privacy_loss:
        loss = PrivacyLoss(*astuple(old.privacy_loss))
    policy = decode(encode(old.policy), Policy)
    return BudgetStatus(old.dataset, old.year, policy, spent, held, reserved, old.debit_count, loss)
