"""What the console tells a data owner when a decision races another, or a group is down."""

from playwright.sync_api import expect

from tests.console.actions import click_button, click_link, open_block_form
from tests.console.studies import approve_study, run_study, submit_study

COLLEAGUE = "hospital-01-owner-2"


def test_lost_race_says_what_took_effect(cluster, open_console, check_page):
    owner = open_console(cluster.get_profile_path("hospital-01-owner-1"))
    with cluster.connect(COLLEAGUE) as colleague:
        request = submit_study(cluster)
        open_block_form(owner, request, "Reject", "Her own reason")
        colleague.reject_request(request.id, "His reason")
        click_button(owner, "Reject for good")
        expected_texts = (f"{COLLEAGUE} had already rejected this", "His reason", "Her own reason")
        check_page(owner, "outcome-rejected", request.title, *expected_texts)
        expect(owner.locator("body")).not_to_contain_text("You rejected")

        request = submit_study(cluster)
        owner.goto(f"requests/{request.id}")
        colleague.approve_request(request.id)
        click_button(owner, "Approve")
        check_page(owner, "outcome-approved", f"{COLLEAGUE} had already approved this")
    click_link(owner, "Back to the inbox")
    check_page(owner, "inbox-after-outcome", "awaiting your decision")
    owner.go_back()
    check_page(owner, "outcome-approved", "had already approved this")

    open_block_form(owner, request, "Reject", "On second thought")
    check_page(owner, "request-override", f"This overrides the approval of {COLLEAGUE}")
    approve_study(cluster, request, cluster.hospitals[1:])
    click_button(owner, "Reject for good")
    expected_texts = ("acts as a revocation", f"overrides the approval of {COLLEAGUE}")
    check_page(owner, "outcome-integrated", request.title, *expected_texts)


def test_bulk_review_counts_only_what_it_would_decide(cluster, open_console, check_page):
    sql = "SELECT diagnosis_code LIKE 'F32%' AS is_weekend, COUNT(*) FROM visits"
    sql += " WHERE age < 18 GROUP BY 1"
    requests = [
        submit_study(cluster, title=f"Epsilon {epsilon}.", epsilon=epsilon, max_runs=1, sql=sql)
        for epsilon in (1, 2, 400)
    ]
    owner = open_console(cluster.get_profile_path("hospital-02-owner-1"))
    for request in requests:
        owner.get_by_label(f"Select {request.title}").check()
    approve_study(cluster, requests[0], ["hospital-02"])
    click_button(owner, "Approve selected…")
    check_page(owner, "bulk-decided", "Approve 2 requests?", "402 of the", "Left out: Epsilon 1.")
    summary = owner.locator(".disclosure").first.inner_text()
    assert "rows of visits where age < 18" in summary and "by diagnosis_code LIKE 'F32%'" in summary
    assert "is_weekend" not in summary
    expect(owner.get_by_label("over a tenth")).to_be_visible()
    owner.get_by_label(requests[2].title).uncheck()
    check_page(owner, "bulk-unticked", "Approve 1 request?")
    expect(owner.locator(".figure b")).to_have_text("2")
    click_button(owner, "Approve selected")
    check_page(owner, "bulk-approved", "You approved “Epsilon 2.”")
    owner.go_back()
    check_page(owner, "bulk-back", "Left out: Epsilon 2.")

    click_link(owner, "All requests")
    owner.get_by_label(f"Select {requests[0].title}").check()
    click_button(owner, "Revoke selected…")
    click_button(owner, "Revoke selected")
    check_page(owner, "bulk-revoke-pending", "revoking rejects it for every hospital")
    with cluster.connect("rika") as rika:
        assert rika.get_request(requests[0].id).state == "pending"
    owner.get_by_label("rejects 1 waiting request").check()
    click_button(owner, "Revoke selected")
    check_page(owner, "outcome-pending", "it is rejected for every hospital")


def test_data_owner_works_without_the_hub(create_cluster, open_console, check_page):
    cluster = create_cluster(hospital_count=1)
    request = approve_study(cluster, submit_study(cluster))
    run_study(cluster, request)
    owner, other = (open_console(cluster.get_profile_path("hospital-01-owner-1")) for _ in "ab")
    open_block_form(owner, request, "Revoke", "The study has ended")
    cluster.stop(*cluster.get_node_names("hub"))
    click_link(other, "Ledger")
    click_link(other, "See all")
    check_page(other, "release-without-hub", request.title, "Exactly what left")
    click_link(other, "Budget")
    check_page(other, "budget-without-hub", request.title, "999.9")
    other.get_by_label("Cap per request").fill("3")
    other.get_by_role("button", name="Save the policy").click(no_wait_after=True)
    click_button(owner, "Revoke for good")
    expected_texts = ("hospital-01 has revoked it for good", "The hub has not confirmed")
    check_page(owner, "outcome-without-hub", request.title, *expected_texts)
    check_page(other, "policy-without-hub", "The hub has not confirmed the change")
    click_link(other, "Budget page")
    expect(other.get_by_label("Cap per request")).to_have_value("3")
    for name in cluster.get_node_names("hub"):
        cluster.start(name)
    cluster.wait_until_ready()
    click_button(owner, "Repeat the decision")
    check_page(owner, "requests-revoked", f"You revoked “{request.title}”", "0 of 1")


def test_lost_majority_names_a_safe_next_step(create_cluster, open_console, check_page):
    cluster = create_cluster(hospital_count=1)
    request = submit_study(cluster)
    owner, other = (open_console(cluster.get_profile_path("hospital-01-owner-1")) for _ in "ab")
    owner.goto(f"requests/{request.id}")
    open_block_form(other, request, "Reject", "Too broad")
    cluster.stop(*cluster.get_node_names("hospital-01")[1:])
    other.get_by_role("button", name="Reject for good").click(no_wait_after=True)
    click_button(owner, "Approve")
    for page, name in ((owner, "approve-without-majority"), (other, "reject-without-majority")):
        check_page(page, name, "hospital-01 did not answer", "Ask its operator to start")
        assert "Errno" not in page.locator("main").inner_text()
    expect(other.get_by_label("Reason")).to_have_value("Too broad")
    operator = open_console(cluster.get_profile_path("hospital-01-operator"))
    check_page(operator, "replicas-minority", "Start or reconnect hospital-01-2, hospital-01-3")
    assert "vouch" not in operator.locator("main").inner_text()
    cluster.stop("hospital-01-1")
    check_page(operator, "replicas-all-down", "0 of 3")
    expect(operator.locator("td.name", has_text="No reply")).to_have_count(3)
    assert operator.locator("main").inner_text().count("If a restore has undone") == 1
    cluster.start("hospital-01-1")
    address = cluster.wait_until_reachable("hospital-01-1").address
    with cluster.connect("hospital-01-operator") as client:
        problems = client.get_node_status(address, "hospital-01").problems
    assert problems and "vouch" not in str(problems)
