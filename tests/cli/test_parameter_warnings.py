"""A run's text value that no code can match is reported before anything is charged."""

import asyncio

import aiohttp
import pytest
import yarl

from riverbend.console.server import serve_console
from tests.console.studies import approve_study, submit_study

WARNING = "diagnosis_code never starts with 'I214'. Import writes 'I21.4'."


@pytest.fixture
def request_id(cluster):
    sql = "SELECT count(*) AS n FROM visits WHERE starts_with(diagnosis_code, $code)"
    parameters = {"code": {"type": "text", "min": "A", "max": "z"}}
    return approve_study(cluster, submit_study(cluster, sql=sql, parameters=parameters)).id


def test_check_run_reports_only_an_unmatched_value(cluster, request_id):
    with cluster.connect("rika") as rika:
        assert rika.check_run(request_id, {"code": "I214"}) == [WARNING]
        assert rika.check_run(request_id, {"code": "I21.4"}) == []
        assert rika.get_request(request_id).run_count == 0


def test_run_submit_also_checks_a_later_run(cli, cluster, request_id):
    command = ("run", "submit", request_id, "--profile", cluster.get_profile_path("rika"))
    assert "Warning" not in cli.run(*command, "--param", "code=I21.4").stderr
    assert WARNING in cli.run(*command, "--param", "code=I214").stderr


def test_the_console_starts_such_a_run_only_after_a_confirmation(cluster, request_id):
    async def post_form(**fields):
        async with serve_console(cluster.get_profile_path("rika")) as url:
            headers = {"Origin": str(yarl.URL(url).origin())}
            path, form = f"{url}requests/{request_id}", {"parameter:code": "I214", **fields}
            async with aiohttp.request("POST", path, data=form, headers=headers) as response:
                return await response.text()

    with cluster.connect("rika") as rika:
        page = asyncio.run(post_form())
        assert "never starts with" in page and 'name="ignore_warnings"' in page
        assert rika.get_request(request_id).run_count == 0
        asyncio.run(post_form(ignore_warnings="on"))
        assert rika.get_request(request_id).run_count == 1
