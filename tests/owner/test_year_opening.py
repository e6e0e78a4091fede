"""Wall clocks alone renew no budget."""

import asyncio
from unittest import mock

import pytest

from riverbend import ConflictError, PermissionDeniedError
from riverbend.owner.leader.session import HubSession
from riverbend.owner.leader.years import UptimeClock
from riverbend.owner.state import commands
from riverbend.privacy.pacing import get_year_start
from tests.owner.state_harness import DATA_OWNER, UNIT, OwnerHarness, build_identity
from tests.owner.unsigned_audit import check_audit

DAY_MILLISECONDS = 86_400_000


def open_year_manually(owner, year, data_owner=DATA_OWNER):
    return owner.make_change(commands.OpenYearManually, build_identity(*data_owner), None, year)


def get_unix_time(day_index):
    """Return the start of a day, counted from 1 January 2027."""
    return get_year_start(2027) // 1000 + day_index * 86_400


def record_time(owner, hub_clock, replica_clocks, uptime_days=0):
    """Return a leader's session that has committed what the clocks show. Its own is the first."""
    replica = mock.Mock(members="abc")
    replica.propose = mock.AsyncMock(side_effect=lambda command: owner.state.apply(0, command))
    link = mock.Mock(get_time=lambda: uptime_days * 86_400)
    link.tasks.create_task = asyncio.run
    peers, clock = mock.Mock(list_clocks=lambda *_: replica_clocks), UptimeClock()
    clock.read_milliseconds(owner.state.budgets.elapsed_until, 0)
    session = HubSession(owner.state, replica, link, None, None, None, peers, clock, {}, 0)
    session._is_synced, session._opened_at, session._hub_clock = True, -60, hub_clock
    with mock.patch("time.time_ns", lambda: int(replica_clocks[0]) * 10**9):
        while session._start_year_if_due(hub_clock):
            pass
    return session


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


@pytest.mark.parametrize(
    ("uptime_days", "expected"), [(1, (2027, 2028)), (350, (2027, 2028)), (360, (2028, 0))]
)
def test_a_leader_opens_the_year_of_all_clocks_only_if_its_uptime_agrees(uptime_days, expected):
    owner, unix_time = OwnerHarness(), get_year_start(2028) / 1000 + 1
    session = record_time(owner, unix_time, [unix_time] * 3, uptime_days)
    assert (owner.state.budgets.year, session.blocked_year) == expected


@pytest.mark.parametrize(
    ("hub_day", "replica_days"), [(100, [361, 361, 361]), (100, [361, 100, 100]), (361, [100] * 3)]
)
def test_a_fast_clock_at_the_first_start_counts_as_no_uptime(hub_day, replica_days):
    owner = OwnerHarness.create_empty()
    owner.start_session()
    record_time(owner, get_unix_time(hub_day), list(map(get_unix_time, replica_days)))
    assert owner.state.budgets.elapsed_until == 1000 * get_unix_time(100)


@pytest.mark.parametrize(
    ("hub_day", "replica_days", "expected_day"),
    [
        (100, [100, 100, 361], 100),
        (361, [100] * 3, 361),
        (100, [100, 361, 361], 361),
        (100, [100], 361),
        (-9000, [-9000] * 3, 361),
    ],
)
def test_the_uptime_follows_the_correction_of_all_clocks_that_opened_the_year(
    hub_day, replica_days, expected_day
):
    owner = OwnerHarness.create_empty()
    owner.start_session()
    record_time(owner, get_unix_time(361), [get_unix_time(361)] * 3)
    record_time(owner, get_unix_time(hub_day), list(map(get_unix_time, replica_days)))
    assert owner.state.budgets.elapsed_until == 1000 * get_unix_time(expected_day)


def test_clocks_that_are_set_back_and_corrected_lock_no_paced_budget():
    owner = OwnerHarness()
    owner.set_policy(paced_share=UNIT // 2)
    owner.integrate(paced=True)
    owner.apply(commands.AdvanceClock, 1000 * get_unix_time(280))
    paced_days = []
    for day_index in (280, 10, 280):
        for _ in range(2):
            record_time(owner, get_unix_time(day_index), [get_unix_time(day_index)] * 3)
        paced_days.append(owner.get_budget().pace.day)
    assert paced_days == [280, 10, 280]
    assert owner.hold("run", UNIT // 100) == "held"
    check_audit(owner)


def test_slow_clocks_take_no_uptime_from_a_year_that_the_uptime_opened():
    owner = OwnerHarness()
    owner.open_next_year()
    owner.apply(commands.AdvanceClock, expected := 1000 * get_unix_time(600))
    record_time(owner, get_unix_time(400), [get_unix_time(400)] * 3)
    assert owner.state.budgets.elapsed_until == expected


@pytest.mark.parametrize(
    ("hub_day", "replica_days", "expected_day"),
    [(1, [4, 4, 4], 4), (4, [1, 1, 1], 4), (1, [4, 1, 1], 1), (1, [1, 4], 4), (1, [4], 4)],
)
def test_no_slow_side_delays_an_expiry(hub_day, replica_days, expected_day):
    clocks = list(map(get_unix_time, replica_days))
    session = record_time(OwnerHarness(), get_unix_time(hub_day), clocks)
    assert session._get_latest_day() == get_unix_time(expected_day) // 86_400
