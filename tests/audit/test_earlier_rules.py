"""Ledgers of releases 0.1 to 0.3 whose chain is whole, and which break one rule."""

import pytest
from msgspec import UNSET
from msgspec.structs import astuple, replace

from riverbend.audit.lines import VerificationError
from riverbend.migrations.format3 import ledger
from riverbend.protocol import ledger as current_ledger
from riverbend.protocol.encoding import decode_union, encode
from riverbend.protocol.owner_calls import ChainSummary
from tests.audit.forgery import Forgery

UNIT = 10**9


def convert_entry(entry):
    entry = decode_union(encode(entry), ledger.LedgerEntry)
    if isinstance(entry, ledger.PublicationEntry):
        return ledger.DatasetEntry(*astuple(entry)[:4])
    return entry


class EarlierForgery(Forgery):
    def __init__(self, *arguments):
        super().__init__(*arguments)
        self.prefix, debit = [ledger.UpgradeEntry(3), *map(convert_entry, self.prefix)], self.debit
        *_, self.approval, self.integration = self.prefix
        self.revocation = convert_entry(self.revocation)
        self.debit = ledger.HoldEntry(
            *astuple(debit)[:8], True, debit.publication_id, debit.commitment
        )

    def verify_entries(self, *arguments, chain=UNSET, **options):
        return super().verify_entries(*arguments, chain=chain, **options)


@pytest.fixture
def forgery(cluster, history, tmp_path):
    return EarlierForgery(cluster, history, tmp_path / "forged.jsonl")


def list_violations(f):
    """Return, by expected message, entries of which the last breaks a rule."""
    start, debit, run_ids = f.prefix, f.debit, [f.debit.run_id]
    second = f.change_debit(run_id="second")
    removal = ledger.DataOwnerEntry("operator", f.approval.data_owner, b"", ())
    settlement = ledger.SettlementEntry(run_ids, [])
    unsigned = replace(f.approval, decision=replace(f.approval.decision, signature=bytes(64)))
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
        "the cost is 1,": [*start, f.change_debit(cost=1)],
        "approved epsilon": [*start, f.change_debit(epsilon=UNIT, cost=UNIT)],
        "approved max_runs": [*start, *(f.change_debit(run_id=str(i)) for i in range(6))],
        "not an author or a collaborator": [*start, f.change_debit(researcher="researcher-0001")],
        "parameter age": [*start, f.change_debit(parameters={"age": "91"})],
        "commitment": [*start, f.change_debit(commitment=bytes(32))],
        "never published": [*start, f.change_debit(snapshot_id="other")],
        "not the open year": [*start, f.change_debit(year=debit.year + 1)],
        "does not follow": [*start, ledger.YearEntry(debit.year + 2)],
        "exceeds the budget": [
            *start,
            f.build_policy(budget=2 * debit.cost - 1, escrow_allowance=UNIT),
            debit,
            second,
        ],
        "request cap": [*start, f.build_policy(request_cap=debit.cost), debit, second],
        "researcher cap": [*start, f.build_policy(researcher_cap=debit.cost), debit, second],
        "the researcher cap": [*start, f.build_policy(named_caps={debit.researcher: 0}), debit],
        "escrow allowance": [*start, f.build_policy(escrow_allowance=debit.cost), debit, second],
        "should be 10000000000": [*start, f.build_policy(accountant="zcdp"), debit],
        "accountant changed": [*start, debit, f.build_policy(accountant="zcdp")],
        "below what was spent": [*start, debit, f.build_policy(budget=1)],
        "rika was not a listed": [*start, f.build_policy("rika")],
        "refunded, but has values": [*start, debit, ledger.SettlementEntry([], run_ids)],
        "has no held debit": [*start, debit, settlement, settlement],
    }


def test_each_broken_rule_is_named(forgery):
    for cause, entries in list_violations(forgery).items():
        with pytest.raises(VerificationError, match=cause) as failure:
            forgery.verify_entries(entries)
        assert failure.value.position == len(entries), cause


def test_a_refused_envelope_reserves_the_budget_and_the_escrow_allowance(forgery):
    debit, cost = forgery.debit, forgery.debit.cost
    entries = [*forgery.prefix, forgery.build_policy(budget=2 * cost, escrow_allowance=cost), debit]
    entries.append(ledger.SettlementEntry([], [debit.run_id]))
    strict_debit = forgery.change_debit(run_id="second", is_escrow=False)
    report = forgery.verify_entries([*entries, strict_debit], valueless=[debit])
    assert (report.voided_count, report.held_count, report.budgets[0].remaining) == (1, 1, 0)
    with pytest.raises(VerificationError, match="escrow allowance"):
        forgery.verify_entries([*entries, replace(strict_debit, is_escrow=True)], valueless=[debit])
    entries += [strict_debit, replace(strict_debit, run_id="third")]
    with pytest.raises(VerificationError, match="exceeds the budget"):
        forgery.verify_entries(entries, valueless=[debit])


def test_only_a_strict_debit_that_the_head_names_may_lack_its_values(forgery):
    run_ids = [forgery.debit.run_id]

    def verify_debit(is_escrow, **head_fields):
        debit = forgery.change_debit(is_escrow=is_escrow)
        entries = [*forgery.prefix, debit, ledger.SettlementEntry(run_ids, [])]
        return forgery.verify_entries(entries, valueless=[debit], **head_fields)

    [note] = verify_debit(False, withheld_run_ids=run_ids).notes
    assert run_ids[0] in note and "withholds its values" in note
    for is_escrow, withheld_ids in ((False, ["other"]), (True, run_ids)):
        with pytest.raises(VerificationError, match="were removed"):
            verify_debit(is_escrow, withheld_run_ids=withheld_ids)


def test_next_year_has_its_own_budget(forgery):
    debit = forgery.debit
    policy = forgery.build_policy(budget=debit.cost, escrow_allowance=debit.cost)
    next_debit = forgery.change_debit(run_id="second", year=debit.year + 1)
    entries = [*forgery.prefix, policy, debit, ledger.YearEntry(debit.year + 1), next_debit]
    assert [budget.remaining for budget in forgery.verify_entries(entries).budgets] == [0, 0]


def test_recovered_debits_are_checked_against_the_evidence_that_exists(forgery):
    approved, debit = forgery.prefix[:-1], forgery.debit
    notes = forgery.verify_entries([*approved, debit], [debit]).notes
    assert "had not finished" in notes[0] and "integration" in notes[1]
    assert len(forgery.verify_entries([*approved, debit, forgery.integration], [debit]).notes) == 1
    entries = [*forgery.prefix, forgery.build_policy(budget=1), debit]
    assert "exceed the budget" in forgery.verify_entries(entries, [debit]).notes[0]
    with pytest.raises(VerificationError, match="no earlier entry approves"):
        forgery.verify_entries([*approved[:-1], debit], [debit])
    costly_debit = forgery.change_debit(epsilon=UNIT, cost=UNIT)
    with pytest.raises(VerificationError, match="approved epsilon"):
        forgery.verify_entries([*approved, costly_debit, forgery.integration], [costly_debit])


def test_superseded_debit_needs_a_recovered_replacement(forgery):
    debit, supersession = forgery.debit, ledger.SupersessionEntry(forgery.debit.run_id)
    superseded = forgery.change_debit(commitment=bytes(32))
    # Five debits reach the request's max_runs.
    others = [forgery.change_debit(run_id=str(index)) for index in range(4)]
    entries = [*forgery.prefix, *others, superseded, supersession]
    report = forgery.verify_entries([*entries, debit], [debit], [superseded])
    assert (report.voided_count, report.held_count) == (1, 5)
    assert "superseded" in forgery.verify_entries(entries, valueless=[superseded]).notes[0]
    with pytest.raises(VerificationError, match="follows the supersession"):
        forgery.verify_entries([*entries, debit], valueless=[superseded])
    with pytest.raises(VerificationError, match="refunded, but has values"):
        forgery.verify_entries([*forgery.prefix, debit, supersession])
    with pytest.raises(VerificationError, match="has no held debit"):
        forgery.verify_entries([*forgery.prefix, supersession])


def test_an_upgrade_must_restate_every_debit_and_block(cluster, history, tmp_path, forgery):
    current = Forgery(cluster, history, tmp_path)
    earlier = [*forgery.prefix, forgery.debit, forgery.revocation]

    def verify_upgrade(*restated):
        entries = [*earlier, current_ledger.CheckpointEntry(), *current.prefix, *restated]
        chain = ChainSummary(1, len(earlier) + 1, 0, [])
        return forgery.verify_entries(entries, entries[len(earlier) :], chain=chain)

    assert verify_upgrade(current.revocation, current.debit).held_count == 1
    for entry in (current.revocation, current.debit):
        with pytest.raises(VerificationError, match="the upgrade has omitted"):
            verify_upgrade(entry)


def test_an_upgrade_excuses_no_removal_of_a_strict_debits_values(
    cluster, history, tmp_path, forgery
):
    current, debit = Forgery(cluster, history, tmp_path), forgery.change_debit(is_escrow=False)
    earlier = [*forgery.prefix, debit, ledger.SettlementEntry([debit.run_id], [])]
    settlement = current_ledger.VerdictEntry(settled=[debit.run_id])

    def verify_upgrade(verdicts, valueless):
        restated = [current_ledger.CheckpointEntry(), *current.prefix, current.debit, *verdicts]
        chain = ChainSummary(1, len(earlier) + 1, 0, [])
        return forgery.verify_entries([*earlier, *restated], restated, valueless, chain=chain)

    assert verify_upgrade([settlement], valueless=[]).held_count == 0
    assert verify_upgrade([], valueless=[debit]).held_count == 1
    with pytest.raises(VerificationError, match="were removed"):
        verify_upgrade([settlement], valueless=[debit])
