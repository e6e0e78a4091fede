"""One adversarial patient moves no component by more than the sensitivity that sets its noise.

The patient has 300 rows of extreme values and codes that nobody else has, and sorts first, so that
she also shifts every dictionary code and identifier rank in the snapshot.
"""

import datetime
import random
from decimal import Decimal

import numpy as np
import pyarrow
import pytest

from riverbend.engine.executor import prepare_statistic
from riverbend.engine.synthetic import generate_batches
from riverbend.model.request_file import load_request_draft
from riverbend.privacy.sensitivity import compute_sensitivity
from riverbend.protocol.schema import load_default_schema
from riverbend.query.compiler import compile_statistic
from riverbend.storage.snapshot import open_snapshot
from riverbend.storage.writer import write_snapshot
from tests.aggregator.test_examples import EXAMPLE_PATHS, choose_first_parameters
from tests.privacy.test_request_file import DIABETES_TABLE
from tests.query.harness import allow_overflow

SCHEMA = load_default_schema()
EXTREME_VALUES = {
    "patient_id": [-1],
    "visit_id": [-1, 0, 10**12],
    "admit_date": [datetime.date(year, 1, 1) for year in range(2015, 2031)],
    "visit_type": ["outpatient", "emergency", "inpatient", "telehealth"],
    "length_of_stay": [0, 365],
    "age": [0, 55, 110],
    "sex": ["F"],
    "diagnosis_code": ["!", "E11.9", "E11.X", "I50.9", "J45.X", "N18.9", "I10"],
    "procedure_code": [None, "!", "1e400"],
    "systolic_bp": [None, 0, 300],
    "hba1c": [None, Decimal(0), Decimal(25)],
    "total_cost": [Decimal(0), Decimal(10_000_000)],
    "discharge_status": ["home", "died"],
}
# (SQL, bounds). Each is a way in which a library has got sensitivity wrong.
PITFALLS = [
    ("SELECT sum(total_cost * 1000 + 5) AS x FROM visits", [-10, 3]),
    ("SELECT sum(-total_cost) AS x FROM visits", [-1000, -999]),
    ("SELECT sum(age * 100000000000000000) AS x FROM visits", [0, 10**14]),
    ("SELECT avg(1 / (age - 55)) AS x FROM visits", [-0.5, 0.001]),
    ("SELECT sum(exp(systolic_bp * 3.0)) AS x FROM visits", [0, 7]),
    ("SELECT var_samp(ln(hba1c)) AS x FROM visits", [-1, 2]),
    ("SELECT var_pop(total_cost) AS x FROM visits", None),
    ("SELECT median(total_cost - 5) AS x FROM visits", [1, 99_999]),
    ("SELECT sum(TRY_CAST(procedure_code AS DOUBLE)) AS x FROM visits", [0, 1]),
    ("SELECT age, count(DISTINCT patient_id) AS x, count(*) AS n FROM visits GROUP BY age", None),
    ("SELECT count(DISTINCT (patient_id, diagnosis_code)) AS x FROM visits", None),
    ("SELECT count(*) AS x FROM visits a JOIN visits b USING (patient_id)", None),
    (
        "SELECT count(*) AS x FROM visits a JOIN visits b "
        "ON a.patient_id = b.patient_id AND a.visit_id < b.visit_id AND a.age > 50",
        None,
    ),
    ("SELECT sum(n) AS x FROM (SELECT count(*) AS n FROM visits GROUP BY patient_id)", [0, 9]),
    (
        "SELECT avg(age) AS x FROM (SELECT patient_id, age FROM visits UNION ALL "
        "SELECT patient_id, systolic_bp FROM visits)",
        None,
    ),
    (
        "SELECT sum(age) AS x FROM (SELECT age FROM visits QUALIFY "
        "row_number() OVER (PARTITION BY patient_id ORDER BY diagnosis_code) <= 2)",
        None,
    ),
    ("SELECT y, count(*) AS x FROM visits, (VALUES (1), (50)) t(y) WHERE age > y GROUP BY y", None),
]


@pytest.fixture(scope="module")
def snapshots(tmp_path_factory):
    """The other patients, the same with the adversarial patient, and that patient alone."""
    others = list(generate_batches(SCHEMA, 5_000, 1))
    generator = random.Random(0)
    columns = {name: generator.choices(values, k=300) for name, values in EXTREME_VALUES.items()}
    patient = pyarrow.RecordBatch.from_pydict(columns, others[0].schema)
    directory = tmp_path_factory.mktemp("neighbours")
    return [
        open_snapshot(directory / write_snapshot(batches, SCHEMA, directory))
        for batches in (others, [*others, patient], [patient])
    ]


@allow_overflow()
def check_neighbours(statistic, snapshots):
    """The patient must change nobody else's contribution, and keep her own within bounds."""
    plan = compile_statistic(statistic, SCHEMA)
    parameters = choose_first_parameters(statistic.parameters)
    without_patient, with_patient, patient_alone = (
        prepare_statistic(plan, snapshot).execute(parameters) for snapshot in snapshots
    )
    difference = with_patient - without_patient
    assert difference.tolist() == patient_alone.tolist()
    start = 0
    for table in plan.release.tables:
        for component in table.components:
            end = start + table.cell_count * component.bin_count
            assert np.abs(difference[start:end]).sum() <= compute_sensitivity(component)
            start = end


@pytest.mark.parametrize("path", EXAMPLE_PATHS, ids=lambda path: path.stem)
def test_example_respects_its_sensitivity(path, snapshots):
    check_neighbours(load_request_draft(path).statistic, snapshots)


@pytest.mark.parametrize(("sql", "bounds"), PITFALLS, ids=range(len(PITFALLS)))
def test_pitfall_respects_its_sensitivity(sql, bounds, snapshots):
    changes = {"sql": sql, "bounds": {"x": bounds}, "parameters": {}, "keys": {}}
    draft = load_request_draft(DIABETES_TABLE | changes | {"max_rows_per_patient": 7})
    check_neighbours(draft.statistic, snapshots)
