"""Random histories with reuse and pacing. reuse_campaign runs longer campaigns."""

import pytest
from msgspec.structs import replace

from riverbend.owner.state.release import ReleaseRule
from riverbend.owner.state.reuse import ReuseRule
from tests.simulation.bug_search import assert_bug_is_caught, assert_paths_are_reached
from tests.simulation.fake_workers import FakeWorker
from tests.simulation.injection import Injection, replace_result
from tests.simulation.reuse_campaign import RARE_PATHS, run_seed


def _ignore_publication(compute_question, rule, run, parameters, _, engine_version):
    return compute_question(rule, run, parameters, "", engine_version)


def _ignore_researcher(compute_question, rule, run, *arguments):
    return compute_question(rule, replace(run, researcher="anyone"), *arguments)


def _ignore_draw_epsilon(create_candidate, worker, task, *arguments):
    return create_candidate(worker, replace(task, draw_epsilons={}), *arguments)


BUGS = {
    "reusing a held debit": ("not settled", replace_result(ReuseRule, "is_reusable", True)),
    "reusing after an import": (
        "after an import",
        Injection(ReuseRule, "compute_question", _ignore_publication),
    ),
    "sharing without consent": (
        "unshared value",
        Injection(ReuseRule, "compute_question", _ignore_researcher),
    ),
    "refining at the run's whole epsilon": (
        "wrong epsilon",
        Injection(FakeWorker, "_create_candidate", _ignore_draw_epsilon),
    ),
    "ignoring the pace": ("exceeds the pace", replace_result(ReleaseRule, "find_exceeded_pace")),
}


def test_seeds_violate_no_promise_and_reach_every_rare_path():
    # Few seeds have a takeover, so test_reuse_scenarios.py scripts one.
    seed_limits = {"refinement": 120, "reuse after a restore": 120, "reuse across years": 240}
    assert_paths_are_reached(run_seed, 24, set(RARE_PATHS) - {"takeover"}, seed_limits)


@pytest.mark.parametrize("bug", BUGS)
def test_seeds_catch_a_deliberate_bug(bug):
    assert_bug_is_caught(run_seed, *BUGS[bug])
