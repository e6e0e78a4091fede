"""The starter library, from its submission to a new researcher's first counts."""

import csv
import datetime

import duckdb
import pyarrow
import pytest
import tomli_w

from riverbend.engine.synthetic import create_synthetic_snapshot, generate_batches
from riverbend.model.schema import load_schema

# A table, a condition, and the exact count of the patients who have that condition.
CASES = {
    "visits": (
        None,
        "E11",
        "SELECT count(DISTINCT patient_id) FROM t WHERE diagnosis_code::TEXT LIKE 'E11%'"
        " AND year(admit_date) <= 2019",
    ),
    "omop": (
        "condition_occurrence",
        201826,
        "SELECT count(DISTINCT person_id) FROM t WHERE condition_concept_id = 201826"
        " AND year(condition_start_date) <= 2019",
    ),
}


def get_options(cluster):
    names = ("rika", cluster.researchers[1], "hospital-01-owner-1")
    return [("--profile", cluster.get_profile_path(name)) for name in names]


# The starter catalog's cells must be noised within the default deadline.
@pytest.mark.timed
@pytest.mark.parametrize(("name", "accountant"), [("visits", "basic"), ("omop", "zcdp")])
def test_a_new_researcher_counts_without_an_approval(
    create_cluster, cli, tmp_path, name, accountant
):
    schema, (table, condition, exact_sql) = load_schema(name), CASES[name]
    paths = [
        tmp_path / create_synthetic_snapshot(schema, 20_000, seed, tmp_path) for seed in (1, 2)
    ]
    rows = pyarrow.Table.from_batches(generate_batches(schema, 20_000, 1, table=table))
    ((expected,),) = duckdb.connect().register("t", rows).sql(exact_sql).fetchall()
    cluster = create_cluster(
        hospital_count=1, schema=schema, snapshot_paths=[str(paths[0])], budget=10**6
    )
    rika, reader, owner = get_options(cluster)
    cli.run("dataset", "policy", "--accountant", accountant, *owner)
    ids = [row["id"] for row in cli.read_json("library", "submit", "--schema", name, *rika)]
    assert cli.read_json("request", "list", *reader) == []
    assert "cannot recall cells" in cli.run("request", "show", ids[0], *owner).stdout
    review = cli.run("request", "show", ids[1], *owner).stdout
    assert all(text in review for text in ("All researchers:", "Shared:", "Paced:"))
    cli.run("request", "approve", "--all", "--yes", *owner)
    assert (
        "is published"
        in cli.run("catalog", "refresh", ids[0], "--param", "year=2019", *rika).stdout
    )

    assert {row["id"] for row in cli.read_json("library", "list", *reader)} == set(ids[1:])
    dates = {"since": "2015-01-01", "before": "2030-01-01"}
    questions = [
        dates | {"other_conditions": [condition]},
        {},
        dates | {"min_age": 0, "max_age": 99},
    ]
    with cluster.connect("rika") as first, cluster.connect(cluster.researchers[1]) as second:
        for request_id, question in zip(ids[1:], questions, strict=True):
            parameters = question | {"conditions": [condition]}
            paid, reused = (
                client.wait_for_result(client.submit_run(request_id, parameters).id)
                for client in (first, second)
            )
            assert (reused.rows, reused.charges) == (paid.rows, {"hospital-01": 0})

    with cluster.connect("hospital-01-operator") as operator:
        operator.publish_dataset(
            cluster.datasets[0], operator.upload_snapshot(paths[1]), allow_shrink=True
        )
    (catalog,) = cli.read_json("catalog", "list", *reader)
    assert catalog["columns"] == ["condition", "age_band", "sex", "years_ago", "n"]
    query = ("catalog", "query", catalog["id"][:12])
    sql = f"SELECT sum(n) AS n FROM cells WHERE condition = {condition!r}"
    assert cli.read_json(*query, sql, *reader)["rows"] == [{"n": expected}]
    sql = "SELECT condition, sum(n) AS n FROM cells GROUP BY 1 ORDER BY n DESC LIMIT 20"
    output = cli.run(*query, sql, "--by-hospital", "--format", "csv", *reader).stdout
    lines = [line[:3] for line in csv.reader(output.splitlines())]
    assert ["hospital-01", str(condition), str(expected)] in lines
    assert "across condition" in cli.read_error(3, *query, "SELECT sum(n) FROM cells", *reader)

    for options in (owner, ("--run", catalog["run_id"], *rika)):
        cli.run("audit", "export", "--output", tmp_path / f"{len(options)}.jsonl", *options)
        cli.run("audit", "verify", tmp_path / f"{len(options)}.jsonl", *owner)


def test_an_expired_request_is_declined_uncharged(create_cluster, cli, tmp_path):
    cluster = create_cluster(hospital_count=1)
    rika, _, owner = get_options(cluster)
    day = datetime.date.today() - datetime.timedelta(2)
    source = {"title": "t", "purpose": "p", "datasets": cluster.datasets, "epsilon": 1}
    source |= {"max_runs": 1, "max_rows_per_patient": 1, "sql": "SELECT count(*) FROM visits"}
    source |= {"expires_on": day, "ethics_reference": "IRB 14"}
    (tmp_path / "request.toml").write_text(tomli_w.dumps(source))
    request_id = cli.read_json("request", "submit", tmp_path / "request.toml", *rika)["id"]
    review = cli.run("request", "show", request_id, *owner).stdout
    assert f"Expiry: after {day}" in review and "IRB 14" in review
    cli.run("request", "approve", request_id, *owner)
    with cluster.connect("rika") as client:
        result = client.wait_for_result(client.submit_run(request_id).id)
    assert result.excluded == {"hospital-01": "expired"}
    assert cli.read_json("dataset", "budget", *owner)["spent"] == "0"
    cli.run("audit", "export", "--output", tmp_path / "ledger.jsonl", *owner)
    cli.run("audit", "verify", tmp_path / "ledger.jsonl", *owner)
