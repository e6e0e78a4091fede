"""Ledgers that a faulty hospital could sign: the chain is whole, and one rule is broken."""

import json

import pytest
from msgspec.structs import replace

from riverbend.audit.ledger_lines import LEDGER_FORMAT, read_record, write_record
from riverbend.audit.lines import Codec, VerificationError
from riverbend.audit.verify import verify_export
from riverbend.protocol import ledger
from riverbend.protocol.encoding import encode
from riverbend.protocol.owner_calls import LedgerHeadDocument
from riverbend.transport.identity import Credentials

UNIT = 10**9


class Forgery:
    """The entries of the real history up to its first debit, to be extended and signed anew."""

    def __init__(self, cluster, history, path):
        self._credentials = Credentials(cluster.load_node_config("hospital-01-1"))
        self._ca_path, self._path = history.ca_path, path
        codec, records = Codec(self._credentials.verifier), []
        for line in map(json.loads, history.ledger_path.read_text().splitlines()):
            if line.get("type") == "certificate":
                codec.read_certificate(line)
            elif "position" in line and line.get("type") != "outcome":
                records.append(read_record(codec, line))
        entries = [record.entry for record, _ in records]
        index = next(i for i, entry in enumerate(entries) if isinstance(entry, ledger.HoldEntry))
        self.prefix, self.debit, self.plaintext = entries[:index], entries[index], records[index][1]
        *_, self.approval, self.integration = self.prefix
        *_, self.revocation = (e for e in entries if isinstance(e, ledger.DecisionEntry))

    def change_debit(self, **fields):
        return replace(self.debit, **fields)

    def build_policy(self, author="hospital-01-owner-1", **fields):
        return ledger.PolicyEntry(
            author, self.debit.dataset, self.debit.year, ledger.Policy(**fields)
        )

    def verify_entries(self, entries, recovered=(), valueless=(), **head_fields):
        codec, record_hash, records = Codec(self._credentials.verifier), ledger.GENESIS_HASH, []
        for position, entry in enumerate(entries, 1):
            record = ledger.LedgerRecord(1, position, record_hash, 0, entry in recovered, entry)
            record_hash = ledger.compute_record_hash(encode(record))
            has_values = isinstance(entry, ledger.HoldEntry) and entry not in (
                *recovered,
                *valueless,
            )
            records.append((record, record_hash, self.plaintext if has_values else None))
        head = LedgerHeadDocument(
            position=len(entries), record_hash=record_hash, signed_at=0, **head_fields
        )
        signed_head = codec.write_field("head", self._credentials.sign("audit", encode(head)))
        lines = [{"type": "head", "head": signed_head}]
        lines += [write_record(codec, *record) for record in records]
        header = json.dumps({"format": LEDGER_FORMAT, "version": 1})
        self._path.write_text(header + "\n" + "".join(codec.format_lines(lines)))
        return verify_export(self._path, self._ca_path)


@pytest.fixture
def forgery(cluster, history, tmp_path):
    return Forgery(cluster, history, tmp_path / "forged.jsonl")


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
