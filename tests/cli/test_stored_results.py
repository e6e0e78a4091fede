"""A result that was read stays readable, and a client serves its other calls meanwhile."""

import threading
import time
from unittest.mock import Mock

import pytest
from msgspec.structs import replace

from riverbend import ConflictError, InvalidRequestError
from riverbend.client import run_checks, run_reader, run_sender
from riverbend.client.result_store import ResultStore
from riverbend.query.analysis import unmatched_texts
from riverbend.query.analysis.unmatched_texts import TextChecker
from tests.console.studies import approve_study, interrupt_run, run_study, stop_groups, submit_study


@pytest.fixture(scope="module")
def cluster(create_module_cluster):
    return create_module_cluster(hospital_count=2, keeps_results=True)


@pytest.fixture
def rika(cluster):
    with cluster.connect("rika") as client:
        yield client


def test_status_read_keeps_a_result_that_was_stored_meanwhile(cluster, rika, monkeypatch):
    run_id = run_study(cluster, approve_study(cluster, submit_study(cluster))).run.id
    with monkeypatch.context() as patch:
        # The other process stores the result after each of these reads.
        patch.setattr(ResultStore, "load_record", lambda *_: None)
        rika.get_run(run_id)
    assert len(rika.asynchronous._store.load_record(run_id).partials) == 2


def test_stored_result_is_read_by_prefix_and_within_a_short_timeout(cli, cluster):
    result = run_study(cluster, approve_study(cluster, submit_study(cluster)))
    profile = cluster.get_profile_path("rika")
    with stop_groups(cluster, "hub"):
        for command in (["show"], ["wait", "--timeout", "0.2"]):
            fields = cli.read_json("run", *command, result.run.id[:12], "--profile", profile)
            assert fields["rows"] == result.rows


def test_client_resumes_a_run_after_many_later_ones(cli, create_cluster, monkeypatch):
    cluster = create_cluster(hospital_count=2)
    monkeypatch.setattr(run_sender, "_MAX_OWN_RUN_COUNT", 1)
    request = approve_study(cluster, submit_study(cluster))
    with cluster.connect("rika") as rika:
        run = interrupt_run(cluster, rika, request)
        rika.submit_run(request.id)
        assert rika.wait_for_result(run.id).is_resumed
    fields = cli.read_json("run", "show", run.id, "--profile", cluster.get_profile_path("rika"))
    assert fields["is_resumed"] and fields["data_versions"]["hospital-01"]["publication_id"]


def test_large_result_is_combined_outside_the_event_loop(cluster, rika, monkeypatch):
    sql = "SELECT age, length_of_stay, COUNT(*) AS n FROM visits GROUP BY ALL"
    request, combiner = (
        approve_study(cluster, submit_study(cluster, sql=sql)),
        run_reader.Combiner(),
    )
    combine_partials, thread_names = combiner.combine_partials, []

    def record_thread(combination):
        thread_names.append(threading.current_thread().name)
        return combine_partials(combination)

    monkeypatch.setattr(combiner, "combine_partials", record_thread)
    rika.asynchronous.combiner = combiner
    rika.execute_run(request.id)
    assert thread_names and "riverbend" not in thread_names


def test_submission_examines_a_code_list_only_until_a_match(cluster, rika, monkeypatch):
    sql = "SELECT COUNT(*) AS n FROM visits WHERE diagnosis_code IN $codes"
    domains = {"codes": {"type": "text[]", "min": "A", "max": "ZZ"}}
    request = approve_study(cluster, submit_study(cluster, sql=sql, parameters=domains))
    codes = [f"E{index // 10:02}.{index % 10}" for index in range(1000)]
    find_mismatch, calls = TextChecker._find_mismatch, []

    def count_call(*arguments):
        calls.append(arguments)
        return find_mismatch(*arguments)

    monkeypatch.setattr(TextChecker, "_find_mismatch", count_call)
    assert rika.execute_run(request.id, {"codes": codes}).state == "complete"
    assert 0 < len(calls) < 10


def test_list_of_local_codes_is_examined_once_and_without_product_automata(
    cluster, rika, monkeypatch
):
    sql = "SELECT COUNT(*) AS n FROM visits WHERE diagnosis_code IN $codes"
    domains = {"codes": {"type": "text[]", "min": "A", "max": "ZZ"}}
    request = approve_study(cluster, submit_study(cluster, sql=sql, parameters=domains))
    codes = [f"LOCAL-{index:09}" for index in range(2000)]
    rika.check_run(request.id, {"codes": codes[:1]})
    product = Mock(wraps=unmatched_texts.has_common_text)
    check = Mock(wraps=run_checks.refuse_unmatched_conditions)
    monkeypatch.setattr(unmatched_texts, "has_common_text", product)
    monkeypatch.setattr(run_checks, "refuse_unmatched_conditions", check)
    for _ in range(2):
        assert rika.execute_run(request.id, {"codes": codes}).state == "complete"
    assert (product.call_count, check.call_count) == (0, 1)
    with pytest.raises(InvalidRequestError, match=r"Import writes 'E11\.9'"):
        rika.submit_run(request.id, {"codes": [*codes[1:], "E119"]})


def test_check_is_no_earlier_run(cluster, rika):
    request = approve_study(cluster, submit_study(cluster))
    run = rika.execute_run(request.id).run
    client = rika.asynchronous
    question = client._build_run(request.id, None, None, None)
    check = replace(rika.run_coroutine(client._complete_run(question, {})), is_check=True)
    with stop_groups(cluster, "hospital-01"):
        rika.run_coroutine(client._send_run(check, time.monotonic(), is_key_new=True))
        assert rika.find_earlier_run(request.id).id == run.id


def test_withdrawn_request_is_not_resubmitted_silently(cluster, rika):
    request = rika.withdraw_request(submit_study(cluster).id)
    with pytest.raises(ConflictError, match="higher revision"):
        rika.resubmit_request(request.id)


def test_equal_budgets_are_not_unequal(cluster):
    with cluster.connect("hospital-01-owner-1") as owner:
        budget = owner.get_budget("hospital-01/visits")
    assert (budget != replace(budget, policy_version="other")) is False


def test_count_of_a_catalogs_cells_is_exact(cluster, rika):
    sql = "SELECT length_of_stay, COUNT(DISTINCT patient_id) AS n FROM visits GROUP BY 1"
    request = approve_study(cluster, submit_study(cluster, sql=sql, catalog=True))
    rika.execute_run(request.id)
    result = rika.query_catalog(request.id, "SELECT count(*) AS cell_count FROM cells")
    cell_count = result.rows[0]["cell_count"]
    assert result.intervals[0].get("cell_count") in (None, (cell_count, cell_count))
