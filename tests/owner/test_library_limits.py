"""A hospital's own limits on a request that every researcher may run."""

import pytest

from riverbend.protocol.hub_calls import Outcome
from tests.owner.restore_harness import RestoreHarness
from tests.owner.state_harness import UNIT, OwnerHarness


@pytest.fixture
def owner():
    owner = OwnerHarness()
    owner.set_policy(budget=10 * UNIT)
    return owner


def test_max_runs_counts_per_researcher(owner):
    owner.integrate(max_runs=2, collaborators="all")
    results = [owner.hold(str(index), researcher=name) for index, name in enumerate("aaabbb")]
    assert results == ["held", "held", "max_runs"] * 2


def test_the_default_cap_covers_all_library_requests_of_one_researcher(owner):
    owner.integrate(collaborators="all")
    assert owner.hold("first", epsilon=UNIT // 2) == "held"
    owner.integrate(max_runs=5, collaborators="all")
    assert owner.hold("second", epsilon=1) == "library_cap"
    assert owner.hold("colleague", epsilon=UNIT // 2, researcher="a") == "held"
    owner.set_policy(library_cap=UNIT)
    assert owner.hold("second", epsilon=UNIT // 2) == "held"
    owner.set_policy(library_cap=None)
    assert owner.hold("third", epsilon=1, researcher="a") == "library_cap"
    owner.integrate()
    assert owner.hold("own request", epsilon=UNIT) == "held"


@pytest.mark.parametrize(("is_unsent", "expected"), [(False, "library_cap"), (True, "held")])
def test_a_reserve_counts_toward_the_cap_and_a_refund_does_not(owner, is_unsent, expected):
    owner.integrate(collaborators="all")
    owner.hold("refused", epsilon=UNIT // 2)
    owner.answer_claims(Outcome.REFUSED, is_unsent)
    assert owner.hold("next") == expected


def test_both_limits_survive_a_restore_of_the_hospital():
    harness = RestoreHarness()
    harness.owner.integrate(max_runs=2, collaborators="all")
    harness.release_partial("first", researcher="a")
    backup = harness.owner.copy()
    backup.hold("never committed", researcher="c")
    harness.release_partial("second", researcher="a")
    harness.release_partial("third", UNIT // 2, "b")
    harness.restore_hospital(backup)
    harness.run_session()
    results = [harness.owner.hold(name, researcher=name) for name in "abc"]
    assert results == ["max_runs", "library_cap", "held"]
