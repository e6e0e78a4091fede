"""The filters of lists that use an index, and the pages of a hospital's approvals."""

from riverbend.protocol import hub_calls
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
    # No run has been answered, so each can still be charged.
    for name, unused_run_count in (("exhausted", 2), ("used once", 4), ("unused", 2)):
        (row,) = network.call(hub_calls.ListApprovals(before), data_owner)
        before = request_ids[name]
        assert (row.id, row.dataset, row.unused_run_count) == (before, "a/visits", unused_run_count)
    assert network.call(hub_calls.ListApprovals(before), data_owner) == []
