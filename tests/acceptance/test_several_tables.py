"""The OMOP examples, from their check to the audit of their results, on a cluster."""

import tomllib

import pytest

from riverbend.audit.export import export_ledger, export_result
from riverbend.audit.verify import verify_export
from riverbend.engine.synthetic import create_synthetic_snapshot
from riverbend.model.request_file import load_request_draft
from riverbend.model.schema import load_schema
from riverbend.query.compiler import compile_statistic
from riverbend.storage.snapshot import open_snapshot
from tests.acceptance.test_independent_statistics import (
    choose_parameters,
    choose_values,
    combine_without_noise,
    compute_partials,
)
from tests.deploy.waiting import wait_until
from tests.examples import OMOP_EXAMPLE_PATHS

# Large enough that a count has no noise, except with negligible probability.
EPSILON = 10_000


def test_the_omop_examples_run_under_one_budget(create_cluster, tmp_path):
    schema = load_schema("omop")
    paths = [tmp_path / create_synthetic_snapshot(schema, 50_000, i, tmp_path) for i in (1, 2)]
    cluster = create_cluster(
        hospital_count=2, schema=schema, budget=10 * EPSILON, snapshot_paths=list(map(str, paths))
    )
    ca_path = cluster.directory / "authority" / "ca.pem"
    with cluster.connect("rika") as rika:
        for path in OMOP_EXAMPLE_PATHS:
            source = tomllib.loads(path.read_text())
            source |= {"datasets": cluster.datasets, "epsilon": EPSILON}
            draft = load_request_draft(source)
            table_names = {name.split(".")[0] for name in rika.check_request(source).columns_read}
            assert len(table_names) > 1
            assert rika.dry_run(source, row_count=20_000).rows
            request = rika.submit_request(source)
            for hospital in cluster.hospitals:
                with cluster.connect(f"{hospital}-owner-1") as data_owner:
                    data_owner.approve_request(request.id)
            run = rika.submit_run(request.id, choose_values(draft.statistic.parameters))
            result = rika.wait_for_result(run.id)

            plan, parameters = compile_statistic(draft.statistic, schema), choose_parameters(draft)
            partials = compute_partials(plan, map(open_snapshot, paths), parameters)
            expected_rows = combine_without_noise(plan, partials, parameters).rows
            assert result.state == "complete" and partials.any()
            assert result.rows == [pytest.approx(row, abs=0.01) for row in expected_rows]
            export_result(result, tmp_path / f"{path.stem}.jsonl")
            assert verify_export(tmp_path / f"{path.stem}.jsonl", ca_path).rows == result.rows
    with cluster.connect("hospital-01-owner-1") as data_owner:
        wait_until(lambda: not data_owner.get_budget("hospital-01/omop").held)
        assert data_owner.get_budget("hospital-01/omop").spent == len(OMOP_EXAMPLE_PATHS) * EPSILON
        export_ledger(data_owner, tmp_path / "ledger.jsonl")
    report = verify_export(tmp_path / "ledger.jsonl", ca_path)
    assert report.release_count == len(OMOP_EXAMPLE_PATHS)
