"""The starter library in the browser: its submission, its review, and a colleague's use."""

import pytest

from tests.console.actions import click_button, click_link
from tests.console.studies import erase_hub, restore_hospital_afterward
from tests.hub.test_catalogs import execute_run, integrate_request

COUNT = "SELECT sum(n) AS patients FROM cells"


# The catalog's 228,096 cells must be noised within the default deadline.
@pytest.mark.timed
def test_the_library_serves_a_colleague(create_cluster, open_console, check_page):
    cluster = create_cluster(hospital_count=1)
    rika, colleague, owner = (
        open_console(cluster.get_profile_path(name))
        for name in ("rika", cluster.researchers[1], "hospital-01-owner-1")
    )
    click_link(rika, "Library")
    click_button(rika, "Submit it for visits")
    check_page(rika, "library-submitted", "You submitted the library")

    owner.reload()
    owner.get_by_label("Select all on this page").check()
    click_button(owner, "Approve selected…")
    texts = ("All researchers:", "Shared:", "Paced:", "cannot recall cells", "Starter library")
    check_page(owner, "library-review", *texts, "200 runs per researcher")
    owner.get_by_label("I accept").check()
    click_button(owner, "Approve selected")
    check_page(owner, "library-approved", "You approved 4 requests")

    click_link(colleague, "Library")
    check_page(colleague, "library-unpublished", "Catalogs that have no published result")
    click_link(colleague, "Patients by condition")
    check_page(colleague, "catalog-unpublished", "Patients by condition")
    click_link(rika, "Patients by condition")
    rika.get_by_label("year").fill("2025")
    click_button(rika, "Start run")
    check_page(rika, "catalog-published", "The catalog is published", "228,096 rows")

    click_link(colleague, "Library")
    check_page(colleague, "library", "0 of 200")
    assert not colleague.get_by_text("no published result").count()
    click_link(colleague, "Patients by condition")
    colleague.get_by_label("SQL").fill(COUNT)
    click_button(colleague, "Query")
    check_page(colleague, "catalog-refusal", "distinct patients across condition")
    colleague.get_by_label("SQL").fill("SELECT count(*) AS n FROM cells WHERE condition = 'E11'")
    click_button(colleague, "Query")
    check_page(colleague, "catalog-cell-count", "1 row")
    assert colleague.locator("tbody td").all_inner_texts() == ["108"]
    colleague.get_by_label("SQL").fill(f"{COUNT}\nWHERE condition = 'E11'")
    colleague.get_by_label("Show each hospital").check()
    click_button(colleague, "Query")
    check_page(colleague, "catalog", "1 row", "95% noise interval", "Nothing was spent")
    with colleague.expect_download() as download:
        click_button(colleague, "Download CSV")
    assert "hospital,patients,patients_low" in download.value.path().read_text()

    click_link(colleague, "Library")
    click_link(colleague, "first record")
    colleague.get_by_label("conditions").fill("E11")
    click_button(colleague, "Start run")
    check_page(colleague, "library-run", "1 of 1 hospital contributed")


def test_a_data_owner_renews_a_catalog_after_a_double_loss(
    create_cluster, open_console, check_page, tmp_path
):
    cluster = create_cluster(hospital_count=1)
    request_id = integrate_request(cluster, catalog=True, max_runs=1)
    execute_run(cluster, request_id)
    with restore_hospital_afterward(cluster, tmp_path):
        with cluster.connect("hospital-01-owner-1") as client:
            client.revoke_request(request_id)
        cluster.stop(*cluster.get_node_names("hospital-01"))
        erase_hub(cluster)
    with cluster.connect("hospital-01-operator") as operator:
        operator.add_data_owner(cluster.directory / "keys/hospital-01-owner-1.pem")
    owner = open_console(cluster.get_profile_path("hospital-01-owner-1"))
    click_link(owner, "Requests")
    click_link(owner, "Visits")
    check_page(owner, "catalog-renewal", "A revocation may have been lost")
    click_button(owner, "Approve")
    with cluster.connect("rika") as rika:
        assert rika.get_request(request_id).decisions["hospital-01/visits"].state == "approved"
