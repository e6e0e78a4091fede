"""Finds conjuncts that no text of their subject can satisfy together.

The subject may be computed, as a label of a CASE or the text of a date is.
"""

import contextlib
from collections.abc import Iterable, Iterator

from riverbend.model.expressions import TEXT, Column, Constant, Expression, get_column_names
from riverbend.model.relations import Project, Relation, walk_relation
from riverbend.query.analysis.automata import (
    Automaton,
    StepCounter,
    UndecidableError,
    build_trie,
    has_common_text,
    parse_regexp,
    unite_automata,
)
from riverbend.query.analysis.inference import DomainInference
from riverbend.query.analysis.key_neighbors import resolve_column
from riverbend.query.analysis.key_texts import KeyTexts
from riverbend.query.analysis.text_languages import build_test_automaton
from riverbend.query.analysis.unmatched_texts import TextTest, list_node_tests
from riverbend.query.builders import is_operation, split_connective
from riverbend.system.errors import InvalidRequestError
from riverbend.system.text import quote_value

_MAX_LISTED_TEXTS = 5


def list_exclusive_texts(
    conditions: Iterable[tuple[Expression, Relation]],
    inference: DomainInference,
    steps: StepCounter,
) -> Iterator[str]:
    """Describe each subject for which no row passes all conditions, each over its relation."""
    subjects: dict[Expression, tuple[Relation, list[list[TextTest]]]] = {}
    for condition, relation in conditions:
        for conjunct in _list_conjuncts(condition, relation):
            if tests := _list_alternatives(conjunct):
                subjects.setdefault(tests[0].subject, (relation, []))[1].append(tests)
    for subject, (relation, conjuncts) in subjects.items():
        with contextlib.suppress(UndecidableError, InvalidRequestError):
            texts = KeyTexts(subject, relation, inference)
            if texts.is_unrestricted and len(conjuncts) == 1:
                continue
            automata = [parse_regexp(texts.pattern.pattern), *map(_build_automaton, conjuncts)]
            if not has_common_text(automata, steps):
                description = " and also ".join(map(_describe_tests, conjuncts))
                labels = _join_texts(texts.labels, ", ") if len(conjuncts) == 1 else ""
                yield description + (f"; its labels are {labels}" if labels else "")


def _list_conjuncts(condition: Expression, relation: Relation) -> list[Expression]:
    """Return the conjuncts of condition, with those of its definition in place of a named flag."""
    conjuncts = split_connective("and", condition)
    has_flag = any(isinstance(item, Column) for item in conjuncts)
    projections = (n for n in walk_relation(relation) if isinstance(n, Project)) if has_flag else ()
    flags: dict[Expression, Expression] = {
        item.output: item.expression for node in projections for item in node.definitions
    }
    resolved = (resolve_column(item, flags) for item in conjuncts)
    return [part for item in resolved for part in split_connective("and", item)]


def _list_alternatives(conjunct: Expression) -> list[TextTest]:
    """Return the tests of an OR that compares one text with constants, or else nothing."""
    tests: list[TextTest] = []
    for part in split_connective("or", conjunct):
        # A comparison also gives its mirror image, which omits the other options of an IN.
        found = list(list_node_tests(part))[: -1 if is_operation(part, "in") else None]
        found = [test for test in found if get_column_names(test.subject)]
        if not found or is_operation(part, "not_equal") or is_operation(part, "and"):
            return []
        tests += found
    is_plain = all(
        test.subject == tests[0].subject and all(isinstance(a, Constant) for a in test.arguments)
        for test in tests
    )
    return tests if tests and is_plain and tests[0].subject.type == TEXT else []


def _list_values(test: TextTest) -> list[str]:
    return [str(item.value) for item in test.arguments if isinstance(item, Constant)]


def _build_automaton(tests: Iterable[TextTest]) -> Automaton:
    texts, automata = [], []
    for test in tests:
        if test.operator == "equal":
            texts += _list_values(test)
        else:
            automata.append(build_test_automaton(test.operator, _list_values(test)))
    return unite_automata([build_trie(texts), *automata])


def _describe_tests(tests: Iterable[TextTest]) -> str:
    return _join_texts((_list_values(test)[0] for test in tests), " or ")


def _join_texts(texts: Iterable[str], separator: str) -> str:
    quoted = list(map(quote_value, dict.fromkeys(texts)))
    return separator.join(quoted[:_MAX_LISTED_TEXTS] + ["..."] * (len(quoted) > _MAX_LISTED_TEXTS))
