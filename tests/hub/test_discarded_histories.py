"""The hub is restored from a backup of a history that an earlier restore has discarded."""

import pytest

from riverbend.protocol.hub_calls import Outcome
from riverbend.protocol.ledger import OutcomeEntry
from tests.hub.harness import HubHarness
from tests.hub.test_lost_history import build_query
from tests.hub.test_lost_results import return_partial


def restore_discarded_history(steps, **run_options):
    """Return a hub whose backup has steps, and the run that a later history admitted."""
    hub = HubHarness().integrate()
    older_backup = hub.create_backup()
    actions = {
        "remove b": lambda: hub.set_membership("b", is_removed=True),
        "run": hub.admit_run,
        "run on a": lambda: hub.admit_run(datasets=("a/visits",)),
    }
    for step in steps:
        actions[step]()
    newer_backup = hub.create_backup()
    hub.restore(older_backup)
    for owner in "ab":
        hub.reconnect(owner)
    run = hub.admit_run(**run_options)
    hub.restore(newer_backup)
    return hub, run


@pytest.mark.parametrize("steps", [[], ["remove b"], ["remove b", "run"], ["run", "remove b"]])
@pytest.mark.parametrize("owners", ["ab", "ba"])
def test_a_result_survives_a_backup_from_a_history_that_was_itself_lost(steps, owners):
    hub, run = restore_discarded_history(steps)
    for owner in owners:
        return_partial(hub, owner, run)
    assert not hub.state.verdicts.is_lost(run.id)
    assert hub.get_run(run).partials == [b"a", b"b"]
    assert hub.state.requests.load_quota(hub.request_id).run_count == 1


def test_a_result_replaces_an_open_run_of_the_same_key_on_other_datasets():
    hub, run = restore_discarded_history(["run on a"], datasets=("b/visits",))
    hub.reconnect("a")
    return_partial(hub, "b", run)
    assert (hub.get_run(run).owners, hub.get_run(run).partials) == (["b"], [b"b"])


@pytest.mark.parametrize("steps", [["remove b", "run"], ["run", "remove b"]])
def test_a_witnessed_exclusion_overrides_that_of_the_backup(steps):
    hub, run = restore_discarded_history(steps)
    return_partial(hub, "a", run, outcomes=[OutcomeEntry(run.id, "expired", ("b",))])
    hub.reconnect("b")
    assert not hub.state.verdicts.is_lost(run.id)
    assert hub.get_run(run).answers == ["delivered", "deadline"]


@pytest.mark.parametrize("owners", ["ab", "ba"])
def test_an_exclusion_at_the_admission_refunds_no_envelope_of_another_admission(owners):
    hub, run = restore_discarded_history(["remove b", "run"])
    for owner in owners:
        if owner == "a":
            return_partial(hub, "a", run)
        else:
            assert hub.reconnect("b", answers=build_query(run)) != [Outcome.REFUSED]
    assert hub.report("b", session=0, answers=build_query(run)) == [Outcome.UNKNOWN_RUN]
    assert hub.state.verdicts.is_lost(run.id)
