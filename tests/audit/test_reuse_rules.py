"""The audit names each rule of reuse and pacing that a signed ledger breaks."""

import hashlib

import pytest
from msgspec.structs import replace

from riverbend.audit.lines import VerificationError
from riverbend.protocol import ledger
from riverbend.protocol.envelope import SALT_BYTES, read_draws
from riverbend.protocol.values import pack_draws
from tests.audit.forgery import Forgery


def build_debit(forgery, draws, options, **fields):
    plaintext = bytes(SALT_BYTES) + pack_draws(draws)
    commitment = hashlib.sha256(plaintext).digest()
    forgery.plaintexts[commitment] = plaintext
    options = ledger.DebitOptions(run_epsilon=forgery.debit.epsilon * bool(options), **options)
    return forgery.change_debit(run_id="22" * 16, commitment=commitment, options=options, **fields)


def test_each_broken_rule_of_reuse_and_pacing_is_named(cluster, history, tmp_path):
    forgery = Forgery(cluster, history, tmp_path / "forged.jsonl")
    debit, start = forgery.debit, forgery.prefix
    [draw] = read_draws(forgery.plaintext, debit.run_id, debit.epsilon)
    own_draw, changed_draw = draw._replace(id="22" * 16), draw._replace(omitted_count=10**9)
    settled = [*start, debit, ledger.VerdictEntry([debit.run_id])]
    reserved = [*start, debit, ledger.VerdictEntry([], [debit.run_id])]
    publication = next(item for item in start if isinstance(item, ledger.PublicationEntry))

    def build_zero_debit(draws=(draw,), **fields):
        options = {"reused_run_ids": (debit.run_id,)}
        return build_debit(forgery, draws, options, epsilon=0, charge=0, **fields)

    takeover = build_debit(forgery, [own_draw], {"reserved_run_id": debit.run_id})
    for entries in ([*settled, build_zero_debit()], [*reserved, takeover]):
        [budget] = forgery.verify_entries(entries).budgets
        assert (budget.spent * 10**9, budget.reserved) == (debit.charge, 0)
    violations = {
        "was not settled": [*start, debit, build_zero_debit()],
        "has no debit": [*start, build_zero_debit()],
        "not those of run": [*settled, build_zero_debit([changed_draw])],
        "not those that the debit lists": [*settled, build_zero_debit([draw, own_draw])],
        "other code, parameters or rows": [
            *settled,
            replace(publication, publication_id="new"),
            build_zero_debit(publication_id="new"),
        ],
        "rejected or revoked": [*settled, forgery.revocation, build_zero_debit()],
        "does not pay for the epsilon": [
            *start,
            build_debit(forgery, [own_draw], {}, epsilon=1, charge=1),
        ],
        "was not reserved": [*settled, takeover],
        "pays for no values": [*reserved, takeover, replace(takeover, run_id="33" * 16)],
        "the charge is 0 ": [*reserved, replace(takeover, charge=0)],
        "after a takeover": [*reserved, takeover, ledger.VerdictEntry([], [], [debit.run_id])],
        "unpaced share": [*start, forgery.build_policy(paced_share=10**9), debit],
        "is_paced should be False": [
            *start,
            replace(debit, options=ledger.DebitOptions(is_paced=True)),
        ],
    }
    for cause, entries in violations.items():
        with pytest.raises(VerificationError, match=cause) as failure:
            forgery.verify_entries(entries, valueless=[debit] * (reserved[-1] in entries))
        assert failure.value.position == len(entries), cause
