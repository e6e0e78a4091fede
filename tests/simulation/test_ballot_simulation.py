"""Random histories in which runs compete for limits. ballot_campaign runs longer campaigns."""

import asyncio
from unittest import mock

import pytest

from riverbend import ConflictError
from riverbend.hub.state.attempts import AttemptTable
from riverbend.hub.state.ballots import Ballot, BallotTable
from riverbend.hub.state.prices import PriceTable
from riverbend.owner.leader.integrations import Integrator
from riverbend.owner.leader.voter import BlockedRuns
from riverbend.owner.state.budgets import Budgets
from riverbend.owner.state.publications import Publication
from riverbend.privacy.limits import Limits, OpenCharges
from riverbend.protocol.ballots import ALL_CONTRIBUTORS, DEFAULT_CONTRIBUTORS, Vote
from riverbend.protocol.closures import PENDING
from riverbend.protocol.encoding import encode
from riverbend.protocol.hub_calls import OWNER_SILENCE_SECONDS, SubmitRun
from tests.simulation.ballot_campaign import RARE_PATHS, run_seed
from tests.simulation.bug_search import assert_bug_is_caught, assert_paths_are_reached
from tests.simulation.injection import Injection, inject_bug, replace_result
from tests.simulation.network_scenario import DATASET, open_scenario


def _ignore_open_runs(find_limit, limits, terms, charges, _others, *arguments, **options):
    return find_limit(limits, terms, charges, OpenCharges(), *arguments, **options)


def _ignore_other_paced_runs(find_limit, limits, terms, charges, others, *arguments, **options):
    others = others.copy()
    others.paced_total, others.paced_counts = 0, {}
    return find_limit(limits, terms, charges, others, *arguments, **options)


def _assume_unlisted_caps_are_unused(find_limit, *arguments, **_options):
    return find_limit(*arguments, is_best_case=True)


def _refuse_contested_run(review_position, table, ballot, dataset, earlier):
    review_position(table, ballot, dataset, earlier)
    position = ballot.positions[dataset]
    if position.answer == PENDING and not position.request_number:
        position.answer = "budget_exhausted"
        table._changed_ids.add(ballot.admission.run_id)


def _ignore_declines(is_refused, ballot):
    return ballot.admission.min_contributors != DEFAULT_CONTRIBUTORS and is_refused(ballot)


def _take_vote_for_free(apply_vote, table, ballot, dataset, vote):
    apply_vote(table, ballot, dataset, Vote(vote.number, vote.decline_reason, 0, vote.cap_usage))


def _halve_zcdp_charge(compute_charge, limits, terms, epsilon):
    charge = compute_charge(limits, terms, epsilon)
    return charge if charge == epsilon else charge // 2


def _report_unused_caps(get_cap_usage, *arguments):
    return dict.fromkeys(get_cap_usage(*arguments), 0)


_WASTE = "an admitted run was declined"
BUGS = {
    "ignoring open runs": (_WASTE, Injection(Limits, "find_exceeded_limit", _ignore_open_runs)),
    "ignoring other paced runs": (
        f"{_WASTE} as pace_limit",
        Injection(Limits, "find_exceeded_limit", _ignore_other_paced_runs),
    ),
    "taking an unlisted cap for unused": (
        f"{_WASTE} as .*_cap",
        Injection(Limits, "find_exceeded_limit", _assume_unlisted_caps_are_unused),
    ),
    "voting without the use of caps": (
        f"{_WASTE} as .*_cap",
        Injection(Budgets, "get_cap_usage", _report_unused_caps),
    ),
    "taking every vote for free": (
        _WASTE,
        Injection(BallotTable, "_apply_vote", _take_vote_for_free),
    ),
    "underpricing zCDP": (_WASTE, Injection(Limits, "compute_charge", _halve_zcdp_charge)),
    "holding no round": ("declined as cannot_finish", replace_result(PriceTable, "hold_charge")),
    "debiting a blocked run": (
        "a blocked run was debited",
        replace_result(BlockedRuns, "wait_until_unblocked"),
    ),
    "keeping a charge after its answer": (
        "an open run is not counted",
        replace_result(PriceTable, "record_answer"),
    ),
    "refusing a contested run": (
        "a run that can be paid was refused",
        Injection(BallotTable, "_review_position", _refuse_contested_run),
    ),
    "ignoring declines": (
        "too few contributors",
        Injection(Ballot, "is_refused", _ignore_declines),
    ),
    "admitting a copy of a refused submission": (
        "a refused run was",
        replace_result(AttemptTable, "check_attempt"),
    ),
}


def test_seeds_violate_no_promise_and_reach_every_rare_path():
    assert_paths_are_reached(run_seed, 12, RARE_PATHS, dict.fromkeys(RARE_PATHS, 120))


@pytest.mark.parametrize("bug", BUGS)
def test_seeds_catch_a_deliberate_bug(bug):
    assert_bug_is_caught(run_seed, *BUGS[bug])


async def _execute_unanimous_run(workload):
    request_id = await workload._integrate_request((DATASET,))
    researcher, run = workload.create_run(request_id, (DATASET,), workload.epsilon, 30_000)
    signed = researcher.credentials.sign("run", encode(run))
    call = SubmitRun(signed, is_key_new=True, min_contributors=ALL_CONTRIBUTORS)
    await researcher.call_for_run(run.compute_id(), call)
    return await researcher.wait_for_result(run.compute_id())


def test_a_hospital_whose_vote_awaits_an_integration_is_not_silent():
    async def integrate_slowly(integrate_request, *arguments):
        await asyncio.sleep(3 * OWNER_SILENCE_SECONDS)
        return await integrate_request(*arguments)

    with (
        open_scenario(1) as scenario,
        inject_bug(Injection(Integrator, "integrate_request", integrate_slowly)),
    ):
        assert scenario.run_task(_execute_unanimous_run(scenario.workload)).state == "complete"


def test_a_hospital_whose_dataset_needs_an_import_votes_against_a_run():
    with (
        open_scenario(1) as scenario,
        mock.patch.object(Publication, "may_be_misread", True),
        pytest.raises(ConflictError, match="import"),
    ):
        scenario.run_task(_execute_unanimous_run(scenario.workload))
