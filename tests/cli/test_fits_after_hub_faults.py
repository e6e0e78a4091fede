"""A hospital that is absent since a fault of the hub stops no fit or margin of the others."""

from tests.cli.test_interrupted_spending import LOGISTIC
from tests.console.studies import approve_study, reboot_hub, submit_study
from tests.deploy.waiting import wait_until


def test_fit_does_not_wait_for_an_unrelated_or_removed_hospital(create_cluster):
    cluster = create_cluster(hospital_count=3, keeps_results=True)
    fields = {"max_rows_per_patient": 1, **LOGISTIC}
    request = approve_study(cluster, submit_study(cluster, **fields))
    narrow_request = submit_study(cluster, datasets=cluster.datasets[:2], **fields)
    approve_study(cluster, narrow_request, cluster.hospitals[:2])
    count_request = submit_study(cluster, datasets=cluster.datasets[:2], epsilon=8, max_runs=50)
    approve_study(cluster, count_request, cluster.hospitals[:2])
    with cluster.connect("rika") as rika, cluster.connect("admin") as admin:

        def execute_margin(key):
            return rika.execute_run(count_request.id, relative_margin=0.5, idempotency_key=key)

        earlier_run_id = execute_margin("earlier").run.id
        for item in (request, narrow_request):
            rika.fit_model(item.id)
        cluster.stop(*cluster.get_node_names("hospital-03"), force=True)
        reboot_hub(cluster, is_erased=True)
        wait_until(lambda: len(admin.list_datasets(cluster.datasets[:2])) == 2)
        assert list(rika.fit_model(narrow_request.id).contributors) == cluster.hospitals[:2]
        assert execute_margin("earlier").run.id == earlier_run_id
        assert list(execute_margin("later").contributors) == cluster.hospitals[:2]
        admin.set_hospital_removed("hospital-03")
        assert list(rika.fit_model(request.id).contributors) == cluster.hospitals[:2]
