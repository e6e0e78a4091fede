"""A valid history passes, and for each rule a history that breaks it is reported."""

import copy
import itertools
import random
import re
import types
from pathlib import Path

import pytest
from msgspec.structs import replace

from tests.faults import history as model
from tests.faults.checker.budgets import list_earliest_times
from tests.faults.checker.index import find_regression
from tests.faults.checker.report import Report

FIRST, SECOND = "first/visits", "second/visits"
EPSILON = 10**9
YEAR = 2027


def build_interval(invoked_at, completed_at=None):
    return {"invoked_at": invoked_at, "completed_at": completed_at or invoked_at + 0.5}


def build_request_fields(time, state, first, second, run_count=0):
    view = model.RequestView(state, {FIRST: first, SECOND: second}, run_count)
    return {"request_id": "request", "view": view, **build_interval(time)}


def build_ledger(dataset, debit):
    outcome = {debit.state.replace("voided", "reserved"): ["run"]}
    entries = [
        model.PolicyChange(position=1, year=YEAR, limit=2 * EPSILON, escrow_window=EPSILON),
        model.LoggedDecision(position=2, request_id="request", kind="approve"),
        model.Integration(position=3, request_id="request"),
        model.Hold(
            position=5,
            run_id="run",
            request_id="request",
            year=YEAR,
            epsilon=EPSILON,
            charge=EPSILON,
            commitment=f"commitment of {dataset}",
        ),
        model.Settlement(position=6, **outcome),
    ]
    chain = [("00" * 32, "hash 1"), ("hash 1", "hash 2")]
    heads = {"replica": (2, "hash 2")}
    return model.Ledger(dataset=dataset, entries=entries, debits=[debit], chain=chain, heads=heads)


def build_answer(owner, sent_at, has_envelope=True):
    digest = f"commitment of {owner}/visits" * has_envelope
    fields = {"commitment": digest, "envelope_digest": digest}
    return model.OwnerAnswer(owner=owner, node=owner, run_id="run", sent_at=sent_at, **fields)


def build_budget_read(time, spent, held):
    view = model.BudgetView(YEAR, 2 * EPSILON, spent, held)
    return model.BudgetRead(dataset=FIRST, view=view, **build_interval(time))


def build_history():
    """One run: first contributes, and second claims after the deadline."""
    result = model.ResultView(
        ["first"],
        {"second": "deadline"},
        {"first": [101]},
        {"first": f"commitment of {FIRST}"},
        101,
    )
    final_view = model.RunView("incomplete", {"first": "delivered", "second": "deadline"}, result)
    approve = {"kind": "approve"}
    return types.SimpleNamespace(
        request=model.RequestSubmission(
            datasets=[FIRST, SECOND],
            max_runs=1,
            **build_request_fields(1, "pending", "pending", "pending"),
        ),
        first_approval=model.Decision(
            dataset=FIRST, **approve, **build_request_fields(2, "pending", "approved", "pending")
        ),
        pending_read=model.RequestRead(**build_request_fields(3, "pending", "approved", "pending")),
        second_approval=model.Decision(
            dataset=SECOND,
            **approve,
            **build_request_fields(4, "integrated", "approved", "approved"),
        ),
        early_budget=build_budget_read(5, 0, 0),
        run=model.RunSubmission(
            run_id="run",
            request_id="request",
            datasets=[FIRST, SECOND],
            epsilon=EPSILON,
            minimum_age=0,
            deadline_seconds=10,
            view=model.RunView("running", {"first": "pending", "second": "pending"}),
            **build_interval(6),
        ),
        claim=build_answer("first", 7, has_envelope=False),
        acceptance=model.HubVerdict(owner="first", run_id="run", sent_at=9.1, outcome="accepted"),
        held_budget=build_budget_read(8, EPSILON, EPSILON),
        envelope=build_answer("first", 9),
        result=model.RunRead(run_id="run", view=final_view, **build_interval(7, 16.6)),
        late_claim=build_answer("second", 17),
        refusal=model.HubVerdict(owner="second", run_id="run", sent_at=18, outcome="refused"),
        final_result=model.RunRead(
            run_id="run", view=copy.deepcopy(final_view), **build_interval(19)
        ),
        final_read=model.RequestRead(
            **build_request_fields(20, "integrated", "approved", "approved", run_count=1)
        ),
        final_budget=build_budget_read(21, EPSILON, 0),
        listing=model.Listing(subject="request", view={"request": "pending"}, **build_interval(3)),
        value_check=model.ValueCheck(partial_count=1, problems=[]),
        export=model.ExportCheck(dataset=FIRST, release_count=1),
        burst=model.Burst(started_at=6, run_ids=["run"]),
        counts=model.ExactCounts(dataset=FIRST, counts=[100]),
        ledger=build_ledger(FIRST, model.DebitView("run", "settled", [101])),
        late_ledger=build_ledger(SECOND, model.DebitView("run", "voided", None)),
        additions=[],
    )


def add_provisional_read(partials):
    """Return a mutation after which a researcher has seen partials in a provisional result."""
    view = model.RunView("running", {}, model.ResultView([*partials], {}, partials, {}, None))
    read = model.ProvisionalRead(run_id="run", view=view, **build_interval(10))
    return lambda history: history.additions.append(read)


def set_field(path, value):
    """Return a mutation that assigns value to a dotted path, in which digits index a list."""
    *parent_names, name = path.split(".")

    def mutate(history):
        target = history
        for part in parent_names:
            target = target[int(part)] if part.isdigit() else getattr(target, part)
        setattr(target, name, value)

    return mutate


def add_copy(name, **changes):
    """Return a mutation that adds a changed copy of an event."""
    return lambda history: history.additions.append(replace(getattr(history, name), **changes))


def add_entry(index, entry):
    return lambda history: history.ledger.entries.insert(index, entry)


def add_second_debit(history):
    history.ledger.entries.append(replace(history.ledger.entries[3], position=7))


def add_exact_partials(history):
    history.counts.counts = [101]
    for number in range(40):
        add_copy("run", run_id=f"run {number}")(history)
        add_copy("result", run_id=f"run {number}")(history)


def add_concurrent_reads(history):
    """Each read is valid alone, but no order of the two approvals gives both."""
    history.first_approval.completed_at = 5
    history.second_approval.invoked_at = 2
    fields = build_request_fields(3, "pending", "pending", "approved")
    history.additions.append(model.RequestRead(**fields))


def reorder_budget_reads(history):
    history.envelope.sent_at = 15
    history.additions += [
        build_budget_read(10, EPSILON, 0),
        build_budget_read(11, EPSILON, EPSILON),
    ]


def remove_results(history):
    history.result = history.final_result = None


def resume_run(history):
    """The hub loses power after the first claim, and the run is resumed."""
    view = model.RunView("interrupted", {"first": "pending", "second": "pending"})
    for read in (history.result, history.final_result):
        read.view.result.is_resumed = True
    history.ledger.entries[4:] = [
        model.LostVerdicts(position=6, run_ids=["run"], recorded_at=8.65),
        model.Settlement(position=7, reserved=["run"]),
        model.Settlement(position=8, settled=["run"]),
    ]
    history.additions += [
        model.Fault(injected_at=8.6, action="cut_power", targets=["hub-1", "hub-2"]),
        model.RunRead(run_id="run", view=view, **build_interval(8.7, 8.8)),
        replace(history.acceptance, sent_at=8.7, outcome="interrupted"),
    ]


def interrupt_late_claim(history, is_unresolved):
    """The hub reboots while the second owner's debit awaits its verdict."""
    history.refusal.outcome = "interrupted"
    history.additions.append(
        model.Fault(injected_at=17.5, action="cut_power", targets=["hub-1", "hub-2"])
    )
    if is_unresolved:
        entry = model.LostVerdicts(position=6, run_ids=["run"], recorded_at=17.8)
        history.late_ledger.entries.insert(4, entry)
        history.late_ledger.debits[0].state = "unresolved"


def add_unresolved_debit(history):
    interrupt_late_claim(history, is_unresolved=True)


def resume_in_an_earlier_generation(history):
    """No fault is recorded, but the generation that resumes the run has closed an earlier one."""
    earlier_view = copy.deepcopy(history.result.view)
    resume_run(history)
    del history.additions[0]
    add_copy("run", run_id="earlier", view=earlier_view, **build_interval(5))(history)


def lose_both_copies(history):
    """The hub and the owner first return to backups that lack the run, and then continue."""
    history.ledger.debits = []
    history.final_budget = None
    history.ledger.entries[3:] = [
        model.Loss(position=4, recorded_at=18.8),
        model.BudgetConfirmation(position=5, remaining=EPSILON),
    ]
    combine_mutations(add_restore("hub"), add_restore("first"))(history)


def hold_after_loss(*kept_indexes):
    """Return a mutation that puts a loss, a confirmation and a new approval before the debit."""
    entries = [
        model.Loss(position=4, recorded_at=5),
        model.BudgetConfirmation(position=4, remaining=EPSILON - 1),
        model.LoggedDecision(position=4, request_id="request", kind="approve"),
    ]
    return combine_mutations(*(add_entry(3, entries[index]) for index in reversed(kept_indexes)))


def send_second_envelope(history):
    history.ledger.entries.insert(4, replace(history.ledger.entries[3], run_id="later"))
    add_copy("run", run_id="later")(history)
    add_copy("envelope", run_id="later", sent_at=9.05)(history)


def add_other_closure(history, partials):
    result = replace(history.result.view.result, partials=partials, generation=1)
    history.additions.append(model.OtherClosure(run_id="run", result=result))


def hold_beside_reserve(history):
    """A second debit fits in the budget only without the reserve of the voided one."""
    entries = history.late_ledger.entries
    fields = {"position": 7, "run_id": "later"}
    entries.append(replace(entries[3], epsilon=EPSILON + 1, charge=EPSILON + 1, **fields))


def repeat_long_partial(history):
    history.result.view.result.partials = {"first": model.summarize_partial(list(range(10)))}
    history.result.view.result.is_single_count = False
    history.run.minimum_age = None
    view = copy.deepcopy(history.result.view)
    view.result.commitments = {"first": "another salt"}
    add_copy("run", run_id="another run")(history)
    add_copy("result", run_id="another run", view=view)(history)


def add_late_read(history, paused_name="first-1"):
    history.result.completed_at = 18.5
    fields = {"run_id": "run", "view": history.run.view, **build_interval(17.6)}
    history.additions.append(model.RunRead(**fields))
    history.additions.append(model.Fault(injected_at=7, action="pause", targets=[paused_name]))


def add_commitment(is_revoked=False):
    """Return a mutation that appends the commitment of the first dataset's debit."""

    def mutate_history(history):
        entries = history.ledger.entries
        if is_revoked:
            entries.append(model.LoggedDecision(position=7, request_id="request", kind="revoke"))
        entries.append(model.Commitment(position=8, run_id="run", commitment=entries[3].commitment))

    return mutate_history


def add_restore(group):
    fault = model.Fault(injected_at=18.5, action="restore_group", targets=[group])
    return lambda history: history.additions.append(fault)


def add_unknown_read(time, action="cut_power", group="hub", state="integrated", run_count=1):
    """Return a mutation that adds a fault at time 18.5, and a read without the second decision."""
    read = model.RequestRead(**build_request_fields(time, state, "approved", "unknown", run_count))
    fault = model.Fault(injected_at=18.5, action=action, targets=[f"{group}-1", f"{group}-2"])
    return lambda history: history.additions.extend([fault, read])


def combine_mutations(*mutations):
    def mutate(history):
        for mutation in mutations:
            mutation(history)

    return mutate


LOST_REJECTION = {"kind": "reject", "view": None, "error": "ConflictError", **build_interval(5)}
BAD_HISTORIES = [
    ("request_outcome_is_unique", set_field("final_read.view.state", "rejected")),
    ("request_reads_are_monotonic", add_copy("pending_read", **build_interval(5))),
    ("request_reads_are_monotonic", add_concurrent_reads),
    ("request_state_follows_from_decisions", set_field("pending_read.view.state", "integrated")),
    ("request_state_follows_from_decisions", set_field("pending_read.view.state", "rejected")),
    ("request_state_follows_from_decisions", set_field("second_approval.view.state", "pending")),
    ("request_state_follows_from_decisions", add_unknown_read(19, state="pending", run_count=0)),
    ("request_state_follows_from_decisions", add_unknown_read(19, state="rejected", run_count=0)),
    ("run_counts_are_monotonic", add_unknown_read(21, run_count=0)),
    ("unknown_decisions_follow_an_epoch", add_unknown_read(17)),
    ("unknown_decisions_follow_an_epoch", add_unknown_read(21)),
    ("unknown_decisions_follow_an_epoch", add_unknown_read(19, action="kill")),
    ("unknown_decisions_follow_an_epoch", add_unknown_read(19, group="second")),
    ("decisions_have_a_cause", set_field("first_approval", None)),
    ("decisions_have_a_cause", set_field("pending_read.view.state", "withdrawn")),
    ("reads_reflect_decisions", add_copy("second_approval", view=None, **build_interval(2))),
    ("reads_reflect_decisions", add_copy("first_approval", **LOST_REJECTION)),
    ("reads_reflect_decisions", add_copy("first_approval", kind="reject")),
    ("reads_reflect_decisions", add_copy("first_approval", kind="revoke")),
    ("max_runs_is_enforced", add_copy("run", run_id="another run")),
    ("debits_stay_within_max_runs", set_field("request.max_runs", 0)),
    ("run_count_is_current", set_field("final_read.view.run_count", 0)),
    ("run_count_is_current", set_field("final_read.view.run_count", 2)),
    ("runs_follow_integration", add_copy("run", **build_interval(3))),
    ("run_refusals_have_a_cause", add_copy("run", view=None, error="ConflictError")),
    (
        "run_refusals_have_a_cause",
        add_copy(
            "run",
            view=None,
            error="ConflictError",
            message=f"{FIRST} budget_exhausted",
            min_contributors=None,
        ),
    ),
    ("integration_follows_approval", set_field("ledger.entries.1.request_id", "another hash")),
    ("only_integrated_requests_are_logged", set_field("final_read.view.state", "rejected")),
    (
        "request_state_follows_from_decisions",
        set_field("pending_read.view.decisions", {FIRST: "pending", SECOND: "rejected"}),
    ),
    ("request_state_follows_from_decisions", set_field("second_approval.view.state", "withdrawn")),
    (
        "budget_reads_cover_releases",
        combine_mutations(
            add_restore("hub"), add_copy("early_budget", reserved=EPSILON, **build_interval(21))
        ),
    ),
    ("holds_follow_integration", set_field("ledger.entries.2.request_id", "another hash")),
    (
        "no_hold_follows_a_refusal",
        add_entry(3, model.LoggedDecision(position=4, request_id="request", kind="revoke")),
    ),
    ("revocation_blocks_later_runs", add_copy("first_approval", **LOST_REJECTION)),
    (
        "logged_decisions_were_sent",
        add_entry(5, model.LoggedDecision(position=7, request_id="request", kind="revoke")),
    ),
    ("reported_decisions_are_logged", lambda history: history.late_ledger.entries.pop(1)),
    (
        "reported_decisions_are_logged",
        set_field("final_read.view.decisions", {FIRST: "revoked", SECOND: "approved"}),
    ),
    ("listings_are_current", add_copy("listing", **build_interval(5))),
    (
        "listings_are_current",
        add_copy("listing", view={"request": "integrated"}, **build_interval(1)),
    ),
    (
        "listings_are_current",
        add_copy("listing", view={"request": "rejected"}, **build_interval(4)),
    ),
    (
        "listings_are_current",
        add_copy("listing", subject="run", view={"run": "running"}, **build_interval(17)),
    ),
    ("errors_are_documented", add_copy("result", view=None, error="KeyError")),
    ("acknowledged_writes_are_found", add_copy("result", view=None, error="NotFoundError")),
    ("acknowledged_writes_are_found", add_copy("final_read", view=None, error="NotFoundError")),
    ("run_reads_are_monotonic", add_copy("run", **build_interval(18))),
    ("admitted_runs_end", remove_results),
    ("results_never_change", set_field("final_result.view.result.partials", {"first": [102]})),
    ("results_list_every_owner", set_field("result.view.result.excluded", {})),
    ("result_state_matches_contributors", set_field("result.view.state", "complete")),
    ("results_combine_only_contributors", set_field("result.view.result.total", 150)),
    (
        "results_combine_only_contributors",
        set_field("result.view.result.expected_table_digest", "other rows"),
    ),
    ("results_never_change", set_field("final_result.view.result.table_digest", "other rows")),
    ("exclusions_have_a_cause", set_field("result.completed_at", 12)),
    *(
        (
            "exclusions_have_a_cause",
            set_field("result.view.owners", {"first": "delivered", "second": reason}),
        )
        for reason in (
            "revoked",
            "budget_exhausted",
            "year_not_open",
            "restored",
            "hub_restored",
            "lost",
            "already_answered",
            "budget_unconfirmed",
            "needs_approval",
            "max_runs",
            "internal_error",
            "request_cap",
            "researcher_cap",
        )
    ),
    ("partials_are_within_their_noise", set_field("counts.counts", [140])),
    ("partials_are_within_their_noise", set_field("value_check.problems", ["40 scales off"])),
    ("noise_is_never_reused", repeat_long_partial),
    ("noise_is_never_reused", add_exact_partials),
    ("partials_are_noised", add_exact_partials),
    ("runs_end_by_their_deadline", set_field("result.completed_at", 17.6)),
    ("one_debit_per_run", add_second_debit),
    (
        "interruptions_follow_an_epoch",
        combine_mutations(resume_run, set_field("additions.0.action", "kill")),
    ),
    (
        "interruptions_follow_an_epoch",
        combine_mutations(resume_run, set_field("additions.0.targets", ["hub-3"])),
    ),
    ("interruptions_follow_an_epoch", resume_in_an_earlier_generation),
    (
        "run_reads_are_monotonic",
        combine_mutations(resume_run, add_copy("run", **build_interval(8.61, 8.65))),
    ),
    ("results_stay_readable", add_copy("final_result", view=None, error="ConflictError")),
    (
        "results_stay_readable",
        add_copy("final_result", view=None, error="ConflictError", message="interrupted"),
    ),
    ("second_closures_follow_a_loss", lambda history: add_other_closure(history, {})),
    (
        "second_closures_follow_a_loss",
        combine_mutations(
            add_restore("hub"), lambda history: add_other_closure(history, {"first": [102]})
        ),
    ),
    (
        "losses_have_a_cause",
        combine_mutations(lose_both_copies, lambda history: history.additions.pop()),
    ),
    ("no_hold_follows_an_unconfirmed_loss", hold_after_loss(0, 1)),
    ("no_hold_follows_an_unconfirmed_loss", hold_after_loss(0, 2)),
    ("debits_stay_within_budget", hold_after_loss(0, 1, 2)),
    (
        "confirmed_budgets_are_never_undone",
        combine_mutations(
            add_restore("first"), set_field("early_budget", build_budget_read(5, 1, 0))
        ),
    ),
    ("debits_match_admitted_runs", set_field("ledger.entries.3.epsilon", EPSILON // 2)),
    ("debits_match_admitted_runs", set_field("ledger.entries.3.run_id", "unknown run")),
    ("debits_match_admitted_runs", set_field("ledger.entries.3.researcher", "another")),
    ("debits_match_admitted_runs", set_field("ledger.entries.3.parameters", "minimum_age=1")),
    ("debits_cost_their_epsilon", set_field("ledger.entries.3.charge", EPSILON - 1)),
    ("privacy_loss_stays_within_budget", set_field("ledger.entries.3.rho", 0.06)),
    (
        "zcdp_charges_cover_their_rho",
        combine_mutations(
            set_field("ledger.entries.3.rho", 0.05), set_field("ledger.entries.3.charge", 0)
        ),
    ),
    ("no_debit_uses_a_later_year", set_field("ledger.true_year", YEAR - 1)),
    ("refused_runs_spend_nothing", set_field("run.error", "ConflictError")),
    ("early_debits_get_one_value", add_commitment()),
    ("no_value_follows_a_refusal", add_commitment(is_revoked=True)),
    ("released_partial_is_the_stored_one", set_field("ledger.entries.3.commitment", "")),
    ("holds_are_resolved", set_field("late_ledger.entries.4.reserved", [])),
    ("ledgers_are_recorded", set_field("late_ledger", None)),
    ("excluded_owners_are_not_charged", lambda history: settle_late_hold(history.late_ledger)),
    ("released_partials_are_charged", lambda history: history.ledger.entries.pop(3)),
    ("released_partials_are_charged", set_field("ledger.entries.4.reserved", ["run"])),
    ("released_partial_is_the_stored_one", set_field("ledger.debits.0.partial", [102])),
    ("released_partial_is_the_stored_one", set_field("ledger.entries.3.commitment", "other")),
    ("one_envelope_per_run", add_copy("late_claim", envelope_digest="sealed again")),
    ("keys_follow_their_upload", set_field("envelope.envelope_digest", model.UNKNOWN_UPLOAD)),
    ("claims_have_a_saved_debit", set_field("late_claim.commitment", "uncommitted")),
    ("claims_have_a_saved_debit", lambda history: history.late_ledger.entries.pop(3)),
    ("released_partials_were_sent", set_field("envelope", None)),
    ("released_partials_were_sent", set_field("envelope.sent_at", 17)),
    ("runs_close_at_their_deadline", add_late_read),
    ("repaired_owners_answer", set_field("burst.is_final", True)),
    ("hub_verdicts_are_final", add_copy("refusal", outcome="accepted")),
    ("results_match_hub_verdicts", set_field("refusal.outcome", "accepted")),
    ("refunded_envelopes_never_left", set_field("late_ledger.entries.4.refunded", ["run"])),
    ("voids_follow_a_refusal", set_field("refusal", None)),
    ("provisional_partials_are_final", add_provisional_read({"first": [102]})),
    ("provisional_partials_are_final", add_provisional_read({"second": [7]})),
    (
        "provisional_partials_are_never_refunded",
        combine_mutations(
            add_provisional_read({"second": [7]}),
            set_field("late_ledger.entries.4.refunded", ["run"]),
        ),
    ),
    ("reuse_and_pacing_follow_the_model", set_field("ledger.model_error", "a revoked value")),
    ("only_consenting_runs_reuse", set_field("ledger.entries.3.reused_run_ids", ("earlier",))),
    ("results_state_their_charges", set_field("result.view.result.charges", {"first": 0})),
    (
        "released_draws_are_paid_for",
        set_field("result.view.result.draws", {"first": {"unknown": "digest"}}),
    ),
    ("ledger_is_hash_chained", lambda history: history.ledger.chain.reverse()),
    ("replicas_agree_on_the_ledger", set_field("ledger.heads", {"replica": (2, "other")})),
    ("replicas_agree_on_the_ledger", set_field("ledger.heads", {"replica": (1, "hash 1")})),
    ("settlements_are_final", add_entry(5, model.Settlement(position=7, reserved=["run"]))),
    ("settlements_are_final", add_entry(4, model.Settlement(position=6, reserved=["run"]))),
    ("debit_list_matches_the_ledger", set_field("ledger.debits", [])),
    ("debit_list_matches_the_ledger", set_field("ledger.debits.0.partial", None)),
    ("unsettled_values_are_hidden", set_field("late_ledger.debits.0.partial", [7])),
    ("debits_stay_within_budget", set_field("late_ledger.entries.0.limit", EPSILON - 1)),
    ("debits_stay_within_caps", set_field("ledger.entries.0.request_cap", EPSILON - 1)),
    ("debits_stay_within_caps", set_field("ledger.entries.0.researcher_cap", EPSILON - 1)),
    (
        "budget_changes_take_effect",
        lambda history: history.additions.append(
            model.BudgetChange(
                dataset=FIRST, limit=1, view=history.final_budget.view, **build_interval(22)
            )
        ),
    ),
    ("spending_matches_the_ledger", set_field("ledger.spending", {})),
    ("spending_matches_the_ledger", set_field("late_ledger.spending", {"request": EPSILON})),
    ("audit_exports_verify", set_field("export.error", "the entry was changed")),
    ("debits_stay_within_budget", hold_beside_reserve),
    ("envelopes_stay_within_the_window", send_second_envelope),
    ("budget_reads_are_linearizable", add_copy("early_budget", **build_interval(7.2))),
    ("budget_reads_are_linearizable", add_copy("held_budget", **build_interval(22))),
    ("budget_reads_are_linearizable", add_copy("final_budget", **build_interval(4))),
    ("budget_reads_are_linearizable", reorder_budget_reads),
    (
        "budget_reads_cover_releases",
        combine_mutations(add_restore("first"), add_copy("early_budget", **build_interval(21))),
    ),
    (
        "budget_reads_stay_within_budget",
        combine_mutations(
            add_restore("first"), set_field("final_budget", build_budget_read(21, 3 * EPSILON, 0))
        ),
    ),
    ("readable_debits_are_unresolved", lambda history: interrupt_late_claim(history, False)),
    ("readable_debits_are_unresolved", add_provisional_read({"second": [7]})),
    ("readable_debits_are_unresolved", add_copy("refusal", outcome="accepted", sent_at=17.5)),
    (
        "unresolved_debits_follow_an_epoch",
        combine_mutations(add_unresolved_debit, set_field("additions.0.action", "kill")),
    ),
    (
        "debit_list_matches_the_ledger",
        combine_mutations(add_unresolved_debit, set_field("late_ledger.debits.0.state", "voided")),
    ),
    ("debit_list_matches_the_ledger", set_field("late_ledger.debits.0.state", "unresolved")),
    ("budget_reads_are_linearizable", set_field("final_budget.reserved", EPSILON)),
    ("budget_reads_are_linearizable", set_field("final_budget.unresolved", EPSILON)),
    ("refunds_follow_one_verdict", set_field("late_ledger.entries.4.refunded", ["run", "run"])),
]


def settle_late_hold(ledger):
    ledger.entries[4] = model.Settlement(position=6, settled=["run"])


def list_events(history):
    *events, additions = vars(history).values()
    return [event for event in events if event] + additions


@pytest.mark.parametrize("reuse_days", [0, 3])
def test_reuse_days_is_consent_to_reuse(reuse_days):
    history = build_history()
    history.ledger.entries[3].reused_run_ids = ("earlier",)
    events = list_events(history)
    for event in events:
        if isinstance(event, model.RequestSubmission):
            event.reuse_days = reuse_days
    rules = {violation.rule for violation in Report(events, deadline_slack_seconds=1).violations}
    assert ("only_consenting_runs_reuse" in rules) == (not reuse_days)


def test_a_valid_history_has_no_violation_after_storage(tmp_path):
    writer = model.HistoryWriter(tmp_path / "history.jsonl")
    for event in list_events(build_history()):
        writer.append(event)
    writer.close()
    report = Report(model.load_events([writer.path]), deadline_slack_seconds=1)
    assert report.violations == []
    assert report.counts["Run incomplete"] == report.counts["Debit voided"] == 1


@pytest.mark.parametrize("mutate", [resume_run, lose_both_copies, add_unknown_read(19)])
def test_a_documented_effect_of_a_restore_has_no_violation(mutate):
    history = build_history()
    history.late_ledger.entries[0].limit = EPSILON
    mutate(history)
    assert Report(list_events(history)).violations == []


@pytest.mark.parametrize(
    ("reused_run_ids", "revoked_at", "has_cause"),
    [(("source",), 7, True), ((), 7, False), (("source",), 30, False)],
)
def test_only_an_earlier_revocation_of_a_listed_source_excuses_an_exclusion(
    reused_run_ids, revoked_at, has_cause
):
    history = build_history()
    history.result.view.owners["second"] = "revoked"
    entries = history.late_ledger.entries
    entries.append(replace(entries[3], position=7, run_id="source", request_id="other"))
    entries[3].reused_run_ids = reused_run_ids
    interval = build_interval(revoked_at)
    history.additions += [
        replace(history.request, request_id="other"),
        model.Decision(request_id="other", dataset=SECOND, kind="revoke", **interval),
    ]
    rules = {violation.rule for violation in Report(list_events(history)).violations}
    assert ("exclusions_have_a_cause" not in rules) == has_cause


@pytest.mark.parametrize(("arrived_at", "is_late"), [(17.4, False), (17.6, True)])
def test_a_run_ends_when_its_closure_arrives(arrived_at, is_late):
    history = build_history()
    history.result.completed_at = 18.9
    history.additions.append(model.ClosureArrival(run_id="run", arrived_at=arrived_at))
    report = Report(list_events(history), deadline_slack_seconds=1)
    assert [item.rule for item in report.violations] == ["runs_end_by_their_deadline"] * is_late


@pytest.mark.parametrize(
    ("amounts", "expected_rules"),
    [
        ({"unresolved": EPSILON}, []),
        ({"reserved": EPSILON}, ["budget_reads_are_linearizable"]),
        ({}, ["budget_reads_cover_releases", "budget_reads_are_linearizable"]),
    ],
)
def test_the_debit_of_a_resumed_run_is_unresolved_until_its_verdict(amounts, expected_rules):
    history = build_history()
    resume_run(history)
    add_copy("early_budget", **amounts, **build_interval(17))(history)
    rules = [violation.rule for violation in Report(list_events(history)).violations]
    assert rules == expected_rules


def test_a_fault_of_the_hub_excuses_a_late_closure():
    history = build_history()
    add_late_read(history, "hub-1")
    assert Report(list_events(history)).violations == []


def test_find_regression_agrees_with_a_comparison_of_all_pairs():
    def is_regression(earlier, later):
        return not earlier.view <= later.view and (
            earlier.completed_at < later.invoked_at or not later.view <= earlier.view
        )

    generator, outcomes = random.Random(0), set()
    for _ in range(5000):
        operations = [
            types.SimpleNamespace(
                view=frozenset(index for index in range(time) if generator.random() < 0.95),
                **build_interval(start := generator.randint(time, time + 2), start + 1),
            )
            for time in generator.choices(range(5), k=generator.randint(0, 8))
        ]
        pair = find_regression(operations, frozenset.issubset)
        expected = any(itertools.starmap(is_regression, itertools.permutations(operations, 2)))
        assert is_regression(*pair) if expected else pair is None
        outcomes.add(expected)
    assert outcomes == {False, True}


@pytest.mark.parametrize(("rule", "mutate"), BAD_HISTORIES)
def test_a_bad_history_is_reported(rule, mutate):
    history = build_history()
    mutate(history)
    report = Report(list_events(history), deadline_slack_seconds=1)
    assert rule in {violation.rule for violation in report.violations}


_RULES_ACROSS_HUB_RESTORES = (
    "request_outcome_is_unique",
    "holds_follow_integration",
    "debits_stay_within_budget",
    "released_partials_are_charged",
    "one_envelope_per_run",
    "results_never_change",
    "excluded_owners_are_not_charged",
    "provisional_partials_are_never_refunded",
    "provisional_partials_are_final",
)


@pytest.mark.parametrize(
    ("rule", "mutate"), [item for item in BAD_HISTORIES if item[0] in _RULES_ACROSS_HUB_RESTORES]
)
def test_a_restore_of_the_hub_excuses_no_reversal_or_wrong_charge(rule, mutate):
    history = build_history()
    combine_mutations(mutate, add_restore("hub"))(history)
    assert rule in {violation.rule for violation in Report(list_events(history)).violations}


def test_every_rule_has_a_bad_history():
    source = "".join(path.read_text() for path in Path(__file__).parent.glob("checker/*.py"))
    rules = set(re.findall(r'yield Violation\(\s*"(\w+)"', source))
    assert rules == {rule for rule, _ in BAD_HISTORIES}


def test_the_first_policy_precedes_a_later_change_to_the_same_limit():
    policy = model.PolicyChange(position=2, year=YEAR, limit=EPSILON, escrow_window=EPSILON)
    entries = [model.DataOwnerListing(position=1, name="dana"), policy, replace(policy, position=3)]
    change = model.BudgetChange(dataset=FIRST, limit=EPSILON, **build_interval(7))
    index = types.SimpleNamespace(budget_operations={FIRST: [change]})
    log = types.SimpleNamespace(dataset=FIRST, ledger=types.SimpleNamespace(entries=entries))
    times = list_earliest_times(index, log)
    assert times[2] < times[3] == 7
