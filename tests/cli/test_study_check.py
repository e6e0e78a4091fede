"""`study check` prices a directory of requests as the hospitals then charge them."""

from decimal import Decimal

import pytest
import tomli_w

from riverbend import ConflictError
from riverbend.client.studies import MAX_REQUEST_COUNT
from tests.console.studies import approve_study

DATASETS = ["hospital-01/visits", "hospital-02/visits"]
COUNT = {"sql": "SELECT count(DISTINCT patient_id) AS patients FROM visits"}
MODEL = {
    "sql": "SELECT bool_or(sex = 'F') AS female, min(age) AS age FROM visits GROUP BY patient_id",
    "model": {"family": "logistic", "formula": "female ~ age", "stop_early": False},
}


@pytest.fixture(scope="module")
def cluster(create_module_cluster):
    cluster = create_module_cluster(hospital_count=2, budget=10)
    with cluster.connect("hospital-02-owner-1") as data_owner:
        data_owner.set_policy(DATASETS[1], preset="consortium")
    return cluster


@pytest.fixture
def profile(cluster):
    return "--profile", cluster.get_profile_path("rika")


def write_request(path, fields, epsilon, datasets=DATASETS):
    defaults = {"title": path.stem, "purpose": "A test", "max_runs": 3, "max_rows_per_patient": 1}
    path.write_text(tomli_w.dumps(defaults | {"datasets": datasets, "epsilon": epsilon} | fields))
    return path


def submit_approved(cluster, rika, path):
    request = rika.submit_request(path)
    return approve_study(cluster, request, [name.split("/")[0] for name in request.datasets]).id


def test_the_total_is_what_the_runs_are_charged(cli, cluster, profile, tmp_path):
    count_path = write_request(tmp_path / "count.TOML", COUNT, 0.3, DATASETS[1:])
    model_path = write_request(tmp_path / "model.toml", MODEL, 0.5)
    # macOS writes such a file beside each one on a foreign disk.
    (tmp_path / "._model.toml").write_bytes(b"\0\5\26\7")
    study = cli.read_json("study", "check", tmp_path, *profile)
    text = cli.run("study", "check", tmp_path, *profile).stdout
    with cluster.connect("rika") as rika:
        assert not rika.list_requests()
        count = rika.execute_run(submit_approved(cluster, rika, count_path))
        fit = rika.fit_model(submit_approved(cluster, rika, model_path))
    charges = [
        fit.charges["hospital-01"],
        fit.charges["hospital-02"] + count.charges["hospital-02"],
    ]
    assert charges[0] == Decimal("0.5") != charges[1] - Decimal("0.3")
    for cost, charge in zip(study["costs"], map(float, charges), strict=True):
        amounts = float(cost["charge"]), cost["budget_share"], float(cost["max_charge"])
        assert amounts == pytest.approx((charge, charge / 10, 3 * charge), rel=1e-6)
    assert study["is_affordable"] and list(study["requests"]) == ["count.TOML", "model.toml"]
    low, high = count.noise_intervals[0]["patients"]
    assert f"patients: ±{(high - low) / 2:.3g}" in text
    assert "5.00%" in text and "A fit needs about" in text


def test_requests_that_fit_only_alone_are_not_affordable(cluster, tmp_path):
    # The preset leaves 3 of the budget to requests that are not paced.
    paths = [write_request(tmp_path / f"{name}.toml", COUNT, 0.7) for name in "ab"]
    with cluster.connect("rika") as rika:
        study = rika.check_study(tmp_path)
        assert not any(cost.reason for check in study.requests.values() for cost in check.costs)
        first_id, second_id = (submit_approved(cluster, rika, path) for path in paths)
        rika.execute_run(first_id)
        with pytest.raises(ConflictError, match=r"hospital-02.*budget_exhausted"):
            rika.execute_run(second_id)
    declines = [(cost.declined_file, cost.reason) for cost in study.costs]
    assert declines == [("", ""), ("b.toml", "budget_exhausted")] and not study.is_affordable
    assert "hospital-02/visits would decline b.toml" in study._repr_html_()


def test_every_invalid_file_is_named(cli, profile, tmp_path):
    write_request(tmp_path / "a.toml", {"sql": "SELECT sum(height) FROM visits"}, 0.1)
    write_request(tmp_path / "b.toml", COUNT, 0.1)
    (tmp_path / "c.toml").write_text("title = ")
    error = cli.run("study", "check", tmp_path, *profile, expected_exit_code=3).stderr
    first, second = error[error.index("error: ") :].splitlines()
    assert "a.toml" in first and "height" in first and second.count("c.toml") == 1


@pytest.mark.parametrize("file_count", [0, MAX_REQUEST_COUNT + 1])
def test_a_directory_without_a_study_is_refused(cli, profile, tmp_path, file_count):
    for index in range(file_count):
        (tmp_path / f"{index}.toml").touch()
    assert f"has {file_count} request files" in cli.read_error(
        3, "study", "check", tmp_path, *profile
    )
    assert "cannot list" in cli.read_error(3, "study", "check", tmp_path / "missing", *profile)
