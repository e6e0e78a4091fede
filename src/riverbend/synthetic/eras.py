"""OMOP's eras: the spans in which a patient's events of one concept follow each other closely."""

from dataclasses import dataclass

import numpy as np

from riverbend.storage.arrow_columns import Array
from riverbend.synthetic.columns import GeneratedColumn, Patients

# The most days from the end of an era's events to the start of its next event.
PERSISTENCE_DAYS = 30
# Exceeds every difference of two dates.
_GROUP_SPACING_DAYS = 2**24


@dataclass(frozen=True)
class Eras:
    """One element for each era, in the order of their first events."""

    visits: Array
    concepts: GeneratedColumn
    start_days: Array
    end_days: Array
    event_counts: Array
    # The days of the era that no event covers.
    gap_day_counts: Array

    def get_date_columns(self, table_name: str) -> dict[str, GeneratedColumn]:
        """Return the start and end dates under their names in the table table_name."""
        return {
            f"{table_name}_start_date": GeneratedColumn(self.start_days),
            f"{table_name}_end_date": GeneratedColumn(self.end_days),
        }


def build_eras(
    patients: Patients, visits: Array, concepts: GeneratedColumn, start_days: Array, end_days: Array
) -> Eras:
    """Return the eras of events that are sorted by visit, and so by patient and start day."""
    concept_ids, concept_indexes = np.unique(concepts.dictionary, return_inverse=True)
    patient_indexes = patients.expand(np.arange(patients.count))[visits]
    groups = patient_indexes * len(concept_ids) + concept_indexes[concepts.values]
    order = np.argsort(groups, kind="stable")
    offsets = groups[order] * _GROUP_SPACING_DAYS
    latest_ends = np.maximum.accumulate(offsets + end_days[order])
    distances = offsets + start_days[order] - np.append(-_GROUP_SPACING_DAYS, latest_ends)[:-1]
    is_first = distances > PERSISTENCE_DAYS
    starts = np.flatnonzero(is_first)
    era_order = np.argsort(order[starts])
    first_events = order[starts][era_order]
    return Eras(
        visits[first_events],
        concepts.take_rows(first_events),
        start_days[first_events],
        np.maximum.reduceat(end_days[order], starts)[era_order],
        np.diff(starts, append=len(order))[era_order],
        np.add.reduceat(np.where(is_first, 0, (distances - 1).clip(0)), starts)[era_order],
    )
