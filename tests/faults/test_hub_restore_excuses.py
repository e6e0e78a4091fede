"""A restore of the hub excuses only what concerns the runs and requests that its backup lacks."""

import pytest

from tests.faults import history as model
from tests.faults.checker.hub_restores import BACKUP_ACTION
from tests.faults.checker.report import Report
from tests.faults.test_checker import BAD_HISTORIES, build_history, list_events

RULES = (
    "acknowledged_writes_are_found",
    "hub_verdicts_are_final",
    "listings_are_current",
    "max_runs_is_enforced",
    "request_reads_are_monotonic",
    "request_state_follows_from_decisions",
    "results_match_hub_verdicts",
    "run_count_is_current",
    "run_reads_are_monotonic",
    "run_refusals_have_a_cause",
    "admitted_runs_end",
)


@pytest.mark.parametrize(("rule", "mutate"), [item for item in BAD_HISTORIES if item[0] in RULES])
def test_a_restore_excuses_nothing_about_later_requests_and_runs(rule, mutate):
    history = build_history()
    mutate(history)
    history.additions += [
        model.Fault(injected_at=-2, action=BACKUP_ACTION, targets=[]),
        model.Fault(injected_at=-1, action="restore_group", targets=["hub"]),
    ]
    assert rule in {violation.rule for violation in Report(list_events(history)).violations}


@pytest.mark.parametrize("is_witnessed", [False, True])
def test_a_restore_may_lose_an_incomplete_result_only_if_its_exclusion_has_no_witness(is_witnessed):
    history = build_history()
    history.ledger.witnessed_times = {"run": 16.1} if is_witnessed else {}
    history.final_result.view, history.final_result.error = None, "NotFoundError"
    history.additions += [
        model.Fault(injected_at=5, action=BACKUP_ACTION, targets=[]),
        model.Fault(injected_at=18.5, action="restore_group", targets=["hub"]),
    ]
    rules = {violation.rule for violation in Report(list_events(history)).violations}
    assert ("acknowledged_writes_are_found" in rules) == is_witnessed


@pytest.mark.parametrize(("witnessed_at", "is_excused"), [(16.1, False), (18.7, True)])
def test_a_restored_hub_may_repeat_a_failed_run_only_if_it_had_no_witness(witnessed_at, is_excused):
    history, excluded = build_history(), {"first": "deadline", "second": "deadline"}
    history.result.view = model.RunView(
        "failed", excluded, model.ResultView([], excluded, {}, {}, None)
    )
    history.ledger.witnessed_times = {"run": witnessed_at}
    history.additions.append(model.Fault(injected_at=18.5, action="restore_group", targets=["hub"]))
    rules = {violation.rule for violation in Report(list_events(history)).violations}
    assert ("results_never_change" not in rules) == is_excused
