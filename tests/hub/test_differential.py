"""The state machine gives the verdicts, closures and references that the one of format 5 gave."""

import collections
import functools

import pytest
from msgspec.structs import replace

from riverbend.hub.gateway import reports
from riverbend.hub.state import runs
from riverbend.hub.state.attempts import AttemptTable
from riverbend.hub.state.commands import Decline
from riverbend.hub.state.machine import HubState
from riverbend.hub.state.owners import OwnerTable
from riverbend.hub.state.run import Run
from riverbend.hub.state.runs import RunTable
from riverbend.hub.state.verdicts import VerdictRule
from riverbend.migrations import hub_format6
from tests.hub.differential import compare_machines
from tests.simulation.injection import Injection, inject_bug, limit_to_caller, replace_result

SEEDS = range(60)
EXPECTED_PATHS = {
    *("ACCEPTED", "REFUSED", "INTERRUPTED", "OPEN"),
    *("RunEntry", "ConflictError", "OverloadedError", "UnavailableError"),
    *(f"closure of a {state} run" for state in ("complete", "incomplete", "failed")),
    *("open run converted", "open run with a closure", "run resumed"),
    *("run archived", "blob dropped"),
}


@pytest.fixture(autouse=True)
def _defer_few_runs(monkeypatch):
    monkeypatch.setattr(runs, "DEFERRED_RUN_COUNT", 3)
    monkeypatch.setattr(runs, "MAX_UNSAVED_RUN_COUNT", 4)
    monkeypatch.setattr(runs, "_SAVED_GROUP_SIZE", 1)


@pytest.mark.parametrize("first_seed", [0, 1])
def test_both_machines_agree(first_seed):
    path_counts = sum(map(compare_machines, SEEDS[first_seed::2]), collections.Counter())
    assert path_counts.keys() >= EXPECTED_PATHS


def _clear_first(name, function, table, *arguments):
    getattr(table, name).clear()
    return function(table, *arguments)


def _ignore_returned_closures(apply_answers, rule, *arguments):
    rule._runs.ids_with_closure.clear()
    return apply_answers(rule, *arguments)


def _skip_unsaved_ids(list_stored_ids, table, run_ids):
    return list_stored_ids(table, run_ids) - table._new_rows.keys()


def _omit_charges(build_closure, run):
    return replace(build_closure(run), charges=[])


def _pass_any_reason(pack_answer, answer, store_item):
    reason = answer.decline_reason
    return Decline(reason) if reason else pack_answer(answer, store_item)


def _drop_old_answers(convert_tables, old, database, epoch):
    with inject_bug(replace_result(type(old.runs), "compact_answers")):
        database.execute("DELETE FROM answer_batches")
        convert_tables(old, database, epoch)


BUGS = {
    "losing the answers to an old run": Injection(
        RunTable, "save_changes", functools.partial(_clear_first, "_unsaved_answers")
    ),
    "losing the runs since a checkpoint": replace_result(RunTable, "flush"),
    "converting an open run without its answers": Injection(
        hub_format6, "convert_tables", _drop_old_answers
    ),
    "admitting a final run again": replace_result(RunTable, "list_stored_ids", set()),
    "listing no run whose row is unsaved": Injection(
        RunTable, "list_stored_ids", _skip_unsaved_ids
    ),
    "forgetting a refusal": Injection(
        AttemptTable, "check_attempt", functools.partial(_clear_first, "_next_numbers")
    ),
    "calling a run open that a closure lists": Injection(
        VerdictRule, "apply_answers", _ignore_returned_closures
    ),
    "accepting the claim of an unsynced owner": limit_to_caller(
        VerdictRule, "apply_answers", replace_result(OwnerTable, "is_synced", True)
    ),
    "keeping a refused envelope": Injection(
        VerdictRule, "apply_answers", lambda apply, rule, report, _: apply(rule, report, [])
    ),
    "keeping the receipt of a repeated report": Injection(
        HubState, "_apply_report", lambda apply, state, report, _: apply(state, report, [])
    ),
    "archiving a run that lacks a partial": replace_result(Run, "list_missing_owners", []),
    "rebuilding another closure": Injection(Run, "build_closure", _omit_charges),
    "taking a decline for a claim": Injection(reports, "_pack_answer", _pass_any_reason),
}


@pytest.mark.parametrize("name", BUGS)
def test_the_comparison_detects_a_deliberate_bug(name):
    with inject_bug(BUGS[name]), pytest.raises(Exception, match=r"differ|UNIQUE constraint"):
        for seed in SEEDS:
            compare_machines(seed)
