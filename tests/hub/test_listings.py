"""The filters of lists that use an index, and the rows of a hospital's approvals."""

from decimal import Decimal

import pytest

from riverbend.client import forecasts, models
from riverbend.hub import listings
from riverbend.model.epsilon import parse_epsilon
from riverbend.protocol import hub_calls
from riverbend.protocol.budgets import BudgetStatus, Policy
from riverbend.protocol.owner_calls import SpendingRows
from tests.hub.histories import get_run_id


def test_each_decision_selects_only_the_own_hospitals_requests(network):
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
    # No run has been answered, so each can still be charged.
    counts = {"exhausted": 2, "used once": 4, "unused": 2}
    rows = network.call(hub_calls.ListApprovals(), data_owner)
    assert [(row.id, row.dataset, row.unused_run_count) for row in rows] == [
        (request_ids[name], "a/visits", count) for name, count in counts.items()
    ]


@pytest.mark.parametrize("range_size", [1, 2, 2000])
def test_old_approvals_with_equal_fields_share_a_row(network, monkeypatch, range_size):
    monkeypatch.setattr(listings, "APPROVAL_RANGE_SIZE", range_size)
    monkeypatch.setattr(listings, "SEPARATE_APPROVAL_COUNT", 1)
    data_owner, request_ids = network.issue_credentials("a-owner", "data_owner", "a"), []
    for owners in ("ab", "ac", "a", "abc"):
        network.submit_request(owners, max_runs=7)
        network.integrate()
        request_ids.append(network.request_id)
    rows = network.call(hub_calls.ListApprovals([request_ids[1]]), data_owner)
    assert [(row.id, row.request_count) for row in rows if row.unused_run_count == 7] == [
        (request_ids[3], 1),
        (request_ids[2], 2),
        (request_ids[1], 1),
    ]
    assert sum(row.request_count for row in rows) == 5


def test_a_preview_counts_each_request_of_a_shared_row():
    budget = BudgetStatus("a/visits", 2027, Policy(request_cap=parse_epsilon("0.25")))
    spending = models.build_spending(SpendingRows(budget, {}, {}, {}))
    spending.by_request["newest"] = Decimal("0.25")
    row = hub_calls.ApprovalRow("newest", "a/visits", parse_epsilon("0.1"), 3, False, 0, 4)
    preview = forecasts.build_preview(spending, [], forecasts.list_approved_runs([row], []))
    assert (preview.other_approval_count, preview.other_charge) == (4, 1)
