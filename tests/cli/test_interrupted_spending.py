"""Each paid command is interrupted at each of its calls, repeated as advised, and charged once."""

import itertools
import re
import shlex
from decimal import Decimal

import pytest
from cryptography.hazmat.primitives.asymmetric.x25519 import X25519PrivateKey

import riverbend
from riverbend.cli import model as model_command
from riverbend.cli.main import run_command
from riverbend.client import accuracy
from riverbend.client.base import BaseClient
from riverbend.client.result_store import ResultStore
from riverbend.engine.synthetic import create_synthetic_snapshot
from riverbend.protocol import hub_calls
from riverbend.protocol.documents import compute_run_id
from riverbend.protocol.schema import load_default_schema
from riverbend.system.errors import OverloadedError, UnavailableError
from tests.console.studies import approve_study, interrupt_fit, stop_groups, submit_study
from tests.deploy.waiting import wait_until

DATASET = "hospital-01/visits"
OUTAGE_MESSAGE = "the call may still apply, and repeating it is safe"
PATIENT_SQL = (
    "SELECT min(age) AS age, max(age) AS last_age, count(*) > 3 AS is_frequent "
    "FROM visits GROUP BY patient_id"
)
LINEAR = {"sql": PATIENT_SQL, "model": {"family": "linear", "formula": "last_age ~ age"}}
LOGISTIC = {
    "sql": PATIENT_SQL,
    # Tests of charges need every round, also at an epsilon that is too small for the cohort.
    "model": {"family": "logistic", "formula": "is_frequent ~ age", "rounds": 4}
    | {"stop_early": False},
}
CATALOG = {"sql": "SELECT sex, COUNT(*) AS n FROM visits GROUP BY sex", "catalog": True}


@pytest.fixture(scope="module")
def cluster(create_module_cluster):
    return create_module_cluster(
        hospital_count=1, budget=10**8, row_counts=[8000], keeps_results=True
    )


@pytest.fixture(scope="module")
def rika(cluster):
    with cluster.connect("rika") as client:
        yield client


def approve_request(cluster, **fields):
    defaults = {"epsilon": 1000, "max_runs": 1000, "max_rows_per_patient": 1}
    request = approve_study(cluster, submit_study(cluster, **defaults | fields))
    with cluster.connect("rika") as client:
        return client.wait_for_request(request.id)


def wait_for_runs(rika, request):
    wait_until(lambda: all(run.state != "running" for run in rika.list_runs(request_id=request.id)))


def get_charge(cluster, request):
    with cluster.connect("hospital-01-owner-1") as owner:
        return owner.get_spending(DATASET).by_request.get(request.id, 0)


def import_rows(cluster, row_count, directory):
    snapshot_id = create_synthetic_snapshot(load_default_schema(), row_count, 1, directory)
    with cluster.connect("hospital-01-operator") as operator:
        operator.upload_snapshot(directory / snapshot_id)
        operator.publish_dataset(DATASET, snapshot_id)


def fail_calls(patch, is_failed, error):
    """Raise error in place of the reply to each call that is_failed selects."""
    call_hub = BaseClient.call_hub

    async def lose_reply(client, call, *arguments, **options):
        reply = await call_hub(client, call, *arguments, **options)
        if is_failed(call):
            raise error
        return reply

    patch.setattr(BaseClient, "call_hub", lose_reply)


def list_advised_options(message):
    advice = re.search(r"with (--[\w-]+=.*)", message)
    return shlex.split(advice[1]) if advice else []


@pytest.mark.parametrize(
    ("command", "fields", "follows_advice"),
    [
        ("run submit", {}, True),
        ("run submit --margin 5 --no-reuse", {}, True),
        ("run submit --relative-margin 0.004 --no-reuse", {"epsilon": 2}, True),
        ("catalog refresh", CATALOG, True),
        ("model fit", LINEAR, True),
        ("model fit", LINEAR, False),
        ("model fit", LOGISTIC, True),
        ("model fit", LOGISTIC, False),
    ],
)
def test_repetition_is_free(
    cli, cluster, rika, monkeypatch, capsys, command, fields, follows_advice
):
    request = approve_request(cluster, **fields)
    arguments = [*command.split(), request.id, "--profile", str(cluster.get_profile_path("rika"))]
    cli.run(*arguments)
    run_count = len(rika.list_runs(request_id=request.id))
    for call_index in itertools.count():
        counter = itertools.count(-call_index)
        with monkeypatch.context() as patch, pytest.raises(SystemExit) as exit_info:
            fail_calls(patch, lambda _, c=counter: next(c) >= 0, UnavailableError(OUTAGE_MESSAGE))
            run_command(arguments)
        if exit_info.value.code == 0:
            break
        assert exit_info.value.code == 7
        advised_options = list_advised_options(capsys.readouterr().err)
        wait_for_runs(rika, request)
        cli.run(*arguments, *(advised_options if follows_advice else ()))
        assert len(rika.list_runs(request_id=request.id)) == (call_index + 2) * run_count
    assert call_index >= 2
    with cluster.connect("hospital-01-owner-1") as owner:
        assert (
            len(owner.list_debits(DATASET, request_id=request.id)) == (call_index + 2) * run_count
        )


@pytest.mark.parametrize("fields", [LINEAR, LOGISTIC])
@pytest.mark.parametrize("is_writable", [True, False])
def test_fit_that_was_not_printed_is_free(cli, cluster, monkeypatch, fields, is_writable):
    request = approve_request(cluster, **fields)
    arguments = ["model", "fit", request.id, "--profile", cluster.get_profile_path("rika")]
    if not is_writable:
        monkeypatch.setattr(ResultStore, "_save_file", lambda *_, **__: None)

    def interrupt_output(*_):
        raise KeyboardInterrupt

    with monkeypatch.context() as patch:
        patch.setattr(model_command, "print_fit", interrupt_output)
        message = cli.run(*arguments, expected_exit_code=130).stderr
    assert list_advised_options(message) == [f"--fit-id={cli.read_json(*arguments)['id']}"]
    assert get_charge(cluster, request) == request.epsilon


def test_fit_keeps_its_id_if_the_first_round_is_delayed(cluster, rika, monkeypatch):
    request, delayed_calls = approve_request(cluster, **LINEAR), []
    call_hub = BaseClient.call_hub

    async def delay_submission(client, call, *arguments, **options):
        if isinstance(call, hub_calls.SubmitRun):
            delayed_calls.append(call)
            raise UnavailableError(OUTAGE_MESSAGE)
        return await call_hub(client, call, *arguments, **options)

    with monkeypatch.context() as patch, pytest.raises(UnavailableError, match="with fit_id='"):
        patch.setattr(BaseClient, "call_hub", delay_submission)
        rika.fit_model(request.id)
    with cluster.connect("rika") as restarted_client:
        restarted_client.fit_model(request.id)
    rika.run_coroutine(rika.asynchronous.call_hub(delayed_calls[0]))
    assert rika.get_request(request.id).run_count == 1


def test_order_of_the_run_list_does_not_reopen_a_fit(cluster, rika, monkeypatch):
    request, call_hub = approve_request(cluster, **LOGISTIC), BaseClient.call_hub
    first_fit = rika.fit_model(request.id)

    async def reverse_runs(client, call, *arguments, **options):
        reply = await call_hub(client, call, *arguments, **options)
        if isinstance(call, hub_calls.ListRuns):
            reply.rows.reverse()
        return reply

    monkeypatch.setattr(BaseClient, "call_hub", reverse_runs)
    with cluster.connect("rika") as restarted_client:
        assert restarted_client.fit_model(request.id).id != first_fit.id


def test_fit_of_a_replaced_partial_key_is_not_continued(cluster, rika):
    request = approve_request(cluster, **LOGISTIC)
    interrupt_fit(rika, request, 1, fit_id="earlier")
    assert rika.choose_fit_id(request.id) == ("earlier", False)
    with cluster.connect("rika") as client:
        client.asynchronous._partial_key = X25519PrivateKey.generate()
        assert client.choose_fit_id(request.id)[1]


def test_undelivered_fit_of_replaced_rows_is_not_returned(cluster, rika, tmp_path):
    request = approve_request(cluster, **LINEAR)
    with cluster.connect("rika") as client:
        old_fit = client.fit_model(request.id, _is_delivered=False)
    assert rika.choose_fit_id(request.id) == (old_fit.id, False)
    import_rows(cluster, 9000, tmp_path)
    wait_until(lambda: rika.choose_fit_id(request.id)[1])


@pytest.mark.parametrize("key", ["table-1,epsilon=1", 'rika\'s margin=2 "a" $x\\', "é reuse=1"])
def test_advised_key_is_the_given_key(cli, cluster, monkeypatch, key):
    request = approve_request(cluster)
    fail_calls(
        monkeypatch,
        lambda call: isinstance(call, hub_calls.SubmitRun),
        UnavailableError(OUTAGE_MESSAGE),
    )
    options = f"--idempotency-key={key}", "--profile", cluster.get_profile_path("rika")
    message = cli.read_error(7, "run", "submit", request.id, *options)
    assert list_advised_options(message) == [options[0]]


def test_key_is_bound_although_an_earlier_run_is_reused(cli, cluster):
    request = approve_request(cluster)
    arguments = "run", "submit", request.id, "--profile", cluster.get_profile_path("rika")
    earlier = cli.read_json(*arguments)
    keyed = cli.read_json(*arguments, "--reuse", "--idempotency-key=table-1")
    assert keyed["rows"] == earlier["rows"] and get_charge(cluster, request) == request.epsilon
    cli.run(*arguments, "--no-reuse")
    assert cli.read_json(*arguments, "--reuse", "--idempotency-key=table-1") == keyed


def test_bound_key_outlasts_an_import_and_serves_no_other_question(cli, cluster, rika, tmp_path):
    request = approve_request(cluster)
    earlier = rika.execute_run(request.id).run
    arguments = "run", "submit", request.id, "--profile", cluster.get_profile_path("rika")
    arguments += "--reuse", "--idempotency-key=table-1"
    assert cli.read_json(*arguments)["id"] == earlier.id
    import_rows(cluster, 9100, tmp_path)
    wait_until(lambda: not rika.find_earlier_run(request.id))
    assert cli.read_json(*arguments)["id"] == earlier.id
    assert rika.submit_run(request.id, idempotency_key="table-1").id == earlier.id
    with pytest.raises(riverbend.ConflictError, match=f"already names run {earlier.id}"):
        rika.submit_run(request.id, epsilon=1, idempotency_key="table-1")
    assert rika.get_request(request.id).run_count == 1


def test_key_is_bound_without_a_writable_result_directory(
    cli, cluster, rika, monkeypatch, tmp_path
):
    request = approve_request(cluster)
    earlier = rika.execute_run(request.id).run
    monkeypatch.setattr(ResultStore, "_save_file", lambda *_, **__: None)
    arguments = "run", "submit", request.id, "--profile", cluster.get_profile_path("rika")
    arguments += "--reuse", "--idempotency-key=table-1"
    assert cli.read_json(*arguments)["id"] == earlier.id
    import_rows(cluster, 9200, tmp_path)
    wait_until(lambda: not rika.find_earlier_run(request.id))
    assert cli.read_json(*arguments)["id"] == earlier.id
    with pytest.raises(riverbend.ConflictError):
        rika.submit_run(request.id, epsilon=1, idempotency_key="table-1")
    assert [run.id for run in rika.list_runs(request_id=request.id)] == [earlier.id]
    assert get_charge(cluster, request) == request.epsilon


def test_bound_key_holds_without_the_result_directory(cli, cluster, rika, monkeypatch):
    request = approve_request(cluster)
    earlier = rika.execute_run(request.id).run
    options = "--reuse", "--idempotency-key=table-1", "--profile", cluster.get_profile_path("rika")
    cli.run("run", "submit", request.id, *options)
    monkeypatch.setattr(ResultStore, "_load_file", lambda *_: None)
    assert rika.submit_run(request.id, idempotency_key="table-1").id == earlier.id


def test_bound_key_outlasts_a_read_of_its_check(cluster, rika, monkeypatch):
    request = approve_request(cluster)
    earlier = rika.execute_run(request.id).run
    with monkeypatch.context() as patch:
        # Another machine binds the key.
        patch.setattr(ResultStore, "_save_file", lambda *_, **__: None)
        rika.bind_key("table-1", earlier)
    check_id = compute_run_id("rika", request.id, "table-1")
    assert rika.wait_for_result(check_id).contributors == []
    assert rika.submit_run(request.id, idempotency_key="table-1").id == earlier.id


def test_relative_margin_of_release_0_4_is_repeated_and_reported(cluster, rika, monkeypatch):
    request = approve_request(cluster, epsilon=2)
    options = {"relative_margin": 0.004, "idempotency_key": "study", "reuse": False}
    with monkeypatch.context() as patch:
        patch.setattr(accuracy, "format_step_key", lambda _, index: f"study/{index}")
        run_ids = rika.execute_run(request.id, **options).accuracy.run_ids
    charge = get_charge(cluster, request)
    assert rika.execute_run(request.id, **options).accuracy.run_ids == run_ids
    assert len(run_ids) > 1 and get_charge(cluster, request) == charge
    assert rika.build_report(run_ids[-1]).hospitals[0]["charge"] == charge


def test_relative_margin_states_the_charge_of_all_steps(cli, cluster, rika):
    request, profile = approve_request(cluster, epsilon=2), cluster.get_profile_path("rika")
    options = "--relative-margin=0.004", "--profile", profile
    outputs = [cli.run("run", "submit", request.id, *options).stdout]
    run_id = rika.list_runs(request_id=request.id)[0].id
    outputs.append(cli.run("run", "show", run_id, "--profile", profile).stdout)
    notice = f"runs together took {get_charge(cluster, request).normalize():f} of each"
    assert [notice in " ".join(output.split()) for output in outputs] == [True, True]


def test_resumed_round_is_shown_as_a_fit_and_paid_once(cli, cluster, rika, monkeypatch):
    request, profile = approve_request(cluster, **LINEAR), cluster.get_profile_path("rika")
    with monkeypatch.context() as patch, pytest.raises(riverbend.ConflictError):
        error = riverbend.ConflictError("the run was interrupted")

        def interrupt_last_round():
            fail_calls(patch, lambda call: isinstance(call, hub_calls.GetRunStatus), error)

        rika.fit_model(request.id, on_progress=lambda count, _: count and interrupt_last_round())
    runs = rika.list_runs(request_id=request.id)
    [run] = [item for item in runs if item.parameters["_fit_round"] == "2"]
    resumed = cli.read_json("run", "resume", run.id, "--profile", profile)
    assert cli.read_json("model", "fit", request.id, "--profile", profile) == resumed
    assert get_charge(cluster, request) == request.epsilon


def test_fit_without_datasets_is_refused(cluster, rika):
    with pytest.raises(riverbend.InvalidRequestError, match="at least one dataset"):
        rika.fit_model(approve_request(cluster, **LINEAR).id, datasets=[])


def test_overloaded_wait_names_the_key_of_the_paid_run(cluster, rika, monkeypatch):
    request = approve_request(cluster)
    with monkeypatch.context() as patch, pytest.raises(UnavailableError) as error_info:
        fail_calls(
            patch, lambda call: isinstance(call, hub_calls.GetRunStatus), OverloadedError("full")
        )
        rika.execute_run(request.id)
    assert not isinstance(error_info.value, riverbend.OverloadedError)
    key = re.search(r"idempotency_key='(.*)'", str(error_info.value))[1]
    rika.execute_run(request.id, idempotency_key=key)
    assert rika.get_request(request.id).run_count == 1


@pytest.mark.parametrize("key", ["study", "k" * 200])
def test_step_key_is_valid_and_unused(cluster, rika, key):
    request = approve_request(cluster, epsilon=2)
    rika.execute_run(request.id, epsilon=Decimal("0.1"), idempotency_key="study/1")
    report = rika.execute_run(request.id, relative_margin=0.004, idempotency_key=key).accuracy
    assert len(report.run_ids) > 1 and report.stop_reason != "interrupted"


def test_refresh_refuses_a_request_that_is_no_catalog(cli, cluster, rika):
    request, profile = approve_request(cluster), cluster.get_profile_path("rika")
    assert "catalog = true" in cli.read_error(
        3, "catalog", "refresh", request.id, "--profile", profile
    )
    assert rika.get_request(request.id).run_count == 0


def test_repetition_retries_a_round_that_every_hospital_missed(cluster, rika):
    request = approve_request(cluster, **LOGISTIC)
    interrupt_fit(rika, request, 1)
    with stop_groups(cluster, "hospital-01"):
        interrupt_fit(rika, request, 2, deadline_seconds=1)
    stopped = rika.get_fit(rika.list_runs(request_id=request.id)[0].id)
    assert not stopped.contributors
    fit = rika.fit_model(request.id)
    assert fit.id == stopped.id and fit.is_converged
    assert get_charge(cluster, request) == request.epsilon
    assert not stopped.is_finished and "continue it" in stopped.failure


def test_repetition_of_a_fit_may_reorder_a_list(cluster, rika):
    fields = {
        "sql": PATIENT_SQL.replace("GROUP BY", "WHERE sex IN $sexes GROUP BY"),
        "parameters": {"sexes": {"type": "text[]", "values": ["F", "M"], "max_items": 2}},
    }
    request = approve_request(cluster, **LOGISTIC | fields)
    interrupt_fit(rika, request, 2, parameters={"sexes": ["M", "F"]})
    assert rika.fit_model(request.id, {"sexes": ["F", "M"]}).is_converged
    assert get_charge(cluster, request) == request.epsilon
    assert not rika.run_coroutine(rika.asynchronous.has_open_fit(request.id))


def test_replaced_catalog_run_is_published_again_at_no_charge(cli, cluster, rika):
    fields = {
        "sql": "SELECT sex, COUNT(*) AS n FROM visits WHERE age >= $age GROUP BY sex",
        "parameters": {"age": {"type": "int", "min": 0, "max": 100}},
    }
    request = approve_request(cluster, **CATALOG | fields)
    first, _ = (rika.execute_run(request.id, {"age": age}) for age in (10, 80))
    with cluster.connect("rika") as client:
        notices = client.wait_for_result(first.run.id).list_catalog_notices()
    profile = "--profile", cluster.get_profile_path("rika")
    cli.run("run", "submit", request.id, "--param=age=10", "--reuse", *profile)
    rows = rika.query_catalog(request.id, "SELECT sex, n FROM cells ORDER BY sex").rows
    assert rows == sorted(first.rows, key=lambda row: row["sex"])
    assert get_charge(cluster, request) == 2 * request.epsilon
    assert "has replaced this one" in notices[0]
