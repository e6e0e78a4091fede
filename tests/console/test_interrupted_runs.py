"""A delivering run in the browser. The state is brief, so the hub's replies are edited."""

import pytest
from msgspec.structs import replace
from playwright.sync_api import expect

from riverbend.client.asynchronous import AsyncClient
from riverbend.console.server import serve_console
from tests.console.actions import click_link
from tests.console.studies import approve_study, run_study, submit_study


@pytest.fixture
def start_console(cluster):
    """Serve Rika's console in this process, on the thread of a synchronous client."""
    server = serve_console(cluster.get_profile_path("rika"))
    with cluster.connect("rika") as client:
        url = client.run_coroutine(server.__aenter__())
        yield lambda _profile: url
        client.run_coroutine(server.__aexit__(None, None, None))


def test_delivering_run_offers_a_provisional_answer(cluster, monkeypatch, open_console, check_page):
    run_id = run_study(cluster, approve_study(cluster, submit_study(cluster))).run.id
    call_hub = AsyncClient.call_hub

    async def withhold_last_partial(*arguments):
        reply = await call_hub(*arguments)
        if not hasattr(reply, "partials"):
            return reply
        answers, partials = [*reply.answers[:-1], "accepted"], [*reply.partials[:-1], None]
        return replace(reply, state="delivering", answers=answers, partials=partials)

    monkeypatch.setattr(AsyncClient, "call_hub", withhold_last_partial)
    rika = open_console(cluster.get_profile_path("rika"))
    rika.goto(f"runs/{run_id}")
    check_page(rika, "run-delivering", "hospital-03: delivering")
    expect(rika.locator("main")).not_to_contain_text("95% noise interval")
    click_link(rika, "Show a provisional answer")
    check_page(rika, "run-provisional", "This answer is provisional", "95% noise interval")
    expect(rika.get_by_text("Download CSV")).to_have_count(0)
    monkeypatch.undo()
    check_page(rika, "run-delivered", "3 of 3 hospitals contributed", "Download CSV")
