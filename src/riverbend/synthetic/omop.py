"""The hospital model's visits as the tables of the shipped schema omop.

Drugs and measurements follow the diagnoses, and every event lies between its patient's birth and
death, within the observation period. Codes without a listed concept get local concept ids.
"""

import functools
from collections.abc import Callable, Sequence

import numpy as np

from riverbend.model.schema import SCHEMA_DIRECTORY, Schema, load_schema
from riverbend.storage.arrow_columns import Array
from riverbend.storage.months import to_months
from riverbend.synthetic.columns import GeneratedColumn, GeneratedTable, Patients
from riverbend.synthetic.eras import Eras, build_eras
from riverbend.synthetic.hospital import DIED

# OMOP reserves the ids from here on for concepts outside its vocabularies.
_FIRST_LOCAL_CONCEPT_ID = 2_000_000_000
# By ICD-10 category: the condition's concept, and the ingredients that are prescribed for it.
_CONDITIONS = {
    "A41": (132797, ()),
    "D64": (439777, ()),
    "E03": (140673, (1501700,)),
    "E11": (201826, (1503297, 1503297, 1560171)),
    "E66": (433736, ()),
    "E78": (432867, (1545958, 1539403)),
    "F32": (440383, (739138,)),
    "F41": (442077, (739138,)),
    "I10": (320128, (1308216, 974166, 1332418)),
    "I21": (4329847, (1307046, 1545958)),
    "I25": (317576, (1545958, 1307046)),
    "I48": (313217, (1310149, 1307046)),
    "I50": (316139, (956874, 1308216)),
    "J06": (257011, (1125315, 1713332)),
    "J18": (255848, (1713332,)),
    "J20": (260139, (1125315, 1713332)),
    "J44": (255573, (1154343,)),
    "J45": (317009, (1154343,)),
    "K21": (318800, (923645,)),
    "M17": (80180, (1177480, 1125315)),
    "M54": (194133, (1177480, 1125315)),
    "N18": (46271022, (1308216,)),
    "N39": (81902, (1713332,)),
    "U07": (37311061, (1125315,)),
}
_DRUGS = tuple(sorted({drug for _, drugs in _CONDITIONS.values() for drug in drugs}))
_PREFERENCE_COUNT = 6
_PROCEDURES = {
    "99213": 4240345,
    "99214": 4326177,
    "45378": 4249893,
    "90935": 4146536,
    "96372": 4295880,
}
# Systolic blood pressure, HbA1c and creatinine. Numbers are in thousandths.
_MEASUREMENTS: dict[str, tuple[str | int, ...]] = {
    "measurement_concept_id": (3004249, 3004410, 3016723),
    "measurement_source_value": ("8480-6", "4548-4", "2160-0"),
    "unit_concept_id": (8876, 8554, 8840),
    "unit_source_value": ("mm[Hg]", "%", "mg/dL"),
    "range_low": (90_000, 4_000, 600),
    "range_high": (129_000, 5_600, 1_300),
}


class OmopGenerator:
    """Generates the tables of one block of patients."""

    def __init__(
        self,
        patients: Patients,
        visits: dict[str, GeneratedColumn],
        visit_ids: Array,
        random: np.random.Generator,
    ) -> None:
        self._patients = patients
        self._visits = visits
        self._visit_ids = visit_ids
        self._random = random
        self._days = visits["admit_date"].values
        self._end_days = self._days + visits["length_of_stay"].values
        self._diagnoses = visits["diagnosis_code"]

    def generate_table(self, table: Schema) -> GeneratedTable | None:
        """Return the columns that table declares as omop does, or None if it is no such table."""
        generators: dict[str, Callable[[], GeneratedTable]] = {
            "person": self._generate_persons,
            "observation_period": self._generate_periods,
            "visit_occurrence": self._generate_visits,
            "condition_occurrence": self._generate_conditions,
            "drug_exposure": lambda: self._drug_exposures,
            "procedure_occurrence": self._generate_procedures,
            "measurement": self._generate_measurements,
            "observation": self._generate_observations,
            "death": self._generate_deaths,
            "visit_detail": self._generate_visit_details,
            "device_exposure": self._generate_devices,
            "specimen": functools.partial(self._generate_dates, "specimen_date", 0.05),
            "note": functools.partial(self._generate_dates, "note_date", 0.05),
            "payer_plan_period": self._generate_plan_periods,
            "condition_era": self._generate_condition_eras,
            "drug_era": self._generate_drug_eras,
            "dose_era": self._generate_dose_eras,
            "episode": self._generate_episodes,
        }
        if table.table not in generators:
            return None
        shipped = _get_omop_table(table.table)
        if table.one_row_per_patient and table.table not in (
            "person",
            "observation_period",
            "death",
        ):
            return None
        names = {column.name for column in table.columns if column in shipped.columns}
        indexed_names = {index.column for index in table.indexes}
        generated = generators[table.table]()
        columns = {
            name: column
            for name, column in generated.columns.items()
            if name in names and (column.dictionary or name not in indexed_names)
        }
        return GeneratedTable(generated.visits, columns) if columns else None

    def _generate_persons(self) -> GeneratedTable:
        rows = self._patients.first_rows
        age_months = 12 * self._visits["age"].values[rows] + self._random.integers(1, 12, len(rows))
        months = to_months(self._days[rows]) - age_months
        columns = {
            "gender_concept_id": GeneratedColumn(
                self._visits["sex"].values[rows], None, (8532, 8507, 0)
            ),
            "year_of_birth": GeneratedColumn(1970 + months // 12),
            "month_of_birth": GeneratedColumn(1 + months % 12),
            "day_of_birth": GeneratedColumn(self._random.integers(1, 29, len(rows))),
        }
        return GeneratedTable(rows, columns)

    def _generate_periods(self) -> GeneratedTable:
        first_rows, last_rows = self._patients.first_rows, self._patients.last_rows
        days_before, days_after = self._random.integers(0, 1_100, (2, len(first_rows)))
        days_before = np.minimum(days_before, 365 * self._visits["age"].values[first_rows])
        is_alive = self._visits["discharge_status"].values[last_rows] != DIED
        columns = {
            "observation_period_start_date": GeneratedColumn(self._days[first_rows] - days_before),
            "observation_period_end_date": GeneratedColumn(
                self._end_days[last_rows] + is_alive * (days_after // 3)
            ),
        }
        return GeneratedTable(first_rows, columns)

    def _generate_visits(self) -> GeneratedTable:
        rows = np.arange(self._patients.row_count)
        is_first = rows == self._patients.expand(self._patients.first_rows)
        columns = {
            "visit_concept_id": GeneratedColumn(
                self._visits["visit_type"].values, None, (9202, 9203, 9201, 5083)
            ),
            "visit_start_date": GeneratedColumn(self._days),
            "visit_end_date": GeneratedColumn(self._end_days),
            "preceding_visit_occurrence_id": GeneratedColumn(self._visit_ids - 1, is_first),
        }
        return GeneratedTable(rows, columns)

    def _map_diagnoses(self) -> GeneratedColumn:
        codes = map(str, self._diagnoses.dictionary)
        concepts = [_CONDITIONS.get(code[:3], (None,))[0] for code in codes]
        return GeneratedColumn(self._diagnoses.values, None, _add_local_concepts(concepts, 0))

    def _generate_conditions(self) -> GeneratedTable:
        columns = {
            "condition_concept_id": self._map_diagnoses(),
            "condition_start_date": GeneratedColumn(self._days),
            "condition_end_date": GeneratedColumn(self._end_days, self._end_days == self._days),
            "condition_source_value": self._diagnoses,
            "visit_occurrence_id": GeneratedColumn(self._visit_ids),
        }
        return GeneratedTable(np.arange(self._patients.row_count), columns)

    @functools.cached_property
    def _drug_exposures(self) -> GeneratedTable:
        choices = np.full((len(self._diagnoses.dictionary), _PREFERENCE_COUNT), -1)
        for index, code in enumerate(map(str, self._diagnoses.dictionary)):
            if drugs := _CONDITIONS.get(code[:3], (0, ()))[1]:
                choices[index] = np.resize(list(map(_DRUGS.index, drugs)), _PREFERENCE_COUNT)
        preferences = self._random.integers(0, _PREFERENCE_COUNT, self._patients.count)
        indexes = choices[self._diagnoses.values, self._patients.expand(preferences)]
        rows = np.flatnonzero((indexes >= 0) & (self._random.random(len(indexes)) < 0.75))
        supplies = self._random.choice([10, 30, 30, 90], len(rows))
        columns = {
            "drug_concept_id": GeneratedColumn(indexes[rows], None, _DRUGS),
            "drug_source_value": GeneratedColumn(indexes[rows], None, tuple(map(str, _DRUGS))),
            "drug_exposure_start_date": GeneratedColumn(self._days[rows]),
            "drug_exposure_end_date": GeneratedColumn(self._days[rows] + supplies - 1),
            "days_supply": GeneratedColumn(supplies),
            "quantity": GeneratedColumn(1000 * supplies),
        }
        return GeneratedTable(rows, columns)

    def _generate_procedures(self) -> GeneratedTable:
        procedures = self._visits["procedure_code"]
        rows = _find_present_rows(procedures)
        concepts = [_PROCEDURES.get(str(code)) for code in procedures.dictionary]
        columns = {
            "procedure_concept_id": GeneratedColumn(
                procedures.values[rows], None, _add_local_concepts(concepts, 100_000)
            ),
            "procedure_date": GeneratedColumn(self._days[rows]),
            "procedure_source_value": procedures.take_rows(rows),
        }
        return GeneratedTable(rows, columns)

    def _generate_measurements(self) -> GeneratedTable:
        is_renal = np.char.startswith(np.array(self._diagnoses.dictionary), "N18")[
            self._diagnoses.values
        ]
        creatinine = GeneratedColumn(
            self._random.lognormal(np.log(np.where(is_renal, 190, 90)), 0.2).astype(np.int64),
            self._random.random(len(is_renal)) > np.where(is_renal, 0.8, 0.15),
        )
        results = self._visits["systolic_bp"], self._visits["hba1c"], creatinine
        present_rows = list(map(_find_present_rows, results))
        keys = [len(results) * item + kind for kind, item in enumerate(present_rows)]
        rows, kinds = np.divmod(np.sort(np.concatenate(keys)), len(results))
        values = np.stack([result.values for result in results])[kinds, rows]
        columns = {name: GeneratedColumn(kinds, None, item) for name, item in _MEASUREMENTS.items()}
        columns["measurement_id"] = GeneratedColumn(len(results) * self._visit_ids[rows] + kinds)
        columns["measurement_date"] = GeneratedColumn(self._days[rows])
        columns["value_as_number"] = GeneratedColumn(values * np.take([1000, 100, 10], kinds))
        return GeneratedTable(rows, columns)

    def _generate_observations(self) -> GeneratedTable:
        rows = np.flatnonzero(self._random.random(self._patients.row_count) < 0.2)
        columns = {
            "observation_date": GeneratedColumn(self._days[rows]),
            "value_as_number": GeneratedColumn(np.zeros_like(rows), np.ones(len(rows), bool)),
        }
        return GeneratedTable(rows, columns)

    def _generate_deaths(self) -> GeneratedTable:
        rows = np.flatnonzero(self._visits["discharge_status"].values == DIED)
        columns = {
            "death_date": GeneratedColumn(self._end_days[rows]),
            "cause_concept_id": self._map_diagnoses().take_rows(rows),
            "cause_source_value": self._diagnoses.take_rows(rows),
        }
        return GeneratedTable(rows, columns)

    def _generate_dates(self, column_name: str, probability: float) -> GeneratedTable:
        rows = np.flatnonzero(self._random.random(self._patients.row_count) < probability)
        return GeneratedTable(rows, {column_name: GeneratedColumn(self._days[rows])})

    def _generate_stays(self, table_name: str, min_day_count: int) -> GeneratedTable:
        rows = np.flatnonzero(self._end_days - self._days >= min_day_count)
        columns = {
            f"{table_name}_start_date": GeneratedColumn(self._days[rows]),
            f"{table_name}_end_date": GeneratedColumn(self._end_days[rows]),
            "visit_occurrence_id": GeneratedColumn(self._visit_ids[rows]),
        }
        return GeneratedTable(rows, columns)

    def _generate_visit_details(self) -> GeneratedTable:
        return self._generate_stays("visit_detail", 1)

    def _generate_devices(self) -> GeneratedTable:
        return self._generate_stays("device_exposure", 5)

    def _generate_episodes(self) -> GeneratedTable:
        table = self._generate_stays("episode", 7)
        table.columns["episode_object_concept_id"] = self._map_diagnoses().take_rows(table.visits)
        return table

    def _generate_plan_periods(self) -> GeneratedTable:
        first_rows, last_rows = self._patients.first_rows, self._patients.last_rows
        columns = {
            "payer_plan_period_start_date": GeneratedColumn(self._days[first_rows]),
            "payer_plan_period_end_date": GeneratedColumn(self._end_days[last_rows]),
        }
        return GeneratedTable(first_rows, columns)

    def _generate_condition_eras(self) -> GeneratedTable:
        concepts, visits = self._map_diagnoses(), np.arange(self._patients.row_count)
        # A condition without an end date lasts one day.
        end_days = np.maximum(self._end_days, self._days + 1)
        eras = build_eras(self._patients, visits, concepts, self._days, end_days)
        columns = eras.get_date_columns("condition_era")
        columns["condition_concept_id"] = eras.concepts
        columns["condition_occurrence_count"] = GeneratedColumn(eras.event_counts)
        return GeneratedTable(eras.visits, columns)

    @functools.cached_property
    def _drug_eras(self) -> Eras:
        visits, columns = self._drug_exposures.visits, self._drug_exposures.columns
        days = self._days[visits], columns["drug_exposure_end_date"].values
        return build_eras(self._patients, visits, columns["drug_concept_id"], *days)

    def _generate_drug_eras(self) -> GeneratedTable:
        eras = self._drug_eras
        columns = eras.get_date_columns("drug_era")
        columns["drug_concept_id"] = eras.concepts
        columns["drug_exposure_count"] = GeneratedColumn(eras.event_counts)
        columns["gap_days"] = GeneratedColumn(eras.gap_day_counts)
        return GeneratedTable(eras.visits, columns)

    def _generate_dose_eras(self) -> GeneratedTable:
        eras = self._drug_eras
        columns = eras.get_date_columns("dose_era")
        columns["drug_concept_id"] = eras.concepts
        doses = self._random.choice([5_000, 10_000, 20_000, 40_000], len(eras.visits))
        columns["dose_value"] = GeneratedColumn(doses)
        return GeneratedTable(eras.visits, columns)


@functools.cache
def _get_omop_table(name: str) -> Schema:
    return load_schema(SCHEMA_DIRECTORY / "omop.toml").get_table(name)


def _find_present_rows(column: GeneratedColumn) -> Array:
    assert column.is_null is not None
    return np.flatnonzero(~column.is_null)


def _add_local_concepts(concepts: Sequence[int | None], offset: int) -> tuple[int, ...]:
    first_id = _FIRST_LOCAL_CONCEPT_ID + offset
    return tuple(concept or first_id + index for index, concept in enumerate(concepts))
