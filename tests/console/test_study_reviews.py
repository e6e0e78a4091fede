"""A data owner's day in the browser: studies and questions."""

from concurrent.futures import ThreadPoolExecutor

import pytest

from tests.console.actions import click_button, click_link
from tests.console.studies import submit_study

OWNER = "hospital-01-owner-1"


@pytest.fixture(scope="module")
def cluster(create_module_cluster):
    return create_module_cluster(hospital_count=1)


def test_90_requests_of_10_studies_take_10_decisions(cluster, open_console, check_page):
    names = [f"Study {index:02} <b>&a=/#?" for index in range(10)]

    def submit_request(index):
        sql = f"SELECT COUNT(*) AS visits FROM visits WHERE age > {index}"
        terms = {"ethics_reference": f"E-{index % 10}", "expires_on": "2999-06-30"}
        return submit_study(cluster, sql=sql, study=names[index % 10], **terms)

    with ThreadPoolExecutor(4) as pool:
        requests = list(pool.map(submit_request, range(90)))
    owner = open_console(cluster.get_profile_path(OWNER))
    check_page(owner, "inbox-studies", "90 requests awaiting your decision", *names)
    for index, name in enumerate(names):
        click_link(owner, name)
        texts = [text for item in requests[index::10] for text in (item.id, item.sql)]
        check_page(owner, "study", *texts, "after 2999-06-30")
        if index:
            click_button(owner, "Approve selected")
        else:
            owner.get_by_text("Reject selected…").click()
            owner.get_by_label("Reason for the rejection").fill("No consent")
            click_button(owner, "Reject for good")
        check_page(owner, "study-decided", f"You {'approved' if index else 'rejected'} 9 requests")
    check_page(owner, "inbox-done", "Nothing to decide")
    owner.goto("requests")
    click_link(owner, names[1])
    owner.get_by_text("Revoke selected…").click()
    click_button(owner, "Revoke for good")
    check_page(owner, "study-revoked", "You revoked 9 requests", "0 approved, 9 ended")
    with cluster.connect(OWNER) as client:
        decisions = {item.id: item.decision for item in client.list_requests()}
    assert [decisions[item.id] for item in requests] == [
        "rejected",
        "revoked",
        *["approved"] * 8,
    ] * 9


def test_question_leaves_one_request_of_a_study_open(cluster, open_console, check_page):
    owner, rika = (open_console(cluster.get_profile_path(name)) for name in (OWNER, "rika"))
    fields = {"study": "Stays", "ethics_reference": "E-1"}
    submit_study(cluster, title="This year", max_runs=7, **fields)
    unclear = submit_study(cluster, title="Unclear", max_rows_per_patient=9, **fields)
    owner.goto("study?name=Stays")
    owner.get_by_label("Unclear").uncheck()
    owner.get_by_text("Ask a question…").last.click()
    question = "Why <script>alert(9)</script> rows?"
    owner.get_by_label("Comment").last.fill(question)
    click_button(owner, "Add the comment")
    check_page(owner, "study-comment", "Your comment is saved", question, "that 1 request can cost")
    late = submit_study(cluster, title="Not shown", **fields)
    click_button(owner, "Approve selected")
    check_page(owner, "study-partly-approved", "You approved “This year”")
    with cluster.connect(OWNER) as client:
        assert [item.id for item in client.get_study("Stays").waiting] == [unclear.id, late.id]
    rika.goto(f"requests/{unclear.id}")
    rika.get_by_label("Comment").fill("One per quarter.")
    click_button(rika, "Add the comment")
    check_page(rika, "request-comments", "Your comment is saved", question, "One per quarter.")
