"""One researcher's large messages on a link of 1 Mbit/s, beside another researcher's count."""

import asyncio
import math
from types import SimpleNamespace
from unittest import mock

from riverbend.hub.gateway.pulls import _select_runs, _Stream
from riverbend.hub.messages import OpenedRun
from riverbend.owner.leader.envelopes import Sender
from riverbend.owner.leader.escrow_window import EscrowWindow
from riverbend.owner.leader.hub_link import HubLink
from riverbend.owner.leader.reports import ReportStream
from riverbend.protocol.hub_calls import PullWork
from tests.owner.state_harness import DATASET, SENDER, UNIT, OwnerHarness
from tests.simulation.network_scenario import mark_known_issue, require_outcome

BYTES_PER_SECOND = 125_000


async def build_claims(owner, remaining_seconds):
    """Return the next report's claims on the measured link, while the run "large" is open."""
    link, sender = HubLink(mock.Mock()), Sender(witness=None)
    link.estimator.record_report(0, 1, BYTES_PER_SECOND)
    link.record_answer(link.get_time() + 3600)
    link.expiry_times["large"], sender.id = link.get_time() + remaining_seconds, SENDER
    queue = SimpleNamespace(sender=sender, window=EscrowWindow(owner.state), verdicts={})
    receipts = SimpleNamespace(position=owner.state.ledger.position)
    return list(ReportStream(owner.state, link, 1, queue, receipts)._build_claims()[0].values())


@mark_known_issue("a debit whose envelope would be late stays held until its run ends")
def test_an_envelope_that_cannot_arrive_in_time_does_not_fill_the_escrow_window():
    owner = OwnerHarness()
    owner.integrate()
    assert owner.hold("large", UNIT // 2, partial=bytes(60 * BYTES_PER_SECOND)) == "held"
    (claim,) = asyncio.run(build_claims(owner, remaining_seconds=60))
    assert not claim.partial
    has_room = EscrowWindow(owner.state).may_hold(DATASET, owner.get_budget().held, UNIT // 2)
    require_outcome(has_room or bool(claim.decline_reason), True)


@mark_known_issue("an envelope is one message, on the connection that also carries pulls")
def test_no_report_takes_the_link_for_over_two_seconds():
    owner = OwnerHarness()
    owner.integrate()
    assert owner.hold("large", partial=bytes(15 * BYTES_PER_SECOND)) == "held"
    byte_count = sum(len(claim.partial) for claim in asyncio.run(build_claims(owner, math.inf)))
    assert byte_count
    require_outcome(byte_count <= 2 * BYTES_PER_SECOND, True)


@mark_known_issue("pulls carry runs strictly in the order of their admission")
def test_a_run_with_a_near_deadline_is_pulled_before_a_backlog_of_long_parameter_lists():
    runs = {number: OpenedRun(number, 3600, bytes(30_000)) for number in range(1, 220)}
    runs[220] = OpenedRun(220, 30, bytes(500))
    call = PullWork(0, 0, 0, max_byte_count=BYTES_PER_SECOND)
    page = _select_runs(_Stream(runs=runs), call, now=0)
    assert page
    require_outcome(runs[220] in page, True)
