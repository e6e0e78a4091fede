"""An import from a real PostgreSQL server gives the snapshot of the same rows in a file."""

import socket
import traceback
from concurrent.futures import ThreadPoolExecutor

import pytest

from riverbend.importing import postgresql
from riverbend.importing.importer import import_files
from riverbend.importing.mapping import Mapping
from riverbend.importing.postgresql import DatabaseSource
from riverbend.system.errors import InvalidRequestError, RiverbendError
from tests.cli.conftest import CommandLine
from tests.data.exports import create_value_schema, import_export
from tests.deploy.waiting import wait_until
from tests.loads.clinic import load_clinic_schema
from tests.loads.postgresql_server import (
    ENCODED_PASSWORD,
    PASSWORD,
    execute_sql,
    fetch_value,
    run_server,
)

DATE = '"date", min = 2020-01-01, max = 2030-01-01, nullable = true'
DECIMAL = '"decimal(18,3)", min = 0, max = 999_999_999_999_999, nullable = true'
INTEGER = '"integer", min = 0, max = 100_000'
UUID = "123e4567-e89b-12d3-a456-426614174000"


@pytest.fixture(scope="module")
def server_url():
    with run_server() as url:
        yield url


@pytest.fixture
def url(server_url):
    execute_sql(
        server_url,
        "DROP SCHEMA public CASCADE; CREATE SCHEMA public; CREATE TYPE sex AS ENUM ('F', 'M');"
        "CREATE DOMAIN amount AS numeric; CREATE DOMAIN cost AS amount",
    )
    return server_url


def import_value(url, directory, declaration, expression, **options):
    execute_sql(
        url, f"""CREATE TABLE "T 1" AS SELECT '{UUID}'::uuid AS "Person", {expression} AS value"""
    )
    schema = create_value_schema(directory, declaration)
    source = DatabaseSource(f"{url}?options=-cTimeZone%3DAsia/Tokyo", {schema.table: '"T 1"'})
    return import_files(source, schema, directory / "output", mapping=Mapping(**options))


@pytest.mark.parametrize(
    ("declaration", "expression", "expected_text"),
    [
        (DECIMAL, "1.234::cost", "1.2340"),
        (DECIMAL, "123456789012345.678::numeric(30,10)", "123456789012345.678"),
        (DECIMAL, "'NaN'::numeric", ""),
        (DECIMAL, "0.1::float4", "0.1"),
        (DECIMAL, "1234.5::money", "1234.5"),
        (INTEGER, "12.000", "12"),
        (INTEGER, "7::int2", "7"),
        ('"identifier"', "12345678901234567890123::numeric", "12345678901234567890123"),
        ('"identifier"', "9007199254740993", "9007199254740993"),
        ('"text"', "99213.0", "99213"),
        ('"text"', "'Ménière'::char(12)", "Ménière"),
        ('"text", values = ["F", "M"]', "'M'::sex", "M"),
        ('"boolean"', "true", "true"),
        (DATE, "date '2024-01-31'", "2024-01-31"),
        (DATE, "NULL::date", ""),
        (DATE, "timestamp '2024-01-31 23:41'", "2024-01-31"),
        (DATE, "timestamptz '2024-01-31 22:41Z'", "2024-01-31"),
        (DATE, "timestamptz '2024-01-31 23:41Z'", "2024-02-01"),
    ],
)
def test_value_equals_that_of_a_file(url, tmp_path, declaration, expression, expected_text):
    report = import_value(url, tmp_path, declaration, expression, time_zone="Europe/Berlin")
    schema = create_value_schema(tmp_path, declaration)
    expected = import_export(tmp_path, schema, f"person,value\n{UUID},{expected_text}\n")
    assert (report.snapshot_id, report.row_count) == (expected.snapshot_id, 1)
    assert [path.name for path in (tmp_path / "output").iterdir()] == [report.snapshot_id]


@pytest.mark.parametrize(
    ("declaration", "expression", "expected_message"),
    [
        (DATE, "timestamptz '2024-01-31 23:41Z'", "time_zone"),
        (DATE, "date 'infinity'", "9999-12-31.* outside the range"),
        (DATE, "timestamp '-infinity'", "0001-01-01"),
        (DECIMAL, "1.2345", r"^table \w+, row 1, column value: '1.2345'"),
        (DECIMAL, "'Infinity'::numeric", "Infinity"),
        (INTEGER, "interval '3 days'", "has the type interval"),
        ('"text"', "ARRAY['a']", "has the type _text"),
    ],
)
def test_inexact_value_is_refused(url, tmp_path, declaration, expression, expected_message):
    with pytest.raises(InvalidRequestError, match=expected_message):
        import_value(url, tmp_path, declaration, expression)
    assert not list((tmp_path / "output").iterdir())


def create_clinic(url):
    execute_sql(
        url,
        "CREATE TABLE person AS SELECT 1 AS person_id, 40 AS age, 'private' AS surname;"
        "CREATE TABLE visit AS SELECT 1 AS person_id, 5 AS visit_id, date '2024-01-01' AS day,"
        " 'E11' AS code, 1.5 AS cost;"
        "CREATE TABLE drug AS SELECT 1 AS person_id, 5 AS visit_id, 3 AS dose",
    )


@pytest.mark.parametrize("time_zone", ["Pacific/Auckland", "Pacific/Pago_Pago"])
def test_infinity_has_one_date_in_every_time_zone(url, tmp_path, time_zone):
    options = {"time_zone": time_zone, "null_values": ("9999-12-31",)}
    assert import_value(url, tmp_path, DATE, "timestamptz 'infinity'", **options).row_count == 1


def test_row_security_cannot_omit_rows(url, tmp_path):
    create_clinic(url)
    execute_sql(
        url,
        "CREATE USER reader PASSWORD 'other' IN ROLE pg_read_all_data;"
        "ALTER TABLE person ENABLE ROW LEVEL SECURITY",
    )
    source = DatabaseSource(url.replace(f"loader:{ENCODED_PASSWORD}", "reader:other"))
    with pytest.raises(InvalidRequestError, match="row-level security"):
        import_files(source, load_clinic_schema(), tmp_path)


@pytest.mark.parametrize("statement", ["DELETE FROM drug", "TRUNCATE drug"])
def test_all_tables_are_from_one_database_snapshot(url, tmp_path, statement):
    create_clinic(url)
    query = "SELECT count(*) FROM pg_locks WHERE NOT granted"

    def change_database(phase, completed, _total):
        if (phase, completed) == ("copying", 1):
            change = executor.submit(execute_sql, url, statement)
            wait_until(lambda: change.done() or fetch_value(url, query))

    with ThreadPoolExecutor() as executor:
        schema = load_clinic_schema()
        report = import_files(DatabaseSource(url), schema, tmp_path, on_progress=change_database)
    assert report.table_row_counts == {"person": 1, "visit": 1, "drug": 1}
    assert fetch_value(url, "SELECT count(*) FROM drug") == 0


@pytest.mark.parametrize(
    ("partitioning", "connection_limit", "expected_count"),
    [("", -1, 4), ("", 2, 2), ("PARTITION BY HASH (person)", -1, 4)],
)
def test_connections_read_each_row_of_one_snapshot_once(
    url, tmp_path, monkeypatch, partitioning, connection_limit, expected_count
):
    monkeypatch.setattr(postgresql, "_MIN_RANGE_PAGE_COUNT", 2)
    monkeypatch.setattr(postgresql, "count_cores", lambda: 4)
    schema, user = create_value_schema(tmp_path, INTEGER), f"u{len(partitioning)}_{expected_count}"
    table, connection_counts = schema.table, []
    execute_sql(url, f"CREATE TABLE {table} (person int, value numeric) {partitioning}")
    for n in range(2 if partitioning else 0):
        bounds = f"FOR VALUES WITH (MODULUS 2, REMAINDER {n})"
        execute_sql(url, f"CREATE TABLE part{n} PARTITION OF {table} {bounds}")
    execute_sql(
        url,
        f"INSERT INTO {table} SELECT n, n FROM generate_series(1, 9000) n; CREATE USER {user}"
        f" PASSWORD 'other' CONNECTION LIMIT {connection_limit} IN ROLE pg_read_all_data",
    )

    def change_database(phase, *_):
        if phase == "copying":
            query = f"SELECT count(*) FROM pg_stat_activity WHERE usename = '{user}' AND xact_start"
            connection_counts.append(fetch_value(url, f"{query} IS NOT NULL"))
            execute_sql(url, f"UPDATE {table} SET value = 0")

    source = DatabaseSource(url.replace(f"loader:{ENCODED_PASSWORD}", f"{user}:other"))
    report = import_files(source, schema, tmp_path / "output", on_progress=change_database)
    text = "person,value\n" + "".join(f"{n},{n}\n" for n in range(1, 9001))
    assert report.snapshot_id == import_export(tmp_path, schema, text).snapshot_id
    assert connection_counts == [expected_count]
    execute_sql(url, f"UPDATE {table} SET value = 'Infinity' WHERE person = 9000")
    with pytest.raises(InvalidRequestError, match="Infinity"):
        import_files(DatabaseSource(url), schema, tmp_path / "output")


@pytest.mark.parametrize("failure", ["1 / (n - n)", "pg_terminate_backend(pg_backend_pid())::int"])
def test_failure_within_a_table_imports_nothing(url, tmp_path, failure):
    schema = create_value_schema(tmp_path, INTEGER)
    execute_sql(
        url,
        f"CREATE VIEW {schema.table} AS SELECT n AS person, CASE WHEN n < 50000 THEN 1 ELSE "
        f"{failure} END AS value FROM generate_series(1, 60000) n",
    )
    with pytest.raises(InvalidRequestError, match="cannot copy the source"):
        import_files(DatabaseSource(url), schema, tmp_path / "output")
    assert not list((tmp_path / "output").iterdir())


@pytest.mark.parametrize(
    ("password", "suffix", "expected_message"),
    [
        ("s3cret", "", "password authentication failed"),
        ("", "?password=s3cret", "password authentication failed"),
        ("a@s3cret", "", "percent-encode"),
        ("s3cret/a", "", "percent-encode"),
        ("s3cret%zz", "", "percent-encode"),
        ("", "?password=a&s3cret", "percent-encode"),
        (ENCODED_PASSWORD, "2", '"postgres2" does not exist'),
        (ENCODED_PASSWORD, "", "no table or view 'person'"),
    ],
)
def test_errors_have_no_password(url, tmp_path, password, suffix, expected_message):
    source = DatabaseSource(url.replace(ENCODED_PASSWORD, password) + suffix)
    with pytest.raises(RiverbendError, match=expected_message) as error:
        import_files(source, load_clinic_schema(), tmp_path)
    assert "s3cret" not in "".join(traceback.format_exception(error.value)) + repr(source)


def test_command_publishes_only_from_a_working_source(url, clinic, tmp_path, monkeypatch):
    create_clinic(url)
    monkeypatch.setenv("PGPASSWORD", PASSWORD)
    source = ("--source", url.replace(f":{ENCODED_PASSWORD}", ""))
    clinic.import_rows(*source, "--source-table", "drug=public.drug")
    expected = clinic.execute_run()
    assert round(expected.rows[0]["n"]) == 1
    with socket.socket() as unused:
        unused.bind(("127.0.0.1", 0))
        unreachable_url = f"postgresql://loader:s3cret@127.0.0.1:{unused.getsockname()[1]}/db"
        for invalid_url in (unreachable_url, url.replace(ENCODED_PASSWORD, "s3cret")):
            monkeypatch.setenv("RIVERBEND_SOURCE", invalid_url)
            outcome = clinic.import_rows(expected_exit_code=7)
            assert "cannot connect to the source" in outcome.stderr
            assert "s3cret" not in outcome.stderr + outcome.stdout
    assert clinic.execute_run().data_versions == expected.data_versions
    execute_sql(url, "DELETE FROM drug")
    assert "--allow-shrink" in clinic.import_rows(*source, expected_exit_code=3).stderr
    assert clinic.execute_run().data_versions == expected.data_versions
    execute_sql(url, "INSERT INTO drug VALUES (1, 5, 3); INSERT INTO person VALUES (2, 50, '')")
    execute_sql(url, "INSERT INTO visit VALUES (2, 6, '2024-01-01', 'E11', 1)")
    (tmp_path / "opt-outs.txt").write_text("2\n")
    clinic.run_command("exclude-patients", tmp_path / "opt-outs.txt")
    assert "2 rows were left out" in clinic.import_rows(*source).stderr
    assert clinic.count_visits() == 1


@pytest.mark.parametrize(
    "source", ["loader:s3cret@127.0.0.1:{}/db", "loader@127.0.0.1:{}/db?password=s3cret"]
)
def test_a_password_in_an_argument_is_refused(capsys, source):
    with socket.socket() as unused:
        unused.bind(("127.0.0.1", 0))
        url = f"postgresql://{source.format(unused.getsockname()[1])}"
        cli = CommandLine(capsys)
        message = cli.read_error(3, "dataset", "import", "--dry-run", "--source", url)
    assert "PGPASSWORD or ~/.pgpass" in message and "s3cret" not in message
