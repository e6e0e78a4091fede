"""A typical mistake gets a message that names it, and never a report of success."""

import pyarrow
import pyarrow.csv
import pytest
import tomli_w

import riverbend
from riverbend.client.base import BaseClient
from riverbend.engine.synthetic import generate_batches
from riverbend.model.request_file import load_request_draft
from riverbend.protocol.hub_calls import SubmitRun
from riverbend.protocol.schema import load_default_schema
from riverbend.system.configuration import Profile, load_config
from tests.deploy.waiting import wait_until

REQUEST = {
    "title": "Visits",
    "purpose": "A test of mistakes",
    "datasets": ["hospital-01/visits"],
    "epsilon": 1,
    "max_runs": 10,
    "max_rows_per_patient": 1,
    "sql": "SELECT COUNT(*) AS n FROM visits",
}


@pytest.fixture
def get_profile(cluster):
    return lambda name: f"--profile={cluster.get_profile_path(name)}"


@pytest.fixture(scope="module")
def request_id(cluster):
    with cluster.connect("rika") as rika, cluster.connect("hospital-01-owner-1") as owner:
        return owner.approve_request(rika.submit_request(REQUEST).id).id


@pytest.mark.parametrize(
    ("user", "command"),
    [
        ("hospital-01-operator", "group remove hospital-01-9"),
        ("hospital-01-operator", "data-owner remove nobody"),
        ("admin", "group remove hub-9"),
        ("admin", "hospital remove hospital-1"),
        ("admin", "hospital admit hospital-1"),
        ("rika", "request show no-such-request"),
        ("rika", "run show no-such-run"),
    ],
)
def test_unknown_name_is_not_found(cli, get_profile, user, command):
    arguments = command.split()
    assert arguments[-1] in cli.read_error(4, *arguments, get_profile(user))


@pytest.mark.parametrize(
    ("condition", "expected_prefixes"),
    [
        (
            "visit_type IN ('Inpatient', 'emergency')",
            ["visit_type is never 'Inpatient'. Its values are 'outp"],
        ),
        ("'W' <> sex", ["sex is never 'W'"]),
        ("sex IN ('F', 'male', 'X')", ["sex is never 'X'", "sex is never 'male'"]),
        ("patient_id IN (SELECT patient_id FROM visits WHERE sex <> 'W')", ["sex is never 'W'"]),
        ("diagnosis_code IN ('I10', 'e119')", ["diagnosis_code is never 'e119'. Import writes 'E"]),
        (
            "sex = 'F' AND diagnosis_code = 'any' AND upper(visit_type) = 'INPATIENT'",
            ["No synthetic row matches"],
        ),
    ],
)
def test_check_warns_of_a_text_that_a_column_never_holds(cluster, condition, expected_prefixes):
    with cluster.connect("rika") as rika:
        check = rika.check_request(REQUEST | {"sql": f"{REQUEST['sql']} WHERE {condition}"})
    for warning, prefix in zip(check.warnings, expected_prefixes, strict=True):
        assert warning.startswith(prefix)
    assert ("is never" in check._repr_html_()) == ("is never" in "".join(expected_prefixes))


def test_arguments_of_the_wrong_type_are_invalid(cluster, request_id):
    with cluster.connect("rika") as rika, cluster.connect("hospital-01-owner-1") as owner:
        calls = [
            ("list of names", lambda: rika.list_datasets("hospital-01/visits")),
            ("list of names", lambda: rika.submit_run(request_id, datasets=5)),
            ("must be a dict", lambda: rika.submit_run(request_id, ["E11%"])),
            ("such as request.id", lambda: rika.submit_run(rika.get_request(request_id))),
            ("path of a file or a dict", lambda: rika.submit_request(None)),
            ("path of a file or a dict", lambda: rika.submit_request('title = "a"\nepsilon = 1')),
            ("reason must be text", lambda: owner.reject_request(request_id, reason=None)),
        ]
        for message, call in calls:
            with pytest.raises(riverbend.InvalidRequestError, match=message):
                call()
        run = rika.submit_run(request_id, datasets=iter(REQUEST["datasets"]))
        assert run.datasets == REQUEST["datasets"]


@pytest.mark.parametrize(
    ("user", "command", "expected_message"),
    [
        ("rika", "request wait {request_id} --timeout nan", "got nan"),
        ("rika", "run wait {run_id} --timeout nan", "got nan"),
        ("admin", "group wait --timeout nan", "got nan"),
        ("hospital-01-owner-1", f"dataset budget --year {2**64}", "year must be from 1"),
        ("hospital-01-owner-1", f"dataset budget --year {2**64} --by day", "year must be from 1"),
    ],
)
def test_number_out_of_range_is_invalid(
    cli, get_profile, request_id, user, command, expected_message
):
    arguments = command.format(request_id=request_id, run_id="0" * 32).split()
    assert expected_message in cli.read_error(3, *arguments, get_profile(user))


@pytest.mark.parametrize(
    ("user", "command", "expected_subject"),
    [
        ("rika", "run submit {request_id} --deadline 0", "--deadline must"),
        ("rika", "run submit {request_id} --epsilon 0", "--epsilon must"),
        ("rika", "run submit {request_id} --epsilon 2", "--epsilon 2 exceeds"),
        ("rika", "run submit {request_id} --idempotency-key=", "the length of --idempotency-key"),
        ("rika", "request dry-run {request_path} --rows 0", "--rows must"),
        ("hospital-01-owner-1", "request reject {request_id} --reason \x1b", "--reason contains"),
        ("hospital-01-owner-1", "dataset policy --budget -1", "--budget must"),
        ("hospital-01-owner-1", "dataset policy --escrow-allowance -1", "--escrow-allowance must"),
        ("hospital-01-owner-1", "dataset policy --request-cap x", "--request-cap must"),
        ("hospital-01-owner-1", "dataset policy --researcher-cap 1e99", "--researcher-cap "),
        ("hospital-01-operator", "dataset import a.csv --date-format %d", "--date-format '%d'"),
        ("hospital-01-operator", "dataset import a.csv --decimal-separator x", "--decimal-sep"),
        ("hospital-01-operator", "dataset import a.csv --mapping {mapping_path}", "date_format "),
        (None, "certificate renew {certificate_path} --authority {authority} --days 0", "--days "),
    ],
)
def test_invalid_value_is_named_as_the_user_gave_it(
    cli, cluster, get_profile, request_id, tmp_path, user, command, expected_subject
):
    (tmp_path / "request.toml").write_text(tomli_w.dumps(REQUEST))
    (tmp_path / "mapping.toml").write_text('date_format = "%d"')
    arguments = command.format(
        request_id=request_id,
        request_path=tmp_path / "request.toml",
        mapping_path=tmp_path / "mapping.toml",
        certificate_path=load_config(cluster.get_profile_path("rika"), Profile).certificate,
        authority=cluster.directory / "authority",
    ).split()
    message = cli.read_error(3, *arguments, *([get_profile(user)] if user else []))
    assert message.startswith(f"error: {expected_subject}")


def test_unknown_outcome_names_the_option_that_repeats_the_run(
    cli, get_profile, request_id, monkeypatch
):
    call_hub = BaseClient.call_hub

    async def fail_submission(client, call, *arguments):
        if isinstance(call, SubmitRun):
            raise riverbend.UnavailableError("repeating it is safe")
        return await call_hub(client, call, *arguments)

    monkeypatch.setattr(BaseClient, "call_hub", fail_submission)
    message = cli.read_error(7, "run", "submit", request_id, get_profile("rika"))
    assert "safe with --idempotency-key='" in message


def test_revision_at_the_end_of_a_file_is_explained():
    with pytest.raises(riverbend.InvalidRequestError, match=r"revision is inside \[keys\]"):
        load_request_draft(REQUEST | {"keys": {"revision": 2}})


def test_export_without_rows_does_not_empty_a_dataset(cli, get_profile, tmp_path):
    table = pyarrow.Table.from_batches(generate_batches(load_default_schema(), 10, seed=0))
    pyarrow.csv.write_csv(table[:0], tmp_path / "header.csv")
    command = ("dataset", "import", tmp_path / "header.csv", get_profile("hospital-03-operator"))
    assert "--allow-empty" in cli.read_error(3, *command)
    assert cli.read_json(*command, "--allow-empty")["row_count"] == 0


def test_verify_takes_the_ca_certificate_from_a_profile(cli, get_profile, tmp_path):
    path, owner = tmp_path / "ledger.jsonl", get_profile("hospital-01-owner-1")
    assert cli.read_json("audit", "export", "--output", path, owner) == {"path": str(path)}
    assert cli.read_json("audit", "verify", path, owner)["hospital"] == "hospital-01"
    assert "--ca-certificate" in cli.read_error(3, "audit", "verify", path)


def test_csv_header_does_not_depend_on_the_row_count(cli, get_profile, request_id):
    cli.run("run", "submit", request_id, get_profile("rika"))
    for command, users in (
        (("run", "list"), ("rika", "researcher-0001")),
        (("dataset", "ledger"), ("hospital-01-owner-1", "hospital-02-owner-1")),
    ):
        lines, empty_lines = (
            cli.run(*command, "--format=csv", get_profile(user)).stdout.splitlines()
            for user in users
        )
        assert len(lines) > 1 and empty_lines == lines[:1]


def test_other_file_as_a_profile_is_named_as_such(cli, cluster):
    command = ("request", "list", "--profile", cluster.get_config_path("hub-1"))
    assert "as a profile" in cli.read_error(3, *command)


def test_idle_hospital_is_listed_and_runs_after_it_is_admitted_again(cluster, request_id):
    with cluster.connect("admin") as admin, cluster.connect("rika") as rika:
        admin.set_hospital_removed("hospital-01")
        assert rika.list_datasets(REQUEST["datasets"]) == []
        admin.set_hospital_removed("hospital-01", is_removed=False)
        assert [item.name for item in rika.list_datasets()] == cluster.datasets
        assert rika.wait_for_result(rika.submit_run(request_id).id).state == "complete"


def test_changed_schema_is_named_by_the_import_and_by_the_check(cli, create_cluster, tmp_path):
    cluster = create_cluster(hospital_count=2)
    (tmp_path / "schema.toml").write_text(
        'table = "visits"\nprivacy_unit = "id"\n[columns]\nid = { type = "identifier" }\n'
    )
    (tmp_path / "rows.csv").write_text("id,other\n1,2\n")
    command = ("dataset", "import", tmp_path / "rows.csv", "--schema", tmp_path / "schema.toml")
    command += ("--allow-shrink",)
    outcome = cli.run(*command, f"--profile={cluster.get_profile_path('hospital-02-operator')}")
    assert "the schema of hospital-02/visits changed" in outcome.stderr
    request = REQUEST | {"datasets": cluster.datasets, "sql": "SELECT AVG(age) FROM visits"}
    with cluster.connect("rika") as rika:
        wait_until(lambda: len(rika.list_datasets()[-1].schema.columns) == 1)
        with pytest.raises(riverbend.InvalidRequestError, match="schema of hospital-02/visits"):
            rika.check_request(request)


def test_check_notes_a_zcdp_budget_that_is_too_small(cli, cluster, get_profile, tmp_path):
    with cluster.connect("hospital-02-owner-1") as owner:
        owner.set_policy("hospital-02/visits", accountant="zcdp", budget="0.5")
        wait_until(lambda: owner.list_datasets()[1].budget.accountant == "zcdp")
    path = tmp_path / "request.toml"
    path.write_text(tomli_w.dumps(REQUEST | {"datasets": ["hospital-02/visits"]}))
    assert "too little for one run" in cli.run("request", "check", path, get_profile("rika")).stdout
