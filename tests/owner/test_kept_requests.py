"""A hospital returns each request before its runs, since the hub takes no run without it."""

import pytest
from msgspec.structs import replace

from riverbend.owner.state.commands import KeepRequest
from tests.owner.restore_harness import RestoreHarness
from tests.owner.state_harness import UNIT, OwnerHarness


@pytest.mark.parametrize("is_first_debit_at_hub", [False, True])
def test_a_request_that_was_fetched_after_its_debits_precedes_them(is_first_debit_at_hub):
    owner = OwnerHarness()
    owner.integrate()
    state = owner.state
    for run_id in ("first", "second", "third"):
        owner.hold(run_id)
    ((_, request),) = state.kept_requests.iterate_changes(0)
    owner.apply_command(KeepRequest(request))
    start_position = state.debits.find_debit("second").position * is_first_debit_at_hub
    positions = [position for position, _ in state.kept_requests.iterate_changes(start_position)]
    run_position, _ = state.debits.run_records.list_changes(start_position)[0]
    assert positions == sorted(positions) and start_position <= positions[-1] <= run_position


@pytest.mark.parametrize("outcome", ["rejected", "withdrawn"])
def test_an_outcome_of_a_discarded_history_is_not_returned(outcome):
    harness = RestoreHarness()
    backup = harness.owner.copy()
    ((_, request),) = backup.state.kept_requests.iterate_changes(0)
    backup.apply_command(KeepRequest(replace(request, endorsements=[], outcome=outcome)))
    backup.hold("abandoned")
    harness.release_partial("current", UNIT)
    harness.restore_hospital(backup)
    harness.run_session()
    items = [item for _, item in harness.owner.state.kept_requests.iterate_changes(0)]
    assert len(items) == 2 and not any(item.outcome for item in items)
