"""Wall clocks alone renew no budget."""

import pytest

from riverbend import ConflictError, PermissionDeniedError
from riverbend.owner.leader.years import UptimeClock
from riverbend.owner.state import commands
from riverbend.owner.state.budgets import get_year_start
from tests.owner.state_harness import DATA_OWNER, OwnerHarness, build_identity
from tests.owner.unsigned_audit import check_audit

DAY_MILLISECONDS = 86_400_000


def open_year_manually(owner, year, data_owner=DATA_OWNER):
    return owner.make_change(commands.OpenYearManually, build_identity(*data_owner), None, year)


@pytest.mark.parametrize(("missing_days", "expected_year"), [(200, 2027), (8, 2027), (7, 2028)])
def test_a_year_opens_by_itself_only_within_a_week_of_the_uptime(missing_days, expected_year):
    owner = OwnerHarness()
    owner.apply(commands.AdvanceClock, get_year_start(2028) - missing_days * DAY_MILLISECONDS)
    owner.clock = get_year_start(2030)
    for year in (2028, 2029):
        owner.apply(commands.OpenYear, year)
    assert owner.state.budgets.year == expected_year


def test_a_data_owner_opens_only_the_year_of_the_clock_and_restarts_the_count():
    owner = OwnerHarness()
    owner.integrate()
    owner.clock = get_year_start(2030) - DAY_MILLISECONDS
    assert isinstance(open_year_manually(owner, 2029, ("op", b"key")), PermissionDeniedError)
    assert isinstance(open_year_manually(owner, 2030), ConflictError)
    assert open_year_manually(owner, 2029) is None
    assert isinstance(open_year_manually(owner, 2029), ConflictError)
    owner.apply(commands.OpenYear, 2030)
    assert owner.state.budgets.year == 2030
    check_audit(owner)


def test_uptime_counts_from_when_the_process_first_saw_the_committed_time():
    clock = UptimeClock()
    readings = [(5000, 100), (5000, 160), (9000, 161), (9000, 162)]
    assert [clock.read_milliseconds(*item) for item in readings] == [5000, 65_000, 9000, 10_000]
