"""A model of a hospital's visits, for the columns of the default schema.

The rates are invented. They give statistics a plausible signal, and support no medical conclusion.
"""

import datetime
from dataclasses import dataclass

import numpy as np

from riverbend.model.expressions import EPOCH
from riverbend.storage.arrow_columns import Array
from riverbend.synthetic.catalog import (
    AGE_BAND_STARTS,
    CARDIOMETABOLIC_GROUPS,
    load_catalog,
)
from riverbend.synthetic.columns import (
    GeneratedColumn,
    Patients,
    draw_from_tables,
)

OUTPATIENT, EMERGENCY, INPATIENT, TELEHEALTH = range(4)
HOME, TRANSFER, DIED, OTHER = range(4)
FIRST_DAY = (datetime.date(2015, 1, 1) - EPOCH).days
LAST_DAY = (datetime.date(2026, 12, 31) - EPOCH).days
PANDEMIC_DAY = (datetime.date(2020, 3, 1) - EPOCH).days
DAYS_PER_YEAR = 365.25
MAX_AGE = 110

_CHRONIC_SLOT_COUNT = 3
_AGE_BANDS = np.searchsorted(AGE_BAND_STARTS, np.arange(MAX_AGE + 1), side="right") - 1
# By day since 1970, the share of acute visits that the winter season makes respiratory.
_SEASONAL_SHARES = 0.06 * (1 + np.cos(2 * np.pi * (np.arange(LAST_DAY + 1) - 15) / DAYS_PER_YEAR))


@dataclass(frozen=True)
class Hospital:
    """The parameters in which hospitals, and variants, differ."""

    variant: int
    median_visit_count: float
    visit_count_sigma: float
    age_shift_years: float
    admission_factor: float
    readmission_probability: float
    chronic_visit_share: float
    telehealth_share: float
    # Above 1, patients' histories start early in the period; below 1, late.
    start_exponent: float
    null_factor: float
    cost_factor: float


def draw_hospital(seed: int, variant: int) -> Hospital:
    """Return the parameters of one hospital. A variant shifts them alike for every seed."""
    factors = np.random.default_rng(seed).lognormal(0, 0.1, 10)
    if variant:
        factors *= np.random.default_rng([variant, 1]).uniform(0.5, 1.7, len(factors))
    return Hospital(
        variant=variant,
        median_visit_count=5 * factors[0],
        visit_count_sigma=1.15 * factors[1] ** 0.4,
        age_shift_years=20 * (factors[2] - 1),
        admission_factor=0.8 * factors[3],
        readmission_probability=0.17 * factors[4],
        chronic_visit_share=0.5 * factors[5] ** 0.6,
        telehealth_share=0.17 * factors[6],
        start_exponent=0.9 * factors[7],
        null_factor=factors[8],
        cost_factor=factors[9],
    )


class VisitGenerator:
    """Generates the visits of one block of patients, each patient's in date order."""

    def __init__(self, hospital: Hospital, patients: Patients, random: np.random.Generator) -> None:
        self._hospital = hospital
        self._patients = patients
        self._random = random
        self._catalog = load_catalog(hospital.variant)

    def generate_columns(self) -> dict[str, GeneratedColumn]:
        """Return every column of the default schema except the identifiers."""
        patients, catalog = self._patients, self._catalog
        sexes = self._random.choice(3, patients.count, p=(0.53, 0.465, 0.005))
        days = self._draw_days()
        birth_days = patients.expand(self._draw_birth_days(days))
        ages = _compute_ages(days, birth_days)
        strata = _AGE_BANDS[ages] * 2 + patients.expand(sexes % 2)
        conditions = self._draw_chronic_conditions(strata[patients.first_rows])
        diagnoses = self._draw_diagnoses(days, ages, strata, conditions)
        visit_types = self._draw_visit_types(days, diagnoses)
        stays = self._draw_stays(ages, diagnoses, visit_types)
        self._add_readmissions(days, diagnoses, visit_types, stays)
        self._remove_overlaps(days, stays)
        ages = _compute_ages(days, birth_days)
        procedures = self._draw_procedures(visit_types)
        return {
            "admit_date": GeneratedColumn(days),
            "visit_type": GeneratedColumn(visit_types),
            "length_of_stay": GeneratedColumn(stays),
            "age": GeneratedColumn(ages),
            "sex": GeneratedColumn(patients.expand(sexes)),
            "diagnosis_code": GeneratedColumn(diagnoses, dictionary=catalog.diagnosis_codes),
            "procedure_code": procedures,
            "systolic_bp": self._draw_systolic_pressures(ages, conditions, visit_types),
            "hba1c": self._draw_hba1c(conditions, diagnoses),
            "total_cost": self._draw_costs(visit_types, stays, procedures),
            "discharge_status": self._draw_discharge_statuses(ages, diagnoses, visit_types),
        }

    def _draw_uniform(self) -> Array:
        return self._random.random(self._patients.row_count, np.float32)

    def _draw_normal(self) -> Array:
        return self._random.standard_normal(self._patients.row_count, np.float32)

    def _draw_days(self) -> Array:
        """Spread each patient's visits over a window that grows with their number."""
        patients, random = self._patients, self._random
        period = LAST_DAY - FIRST_DAY
        spans = period * (1 - np.exp(-patients.row_counts * random.gamma(2, 0.04, patients.count)))
        # Windows may overhang the period and are then cut, so its ends are not depleted.
        start_fractions = random.random(patients.count) ** self._hospital.start_exponent
        starts = start_fractions * (period + 0.2 * spans) - 0.6 * spans
        ends = np.minimum(starts + spans, period)
        starts = np.maximum(starts, 0)
        offsets = patients.draw_sorted_fractions(random) * patients.expand(ends - starts)
        days: Array = (patients.expand(starts + FIRST_DAY + 0.5) + offsets).astype(np.int32)
        return days

    def _draw_birth_days(self, days: Array) -> Array:
        """Draw ages at the first visit. Patients with many visits tend to be older."""
        patients, random = self._patients, self._random
        adult_means = 42 + self._hospital.age_shift_years + 4 * np.log(patients.row_counts)
        adult_ages = 18 + np.abs(random.normal(adult_means - 18, 19)) % 80
        is_child = random.random(patients.count) < 0.15
        ages = np.where(is_child, 18 * random.random(patients.count), adult_ages)
        birth_days: Array = days[patients.first_rows] - (ages * DAYS_PER_YEAR).astype(np.int32)
        return birth_days

    def _draw_chronic_conditions(self, strata: Array) -> Array:
        """Return each patient's chronic diagnoses, one row per slot. Comorbidities cluster."""
        catalog, random = self._catalog, self._random
        primary = draw_from_tables(random, catalog.chronic_tables, strata)
        is_cardiometabolic = catalog.get_group_mask(*CARDIOMETABOLIC_GROUPS)[primary] & (strata > 3)
        conditions = [primary]
        for _ in range(1, _CHRONIC_SLOT_COUNT):
            related = draw_from_tables(random, catalog.cardiometabolic_tables, strata)
            unrelated = draw_from_tables(random, catalog.chronic_tables, strata)
            is_related = is_cardiometabolic & (random.random(len(strata)) < 0.6)
            is_present = random.random(len(strata)) < 0.2 + 0.07 * strata
            additional = np.where(is_related, related, unrelated)
            conditions.append(np.where(is_present, additional, primary))
        return np.stack(conditions)

    def _draw_diagnoses(self, days: Array, ages: Array, strata: Array, conditions: Array) -> Array:
        catalog, patients, random = self._catalog, self._patients, self._random
        diagnoses = draw_from_tables(random, catalog.acute_tables, strata)
        is_too_early = catalog.get_group_mask("pandemic")[diagnoses] & (days < PANDEMIC_DAY)
        rows = np.flatnonzero(is_too_early | (self._draw_uniform() < _SEASONAL_SHARES[days]))
        diagnoses[rows] = draw_from_tables(random, catalog.respiratory_tables, strata[rows])
        # Some patients acquire their conditions within the window, which gives incident cases.
        onsets = random.uniform(-1.5, 0.7, patients.count) * patients.row_counts
        has_onset = np.arange(patients.row_count) >= patients.expand(patients.first_rows + onsets)
        shares = self._hospital.chronic_visit_share * np.minimum(0.3 + ages / 60, 1.4)
        rows = np.flatnonzero(has_onset & (self._draw_uniform() < shares))
        slots = random.integers(0, _CHRONIC_SLOT_COUNT + 1, len(rows)) % _CHRONIC_SLOT_COUNT
        diagnoses[rows] = conditions[slots, patients.expand(np.arange(patients.count))[rows]]
        return diagnoses

    def _draw_visit_types(self, days: Array, diagnoses: Array) -> Array:
        catalog, hospital = self._catalog, self._hospital
        admission = catalog.admission_probabilities * hospital.admission_factor
        is_urgent = catalog.get_group_mask("urgent", "critical", "respiratory", "pandemic")
        emergency = np.where(is_urgent, 0.33, 0.02) + 0.6 * admission
        draws = self._draw_uniform()
        remote_shares = np.where(days < PANDEMIC_DAY, 0.01, hospital.telehealth_share)
        visit_types = np.where(self._draw_uniform() < remote_shares, TELEHEALTH, OUTPATIENT)
        visit_types[draws < (admission + (1 - admission) * emergency)[diagnoses]] = EMERGENCY
        visit_types[draws < admission[diagnoses]] = INPATIENT
        return visit_types

    def _draw_stays(self, ages: Array, diagnoses: Array, visit_types: Array) -> Array:
        stays: Array = ((visit_types == EMERGENCY) & (self._draw_uniform() < 0.12)).astype(np.int32)
        rows = np.flatnonzero(visit_types == INPATIENT)
        is_critical = self._catalog.get_group_mask("critical")[diagnoses[rows]]
        log_medians = 0.6 + 0.009 * ages[rows] + 0.45 * is_critical
        stays[rows] = self._random.lognormal(log_medians, 0.8).round().clip(1, 365)
        return stays

    def _select_rows_with_successor(self, is_selected: Array) -> Array:
        is_selected[self._patients.last_rows] = False
        return np.flatnonzero(is_selected)

    def _add_readmissions(
        self, days: Array, diagnoses: Array, visit_types: Array, stays: Array
    ) -> None:
        """Turn some visits that follow a stay into another stay, soon after the discharge."""
        random = self._random
        rows = self._select_rows_with_successor(visit_types == INPATIENT)
        probabilities = self._hospital.readmission_probability * np.sqrt(stays[rows] / 4)
        rows = rows[random.random(len(rows)) < probabilities]
        return_days = days[rows] + stays[rows] + random.geometric(1 / 16, len(rows))
        # The pandemic diagnosis must not move to a day before it existed.
        is_pandemic = self._catalog.get_group_mask("pandemic")[diagnoses[rows + 1]]
        repeated_rows = rows[is_pandemic | (random.random(len(rows)) < 0.5)]
        diagnoses[repeated_rows + 1] = diagnoses[repeated_rows]
        days[rows + 1] = np.minimum(days[rows + 1], return_days)
        visit_types[rows + 1] = INPATIENT
        stays[rows + 1] = random.lognormal(1.4, 0.8, len(rows)).round().clip(1, 365)

    def _remove_overlaps(self, days: Array, stays: Array) -> None:
        rows = self._select_rows_with_successor(stays > 0)
        stays[rows] = np.minimum(stays[rows], days[rows + 1] - days[rows])

    def _draw_nulls(self, probabilities: Array) -> Array:
        is_null: Array = self._draw_uniform() < probabilities ** (1 / self._hospital.null_factor)
        return is_null

    def _draw_procedures(self, visit_types: Array) -> GeneratedColumn:
        return GeneratedColumn(
            draw_from_tables(self._random, self._catalog.procedure_tables, visit_types),
            self._draw_nulls(np.array([0.55, 0.35, 0.2, 0.8], np.float32)[visit_types]),
            self._catalog.procedure_codes,
        )

    def _draw_systolic_pressures(
        self, ages: Array, conditions: Array, visit_types: Array
    ) -> GeneratedColumn:
        is_hypertensive = self._catalog.get_group_mask("hypertension")[conditions].any(axis=0)
        baselines = self._patients.expand(self._random.normal(104 + 15 * is_hypertensive, 9))
        pressures = baselines + 0.35 * ages + 6 * (visit_types == EMERGENCY)
        return GeneratedColumn(
            (pressures + 10 * self._draw_normal()).clip(60, 260).astype(np.int32),
            self._draw_nulls(np.array([0.2, 0.03, 0.01, 0.9], np.float32)[visit_types]),
        )

    def _draw_hba1c(self, conditions: Array, diagnoses: Array) -> GeneratedColumn:
        patients, is_diabetes = self._patients, self._catalog.get_group_mask("diabetes")
        is_diabetic = is_diabetes[conditions].any(axis=0)
        medians, sigmas = np.where(is_diabetic, 75, 54), np.where(is_diabetic, 0.17, 0.05)
        baselines = patients.expand(self._random.lognormal(np.log(medians), sigmas))
        null_probabilities = patients.expand(np.where(is_diabetic, 0.85, 0.96).astype(np.float32))
        null_probabilities[is_diabetes[diagnoses]] = 0.35
        return GeneratedColumn(
            (baselines * (1 + 0.05 * self._draw_normal())).clip(35, 200).astype(np.int32),
            self._draw_nulls(null_probabilities),
        )

    def _draw_costs(
        self, visit_types: Array, stays: Array, procedures: GeneratedColumn
    ) -> GeneratedColumn:
        median_cents = np.array([22_000, 130_000, 500_000, 9_000])[visit_types] + 190_000 * stays
        factors = np.exp(0.6 * self._draw_normal()) * self._hospital.cost_factor
        factors[procedures.is_null] *= 0.7
        return GeneratedColumn((median_cents * factors).clip(0, 10**9).astype(np.int64))

    def _draw_discharge_statuses(
        self, ages: Array, diagnoses: Array, visit_types: Array
    ) -> GeneratedColumn:
        draws = self._draw_uniform()
        transfer_shares = np.array([0.002, 0.04, 0.15, 0.0])[visit_types] * (0.3 + ages / 70)
        statuses = np.where(draws < transfer_shares, TRANSFER, HOME)
        statuses[draws > 0.985] = OTHER
        # Only a patient's last visit can end in death.
        rows = self._patients.last_rows
        is_critical = self._catalog.get_group_mask("critical")[diagnoses[rows]]
        risks = np.array([0.0, 0.02, 0.2, 0.0])[visit_types[rows]] * (1 + 1.5 * is_critical)
        risks *= (ages[rows] / 70) ** 2
        statuses[rows[self._random.random(len(rows)) < risks]] = DIED
        return GeneratedColumn(statuses)


def _compute_ages(days: Array, birth_days: Array) -> Array:
    ages: Array = ((days - birth_days) / DAYS_PER_YEAR).astype(np.intp)
    return np.minimum(ages, MAX_AGE)
