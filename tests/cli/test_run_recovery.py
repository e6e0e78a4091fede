"""What a researcher sees of her runs after the hub has lost power or all of its disks."""

import concurrent.futures
from decimal import Decimal
from unittest import mock

import pytest

import riverbend
from riverbend.client.asynchronous import AsyncClient
from riverbend.client.result_store import ResultStore
from riverbend.protocol.hub_calls import LOST_KEY_MESSAGE
from riverbend.protocol.owner_calls import GetIntegratedRequest
from tests.cli.test_interrupted_spending import LOGISTIC
from tests.console.studies import (
    approve_study,
    fetch_pages,
    interrupt_fit,
    interrupt_run,
    reboot_hub,
    run_study,
    stop_groups,
    submit_study,
    wait_for_settlement,
)
from tests.deploy.waiting import wait_until
from tests.result_copies import connect_without_copies


@pytest.fixture(scope="module")
def cluster(create_module_cluster):
    return create_module_cluster(keeps_results=True)


@pytest.fixture
def study(cluster):
    return approve_study(cluster, submit_study(cluster))


def list_charges(cluster, study):
    """Return the state and epsilon of each hospital's debits for study."""
    charges = []
    for hospital in cluster.hospitals:
        wait_for_settlement(cluster, hospital)
        with cluster.connect(f"{hospital}-owner-1") as data_owner:
            debits = data_owner.list_debits(f"{hospital}/visits", request_id=study.id)
        charges.append([(debit.state, debit.epsilon) for debit in debits])
    return charges


def describe_result(result):
    return result.state, result.partials, result.rows, result.excluded, result.generation


ONE_CHARGE = [("settled", Decimal("0.1"))]


def test_only_the_submitting_client_resumes_a_run_unasked(cli, cluster, study):
    with cluster.connect("rika") as rika:
        run = interrupt_run(cluster, rika, study)
        command = ("run", "wait", run.id, "--profile", cluster.get_profile_path("rika"))
        assert f"riverbend run resume {run.id}" in cli.read_error(6, *command)
        assert rika.get_run(run.id).state == "interrupted"
        assert list_charges(cluster, study)[-1] == []
        result = rika.wait_for_result(run.id)
        assert (result.state, result.is_resumed) == ("complete", True)
        assert rika.get_request(study.id).run_count == 1
    assert list_charges(cluster, study) == 3 * [ONE_CHARGE]


@pytest.mark.parametrize("is_reused", [False, True])
def test_commands_resume_an_interrupted_run(cli, cluster, study, is_reused):
    with cluster.connect("rika") as rika:
        run = interrupt_run(cluster, rika, study)
        arguments = ("submit", study.id, "--reuse") if is_reused else ("resume", run.id[:12])
        cli.run("run", *arguments, "--profile", cluster.get_profile_path("rika"))
        assert [(item.id, item.state) for item in rika.list_runs(request_id=study.id)] == [
            (run.id, "complete")
        ]
    assert list_charges(cluster, study) == 3 * [ONE_CHARGE]


def test_stored_result_reads_the_same_without_any_node(cluster, study):
    result = run_study(cluster, study)
    assert not result.is_resumed
    with stop_groups(cluster, "hub", *cluster.hospitals), cluster.connect("rika") as rika:
        assert describe_result(rika.wait_for_result(result.run.id)) == describe_result(result)
        assert rika.get_run(result.run.id) == result.run


def test_repeated_key_gives_the_stored_result_to_an_erased_hub(cluster, study):
    with stop_groups(cluster, *cluster.hospitals):
        result = run_study(cluster, study, deadline_seconds=0.2, idempotency_key="only-copy")
        assert result.state == "failed"
        reboot_hub(cluster, is_erased=True)
    with cluster.connect("rika") as rika:
        assert rika.submit_run(study.id, idempotency_key="only-copy").state == "failed"
    with connect_without_copies(cluster) as rika:
        assert describe_result(rika.wait_for_result(result.run.id)) == describe_result(result)
    assert list_charges(cluster, study) == [[], [], []]


def test_damaged_copy_is_replaced_from_the_hub(cluster, study):
    result = run_study(cluster, study)
    for name in (f"{result.run.id}.run", f"{study.id}.request"):
        [path] = cluster.directory.rglob(name)
        content = path.read_bytes()
        path.write_bytes(content[:-1])
        with cluster.connect("rika") as rika:
            assert describe_result(rika.wait_for_result(result.run.id)) == describe_result(result)
        assert path.read_bytes() == content


def test_admission_stays_known_once_the_copy_of_a_result_is_lost(cluster, study):
    run_id = run_study(cluster, study).run.id
    [path] = cluster.directory.rglob(f"{run_id}.run")
    path.write_bytes(b"")
    store = ResultStore(path.parent)
    assert (store.load_record(run_id), store.load_admission(run_id)) == (None, b"")


def test_resume_submits_a_run_again_that_no_hospital_had_seen(cluster, study):
    with cluster.connect("rika") as rika:
        with stop_groups(cluster, *cluster.hospitals):
            run = rika.submit_run(study.id)
            reboot_hub(cluster, is_erased=True)
        with pytest.raises(riverbend.NotFoundError):
            rika.wait_for_result(run.id)
        assert list_charges(cluster, study) == [[], [], []]
        assert rika.wait_for_result(rika.resume_run(run.id).id).state == "complete"
    assert list_charges(cluster, study) == 3 * [ONE_CHARGE]


def test_fit_whose_round_the_hub_has_lost_names_its_fit_id(cluster):
    request = approve_study(cluster, submit_study(cluster, max_rows_per_patient=1, **LOGISTIC))
    with cluster.connect("rika") as rika, concurrent.futures.ThreadPoolExecutor() as pool:
        with stop_groups(cluster, *cluster.hospitals):
            call = pool.submit(rika.fit_model, request.id, deadline_seconds=300, fit_id="a")
            wait_until(lambda: rika.asynchronous._own_run_ids)
            reboot_hub(cluster, is_erased=True)
        with pytest.raises(riverbend.UnavailableError, match=r"has lost the run.*fit_id='a'"):
            call.result()
        assert set(rika.fit_model(request.id, fit_id="a").charges.values()) == {request.epsilon}


def test_fit_whose_lost_round_is_refused_gives_way_to_a_new_one(cluster, monkeypatch):
    request = approve_study(cluster, submit_study(cluster, max_rows_per_patient=1, **LOGISTIC))
    with cluster.connect("rika") as rika:
        interrupt_fit(rika, request, 1, fit_id="a")
        refusal = riverbend.ConflictError(LOST_KEY_MESSAGE)
        with monkeypatch.context() as patch:
            patch.setattr(AsyncClient, "submit_run", mock.AsyncMock(side_effect=refusal))
            with pytest.raises(riverbend.ConflictError, match=r"fit a cannot .* another fit_id"):
                rika.fit_model(request.id)
        rika.fit_model(request.id, fit_id="b")
        assert rika.choose_fit_id(request.id)[1]


def test_author_sends_an_undecided_request_again_to_an_erased_hub(cluster):
    with cluster.connect("rika") as rika, cluster.connect("hospital-01-owner-1") as data_owner:
        request = rika.get_request(submit_study(cluster).id)
        reboot_hub(cluster, is_erased=True)
        cluster.wait_until_ready()
        assert rika.get_request(request.id).state == "pending"
        assert data_owner.get_request(request.id).state == "pending"


def test_lists_name_a_hospital_that_is_absent_since_a_loss(cli, cluster, study):
    run, profile = run_study(cluster, study).run, cluster.get_profile_path("rika")
    warning = "may be incomplete until these hospitals reconnect: hospital-03"
    with stop_groups(cluster, "hospital-03"):
        reboot_hub(cluster, is_erased=True)
        for subject, expected_id in (("request", study.id), ("run", run.id)):
            outcome = cli.run(subject, "list", "--profile", profile, "--format", "csv")
            assert expected_id in outcome.stdout and warning in outcome.stderr
            [page] = fetch_pages(cluster, "rika", [f"{subject}s"])
            assert expected_id in page and warning in page
        with (
            riverbend.connect(profile, timeout_seconds=1) as rika,
            pytest.raises(riverbend.UnavailableError),
        ):
            rika.list_runs()
    assert warning not in cli.run("run", "list", "--profile", profile).stderr


def test_no_run_from_before_an_import_is_reused(cli, cluster, study):
    first = run_study(cluster, study)
    with cluster.connect("rika") as rika, cluster.connect("hospital-02-operator") as operator:
        assert rika.find_earlier_run(study.id).id == first.run.id
        with stop_groups(cluster, "hospital-03"):
            open_run = rika.submit_run(study.id, epsilon="0.05", deadline_seconds=300)
            wait_until(lambda: rika.get_run(open_run.id).list_awaited_owners() == ["hospital-03"])
            assert rika.find_earlier_run(study.id, epsilon="0.05").id == open_run.id
            # Equal rows too are a new publication, or reuse would show that no row has changed.
            manifest_path = next(cluster.directory.glob("data/hospital-02-*/**/manifest.json"))
            operator.publish_dataset("hospital-02/visits", manifest_path.parent.name)
            assert rika.find_earlier_run(study.id, epsilon="0.05") is None
        assert rika.find_earlier_run(study.id) is None
        cli.run("run", "submit", study.id, "--reuse", "--profile", cluster.get_profile_path("rika"))
        assert rika.find_earlier_run(study.id).id != first.run.id


def test_result_larger_than_one_message_is_repeated_and_returned(create_cluster):
    cluster = create_cluster(hospital_count=6, keeps_results=True)
    counts = ", ".join(f"COUNT(*) FILTER (WHERE total_cost > {n}) AS over_{n}" for n in range(10))
    sql = f"SELECT age, systolic_bp, {counts} FROM visits GROUP BY ALL"
    keys = {"age": {"min": 0, "max": 99}, "systolic_bp": {"min": 100, "max": 199}}
    study = approve_study(cluster, submit_study(cluster, sql=sql, keys=keys))
    result = run_study(cluster, study, idempotency_key="large")
    assert sum(len(plaintext) for _, plaintext in result.openings.values()) > 4 * 2**20
    with cluster.connect("rika") as rika:
        assert rika.submit_run(study.id, idempotency_key="large") == result.run
        cluster.stop(*cluster.get_node_names("hospital-06"), force=True)
        reboot_hub(cluster, is_erased=True)
        assert rika.resume_run(result.run.id) == result.run
    with connect_without_copies(cluster) as rika:
        assert rika.wait_for_result(result.run.id).partials == result.partials


def test_commands_start_runs_at_an_erased_hub_while_a_hospital_is_absent(cli, cluster, study):
    submission = ("run", "submit", study.id, "--profile", cluster.get_profile_path("rika"))
    submission += ("--dataset", "hospital-01/visits")
    cli.run(*submission)
    unused_study = approve_study(cluster, submit_study(cluster))
    narrow_study = submit_study(cluster, datasets=cluster.datasets[:2])
    approve_study(cluster, narrow_study, cluster.hospitals[:2])
    run_study(cluster, narrow_study)
    # Until a hospital has fetched the integration, only the hub has hospital-03's approval.
    with cluster.connect("hospital-01-owner-1") as data_owner:
        call = GetIntegratedRequest(unused_study.id)
        wait_until(lambda: data_owner.run_coroutine(data_owner.asynchronous.call_hospital(call)))
    with stop_groups(cluster, "hospital-03"), cluster.connect("admin") as admin:
        reboot_hub(cluster, is_erased=True)
        admin.publish_revocation_list(cluster.directory / "authority" / "revocations.crl")
        wait_until(lambda: len(admin.list_datasets(cluster.datasets[:2])) == 2)
        assert len(admin.list_datasets()) == 2
        request = submit_study(cluster, datasets=cluster.datasets[:2])
        with cluster.connect("hospital-01-owner-1") as data_owner:
            assert request.id in [item.id for item in data_owner.list_inbox()]
        approve_study(cluster, request, cluster.hospitals[:2])
        assert run_study(cluster, request).state == "complete"
        outcome = cli.read_json("run", "submit", narrow_study.id, *submission[3:5])
        assert outcome["state"] == "complete"
        # Until it is removed, it could hold runs of the requests that name it.
        assert "hospital-03" in cli.read_error(7, *submission, "--idempotency-key", "second")
        admin.set_hospital_removed("hospital-03")
        try:
            cli.run(*submission, "--idempotency-key", "second")
            outcome = cli.run("run", "submit", unused_study.id, *submission[3:5])
            assert "hospital-03 (removed)" in outcome.stdout + outcome.stderr
        finally:
            admin.set_hospital_removed("hospital-03", is_removed=False)
    assert list_charges(cluster, study) == [2 * ONE_CHARGE, [], []]
