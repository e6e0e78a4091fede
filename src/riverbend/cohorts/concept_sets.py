"""ATLAS's concept sets, and their expansion to concept ids."""

import collections
from collections.abc import Collection, Iterable, Sequence
from typing import Annotated

import msgspec

from riverbend.cohorts.vocabulary import MISSING_VOCABULARY_ADVICE, Vocabulary
from riverbend.model.statistic import MAX_CODE_COUNT
from riverbend.system.errors import InvalidRequestError

ConceptId = Annotated[int, msgspec.Meta(ge=0, le=2**31 - 1)]

# Excluded concepts count too, so this exceeds MAX_CODE_COUNT.
_MAX_PAIR_COUNT = 20 * MAX_CODE_COUNT
_MAX_NAMED_ID_COUNT = 10
_DESCENDANTS_SQL = """
    SELECT ancestor_concept_id, descendant_concept_id FROM concept_ancestor
    WHERE ancestor_concept_id IN (FROM ids)"""
_MAPPED_SQL = """
    SELECT concept_id_2, concept_id_1 FROM concept_relationship
    WHERE relationship_id = 'Maps to' AND invalid_reason IS NULL AND concept_id_2 IN (FROM ids)"""
_VALIDITY_SQL = """
    SELECT concept_id, invalid_reason IS NULL FROM concept WHERE concept_id IN (FROM ids)"""


class Concept(msgspec.Struct, frozen=True, rename=str.upper):
    """A concept in an ATLAS file. Its name there is never read, since it can be anything."""

    concept_id: ConceptId


class ConceptSetItem(msgspec.Struct, frozen=True, rename="camel", forbid_unknown_fields=True):
    """A concept that a set includes or excludes, possibly with related ones."""

    concept: Concept
    is_excluded: bool = False
    include_descendants: bool = False
    include_mapped: bool = False


class ConceptSetExpression(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    """The concepts of the included items, less those of the excluded ones."""

    items: tuple[ConceptSetItem, ...]


def expand_concept_sets(
    expressions: Sequence[ConceptSetExpression], vocabulary: Vocabulary | None
) -> tuple[list[tuple[int, ...]], set[int]]:
    """Return the sorted concept ids of each expression, and the ids that vocabulary lacks.

    An id that it lacks stands for itself alone.
    """
    items = [item for expression in expressions for item in expression.items]
    listed_ids = {item.concept.concept_id for item in items}
    ancestor_ids = {item.concept.concept_id for item in items if item.include_descendants}
    descendants = _query_pairs(vocabulary, _DESCENDANTS_SQL, "concept_ancestor", ancestor_ids)
    checked_ids = listed_ids.union(*descendants.values()) if vocabulary else set()
    validity = _query_pairs(vocabulary, _VALIDITY_SQL, "concept", checked_ids)
    valid_ids = {concept_id for concept_id, flags in validity.items() if any(flags)}

    def list_direct_ids(selected: Iterable[ConceptSetItem]) -> set[int]:
        concept_ids = set()
        for item in selected:
            concept_ids.add(item.concept.concept_id)
            if item.include_descendants:
                concept_ids |= descendants[item.concept.concept_id] & valid_ids
        return concept_ids

    target_ids = list_direct_ids(item for item in items if item.include_mapped)
    sources = _query_pairs(vocabulary, _MAPPED_SQL, "concept_relationship", target_ids)

    def list_ids(expression: ConceptSetExpression, is_excluded: bool) -> set[int]:
        selected = [item for item in expression.items if item.is_excluded == is_excluded]
        mapped_ids = list_direct_ids(item for item in selected if item.include_mapped)
        return list_direct_ids(selected).union(*(sources[target] for target in mapped_ids))

    code_lists = [tuple(sorted(list_ids(e, False) - list_ids(e, True))) for e in expressions]
    return code_lists, (checked_ids & listed_ids) - validity.keys()


def _query_pairs(
    vocabulary: Vocabulary | None, sql: str, table_name: str, concept_ids: Collection[int]
) -> collections.defaultdict[int, set[int]]:
    """Return the second values of sql's rows by the first. Its table `ids` holds concept_ids."""
    groups: collections.defaultdict[int, set[int]] = collections.defaultdict(set)
    if not concept_ids:
        return groups
    if vocabulary is None:
        raise InvalidRequestError(
            f"descendants and mapped concepts need a vocabulary; {MISSING_VOCABULARY_ADVICE}"
        )
    # DuckDB converts one text much faster than a Python list.
    rows = vocabulary.query_rows(
        f"WITH ids AS (SELECT unnest($ids::VARCHAR::BIGINT[])) {sql} LIMIT {_MAX_PAIR_COUNT + 1}",
        [table_name],
        {"ids": str(list(concept_ids))},
    )
    if len(rows) > _MAX_PAIR_COUNT:
        raise InvalidRequestError(
            f"the concepts have more than {_MAX_PAIR_COUNT:,} rows in {table_name}; "
            "list narrower concepts"
        )
    for key, value in rows:
        groups[key].add(value)
    return groups


def describe_unknown_ids(concept_ids: Collection[int]) -> str:
    """Return a clause that names the first of concept_ids, which the vocabulary lacks."""
    names = ", ".join(map(str, sorted(concept_ids)[:_MAX_NAMED_ID_COUNT]))
    omitted_count = len(concept_ids) - _MAX_NAMED_ID_COUNT
    suffix = f" and {omitted_count:,} more" if omitted_count > 0 else ""
    return f"the vocabulary has no concept_id {names}{suffix}"
