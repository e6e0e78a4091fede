"""A run that a power loss of the hub has interrupted, in the browser."""

from playwright.sync_api import expect

from tests.console.studies import (
    approve_study,
    interrupt_run,
    reboot_hub,
    stop_groups,
    submit_study,
)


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


def test_a_run_starts_while_a_hospital_is_absent_since_a_reboot(cluster, open_console):
    request = approve_study(cluster, submit_study(cluster))
    rika = open_console(cluster.get_profile_path("rika"))
    rika.goto(f"requests/{request.id}")
    with stop_groups(cluster, "hospital-03"), cluster.connect("rika") as client:
        reboot_hub(cluster)
        assert client.list_runs(request_id=request.id) == []
        rika.get_by_role("button", name="Start run").click()
        rika.wait_for_url("**/runs/*")
        assert len(client.list_runs(request_id=request.id)) == 1
