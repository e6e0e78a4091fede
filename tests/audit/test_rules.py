"""The audit names each rule that a signed ledger breaks."""

import pytest
from msgspec.structs import replace

from riverbend.audit.lines import VerificationError
from riverbend.protocol import ledger
from riverbend.protocol.budgets import BudgetTotals, Policy
from riverbend.protocol.owner_calls import ChainSummary
from tests.audit.forgery import Forgery

UNIT = 10**9


@pytest.fixture
def forgery(cluster, history, tmp_path):
    return Forgery(cluster, history, tmp_path / "forged.jsonl")


def list_violations(f):
    """Return, by expected message, entries of which the last breaks a rule."""
    start, debit, run_ids = f.prefix, f.debit, [f.debit.run_id]
    second = f.change_debit(run_id="second")
    removal = ledger.DataOwnerEntry("operator", f.approval.data_owner, b"", ())
    settlement = ledger.VerdictEntry(run_ids)
    unsigned = replace(f.approval, decision=replace(f.approval.decision, signature=bytes(64)))
    listing = next(item for item in start if getattr(item, "name", "") == f.approval.data_owner)
    loss = ledger.LossEntry(debit.year)
    confirmation = ledger.BudgetConfirmationEntry(
        f.approval.data_owner, debit.dataset, debit.charge
    )
    return {
        "no earlier entry integrates": [*start[:-1], debit],
        "no earlier entry approves": [*start[:-2], f.integration],
        "hospital-03/visits has not approved": [
            *start[:-1],
            replace(f.integration, endorsements=f.integration.endorsements[:-1]),
        ],
        "was not a listed data owner": [*start[:-2], removal, f.approval],
        "listed key": [*start[:-2], replace(removal, public_key=b"other"), f.approval],
        "signature of the decision": [*start[:-2], unsigned],
        "is signed by": [*start[:-2], replace(f.approval, data_owner="hospital-01-owner-2")],
        "rejected or revoked at position": [*start, f.revocation, debit],
        "already has a debit": [*start, debit, debit],
        "the charge is 1 ": [*start, f.change_debit(charge=1)],
        "approved epsilon": [*start, f.change_debit(epsilon=UNIT, charge=UNIT)],
        "approved max_runs": [*start, *(f.change_debit(run_id=str(i)) for i in range(6))],
        "not an author or a collaborator": [*start, f.change_debit(researcher="researcher-0001")],
        "parameter age": [*start, f.change_debit(parameters={"age": "91"})],
        "commitment": [*start, f.change_debit(commitment=bytes(32))],
        "never published": [*start, f.change_debit(publication_id="other")],
        "not the open year": [*start, f.change_debit(year=debit.year + 1)],
        "does not follow": [*start, ledger.YearEntry(debit.year + 2)],
        "exceeds the budget": [
            *start,
            f.build_policy(budget=2 * debit.charge - 1, escrow_allowance=UNIT),
            debit,
            second,
        ],
        "request cap": [*start, f.build_policy(request_cap=debit.charge), debit, second],
        "researcher cap": [*start, f.build_policy(researcher_cap=debit.charge), debit, second],
        "the researcher cap": [*start, f.build_policy(named_caps={debit.researcher: 0}), debit],
        "has no reserved debit": [*start, debit, settlement, ledger.VerdictEntry(refunded=run_ids)],
        "not listed again": [*start, loss, confirmation],
        "listed again after": [*start, loss, f.approval],
        "not approved again": [*start, loss, listing, confirmation, debit],
        "budget was not confirmed": [*start, loss, listing, f.approval, debit],
        "the debit exceeds the budget": [
            *start,
            loss,
            listing,
            f.approval,
            confirmation,
            debit,
            second,
        ],
        "operator was not a listed": [
            *start,
            loss,
            listing,
            replace(confirmation, author="operator"),
        ],
        "already has a vote": [
            *start,
            ledger.VetoEntry(debit.request_id, debit.dataset, "withdrawn"),
        ],
        "has a vote": [
            *start[:-1],
            *[ledger.VetoEntry(debit.request_id, debit.dataset, "withdrawn")] * 2,
        ],
        "further dataset": [*start, replace(f.build_policy("operator"), dataset="hospital-01/b")],
        "only an upgrade": [*start, ledger.TotalsEntry(BudgetTotals(debit.dataset, 1, Policy()))],
        "early debit has a commitment": [
            *start,
            f.change_debit(options=ledger.DebitOptions(inputs_id="unknown")),
        ],
        "should be 12844037 with rho 2800000000": [
            *start,
            f.build_policy(accountant="zcdp"),
            debit,
        ],
        "accountant changed": [*start, debit, f.build_policy(accountant="zcdp")],
        "below what was spent": [*start, debit, f.build_policy(budget=1)],
        "rika was not a listed": [*start, f.build_policy("rika")],
        "refunded, but has values": [*start, debit, ledger.VerdictEntry([], run_ids, run_ids)],
        "has no held or reserved debit": [*start, debit, settlement, settlement],
    }


def test_each_broken_rule_is_named(forgery):
    for cause, entries in list_violations(forgery).items():
        with pytest.raises(VerificationError, match=cause) as failure:
            forgery.verify_entries(entries)
        assert failure.value.position == len(entries), cause


def test_a_refused_envelope_reserves_the_budget_and_the_caps_until_its_refund(forgery):
    debit, run_ids = forgery.debit, [forgery.debit.run_id]
    second = forgery.change_debit(run_id="second")
    for limit in ("budget", "request_cap", "researcher_cap"):
        entries = [*forgery.prefix, forgery.build_policy(**{limit: debit.charge}), debit]
        entries.append(ledger.VerdictEntry(reserved=run_ids))
        with pytest.raises(VerificationError, match=f"exceeds the {limit.replace('_', ' ')}"):
            forgery.verify_entries([*entries, second], valueless=[debit])
        entries.append(ledger.VerdictEntry(refunded=run_ids))
        report = forgery.verify_entries([*entries, second], valueless=[debit])
        assert (report.voided_count, report.held_count, report.budgets[0].reserved) == (1, 1, 0)
        with pytest.raises(VerificationError, match="has no held or reserved debit"):
            forgery.verify_entries([*entries, ledger.VerdictEntry(run_ids)], valueless=[debit])


def test_only_a_debit_that_the_head_calls_adopted_may_lack_its_values(forgery):
    entries = [*forgery.prefix, forgery.debit, ledger.VerdictEntry([forgery.debit.run_id])]

    def verify_debit(last_position):
        chain = ChainSummary(1, 1, 0, [(1, last_position)])
        return forgery.verify_entries(entries, valueless=[forgery.debit], chain=chain)

    report = verify_debit(len(entries) - 1)
    assert report.recovered_count == 1 and "recovered from receipts" in report.notes[0]
    with pytest.raises(VerificationError, match="were removed"):
        verify_debit(len(entries) - 2)


def test_the_mark_of_a_recovery_excuses_no_grant_and_no_debit(forgery):
    for entry in (forgery.debit, forgery.build_policy("rika"), forgery.approval):
        with pytest.raises(VerificationError, match="no recovery repeats"):
            forgery.verify_entries([*forgery.prefix[:-2], entry], [entry])


def test_next_year_has_its_own_budget(forgery):
    debit = forgery.debit
    policy = forgery.build_policy(budget=debit.charge, escrow_allowance=debit.charge)
    next_debit = forgery.change_debit(run_id="second", year=debit.year + 1)
    entries = [*forgery.prefix, policy, debit, ledger.YearEntry(debit.year + 1), next_debit]
    assert [budget.remaining for budget in forgery.verify_entries(entries).budgets] == [0, 0]
