"""`riverbend demo`: one study, from request to answer, on a temporary cluster."""

import importlib.resources
import textwrap
import time

import click

from riverbend.cli.output import print_table, print_text, show_progress
from riverbend.cli.results import print_result, print_table_or_csv
from riverbend.cli.run import wait_for_result
from riverbend.client.library import build_library
from riverbend.client.models import Request
from riverbend.client.synchronous import Client
from riverbend.deploy.local.cluster import LocalCluster, create_temporary_cluster
from riverbend.deploy.provisioning import ClusterSettings, get_data_owner_names
from riverbend.system.errors import ConflictError, RiverbendError
from riverbend.views.formatting import SHORT_ID_LENGTH

_TOTAL_ROWS = 3_000_000
_PARAMETERS = {"pattern": "E11%"}
# The true count, about 38,000, is 6.4 standard deviations of the noise in these 72 cells.
_CATALOG_SQL = "SELECT sum(n) AS patients FROM cells WHERE condition = 'E11' AND age_band >= 30"


@click.command("demo")
def run_demo() -> None:
    """Start 12 hospitals and a hub, play one study, print its answer and stop everything."""
    settings = ClusterSettings(researcher_count=1, total_rows=_TOTAL_ROWS)
    print_text(
        f"1. Starting {settings.hospital_count} hospitals and the hub, each with "
        f"{settings.replica_count} replicas, on {_TOTAL_ROWS:,} synthetic visits."
    )
    with create_temporary_cluster(settings) as cluster:
        with show_progress("Creating keys and configurations") as on_progress:
            cluster.start_cluster(on_progress)
        with cluster.connect("rika") as rika:
            request = _submit_request(rika)
            _approve_request(cluster, request)
            _run_request(rika, request)
            _reuse_result(rika, request)
            catalog_id = _publish_catalog(cluster, rika)
        with cluster.connect(cluster.researchers[1]) as colleague:
            _query_catalog(colleague, catalog_id)
        _show_budgets(cluster)
    print_text(
        "\nEvery process has stopped. To keep a cluster for yourself: riverbend cluster up DIR"
    )


def _submit_request(rika: Client) -> Request:
    resource = importlib.resources.files("riverbend.deploy") / "demo_request.toml"
    with importlib.resources.as_file(resource) as path, show_progress("Submitting the request"):
        request = rika.submit_request(path)
    print_text(f'\n2. Rika submits "{request.title}" as request {request.id[:SHORT_ID_LENGTH]}.\n')
    print_text(textwrap.indent(request.sql, "   "))
    try:
        rika.submit_run(request.id, _PARAMETERS)
    except ConflictError as error:
        print_text(f"   A run before approval is refused: {error}")
    else:
        raise RiverbendError("the hub admitted a run of a pending request")
    return request


def _approve_request(cluster: LocalCluster, request: Request) -> None:
    print_text("\n3. One data owner per hospital approves exactly that code.")
    for hospital in cluster.hospitals:
        name = get_data_owner_names(hospital)[0]
        with cluster.connect(name) as data_owner:
            state = data_owner.approve_request(request.id).state
        print_text(f"   {name} approves; the request is {state}.")


def _run_request(rika: Client, request: Request) -> None:
    print_text(
        "\n4. Rika runs it for type 2 diabetes (E11). Each hospital computes, adds noise, debits\n"
        "   its budget and releases one partial. Her client combines the partials.\n"
    )
    start_time = time.perf_counter()
    result = wait_for_result(rika, rika.submit_run(request.id, _PARAMETERS).id)
    wait_seconds = time.perf_counter() - start_time
    print_result(result, "table")
    print_text(f"She waited {wait_seconds:.2f} s. No patient record left any hospital.")
    if result.state != "complete":
        raise RiverbendError(f"the run is {result.state}")


def _reuse_result(rika: Client, request: Request) -> None:
    result = wait_for_result(rika, rika.submit_run(request.id, _PARAMETERS, reuse=True).id)
    print_text(
        f"\n5. Rika asks again, and allows reuse. {len(result.contributors)} hospitals send the "
        f"values that they released,\n   and charge epsilon {sum(result.charges.values())} in all."
    )


def _publish_catalog(cluster: LocalCluster, rika: Client) -> str:
    print_text("\n6. The hospitals approve the starter catalog of conditions. Rika runs it once.")
    with show_progress("Approving the catalog"):
        request = rika.submit_request(build_library("visits", rika.list_datasets())[0])
        for hospital in cluster.hospitals:
            with cluster.connect(get_data_owner_names(hospital)[0]) as data_owner:
                data_owner.approve_request(request.id)
    run = rika.submit_run(request.id, {"year": 2025}, deadline_seconds=600)
    print_text(f"   Her client publishes {len(wait_for_result(rika, run.id).rows):,} noised cells.")
    return request.id


def _query_catalog(colleague: Client, catalog_id: str) -> None:
    print_text(
        f"\n7. {colleague.name} counts diabetes patients from age 30, without an approval.\n"
    )
    print_text(f"   {_CATALOG_SQL}\n")
    with show_progress("Loading the cells"):
        result = colleague.query_catalog(catalog_id, _CATALOG_SQL)
    print_table_or_csv(result, "table")


def _show_budgets(cluster: LocalCluster) -> None:
    print_text("\n8. Each hospital's own ledger shows this year's privacy budget.\n")
    rows = []
    for hospital, dataset in zip(cluster.hospitals, cluster.datasets, strict=True):
        with cluster.connect(get_data_owner_names(hospital)[0]) as data_owner:
            budget = data_owner.get_budget(dataset)
        rows.append({"dataset": dataset, "spent": budget.spent, "remaining": budget.remaining})
    print_table(rows, ["dataset", "spent", "remaining"])


command = run_demo
