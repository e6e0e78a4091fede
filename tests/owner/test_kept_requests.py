"""A hospital returns each request before its runs, since the hub takes no run without it."""

import pytest

from riverbend.owner.state.commands import KeepRequest
from tests.owner.state_harness import OwnerHarness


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
