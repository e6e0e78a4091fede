"""Requests and their reviews when hospitals' schemas differ or change."""

import pytest

from riverbend import InvalidRequestError
from riverbend.client.reviews import review_request
from riverbend.protocol.schema import load_schema
from tests.deploy.waiting import wait_until

COLUMNS = {
    "patient_id": 'type = "identifier"',
    "sex": 'type = "text", values = ["F", "M"]',
    "age": 'type = "integer", min = 0, max = 120',
    "code": r"""type = "text", pattern = '[A-Z][0-9]{2}(\.[0-9])?'""",
}
THREE_SEXES = {"sex": 'type = "text", values = ["F", "M", "X"]'}
GROUPED_SQL = "SELECT sex, COUNT(*) AS n FROM visits WHERE age >= 18 GROUP BY sex"


@pytest.fixture
def hospitals(create_cluster):
    return create_cluster(hospital_count=2)


@pytest.fixture
def researcher(hospitals):
    with hospitals.connect("rika") as client:
        yield client


@pytest.fixture
def import_columns(cli, hospitals, researcher, tmp_path):
    def import_columns(index, columns):
        schema_path, row = tmp_path / "schema.toml", {"sex": "F", "code": "E11"}
        schema_path.write_text(
            'table = "visits"\nprivacy_unit = "patient_id"\n[columns]\n'
            + "".join(f"{name} = {{ {fields} }}\n" for name, fields in columns.items())
        )
        values = [row.get(name, "1") for name in columns]
        (tmp_path / "visits.csv").write_text(f"{','.join(columns)}\n{','.join(values)}\n")
        profile = hospitals.get_profile_path(f"{hospitals.hospitals[index]}-operator")
        options = ("--schema", schema_path, "--profile", profile)
        cli.run("dataset", "import", tmp_path / "visits.csv", "--allow-shrink", *options)
        expected, names = load_schema(schema_path).columns, [hospitals.datasets[index]]
        wait_until(lambda: researcher.list_datasets(names)[0].schema.columns == expected)

    for index in (0, 1):
        import_columns(index, COLUMNS)
    return import_columns


def build_draft(hospitals, sql=GROUPED_SQL):
    limits = {"epsilon": 1, "max_runs": 1, "max_rows_per_patient": 1}
    return {
        "title": "Adults",
        "purpose": "Size",
        "datasets": hospitals.datasets,
        "sql": sql,
    } | limits


def test_the_same_file_is_the_same_request_while_its_release_is(
    hospitals, researcher, import_columns
):
    draft = build_draft(hospitals)
    request_id = researcher.submit_request(draft).id
    import_columns(0, dict(reversed(COLUMNS.items())))
    assert researcher.submit_request(draft).id == request_id
    assert researcher.submit_request(draft | {"purpose": "Another"}).id != request_id
    for index in (0, 1):
        import_columns(index, COLUMNS | THREE_SEXES)
    assert researcher.submit_request(draft).id != request_id


def test_a_review_names_a_schema_that_no_longer_gives_the_release(
    hospitals, researcher, import_columns
):
    request = researcher.submit_request(build_draft(hospitals))
    expected = review_request(request, researcher.list_datasets(), "hospital-02")
    assert not expected.warnings
    import_columns(1, COLUMNS | THREE_SEXES)
    review = review_request(request, researcher.list_datasets(), "hospital-02")
    assert review.summary == expected.summary
    (warning,) = review.warnings
    assert "hospital-02/visits" in warning and "exclude" in warning
    import_columns(0, COLUMNS | THREE_SEXES)
    review = review_request(request, researcher.list_datasets(), "hospital-02")
    assert review.summary[0].startswith("Nothing") and len(review.warnings) == 2


def test_a_check_warns_if_hospitals_spell_a_column_differently(
    hospitals, researcher, import_columns
):
    draft = build_draft(hospitals, "SELECT COUNT(*) FROM visits WHERE code LIKE 'E11.%'")
    # The column has no pattern or examples, so its synthetic texts are arbitrary.
    (warning,) = researcher.check_request(draft).warnings
    assert warning.startswith("No synthetic row matches")
    dotless_code = {"code": 'type = "text", pattern = "[A-Z][0-9]{2,3}"'}
    import_columns(1, COLUMNS | THREE_SEXES | dotless_code)
    with pytest.raises(InvalidRequestError, match="hospital-02/visits: code never matches"):
        researcher.check_request(draft)
    draft = build_draft(
        hospitals, "SELECT COUNT(*) FROM visits WHERE code LIKE ANY ('E11.%', 'I10%')"
    )
    unmatched, warning, _ = researcher.check_request(draft).warnings
    assert "hospital-02/visits: code never matches 'E11.%'. Import writes 'E11%'." in unmatched
    assert "hospital-02/visits" in warning and "code has another pattern" in warning
    draft = build_draft(hospitals, "SELECT COUNT(*) FROM visits WHERE sex LIKE 'F%'")
    assert not researcher.check_request(draft).warnings


def test_a_refusal_names_the_nullable_column_and_its_advice_works(
    hospitals, researcher, import_columns
):
    import_columns(1, COLUMNS | {"age": f"{COLUMNS['age']}, nullable = true"})
    sql = "SELECT COUNT(*), AVG(age) FROM visits"
    with pytest.raises(InvalidRequestError, match="WHERE age IS NOT NULL"):
        researcher.submit_request(build_draft(hospitals, sql))
    request = researcher.submit_request(build_draft(hospitals, f"{sql} WHERE age IS NOT NULL"))
    assert request.state == "pending"
