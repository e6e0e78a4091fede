"""A run that a power loss of the hub has interrupted, in the browser."""

from playwright.sync_api import expect

from tests.console.studies import approve_study, interrupt_run, submit_study


def test_interrupted_run_is_resumed_from_its_page(cluster, open_console, check_page):
    with cluster.connect("rika") as client:
        run = interrupt_run(cluster, client, approve_study(cluster, submit_study(cluster)))
    rika = open_console(cluster.get_profile_path("rika"))
    rika.goto(f"runs/{run.id}")
    check_page(rika, "run-interrupted", "interrupted this run", "hospital-03: waiting")
    expect(rika.locator("main")).not_to_contain_text("95% noise interval")
    expect(rika.get_by_text("Download CSV")).to_have_count(0)
    rika.get_by_role("button", name="Resume the run").click()
    check_page(rika, "run-resumed", "3 of 3 hospitals contributed", "was resumed", "Download CSV")
