"""The filters of lists that use an index, and the pages of a hospital's approvals."""

import datetime

from msgspec.structs import replace

from riverbend.protocol import hub_calls
from riverbend.protocol.documents import compute_request_id
from riverbend.protocol.encoding import encode
from tests.hub.harness import build_request
from tests.hub.histories import get_run_id


def test_each_decision_selects_only_the_own_hospitals_requests(network, monkeypatch):
    data_owner = network.issue_credentials("a-owner", "data_owner", "a")
    run_ids, request_ids = {}, {"unused": network.request_id}
    for name, run_count in (("used once", 1), ("exhausted", 2), ("revoked", 0)):
        network.submit_request("ac", max_runs=2 if name == "exhausted" else 3 + run_count)
        network.integrate()
        request_ids[name] = network.request_id
        run_ids[name] = [get_run_id(network.start_run(str(key))) for key in range(run_count)]
    network.a.decide("revoke")
    for max_runs, name in enumerate(("rejected", "pending"), 5):
        network.submit_request("ab", max_runs)
        request_ids[name] = network.request_id
        (network.a if name == "rejected" else network.b).decide("reject")
    for decision in ("pending", "rejected", "revoked"):
        rows = network.call(hub_calls.ListRequests(None, None, decision, None, 9), data_owner)
        assert [row.id for row in rows] == [request_ids[decision]]
    for name, expected in run_ids.items():
        page = network.call(hub_calls.ListRuns(request_ids[name], None, None, 9))
        assert [row.id for row in page.rows] == expected[::-1]
    monkeypatch.setattr(hub_calls, "MAX_PAGE_SIZE", 1)
    before = None
    for name, unused_run_count in (("used once", 3), ("unused", 2)):
        (row,) = network.call(hub_calls.ListApprovals(before), data_owner)
        before = request_ids[name]
        assert (row.id, row.dataset, row.unused_run_count) == (before, "a/visits", unused_run_count)
    assert network.call(hub_calls.ListApprovals(before), data_owner) == []


def test_expired_approvals_are_not_listed(network):
    request_ids, request = [network.request_id], build_request(("a/visits", "b/visits"), 2)
    for year in (2999, 2020):
        draft = replace(request.draft, expires_on=datetime.date(year, 1, 1))
        network.request = network.rika.sign("request", encode(replace(request, draft=draft)))
        network.request_id = compute_request_id(network.request.payload)
        network.call(hub_calls.SubmitRequest(network.request))
        network.a.decide("approve")
        assert network.get_decision_states()[0] == "approved"
        request_ids.append(network.request_id)
    data_owner = network.issue_credentials("a-owner", "data_owner", "a")
    rows = network.call(hub_calls.ListApprovals(), data_owner)
    assert {row.id for row in rows} == set(request_ids[:2])
