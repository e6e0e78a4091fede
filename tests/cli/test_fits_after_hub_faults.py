"""A hospital that is absent since a reboot or a loss of the hub stops no fit of the others."""

from tests.cli.test_interrupted_spending import LOGISTIC
from tests.console.studies import approve_study, reboot_hub, submit_study
from tests.deploy.waiting import wait_until


def test_fit_does_not_wait_for_an_unrelated_or_removed_hospital(create_cluster):
    cluster = create_cluster(hospital_count=3, keeps_results=True)
    fields = {"max_rows_per_patient": 1, **LOGISTIC}
    request = approve_study(cluster, submit_study(cluster, **fields))
    narrow_request = submit_study(cluster, datasets=cluster.datasets[:2], **fields)
    approve_study(cluster, narrow_request, cluster.hospitals[:2])
    with cluster.connect("rika") as rika, cluster.connect("admin") as admin:
        for item in (request, narrow_request):
            rika.fit_model(item.id)
        cluster.stop(*cluster.get_node_names("hospital-03"), force=True)
        reboot_hub(cluster, is_erased=True)
        wait_until(lambda: len(admin.list_datasets(cluster.datasets[:2])) == 2)
        assert list(rika.fit_model(narrow_request.id).contributors) == cluster.hospitals[:2]
        admin.set_hospital_removed("hospital-03")
        assert list(rika.fit_model(request.id).contributors) == cluster.hospitals[:2]
