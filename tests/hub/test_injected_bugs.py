"""Each rule of recovery is one function. A history must notice when a wrong one replaces it."""

import pytest

from riverbend import RiverbendError
from riverbend.hub.state.verdicts import derive_verdict
from riverbend.protocol.hub_calls import Outcome
from tests.hub import test_closures as closures
from tests.hub import test_network_records as records
from tests.hub import test_resumption as resumption
from tests.hub import test_votes as votes

GENERATIONS, RESULTS = "state.recovery.generations.Generations", "state.recovery.results"


def return_constant(value):
    return lambda *_: value


def charge_unknown_runs(entry, owner):
    return derive_verdict(entry, owner) if entry else Outcome.ACCEPTED


# By name: the attribute under riverbend.hub, its replacement, and a history with its arguments.
BUGS = {
    "continues_earlier_attempts": (
        f"{RESULTS}.ResultRecovery.interrupt_runs",
        return_constant(None),
        resumption.test_an_interrupted_run_gives_no_verdict_and_a_read_does_not_resume_it,
    ),
    "accepts_commands_of_earlier_generations": (
        "state.blobs.BlobTable.check_session",
        return_constant(None),
        resumption.test_a_delayed_expiry_or_signature_does_nothing_in_a_later_generation,
    ),
    "charges_unknown_runs": (
        "state.verdicts.derive_verdict",
        charge_unknown_runs,
        resumption.test_an_unknown_run_gives_no_verdict,
    ),
    "resumes_automatically_after_a_loss": (
        f"{RESULTS}.ResultRecovery.forbid_automatic_resumption",
        return_constant(None),
        resumption.test_after_a_loss_only_the_researcher_resumes_and_gets_the_paid_partials,
        *("node restore", True),
    ),
    "keeps_unsigned_exclusions": (
        f"{RESULTS}.reset_answers",
        return_constant(None),
        resumption.test_a_close_without_a_signature_does_not_outlive_its_generation,
    ),
    "ignores_returned_closures": (
        f"{RESULTS}.is_superseded",
        return_constant(False),
        closures.test_a_returned_closure_ends_a_resumed_run_that_has_no_further_partial,
    ),
    "discards_charged_partials": (
        f"{RESULTS}.is_superseded",
        return_constant(True),
        closures.test_both_closures_stay_readable_if_a_resumed_run_has_charged_another_hospital,
    ),
    "admits_keys_of_absent_hospitals": (
        f"{GENERATIONS}.find_key_error",
        return_constant(None),
        resumption.test_a_new_run_waits_only_if_an_absent_hospital_may_know_its_key,
        "node restore",
    ),
    "skips_the_sync_window": (
        f"{GENERATIONS}.find_window_error",
        return_constant(None),
        records.test_a_read_after_a_rollback_finds_a_later_result,
    ),
    "serves_revoked_users": (
        f"{GENERATIONS}.find_revocation_error",
        return_constant(None),
        records.test_a_revoked_member_reads_nothing_after_a_restore,
        "open",
    ),
    "acknowledges_unstored_revocations": (
        "network_api.is_revocation_durable",
        return_constant(True),
        records.test_a_revocation_is_acknowledged_only_once_most_hospitals_have_stored_it,
    ),
    "orders_memberships_by_arrival": (
        "state.owners.rank_membership",
        return_constant(0),
        records.test_the_latest_change_survives_whichever_hospital_returns_first,
        *(True, "node restore", "bca"),
    ),
    "counts_unconfirmed_votes": (
        "state.votes.VoteTable.is_vote_counted",
        return_constant(True),
        votes.test_an_uncommitted_vote_in_an_image_is_replaced_by_its_ledger,
    ),
    "rejects_before_a_possible_veto": (
        "state.votes.VoteTable.may_hide_withdrawal",
        return_constant(False),
        votes.test_a_withdrawal_outranks_a_later_rejection_that_returns_first,
        *("node restore", 60),
    ),
    "counts_the_last_decision": (
        "state.votes.derive_vote",
        lambda kinds: "rejected" if "block" in kinds else "approved" if kinds else None,
        votes.test_an_approval_that_precedes_the_veto_in_its_ledger_wins,
        "rejected",
    ),
}


@pytest.mark.parametrize("name", BUGS)
def test_a_history_catches_the_bug(pending_network, monkeypatch, name):
    target, replacement, run_history, *arguments = BUGS[name]
    if run_history.__module__ != votes.__name__:
        pending_network.integrate()
    monkeypatch.setattr(f"riverbend.hub.{target}", replacement)
    with pytest.raises((AssertionError, RiverbendError, pytest.fail.Exception)):
        run_history(pending_network, *arguments)
