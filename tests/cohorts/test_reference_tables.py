"""SQL with the needed rows of the vocabulary equals DuckDB with all of them."""

import pytest

from riverbend.cohorts.conversion import UnknownConceptWarning
from riverbend.cohorts.expansion import RequestLoader
from riverbend.query import limits
from riverbend.query.compiler import compile_statistic
from riverbend.system.errors import InvalidRequestError
from tests.cohorts.builders import REQUEST, SCHEMA, run_statistic

DRUGS = "FROM drug_era JOIN concept c ON c.concept_id = drug_concept_id"
NAMES = {"concept_name": ["metformin", "warfarin"]}


def load_statistic(sql, **fields):
    loader = RequestLoader()
    draft = loader.load_draft(REQUEST | {"sql": sql} | fields)
    return loader.embed_vocabulary(draft, SCHEMA).statistic


@pytest.fixture(autouse=True)
def lower_row_limit(monkeypatch):
    """No table of the synthetic vocabulary then fits, as none of a real one does."""
    monkeypatch.setattr(limits, "MAX_CONSTANT_ROWS", 30)


@pytest.mark.parametrize(
    "sql",
    [
        """SELECT count(*) FROM condition_era WHERE condition_concept_id NOT IN (
               SELECT descendant_concept_id FROM CONCEPT_ANCESTOR -- (all of them)
           )""",
        f"SELECT concept_name, count(*) {DRUGS} WHERE drug_concept_id IN (1503297, 9) GROUP BY 1",
        """SELECT d.concept_name, count(DISTINCT person_id)
           FROM concept a, concept_ancestor, concept d, condition_era
           WHERE a.concept_name = 'Heart disease' AND a.concept_id = ancestor_concept_id
             AND descendant_concept_id = d.concept_id AND d.concept_id = condition_concept_id
           GROUP BY ALL""",
        """SELECT count(*) FROM concept a
           JOIN concept_ancestor ON ancestor_concept_id = a.concept_id
           JOIN condition_era ON condition_concept_id = descendant_concept_id
           JOIN concept d ON d.concept_id = condition_concept_id
           WHERE a.concept_name = 'Heart disease' AND d.standard_concept = 'S'""",
        """WITH classes AS (SELECT concept_id FROM concept WHERE vocabulary_id = 'ATC'),
           drugs AS (SELECT DISTINCT descendant_concept_id AS drug_concept_id
                     FROM classes JOIN concept_ancestor ON ancestor_concept_id = concept_id)
           SELECT count(*) FROM drug_era JOIN drugs USING (drug_concept_id)""",
        """SELECT count(*) FROM drug_era
           LEFT JOIN concept ON concept_id = drug_concept_id AND concept_name LIKE 'a%'
           WHERE concept_code IS NULL OR concept_code = '161'""",
        """SELECT count(*) FROM drug_era WHERE EXISTS (
               SELECT 1 FROM concept_ancestor
               WHERE descendant_concept_id = drug_concept_id AND ancestor_concept_id = 21600744)""",
        """SELECT count(*), count(concept_name) FROM death
           LEFT JOIN concept ON concept_id = cause_concept_id AND domain_id = 'None''s'""",
        """SELECT count(*) FROM drug_exposure o WHERE EXISTS (
               SELECT 1 FROM drug_era e, concept c
               WHERE e.person_id = o.person_id AND drug_concept_id = 1503297
                 AND c.concept_id = o.drug_concept_id AND concept_name LIKE '%in')""",
        """SELECT count(concept_name) FROM (FROM drug_era WHERE drug_concept_id = 1503297)
           JOIN concept ON concept_id = drug_concept_id""",
        "WITH concept AS (FROM death) SELECT count(*) FROM concept",
    ],
)
def test_result_equals_duckdb(sql, snapshot, database):
    rows = [
        row
        for row in run_statistic(load_statistic(sql), snapshot)
        if row[1:] != (0,) or row[0] != str(row[0])
    ]
    assert sorted(rows) == sorted(database.execute(sql).fetchall()) not in ([], [(0,)])


@pytest.mark.parametrize(
    "source", [DRUGS, f"FROM (SELECT DISTINCT person_id, concept_name {DRUGS})"]
)
def test_keys_restrict_the_rows(source, snapshot, database):
    sql = f"SELECT concept_name, count(*) {source} GROUP BY 1"
    counts = dict(database.execute(sql).fetchall())
    expected = [(name, counts[name]) for name in NAMES["concept_name"]]
    assert run_statistic(load_statistic(sql, keys=NAMES), snapshot) == expected


@pytest.mark.parametrize(
    "rows",
    [
        f"SELECT concept_name {DRUGS} QUALIFY count(*) OVER (PARTITION BY person_id) > 1",
        f"""SELECT max(concept_name) AS concept_name
            FROM (SELECT person_id, concept_name {DRUGS} GROUP BY ALL) GROUP BY person_id""",
    ],
)
def test_keys_do_not_remove_rows_that_others_depend_on(rows):
    with pytest.raises(InvalidRequestError, match="needs more than 30 rows of the vocabulary"):
        load_statistic(f"SELECT concept_name, count(*) FROM ({rows}) GROUP BY 1", keys=NAMES)


@pytest.mark.parametrize("columns", ["*", "first_line.*", "concept_name"])
def test_keys_do_not_change_the_first_row_of_a_patient(columns, snapshot, database, monkeypatch):
    monkeypatch.setattr(limits, "MAX_CONSTANT_ROWS", 2_000)
    sql = f"""WITH starts AS (
                  SELECT person_id, concept_name, min(drug_era_start_date) AS start {DRUGS}
                  WHERE domain_id = 'Drug' GROUP BY person_id, concept_name),
              first_line AS (SELECT concept_name FROM starts QUALIFY
                  row_number() OVER (PARTITION BY person_id ORDER BY start, concept_name) = 1)
              SELECT {columns}, count(*) FROM first_line GROUP BY ALL"""
    counts = dict(database.execute(sql).fetchall())
    expected = [(name, counts.get(name, 0)) for name in NAMES["concept_name"]]
    assert run_statistic(load_statistic(sql, keys=NAMES), snapshot) == expected


@pytest.mark.parametrize(
    "sql",
    [
        f"SELECT concept_name, count(*) / sum(count(*)) OVER () {DRUGS} GROUP BY 1",
        f"SELECT concept_name, count(*) {DRUGS} GROUP BY 1 ORDER BY 2 DESC LIMIT 1",
        f"SELECT sum(n) FROM (SELECT concept_name, count(*) AS n {DRUGS} GROUP BY 1)",
    ],
)
def test_keys_do_not_remove_rows_that_need_a_cutoff_count(sql):
    with pytest.raises(InvalidRequestError, match="needs more than 30 rows of the vocabulary"):
        load_statistic(sql, keys=NAMES)


def test_keys_restrict_only_the_join_whose_column_they_name(snapshot, database):
    sql = f"""SELECT c.concept_name, g.concept_name AS gender, count(*) {DRUGS}
              JOIN person USING (person_id) JOIN concept g ON g.concept_id = gender_concept_id
              WHERE g.concept_id IN (8507, 8532) GROUP BY 1, 2"""
    expected = {row for row in database.execute(sql).fetchall() if row[0] in NAMES["concept_name"]}
    rows = run_statistic(load_statistic(sql, keys=NAMES), snapshot)
    assert {row for row in rows if row[2]} == expected != set()


def test_generated_names_differ_from_those_that_only_a_cohort_reads(snapshot, database):
    sql = f"""SELECT count(*) {DRUGS} JOIN men USING (person_id) WHERE concept_name = 'metformin'
              AND drug_concept_id IN (SELECT concept_id FROM concept WHERE domain_id = 'Drug')"""
    men = "SELECT person_id FROM person WHERE gender_concept_id IN "
    cohorts = {"concept_1": {"sql": men + "$concepts_1"}, "men": {"sql": "FROM concept_1"}}
    statistic = load_statistic(sql, cohorts=cohorts, code_lists={"concepts_1": {"codes": [8507]}})
    expected = database.execute(f"WITH men AS ({men} (8507)) {sql}").fetchall()
    assert run_statistic(statistic, snapshot) == expected != [(0,)]


def test_table_needs_a_vocabulary():
    with pytest.raises(InvalidRequestError, match=r"`concept AS c`.* needs a vocabulary"):
        load_statistic(f"SELECT count(*) {DRUGS}", vocabulary=None)


def test_request_cannot_embed_another_file(tmp_path):
    (path := tmp_path / "private.txt").write_text("secret")
    sql = f"""SELECT count(*) FROM death WHERE cause_source_value IN (
                  SELECT content FROM concept, LATERAL read_text('{path}') WHERE concept_id = 0)"""
    with pytest.raises(InvalidRequestError, match="LATERAL"):
        compile_statistic(load_statistic(sql), SCHEMA)


def test_a_table_without_a_needed_row_gives_a_warning():
    with pytest.warns(UnknownConceptWarning, match="meets the conditions on `concept AS c`"):
        load_statistic(f"SELECT count(*) {DRUGS} WHERE concept_name = 'metformine'")


@pytest.mark.parametrize(
    "header", ["concept_id;concept_name", "concept_id, concept_name", "Concepts,", ""]
)
def test_a_file_without_a_plain_header_is_refused(header, tmp_path):
    (tmp_path / "CONCEPT.csv").write_text(f"{header}\n1503297, metformin\n")
    with pytest.raises(InvalidRequestError, match=r"line 1 of CONCEPT\.csv must have the CDM's"):
        load_statistic(f"SELECT count(concept_name) {DRUGS}", vocabulary=str(tmp_path))


def test_an_unnamed_column_is_ignored(tmp_path):
    (tmp_path / "CONCEPT.csv").write_text("concept_id,concept_name,\n1503297,metformin,\n")
    statistic = load_statistic(f"SELECT count(concept_name) {DRUGS}", vocabulary=str(tmp_path))
    assert "(1503297, 'metformin')" in statistic.cohorts["concept_1"]
