"""Names the codes that a plan tests, from the reader's own vocabulary.

A request carries no names of codes, so its author cannot choose what a data owner reads.
"""

import collections
import functools
from collections.abc import Iterator
from pathlib import Path

from riverbend.cohorts.vocabulary import (
    SYNTHETIC_DIRECTORY,
    VOCABULARY_VARIABLE,
    Vocabulary,
    open_vocabulary,
)
from riverbend.model.statistic import Code, Statistic
from riverbend.query.analysis.concept_tests import ConceptTests, find_concept_tests
from riverbend.query.plan import Plan
from riverbend.system.errors import InvalidRequestError
from riverbend.system.text import escape_prose, format_count

_NAMES_SQL = """
    SELECT concept_id, concept_code, concept_name, vocabulary_id FROM concept
    WHERE concept_id IN (SELECT unnest($ids::VARCHAR::BIGINT[]))
        OR concept_code IN (SELECT unnest(string_split($codes, chr(10))))
    ORDER BY vocabulary_id, concept_id"""


def describe_codes(plan: Plan, statistic: Statistic) -> dict[str, list[str]]:
    """Return one line for each code, under a heading for each set of codes."""
    tests = find_concept_tests(plan, statistic.parameters)
    groups = dict(_list_groups(tests, statistic))
    codes = {code for group in groups.values() for code in group}
    sections: dict[str, list[str]] = {}
    if tests.computed_columns:
        heading = (
            "The SQL computes with these columns, so it can select concepts that are not named"
        )
        sections[heading] = list(tests.computed_columns)
    if source_columns := [name for name in plan.columns_read if name.endswith("_source_value")]:
        heading = "The SQL reads these source values, so it can select codes that are not named"
        sections[heading] = source_columns
    try:
        vocabulary = open_vocabulary(None) if codes else None
        default = "not in your vocabulary" if vocabulary else f"unnamed; set {VOCABULARY_VARIABLE}"
        directory = vocabulary.directory if vocabulary else SYNTHETIC_DIRECTORY
        names = _find_names(directory, frozenset(codes)) if codes else {}
    except InvalidRequestError as error:
        sections["No code has a name"], names, default = [str(error)], {}, "unnamed"
    for heading, group in groups.items():
        sections[heading] = [f"{code}: {names.get(code, f'({default})')}" for code in group]
    return sections


def _list_groups(
    tests: ConceptTests, statistic: Statistic
) -> Iterator[tuple[str, tuple[Code, ...]]]:
    code_lists = statistic.code_lists or {}
    for name, codes in code_lists.items():
        yield f"Code list ${name}, {format_count(len(codes), 'code')}", codes
    listed_sets = set(map(frozenset, code_lists.values()))
    for column, sets in tests.concept_sets.items():
        if ids := sorted(set().union(*sets.difference(listed_sets))):
            yield f"{'Other concepts' if code_lists else 'Concepts'} of {column}", tuple(ids)


@functools.lru_cache(maxsize=32)
def _find_names(directory: Path, codes: frozenset[Code]) -> dict[Code, str]:
    """Return the names of concept ids, and of text codes in each code system that has them."""
    parameters = {
        "ids": str([code for code in codes if isinstance(code, int)]),
        "codes": "\n".join(code for code in codes if isinstance(code, str)),
    }
    names = collections.defaultdict(list)
    for concept_id, code, name, system in Vocabulary(directory).query_rows(
        _NAMES_SQL, ["concept"], parameters
    ):
        for key in (concept_id, code):
            names[key].append(escape_prose(f"{name} ({system} {code})"))
    return {code: "; ".join(items) for code, items in names.items()}
