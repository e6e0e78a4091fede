"""Outages and restores of run groups, with their known issues."""

import pytest
from cryptography.hazmat.primitives.asymmetric.x25519 import X25519PrivateKey
from msgspec.structs import replace

from riverbend.protocol import catalogs, hub_calls
from riverbend.protocol.closures import decode_closure
from riverbend.protocol.encoding import decode, encode
from riverbend.protocol.routing import compute_slot
from riverbend.system.configuration import HUB_GROUP
from riverbend.system.errors import RiverbendError, UnavailableError
from riverbend.transport.group import GroupClient
from tests.simulation.network_scenario import mark_known_issue, require_outcome
from tests.simulation.reuse_campaign import compile_code
from tests.simulation.run_group_scenarios import FIRST, OWNERS, SECOND, run_scenario

_DATASETS = tuple(f"{owner}/visits" for owner in OWNERS)
_DEADLINE_SECONDS = 60


def _integrate_shared_request(scenario):
    workload, fields = scenario.workload, compile_code("laplace") | {"shared": True}
    request_id = scenario.run_task(workload.submit_request(_DATASETS, 1000, **fields))
    for dataset in _DATASETS:
        scenario.run_task(workload.decide_request(request_id, dataset, "approve"))
    return request_id


def _create_reusable_run(scenario, request_id, group, minimum_age):
    workload = scenario.workload
    routing = scenario.deployment.get_leader_state(HUB_GROUP).groups.slots.routing
    while True:
        fields = (request_id, _DATASETS, workload.epsilon // 10, _DEADLINE_SECONDS * 1000)
        researcher, run = workload.create_run(*fields)
        run = replace(run, parameters={"minimum_age": minimum_age}, reuse="allowed")
        if compute_slot(run.compute_id()) in routing.list_slots(group):
            return researcher, run


@pytest.mark.parametrize(
    "minimum_age",
    ["2", pytest.param("1", marks=mark_known_issue("reuse waits for the open run's verdict"))],
)
def test_an_open_run_of_a_failed_group_delays_no_other_run(minimum_age):
    def play_history(scenario):
        scenario.spread_slots()
        request_id = _integrate_shared_request(scenario)
        researcher, run = _create_reusable_run(scenario, request_id, FIRST, "1")
        scenario.workload.start_operation(researcher.submit_run(run))
        sent_entries = scenario.deployment.checker.envelopes.sent_entries[OWNERS[0]]
        assert scenario.simulation.run_until(lambda: sent_entries, 10)
        for replica in scenario.list_replicas(FIRST):
            replica.crash()
        started_at = scenario.simulation.now
        other_run = _create_reusable_run(scenario, request_id, SECOND, minimum_age)
        assert scenario.execute_run(*other_run).state == "complete"
        require_outcome(scenario.simulation.now - started_at < _DEADLINE_SECONDS / 4, True)

    run_scenario(play_history, seed=0)


@mark_known_issue("a list needs every group that has runs of the request")
def test_runs_are_listed_while_one_of_their_groups_is_down():
    def play_history(scenario):
        scenario.spread_slots()
        researcher, run = scenario.create_run(FIRST)
        scenario.execute_run(researcher, run)
        call = hub_calls.ListRuns(run.request_id, None, None, 10)
        arguments = (researcher.credentials, [HUB_GROUP], call)
        assert scenario.run_task(scenario.workload.call_machines(*arguments))
        for replica in scenario.list_replicas(FIRST):
            replica.crash()
        page = scenario.run_task(scenario.workload.call_machines(*arguments))
        require_outcome(page is not None, True)

    run_scenario(play_history, seed=0)


@pytest.mark.parametrize("is_erased_after_removal", [False, True])
def test_a_restored_group_reacquires_its_slots_without_a_removed_hospital(is_erased_after_removal):
    def play_history(scenario):
        deployment, admin = scenario.deployment, scenario.workload.admin
        earlier_run = scenario.create_run(FIRST, owners=OWNERS[1:])
        closure = scenario.execute_run(*earlier_run).closure
        scenario.spread_slots()
        scenario.execute_run(*scenario.create_run(FIRST))
        scenario.simulation.run_for(2)
        with scenario.pause_group(OWNERS[1]):
            for group in (HUB_GROUP, FIRST):
                deployment.erase_group(group)
            scenario.simulation.run_for(20)
            scenario.run_task(admin.set_membership(OWNERS[1], True))
            if is_erased_after_removal:
                deployment.erase_group(FIRST)
            scenario.simulation.run_for(20)
            assert not scenario.execute_run(*earlier_run)
            status = scenario.execute_run(*scenario.create_run(FIRST, owners=OWNERS[:1]))
        scenario.run_task(admin.set_membership(OWNERS[1], False))
        scenario.simulation.run_for(20)
        assert scenario.execute_run(*scenario.create_run(FIRST, owners=OWNERS[:1]))
        assert scenario.execute_run(*earlier_run).closure == closure
        assert status.state == "complete"

    run_scenario(play_history, seed=0)


@pytest.mark.parametrize(("paused_group", "run_group"), [(HUB_GROUP, FIRST), (FIRST, HUB_GROUP)])
def test_a_copy_that_outlasts_a_restore_admits_no_refused_run(paused_group, run_group):
    def play_history(scenario):
        workload, deployment = scenario.workload, scenario.deployment
        scenario.spread_slots()
        request_id = scenario.run_task(workload.submit_request(_DATASETS, 5))
        backup = deployment.create_backup(run_group)
        researcher, run = scenario.create_run(run_group, request_id)
        replicas = deployment.groups[paused_group].replicas

        async def submit_with_paused_replica():
            client = GroupClient(list(replicas), researcher.credentials, HUB_GROUP)
            await client.call(hub_calls.GetRequestDocument(request_id), 30)
            replica = replicas[client.get_current_address()]
            replica.pause()
            signed = researcher.credentials.sign("run", encode(run))
            with pytest.raises(RiverbendError, match="the request is pending") as raised:
                await client.call(hub_calls.SubmitRun(signed, attempt_id=b"a"), 30)
            return replica, raised.value

        paused_replica, error = scenario.run_task(submit_with_paused_replica())
        for dataset in _DATASETS:
            scenario.run_task(workload.decide_request(request_id, dataset, "approve"))
        scenario.roll_back(run_group, backup)
        scenario.simulation.run_for(10)
        paused_replica.resume()
        scenario.simulation.run_for(10)
        # The hospitals' receipts reveal only the governance group's rollback.
        is_loss_known = deployment.get_leader_state(run_group).generations.may_lack_refusals
        is_admitted = run.compute_id() in deployment.checker.run_groups.admissions
        assert (is_loss_known, is_admitted) == (run_group == HUB_GROUP, run_group != HUB_GROUP)
        assert isinstance(error, UnavailableError)

    run_scenario(play_history, seed=0)


@pytest.mark.parametrize(
    ("run_group", "erased_groups"),
    [(HUB_GROUP, [HUB_GROUP]), (FIRST, [FIRST]), (FIRST, [HUB_GROUP, FIRST])],
)
def test_a_run_count_is_a_lower_bound_until_the_hospitals_have_synced(run_group, erased_groups):
    def play_history(scenario):
        scenario.spread_slots()
        workload = scenario.workload
        request_id = scenario.run_task(workload.integrate_request(5))
        researcher, run = scenario.create_run(run_group, request_id, OWNERS[:1])

        def read_run_counts():
            status = scenario.run_task(researcher.call_hub(hub_calls.GetRequestStatus(request_id)))
            call = hub_calls.ListRequests(None, None, None, None, 100, allows_omissions=True)
            rows = scenario.run_task(researcher.call_hub(call))
            (row,) = (item for item in rows if item.id == request_id)
            return [(item.run_count, item.is_run_count_exact) for item in (status, row)]

        assert scenario.execute_run(researcher, run).state == "complete"
        assert read_run_counts() == [(1, True)] * 2
        scenario.simulation.run_for(2)
        with scenario.pause_group(OWNERS[0]):
            for group in erased_groups:
                scenario.deployment.erase_group(group)
            scenario.simulation.run_for(20)
            assert read_run_counts() == [(int(HUB_GROUP not in erased_groups), False)] * 2
        scenario.simulation.run_for(20)
        assert read_run_counts() == [(1, True)] * 2

    run_scenario(play_history, seed=0)


@pytest.mark.xfail(
    strict=True,
    raises=pytest.RaisesExc(AssertionError, match="two groups admitted one run"),
    reason="a group that does not detect its rollback awaits no removed hospital",
)
def test_a_removed_holders_key_is_refused_after_a_rollback_and_a_move():
    def play_history(scenario):
        run = scenario.create_run(owners=OWNERS[:1])
        scenario.move_all_slots(FIRST)
        backup = scenario.deployment.create_backup(FIRST)
        assert scenario.execute_run(*run).state == "complete"
        with scenario.pause_group(OWNERS[0]):
            scenario.run_task(scenario.workload.admin.set_membership(OWNERS[0], True))
            scenario.roll_back(FIRST, backup)
            scenario.simulation.run_for(10)
            scenario.move_all_slots(SECOND)
            assert not scenario.execute_run(*run)

    run_scenario(play_history, seed=0)


@pytest.mark.parametrize("is_removed_before_loss", [False, True])
def test_a_removed_holders_result_is_read_after_moves_and_erasures(is_removed_before_loss):
    def play_history(scenario):
        admin, run = scenario.workload.admin, scenario.create_run(owners=OWNERS[:1])
        scenario.move_all_slots(FIRST)
        closure = scenario.execute_run(*run).closure
        scenario.simulation.run_for(2)
        with scenario.pause_group(OWNERS[0]):
            if is_removed_before_loss:
                scenario.run_task(admin.set_membership(OWNERS[0], True))
            for next_group in (SECOND, HUB_GROUP):
                scenario.deployment.erase_group(FIRST)
                scenario.simulation.run_for(10)
                scenario.run_task(admin.set_membership(OWNERS[0], True))
                # The second iteration submits first to the group that has survived the erasure.
                assert next_group == SECOND or not scenario.execute_run(*run)
                scenario.move_all_slots(next_group)
            assert not scenario.execute_run(*run)
        scenario.run_task(admin.set_membership(OWNERS[0], False))
        scenario.simulation.run_for(10)
        assert scenario.execute_run(*run).closure == closure

    run_scenario(play_history, seed=0)


@pytest.mark.parametrize(
    ("move_groups", "erased_groups"),
    [([], [FIRST]), ([SECOND], [FIRST]), ([HUB_GROUP, SECOND], [FIRST, SECOND])],
)
def test_a_key_stays_refused_until_its_readmitted_holder_has_synced(move_groups, erased_groups):
    def play_history(scenario):
        admin, run = scenario.workload.admin, scenario.create_run(owners=OWNERS[:1])
        scenario.move_all_slots(FIRST)
        closure = scenario.execute_run(*run).closure
        scenario.simulation.run_for(2)
        with scenario.pause_group(OWNERS[0]):
            scenario.deployment.erase_group(FIRST)
            scenario.simulation.run_for(10)
            scenario.run_task(admin.set_membership(OWNERS[0], True))
            for group in move_groups:
                scenario.move_all_slots(group)
            for group in erased_groups:
                scenario.deployment.erase_group(group)
                scenario.simulation.run_for(10)
            scenario.run_task(admin.set_membership(OWNERS[0], False))
            scenario.simulation.run_for(5)
            assert not scenario.execute_run(*run)
        scenario.simulation.run_for(10)
        assert scenario.execute_run(*run).closure == closure
        assert scenario.execute_run(*scenario.create_run()).state == "complete"

    run_scenario(play_history, seed=0)


@mark_known_issue("a rollback to machine images deletes a run group's refusals without a trace")
def test_an_earlier_call_stays_refused_after_a_rollback_of_its_group():
    """The first call has no reply, its repetition is refused, and then the first one arrives."""

    def play_history(scenario):
        workload = scenario.workload
        scenario.spread_slots()
        backup = scenario.deployment.create_backup(FIRST)
        request_id = scenario.run_task(workload.submit_request(_DATASETS, 5))
        researcher, run = scenario.create_run(FIRST, request_id)
        signed = researcher.credentials.sign("run", encode(run))
        first_call, repetition = (
            hub_calls.SubmitRun(signed, attempt_id=key) for key in (b"a", b"b")
        )
        assert not scenario.run_task(researcher.call_hub(repetition))
        for dataset in _DATASETS:
            scenario.run_task(workload.decide_request(request_id, dataset, "approve"))
        scenario.roll_back(FIRST, backup)
        scenario.simulation.run_for(10)
        require_outcome(scenario.run_task(researcher.call_hub(first_call)), None)

    run_scenario(play_history, seed=0)


def _execute_run_and_restore(scenario, researcher, run, on_completion=lambda status: None):
    """Restore FIRST and the first hospital together to before a complete run."""
    deployment = scenario.deployment
    backups = {group: deployment.create_backup(group) for group in (FIRST, OWNERS[0])}
    status = scenario.execute_run(researcher, run)
    assert status.state == "complete"
    on_completion(status)
    for group, backup in backups.items():
        deployment.restore_backup(group, backup)
    scenario.simulation.run_for(30)


@mark_known_issue("the run was not yet reported, and its restored hospital cannot return it")
def test_a_run_count_is_not_too_low_and_exact_after_a_double_restore():
    def play_history(scenario):
        scenario.spread_slots()
        request_id = scenario.run_task(scenario.workload.integrate_request(5))
        researcher, run = scenario.create_run(FIRST, request_id, OWNERS[:1])
        _execute_run_and_restore(scenario, researcher, run)
        status = scenario.run_task(researcher.call_hub(hub_calls.GetRequestStatus(request_id)))
        require_outcome(status.run_count == 1 or not status.is_run_count_exact, True)

    run_scenario(play_history, seed=0)


@mark_known_issue("the governance group keeps each group's greatest reported count")
def test_a_lost_run_that_another_group_admits_counts_once():
    def play_history(scenario):
        scenario.move_all_slots(FIRST)
        request_id = scenario.run_task(scenario.workload.integrate_request(5))
        backup = scenario.deployment.create_backup(FIRST)
        researcher, run = scenario.create_run(FIRST, request_id, OWNERS[:1])

        def get_run_count():
            call = hub_calls.GetRequestStatus(request_id)
            return scenario.run_task(researcher.call_hub(call)).run_count

        with scenario.pause_group(OWNERS[0]):
            scenario.workload.start_operation(researcher.submit_run(run))
            scenario.simulation.run_for(2)
            assert get_run_count() == 1
            scenario.deployment.restore_backup(FIRST, backup)
            scenario.simulation.run_for(10)
        scenario.simulation.run_for(10)
        scenario.move_all_slots(SECOND)
        assert scenario.execute_run(researcher, run).state == "complete"
        require_outcome(get_run_count(), 1)

    run_scenario(play_history, seed=0)


@mark_known_issue("a catalog's query needs the partial of every approving contributor")
def test_a_catalog_excludes_a_hospital_whose_cells_are_lost():
    def play_history(scenario):
        workload, private_key = scenario.workload, X25519PrivateKey.from_private_bytes(bytes(32))
        scenario.move_all_slots(FIRST)
        fields = {"catalog": True, "collaborators": ()}
        request_id = scenario.run_task(workload.submit_request(_DATASETS, 5, **fields))
        for dataset in _DATASETS:
            scenario.run_task(workload.decide_request(request_id, dataset, "approve"))
        author, (_, run) = workload.researchers[0], scenario.create_run(FIRST, request_id)
        public_key = private_key.public_key().public_bytes_raw()
        name = author.credentials.identity.name
        run = replace(run, researcher=name, partial_key=public_key, has_own_key=True)
        results = scenario.deployment.checker.results
        results.submission_times[run.compute_id()] = scenario.simulation.now

        def publish_catalog(status):
            closure = decode_closure(status.closure, status.run)
            document = catalogs.CatalogDocument(
                request_id=request_id,
                run_id=run.compute_id(),
                generation=closure.generation,
                admitted_at=closure.admitted_at,
                private_key=private_key.private_bytes_raw(),
            )
            call = catalogs.PublishCatalog(author.credentials.sign("catalog", encode(document)))
            scenario.run_task(author.call_hub(call))
            assert query_catalog()
            scenario.simulation.run_for(2)

        def query_catalog():
            (row,) = scenario.run_task(author.call_hub(catalogs.ListCatalogs(request_id)))
            document = decode(row.catalog.payload, catalogs.CatalogDocument)
            datasets = [name for name, consent in row.consents.items() if consent == "approved"]
            assert _DATASETS[1] in datasets
            call = catalogs.GetCatalogRun(
                request_id, document.run_id, document.generation, datasets
            )
            return scenario.run_task(author.call_hub(call))

        _execute_run_and_restore(scenario, author, run, publish_catalog)
        require_outcome(query_catalog() is not None, True)

    run_scenario(play_history, seed=0)
