"""The diagnosis and procedure codes of the hospital model, with their sampling tables.

diagnoses.csv lists real ICD-10-CM codes of common conditions, with invented frequencies. The long
tail of rare codes is generated: it has the form of ICD-10 codes, but not their meaning.
"""

import csv
import functools
import itertools
from dataclasses import dataclass
from pathlib import Path

import numpy as np

from riverbend.storage.arrow_columns import Array
from riverbend.synthetic.columns import build_lookup_table, compute_zipf_weights

DIAGNOSIS_COUNT = 2_000
PROCEDURE_COUNT = 500
# The first age of each band. A stratum is an age band and a sex.
AGE_BAND_STARTS = (0, 18, 30, 45, 65)
GROUPS = (
    "other",
    "hypertension",
    "diabetes",
    "cardiovascular",
    "respiratory",
    "pandemic",
    "urgent",
    "critical",
)
CARDIOMETABOLIC_GROUPS = ("hypertension", "diabetes", "cardiovascular")

_RARE_CATEGORY_COUNT = 300
# The total weight of the rare codes, in the units of diagnoses.csv.
_RARE_WEIGHT = 700.0
# Procedure codes by visit type, most frequent first.
_COMMON_PROCEDURES = (
    "99213 99214 36415 80053 85025 83036 80061 93000 90471 97110 77067 45378 20610 66984 43239",
    "99284 99285 99283 71046 93005 74177 70450 96374 12001",
    "99223 99232 99291 93306 93458 92928 27447 27130 47562 44970 59400 59510 33533 90935 31500",
    "99213 99212 99442 90834 99214",
)


@dataclass(frozen=True)
class Catalog:
    """Code lists. The arrays are indexed by diagnosis, and the tables are lookup tables."""

    diagnosis_codes: tuple[str, ...]
    groups: Array
    admission_probabilities: Array
    # One table for each stratum.
    acute_tables: Array
    chronic_tables: Array
    cardiometabolic_tables: Array
    respiratory_tables: Array
    procedure_codes: tuple[str, ...]
    # One table for each visit type.
    procedure_tables: Array

    def get_group_mask(self, *group_names: str) -> Array:
        """Return, for each diagnosis, whether it is in one of group_names."""
        return np.isin(self.groups, [GROUPS.index(name) for name in group_names])


def _list_diagnoses() -> list[dict[str, str]]:
    with (Path(__file__).parent / "diagnoses.csv").open(newline="", encoding="utf-8") as file:
        diagnoses = list(csv.DictReader(file))
    random = np.random.default_rng(0)
    # Rare codes avoid the listed categories, so that a prefix such as E11 keeps its meaning.
    used_categories = {diagnosis["code"][:3] for diagnosis in diagnoses}
    categories = [f"{letter}{number:02}" for letter in "ABDGHJKLMNRST" for number in range(95)]
    categories = [category for category in categories if category not in used_categories]
    chosen_categories = random.choice(categories, _RARE_CATEGORY_COUNT, replace=False).tolist()
    suffixes = ("0", "1", "2", "3", "8", "9", "10", "89")
    codes = [f"{category}.{suffix}" for category in chosen_categories for suffix in suffixes]
    weights = compute_zipf_weights(DIAGNOSIS_COUNT - len(diagnoses), offset=100) * _RARE_WEIGHT
    codes = random.permutation(codes).tolist()
    for rank, (code, weight) in enumerate(zip(codes, weights, strict=False)):
        diagnoses.append(
            {
                "code": code,
                "weight": str(weight),
                "course": "chronic" if rank % 4 == 0 else "acute",
                "group": "other",
                "admission_percent": str((1, 3, 25)[rank % 3]),
                "min_age": "0",
                "max_age": "110",
                "sex": "",
            }
        )
    return sorted(diagnoses, key=lambda diagnosis: diagnosis["code"])


def _build_procedures(random: np.random.Generator) -> tuple[tuple[str, ...], Array]:
    common_codes = [codes.split() for codes in _COMMON_PROCEDURES]
    rare_codes = (str(number) for number in range(10_021, 99_000, 173))
    candidates = dict.fromkeys(itertools.chain(*common_codes, rare_codes))
    codes = tuple(sorted(itertools.islice(candidates, PROCEDURE_COUNT)))
    tables = []
    for frequent_codes in common_codes:
        weights = random.permutation(compute_zipf_weights(len(codes), offset=10)) * 0.3
        frequent_indexes = [codes.index(code) for code in frequent_codes]
        weights[frequent_indexes] += compute_zipf_weights(len(frequent_codes), offset=2) * 0.7
        tables.append(build_lookup_table(weights))
    return codes, np.stack(tables)


@functools.cache
def load_catalog(variant: int) -> Catalog:
    """Return the code lists. Every variant has the same codes, with its own frequencies."""
    diagnoses = _list_diagnoses()
    fields = {key: np.array([diagnosis[key] for diagnosis in diagnoses]) for key in diagnoses[0]}
    random = np.random.default_rng(variant)
    # NumPy discards a KeyboardInterrupt while it casts or iterates over an array of texts.
    weights, min_ages, max_ages, admission_percents = (
        np.array([float(diagnosis[key]) for diagnosis in diagnoses])
        for key in ("weight", "min_age", "max_age", "admission_percent")
    )
    if variant:
        weights = weights ** random.uniform(0.7, 1.3) * random.lognormal(0, 0.9, len(weights))
    sexes = fields["sex"]
    groups = np.array([GROUPS.index(group) for group in fields["group"].tolist()])
    cardiometabolic_groups = list(map(GROUPS.index, CARDIOMETABOLIC_GROUPS))
    strata_weights = [
        weights * ((min_ages <= age) & (age <= max_ages) & ((sexes == "") | (sexes == sex)))
        for age in AGE_BAND_STARTS
        for sex in "FM"
    ]

    def build_tables(is_selected: Array) -> Array:
        return np.stack([build_lookup_table(stratum * is_selected) for stratum in strata_weights])

    procedure_codes, procedure_tables = _build_procedures(random)
    return Catalog(
        diagnosis_codes=tuple(fields["code"].tolist()),
        groups=groups,
        admission_probabilities=admission_percents.astype(np.float32) / 100,
        acute_tables=build_tables(fields["course"] == "acute"),
        chronic_tables=build_tables(fields["course"] == "chronic"),
        cardiometabolic_tables=build_tables(np.isin(groups, cardiometabolic_groups)),
        respiratory_tables=build_tables(fields["group"] == "respiratory"),
        procedure_codes=procedure_codes,
        procedure_tables=procedure_tables,
    )
