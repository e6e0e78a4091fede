"""Converts an ATLAS cohort definition to SQL and code lists."""

import os
import warnings
from pathlib import Path
from typing import NamedTuple

from riverbend.cohorts.code_list_files import decode_json, read_file
from riverbend.cohorts.cohort_sql import format_cohort_sql
from riverbend.cohorts.concept_sets import describe_unknown_ids, expand_concept_sets
from riverbend.cohorts.definitions import CohortDefinition
from riverbend.cohorts.vocabulary import Vocabulary, VocabularySource, open_vocabulary
from riverbend.model.statistic import check_distinct, check_table_name
from riverbend.system.errors import InvalidRequestError, prefix_errors
from riverbend.system.text import escape_for_terminal


class UnknownConceptWarning(UserWarning):
    """A definition or a query needs concepts that the vocabulary lacks."""


class Cohort(NamedTuple):
    """A SELECT of person_id, cohort_start_date and cohort_end_date, and the lists that it reads."""

    sql: str
    code_lists: dict[str, tuple[int, ...]]


def convert_cohort(
    path: str | os.PathLike[str], vocabulary: VocabularySource = None, name: str | None = None
) -> Cohort:
    """Return the cohort that the ATLAS definition at path selects.

    With a name, concept set N becomes the code list NAME_N. Without, the SQL holds the concept ids.
    """
    if name is not None:
        check_table_name(name, "cohorts")
    return load_cohort(Path(path).expanduser(), open_vocabulary(vocabulary), name)


def load_cohort(path: Path, vocabulary: Vocabulary | None, name: str | None) -> Cohort:
    """Like convert_cohort, with an open vocabulary."""
    label = escape_for_terminal(str(path))
    with prefix_errors(label):
        definition = decode_json(read_file(path), CohortDefinition)
        check_distinct((item.id for item in definition.concept_sets), "ConceptSets")
        expressions = {item.id: item.expression for item in definition.concept_sets}
        used_ids = _list_used_sets(definition)
        if missing_ids := set(used_ids).difference(expressions):
            raise InvalidRequestError(f"ConceptSets has no set with the id {min(missing_ids)}")
        lists, unknown_ids = expand_concept_sets([expressions[i] for i in used_ids], vocabulary)
    if unknown_ids:
        cause = describe_unknown_ids(unknown_ids)
        message = f"{label}: {cause}; each is used without descendants or mapped concepts"
        warnings.warn(message, UnknownConceptWarning, stacklevel=3)
    codes = {set_id: ids for set_id, ids in zip(used_ids, lists, strict=True) if ids}

    def format_membership(column: str, set_id: int) -> str:
        if set_id not in codes:
            return "FALSE"
        options = f"${name}_{set_id}" if name else f"({', '.join(map(str, codes[set_id]))})"
        return f"{column} IN {options}"

    code_lists = {f"{name}_{set_id}": ids for set_id, ids in codes.items() if name}
    return Cohort(format_cohort_sql(definition, format_membership), code_lists)


def _list_used_sets(definition: CohortDefinition) -> list[int]:
    """Return the ids of the sets that the SQL tests. A refusal thus precedes their expansion."""
    set_ids = set()

    def record_set(column: str, set_id: int) -> str:
        set_ids.add(set_id)
        return column

    try:
        format_cohort_sql(definition, record_set)
    except RecursionError:
        raise InvalidRequestError("its criteria are nested too deeply") from None
    return sorted(set_ids)
