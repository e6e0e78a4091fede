import json

import pytest
import tomli_w

from riverbend.client.estimates import check_draft
from riverbend.client.model_checks import complete_draft
from riverbend.client.request_text import format_revised_request
from riverbend.cohorts.expansion import load_expanded_draft
from riverbend.cohorts.names import describe_codes
from riverbend.cohorts.vocabulary import VOCABULARY_VARIABLE
from riverbend.model.request_file import load_request_draft, parse_request_text
from riverbend.model.statistic import MAX_CODE_COUNT
from riverbend.query.compiler import compile_statistic
from riverbend.query.impossible_filters import refuse_impossible_filters
from riverbend.system.errors import InvalidRequestError
from tests.cohorts import builders
from tests.cohorts.builders import HEART_IDS, REQUEST, SCHEMA, build_item, load_statistic

COUNT_SQL = "SELECT count(*) FROM condition_occurrence "
LIST_SQL = COUNT_SQL + "WHERE condition_concept_id IN $heart"


def load_codes(path, content, include_descendants=False, **fields):
    path.write_bytes(content.encode())
    entry = {"file": path, "include_descendants": include_descendants}
    return load_statistic(LIST_SQL, code_lists={"heart": entry}, **fields).code_lists["heart"]


def list_named_codes(sql, **fields):
    statistic = load_statistic(sql, **fields)
    return describe_codes(compile_statistic(statistic, SCHEMA), statistic)


@pytest.fixture
def athena_directory(tmp_path):
    files = {
        "CONCEPT": [
            "concept_id|concept_name|vocabulary_id|concept_code|valid_end_date|invalid_reason",
            '1|"Parent, 5" long|SNOMED|a|20991231|',
            "2|Child|SNOMED|b|20991231|",
            "3|Deprecated child|SNOMED|c|20200101|D",
            "4|Source of the child|ICD10CM|I50.9|20991231|",
        ],
        "CONCEPT_ANCESTOR": ["ancestor_concept_id|descendant_concept_id", "1|2", "1|3"],
        "CONCEPT_RELATIONSHIP": [
            "concept_id_1|concept_id_2|relationship_id|invalid_reason",
            *("4|2|Maps to|", "5|2|Maps to|D", "6|2|Is a|"),
        ],
    }
    (directory := tmp_path / "vocabulary [v5]").mkdir()
    for name, lines in files.items():
        text = "\ufeff" + "\r\n".join(lines).replace("|", "\t")
        (directory / f"{name}.csv").write_bytes(text.encode())
    return directory


@pytest.mark.parametrize(
    "content",
    [
        "concept_id\n316139\n4329847\n",
        "4329847\n316139\n316139",
        '\ufeffName, Concept ID \r\n"a, b", 316139\r\n\r\nc,"4329847"\r\n,\r\n',
        "Id,Code,Name,Vocab\n316139,84114007,a,SNOMED\n4329847,22298006,b,SNOMED\n",
        "concept_id,Exclude,Descendants\n321588,NO,YES\n321588,YES,NO\n313217,1,\n317576,true,\n",
    ],
)
def test_spellings_of_a_file_give_the_same_codes(content, tmp_path):
    assert load_codes(tmp_path / "codes.csv", content) == (316139, 4329847)


@pytest.mark.parametrize(
    ("content", "message"),
    [
        ("", "no code below its header"),
        ("E11.9\nE10.9\n", "must name a column concept_id, or code"),
        ("concept_id;name\n1;a\n", "commas must separate"),
        ("concept_id\n3.16E+05\n", "line 2: '3.16E\\+05' is not a concept_id"),
        ("concept_id\n316,139\n", "line 2 has 2 fields, expected 1"),
        ("concept_id;name\n316139;Failure, heart\n", "commas must separate the columns"),
        ("concept_id,Concept Id\n1,2\n", "more than once"),
        ('concept_id,name\n316139,"a\n4329847,b\n', "line 3"),
        ("concept_id,exclude\n316139,x\n", "expected true or false"),
        ("concept_id\n316138\n", "the vocabulary has no concept_id 316138"),
        ("code\nE11\n", "include_descendants needs a column concept_id"),
    ],
)
def test_ambiguous_file_is_refused(content, message, tmp_path):
    with pytest.raises(InvalidRequestError, match=message):
        load_codes(tmp_path / "codes.csv", content, include_descendants=True)


def test_descendants_need_a_vocabulary(tmp_path, monkeypatch):
    with pytest.raises(InvalidRequestError, match="need a vocabulary"):
        load_codes(tmp_path / "codes.csv", "321588", True, vocabulary=None)
    monkeypatch.setenv(VOCABULARY_VARIABLE, "synthetic")
    assert load_codes(tmp_path / "codes.csv", "321588", True, vocabulary=None) == HEART_IDS


def test_concept_set_has_only_valid_descendants_and_mappings(athena_directory, tmp_path):
    content = json.dumps({"items": [build_item(1, includeDescendants=True, includeMapped=True)]})
    assert load_codes(tmp_path / "set.json", content, vocabulary=athena_directory) == (1, 2, 4)


def test_request_holds_the_content_of_its_files(tmp_path):
    (tmp_path / "heart.csv").write_text("concept_id\n321588\n")
    builders.write_definition(tmp_path / "cohort.json")
    fields = {
        "sql": f"{LIST_SQL} AND person_id IN (SELECT person_id FROM cardiac)",
        "code_lists": {"heart": {"file": "heart.csv", "include_descendants": True}},
        "cohorts": {"cardiac": {"file": "cohort.json"}},
    }
    (tmp_path / "request.toml").write_text(tomli_w.dumps(REQUEST | fields))
    draft = load_expanded_draft(tmp_path / "request.toml")
    assert draft.statistic.code_lists == {"cardiac_0": HEART_IDS, "heart": HEART_IDS}
    revised = load_request_draft(parse_request_text(format_revised_request(draft)))
    assert revised.statistic == draft.statistic
    with pytest.raises(InvalidRequestError, match="heart names a file"):
        load_request_draft(REQUEST | fields | {"vocabulary": None})


@pytest.mark.parametrize(
    ("clause", "code_count"),
    [
        ("WHERE condition_concept_id IN $heart", 20_000),
        ("WHERE condition_concept_id IN (SELECT concept_id FROM heart)", 5_000),
        ("WHERE condition_concept_id IN (SELECT h.concept_id FROM heart h)", 5_000),
        ("JOIN heart ON concept_id = condition_concept_id", 100),
    ],
)
def test_sql_reads_a_code_list(clause, code_count, snapshot, database):
    codes = [*HEART_IDS, *range(10**9, 2 * 10**9, 7)[: code_count - len(HEART_IDS)]]
    statistic = load_statistic(COUNT_SQL + clause, code_lists={"heart": {"codes": codes}})
    expected = database.execute(LIST_SQL.replace("$heart", str(HEART_IDS))).fetchall()
    assert builders.run_statistic(statistic, snapshot) == expected != [(0,)]


def test_text_codes_can_be_patterns(snapshot, database, tmp_path):
    (tmp_path / "codes.csv").write_text("id,code\n1,I50%\n")
    sql = COUNT_SQL + "WHERE condition_source_value LIKE "
    code_lists = {"heart": {"file": tmp_path / "codes.csv"}}
    statistic = load_statistic(sql + "ANY ($heart)", code_lists=code_lists)
    expected = database.execute(sql + "'I50%'").fetchall()
    assert builders.run_statistic(statistic, snapshot) == expected != [(0,)]


@pytest.mark.parametrize(
    ("fields", "message"),
    [
        ({"code_lists": {"a": {"codes": [1]}}}, "does not use the code list or cohort a"),
        ({"code_lists": {"a": {"codes": [1, "b"]}}}, "must be text"),
        ({"code_lists": {"a": {"codes": range(MAX_CODE_COUNT + 1)}}}, "from 0 to 80000"),
        ({"code_lists": {"a": {"codes": [1]}}, "cohorts": {"A": {"sql": "x"}}}, "more than once"),
        ({"cohorts": {"condition_occurrence": {"sql": "FROM death"}}}, "has the name of a table"),
        ({"cohorts": {"a": {"sql": "FROM b"}, "b": {"sql": "FROM a"}}}, "a depends on itself"),
        ({"code_lists": {"a": {"codes": []}}}, "the number of codes in code_lists.a"),
        ({"cohorts": {"a": {"sql": "FROM read_csv('x')"}}}, "no file or setting"),
        ({"cohorts": {"a": {"sql": "SELECT 1), b AS (SELECT 2"}}}, "cohorts.a: .*syntax error"),
    ],
)
def test_invalid_declaration_is_refused(fields, message):
    with pytest.raises(InvalidRequestError, match=message):
        compile_statistic(load_statistic(COUNT_SQL, **fields), SCHEMA)


def test_a_cohort_gets_the_checks_of_the_request_s_own_sql():
    def load_cohort(condition):
        cohorts = {"a": {"sql": f"SELECT person_id FROM person WHERE {condition}"}}
        return load_statistic("SELECT count(*) FROM a", cohorts=cohorts)

    with pytest.raises(InvalidRequestError, match=r"cohorts\.a: "):
        compile_statistic(load_cohort("1950 <= year_of_birth <= 1960"), SCHEMA)
    for condition in ("year_of_birth = NULL", "year_of_birth > 1960 AND year_of_birth < 1950"):
        with pytest.raises(InvalidRequestError):
            refuse_impossible_filters(load_cohort(condition), [SCHEMA])


def test_text_codes_are_normalized_like_imported_texts():
    statistic = load_statistic(COUNT_SQL, code_lists={"a": {"codes": ["e\u0301", "\u00e9\u00a0"]}})
    assert statistic.code_lists == {"a": ("\u00e9",)}


@pytest.mark.parametrize(
    "section",
    [
        {"model": {"family": "linear", "formula": "days ~ year_of_birth"}},
        {
            "survival": {
                "start": "cohort_start_date",
                "event": "death_date",
                "end": "cohort_end_date",
                "period_days": 90,
                "period_count": 4,
            }
        },
    ],
)
def test_a_model_or_a_life_table_reads_a_cohort(section, tmp_path):
    path = builders.write_definition(tmp_path / "cohort.json", limit="First")
    sql = """SELECT person_id, cohort_start_date, cohort_end_date, year_of_birth,
                    (SELECT min(death_date) FROM death WHERE person_id = c.person_id) AS death_date,
                    least(cohort_end_date - cohort_start_date, 1000) AS days
             FROM cohort c JOIN person USING (person_id)"""
    fields = REQUEST | section | {"sql": sql, "cohorts": {"cohort": {"file": path}}}
    statistic = complete_draft(load_expanded_draft(fields), SCHEMA).statistic
    plan = compile_statistic(statistic, SCHEMA)
    assert "condition_occurrence.condition_concept_id" in plan.columns_read
    check = check_draft(load_expanded_draft(fields), SCHEMA)
    assert "Code list $cohort_0, 5 codes" in check.codes


def test_names_come_from_the_vocabulary_of_the_reader(athena_directory, monkeypatch):
    monkeypatch.setenv(VOCABULARY_VARIABLE, str(athena_directory))
    code_lists = {"heart": {"codes": [1, 316139]}, "sources": {"codes": ["I50.9"]}}
    sql = f"{LIST_SQL} OR condition_source_value IN $sources"
    assert list_named_codes(sql, code_lists=code_lists) == {
        "The SQL reads these source values, so it can select codes that are not named": [
            "condition_occurrence.condition_source_value"
        ],
        "Code list $heart, 2 codes": [
            '1: "Parent, 5" long (SNOMED a)',
            "316139: (not in your vocabulary)",
        ],
        "Code list $sources, 1 code": ["I50.9: Source of the child (ICD10CM I50.9)"],
    }
    monkeypatch.setenv(VOCABULARY_VARIABLE, str(athena_directory / "missing"))
    assert "No code has a name" in list_named_codes(sql, code_lists=code_lists)


@pytest.mark.parametrize(
    "clause",
    [
        "WHERE condition_concept_id = 440383 -- common cold",
        "WHERE coalesce(nullif(condition_concept_id, 0), 1) = 440000 + 383",
        "JOIN (VALUES (440383, 'Cold'), (1, 'Cough')) c(id, name) ON id = condition_concept_id",
        "WHERE 440383 = (SELECT max(condition_concept_id) FROM condition_occurrence e "
        "WHERE e.person_id = condition_occurrence.person_id)",
    ],
)
def test_concept_outside_a_code_list_is_named(clause):
    (lines,) = list_named_codes(COUNT_SQL + clause).values()
    assert "440383: Depressive disorder (SNOMED 35489007)" in lines


@pytest.mark.parametrize(
    "condition",
    [
        "condition_concept_id + 1 = 440384",
        "condition_concept_id BETWEEN 440383 AND 440384",
        "condition_concept_id::VARCHAR = '440383'",
        "condition_concept_id = 440383 + year(condition_start_date) // 2020",
    ],
)
def test_computation_with_a_concept_is_reported(condition):
    ((heading, lines),) = list_named_codes(f"{COUNT_SQL} WHERE {condition}").items()
    assert "can select concepts that are not named" in heading
    assert lines == ["condition_concept_id"]


@pytest.mark.parametrize(
    ("clause", "has_warning"),
    [
        ("GROUP BY person_id, code HAVING count(*) = 2", False),
        ("GROUP BY person_id HAVING count(DISTINCT code) < count(*)", False),
        ("QUALIFY count(*) OVER (PARTITION BY person_id, code) = 2", False),
        ("QUALIFY rank() OVER (PARTITION BY person_id ORDER BY code) = 2", True),
    ],
)
def test_review_names_a_concept_that_is_grouped_or_sorted_with_a_column(clause, has_warning):
    sections = list_named_codes(
        f"""SELECT count(*) FROM (SELECT person_id FROM (
                SELECT DISTINCT person_id, condition_concept_id AS code FROM condition_occurrence
                UNION ALL SELECT person_id, 201826 FROM person) {clause})"""
    )
    assert "Type 2 diabetes" in sections["Concepts of condition_concept_id"][0]
    assert any("not named" in heading for heading in sections) == has_warning


def test_review_warns_about_a_source_value():
    sections = list_named_codes(COUNT_SQL + "WHERE condition_source_value = 'E11.9'")
    assert list(sections.values()) == [["condition_occurrence.condition_source_value"]]
