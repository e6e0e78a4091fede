"""A form applies to what its user chose and saw, also after Back, a reload or in a stale tab."""

from functools import partial

import pytest
from playwright.sync_api import expect

from riverbend import connect
from riverbend.cli import request_decisions as request_commands
from riverbend.cli.main import run_command
from tests.console.actions import click_button, click_link
from tests.console.studies import approve_study, run_study, submit_study

OWNER = "hospital-01-owner-1"


def list_selected_ids(page):
    page.wait_for_load_state()
    return [box.get_attribute("value") for box in page.locator("input[name=id]:checked").all()]


def test_selection_stays_with_its_requests_after_back(cluster, open_console):
    requests = [submit_study(cluster, title=f"Selection {index}.") for index in range(4)]
    owner = open_console(cluster.get_profile_path(OWNER))
    owner.get_by_label("Select Selection 2.").check()
    click_link(owner, "Selection 0.")
    expect(owner.locator("h1")).to_contain_text("Selection 0.")
    submit_study(cluster, title="Selection 4.")
    owner.go_back()
    expect(owner.get_by_label("Select Selection 4.")).to_be_visible()
    expect(owner.locator("[data-selection-count]")).to_have_text("1 selected")
    assert list_selected_ids(owner) == [requests[2].id]


def test_request_that_was_cleared_in_a_review_stays_cleared(cluster, open_console, check_page):
    requests = [submit_study(cluster, title=f"Review {index}.") for index in range(3)]
    owner = open_console(cluster.get_profile_path(OWNER))
    owner.goto("review?action=approve" + "".join(f"&id={item.id}" for item in requests))
    owner.get_by_label("Review 1.").uncheck()
    approve_study(cluster, requests[0], ["hospital-01"])
    owner.reload()
    check_page(owner, "review-reloaded", "Left out: Review 0.", "Approve 1 request?")
    assert list_selected_ids(owner) == [requests[2].id]
    click_button(owner, "Approve selected")
    check_page(owner, "review-approved", "You approved “Review 2.”")
    owner.go_back()
    check_page(owner, "review-after-approval", "Left out: Review 2.")
    assert list_selected_ids(owner) == []
    assert "Nothing is decided" not in owner.locator("main").inner_text()


def test_author_link_lists_only_that_author(cluster, open_console):
    author = cluster.researchers[1]
    own = submit_study(cluster, author)
    submit_study(cluster, title=f"Follows {author}")
    owner = open_console(cluster.get_profile_path(OWNER))
    with owner.expect_navigation():
        owner.get_by_role("link", name=author, exact=True).click()
    owner.get_by_label("Select all on this page").check()
    assert list_selected_ids(owner) == [own.id]


def test_one_confirmation_pays_for_one_repeated_run(cluster, open_console, check_page):
    request = approve_study(cluster, submit_study(cluster))
    run_study(cluster, request)
    rika = open_console(cluster.get_profile_path("rika"))
    rika.goto(f"requests/{request.id}")
    rika.get_by_label("Run again").check()
    rika.get_by_label("Deadline").fill("soon")
    click_button(rika, "Start run")
    check_page(rika, "run-refused", "No run was started")
    rika.get_by_label("Deadline").fill("30")
    click_button(rika, "Start run")
    rika.wait_for_url("**/runs/*")
    rika.go_back()
    rika.get_by_label("Deadline").fill("30")
    click_button(rika, "Start run")
    rika.wait_for_url("**/runs/*")
    with cluster.connect("rika") as client:
        assert client.get_request(request.id).run_count == 2
        rika.go_back()
        rika.get_by_label("Deadline").fill("30")
        rika.get_by_label("Run again").check()
        click_button(rika, "Start run")
        rika.wait_for_url("**/runs/*")
        assert client.get_request(request.id).run_count == 3


def test_double_click_does_not_call_the_paid_run_free(cluster, open_console):
    request = approve_study(cluster, submit_study(cluster))
    rika = open_console(cluster.get_profile_path("rika"))
    rika.goto(f"requests/{request.id}")
    rika.get_by_role("button", name="Start run").evaluate(
        "({form}) => fetch(form.action, "
        "{method: 'POST', body: new URLSearchParams(new FormData(form))})"
    )
    click_button(rika, "Start run")
    rika.wait_for_url("**/runs/*")
    assert "nothing was spent" not in rika.locator("body").inner_text()
    with cluster.connect("rika") as client:
        assert client.get_request(request.id).run_count == 1


def test_reason_keeps_its_typography(cluster, open_console):
    reason = "10\xa0mg Ethik\xadvotum \u26a0\ufe0f \u0645\u06cc\u200c\u0634\u0648\u062f"
    request = submit_study(cluster)
    with cluster.connect(OWNER) as owner:
        owner.reject_request(request.id, reason)
    rika = open_console(cluster.get_profile_path("rika"))
    rika.goto(f"requests/{request.id}")
    assert reason in rika.locator("main").text_content()


def test_repeated_approval_says_that_the_request_has_ended(cluster):
    request = approve_study(cluster, submit_study(cluster), ["hospital-01"])
    with cluster.connect("hospital-02-owner-1") as other:
        other.reject_request(request.id, "Too broad")
    for name in (OWNER, "hospital-01-owner-2"):
        with cluster.connect(name) as owner:
            assert "request is rejected" in owner.decide_request(request.id, "approve").remark


def test_request_without_budget_is_not_called_ready(cluster, open_console, check_page):
    request = approve_study(cluster, submit_study(cluster, epsilon=600, max_runs=2))
    run_study(cluster, request)
    rika = open_console(cluster.get_profile_path("rika"))
    rika.goto(f"requests/{request.id}")
    check_page(rika, "request-without-budget", request.title)
    assert "Ready to run" not in rika.locator("body").inner_text()


@pytest.mark.parametrize("interface", ["console", "command"])
def test_several_requests_are_revoked_without_the_hub(
    create_cluster, open_console, check_page, interface, monkeypatch, capsys
):
    cluster = create_cluster(hospital_count=2)
    requests = [approve_study(cluster, submit_study(cluster)) for _ in range(2)]
    run_study(cluster, requests[0])
    requests.append(approve_study(cluster, submit_study(cluster), ["hospital-01"]))
    profile = cluster.get_profile_path(OWNER)
    owner = open_console(profile)
    owner.goto("requests")
    cluster.stop(*cluster.get_node_names("hub"))
    if interface == "console":
        owner.get_by_label("Select all on this page").check()
        click_button(owner, "Revoke selected…")
        check_page(owner, "review-without-hub", "3 selected", requests[0].title)
        owner.get_by_label("I accept").check()
        click_button(owner, "Revoke selected")
        check_page(owner, "outcome-of-several", "What took effect")
        text = owner.locator("main").inner_text()
        owner.goto(f"ledger?request={requests[0].id[:12]}")
        check_page(owner, "ledger-filter-without-hub", requests[0].title)
    else:
        monkeypatch.setattr(request_commands, "connect", partial(connect, timeout_seconds=8))
        with pytest.raises(SystemExit, match="7"):
            run_command(["request", "revoke", *(r.id for r in requests), f"--profile={profile}"])
        text = capsys.readouterr().err
        assert "did not succeed" not in text
    assert text.count("hospital-01 has revoked it for good") == 3
    for name in cluster.get_node_names("hub"):
        cluster.start(name)
    cluster.wait_until_ready()
    for request in requests[:2]:
        assert run_study(cluster, request).excluded == {"hospital-01": "revoked"}
    with cluster.connect("rika") as rika:
        assert rika.wait_for_request(requests[2].id, 60).state == "rejected"


def test_cleared_request_stays_cleared_without_the_hub(create_cluster, open_console, check_page):
    cluster = create_cluster(hospital_count=1)
    requests = [approve_study(cluster, submit_study(cluster, title=f"Study {n}.")) for n in "abc"]
    owner = open_console(cluster.get_profile_path(OWNER))
    owner.goto("review?action=revoke" + "".join(f"&id={item.id}" for item in requests))
    owner.get_by_label("Study a.").uncheck()
    check_page(owner, "review-cleared", "Revoke 2 requests?")
    cluster.stop(*cluster.get_node_names("hub"))
    owner.get_by_label("Study b.").uncheck()
    expect(owner.locator("main")).to_contain_text("The hub did not answer", timeout=90_000)
    assert list_selected_ids(owner) == [requests[2].id]


def test_a_pasted_parameter_is_trimmed_and_a_listed_one_is_kept(cluster, open_console):
    parameters = {
        "code": {"type": "text", "min": "A", "max": "Z"},
        "prefix": {"type": "text", "values": ["E "]},
    }
    sql = "SELECT count(*) FROM visits WHERE diagnosis_code IN ($code, $prefix)"
    request = approve_study(cluster, submit_study(cluster, sql=sql, parameters=parameters))
    rika = open_console(cluster.get_profile_path("rika"))
    rika.goto(f"requests/{request.id}")
    rika.fill("[name='parameter:code']", "E11.9 ")
    click_button(rika, "Start run")
    # No code of the schema equals the listed value.
    expect(rika.locator("main")).to_contain_text("'E '")
    rika.get_by_label("Run despite the warnings").check()
    click_button(rika, "Start run")
    rika.wait_for_url("**/runs/*")
    with cluster.connect("rika") as client:
        (run,) = client.list_runs(request_id=request.id)
    assert run.parameters == {"code": "E11.9", "prefix": "E "}
