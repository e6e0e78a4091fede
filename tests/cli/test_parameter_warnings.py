"""A run's text value that no code can match is refused before anything is charged."""

import asyncio

import aiohttp
import msgspec
import pytest
import yarl

from riverbend import InvalidRequestError
from riverbend.console.server import serve_console
from tests.console.studies import approve_study, submit_study

WARNING = "diagnosis_code never starts with 'I214'. Import writes 'I21.4'."


@pytest.fixture(params=[{"min": "A", "max": "z"}, {"values": ["I214", "I21.4"]}])
def request_id(cluster, request):
    sql = "SELECT count(*) AS n FROM visits WHERE starts_with(diagnosis_code, $code)"
    parameters = {"code": {"type": "text", **request.param}}
    return approve_study(cluster, submit_study(cluster, sql=sql, parameters=parameters)).id


def test_python_refuses_only_an_unmatched_value(cluster, request_id):
    with cluster.connect("rika") as rika:
        # The first call precedes the client's fetch of the request.
        for method in (rika.submit_run, rika.submit_run, rika.check_run):
            with pytest.raises(InvalidRequestError, match=WARNING):
                method(request_id, {"code": "I214"})
        assert rika.check_run(request_id, {"code": "I21.4"}) == []
        assert rika.get_request(request_id).run_count == 0


def test_a_list_is_refused_only_if_no_item_matches(cluster):
    sql = "SELECT count(*) AS n FROM visits WHERE diagnosis_code IN $codes"
    parameters = {"codes": {"type": "text[]", "values": ["I10", "I214"]}}
    request = approve_study(cluster, submit_study(cluster, sql=sql, parameters=parameters))
    with cluster.connect("rika") as rika:
        with pytest.raises(InvalidRequestError, match="is never 'I214'"):
            rika.submit_run(request.id, {"codes": ["I214"]})
        (warning,) = rika.check_run(request.id, {"codes": ["I10", "I214"]})
        assert "is never 'I214'" in warning
        rika.submit_run(request.id, {"codes": ["I10", "I214"]})
        assert rika.get_request(request.id).run_count == 1


def test_a_request_with_an_unmatched_pattern_is_refused(cluster):
    with pytest.raises(InvalidRequestError, match=r"Import writes 'I21\.4%'"):
        submit_study(cluster, sql="SELECT count(*) FROM visits WHERE diagnosis_code LIKE 'I214%'")


def test_run_submit_also_checks_a_later_run(cli, cluster, request_id):
    command = ("run", "submit", request_id, "--profile", cluster.get_profile_path("rika"))
    cli.run(*command, "--param", "code=I21.4")
    assert "Warning" not in cli.run(*command, "--param", "code=I21.4").stderr
    assert WARNING in cli.read_error(3, *command, "--param", "code=I214")


def test_the_console_refuses_such_a_run(cluster, request_id):
    async def post_form(**fields):
        async with serve_console(cluster.get_profile_path("rika")) as url:
            headers = {"Origin": str(yarl.URL(url).origin())}
            path, form = f"{url}requests/{request_id}", {"parameter:code": "I214", **fields}
            async with aiohttp.request("POST", path, data=form, headers=headers) as response:
                return await response.text()

    with cluster.connect("rika") as rika:
        for fields in ({}, {"ignore_warnings": "on"}):
            page = asyncio.run(post_form(**fields))
            assert "No run was started" in page and "matches no value in the schema" in page
        assert rika.get_request(request_id).run_count == 0


def test_request_submit_states_that_an_estimate_would_be_refused(cli, cluster, tmp_path):
    sql = """SELECT sex, count(DISTINCT patient_id) AS n, sum(length_of_stay) AS days FROM visits
        GROUP BY sex HAVING n > 9"""
    source = {"title": "t", "purpose": "p", "epsilon": 1, "max_runs": 1, "max_rows_per_patient": 9}
    path = tmp_path / "selected.toml"
    path.write_bytes(msgspec.toml.encode(source | {"sql": sql, "datasets": cluster.datasets}))
    output = cli.run("request", "submit", path, "--profile", cluster.get_profile_path("rika"))
    assert "An estimate from the result would be refused" in " ".join(output.stderr.split())
