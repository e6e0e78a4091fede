"""Refuses SQL with a condition that none of its texts can satisfy.

One unmatched text among alternatives is only a warning. See journal/unmatched-patterns.md.
"""

import collections
from collections.abc import Iterator, Mapping

from riverbend.model.expressions import (
    BOOLEAN,
    TEXT,
    Call,
    Expression,
    Operation,
    Parameter,
    get_column_names,
    list_distinct_nodes,
)
from riverbend.model.relations import Join, walk_relation
from riverbend.model.schema import Schema
from riverbend.query.analysis.automata import StepCounter
from riverbend.query.analysis.unmatched_texts import (
    MAX_STEP_COUNT,
    Mismatch,
    ParameterTexts,
    TextChecker,
    TextTest,
    describe_failure,
    list_node_tests,
)
from riverbend.query.builders import split_connective
from riverbend.query.plan import Plan
from riverbend.query.rewriting import list_expressions
from riverbend.system.errors import InvalidRequestError


def refuse_unmatched_conditions(
    plans: Mapping[str, Plan], schemas: Mapping[str, Schema], parameters: ParameterTexts
) -> None:
    """Raise InvalidRequestError if a condition is misspelled in any plan, or impossible in all.

    plans and schemas are by dataset. A value that only some hospitals lack is no mistake.
    """
    counts = collections.Counter[str]()
    for dataset, plan in plans.items():
        mismatches = _list_unmatched_conditions(plan, schemas[dataset], parameters)
        for summary, mismatch in {item.summary: item for item in mismatches}.items():
            counts[summary] += 1
            if mismatch.kind == "misspelled" or counts[summary] == len(plans):
                suffix = f" of {dataset}" if len(plans) > 1 else ""
                raise InvalidRequestError(
                    f"a condition matches no value in the schema{suffix}: "
                    + mismatch.format_message()
                )


def _list_unmatched_conditions(
    plan: Plan, schema: Schema, parameters: ParameterTexts
) -> Iterator[Mismatch]:
    steps = StepCounter(MAX_STEP_COUNT)
    required_tests: list[tuple[TextChecker, TextTest]] = []
    other_conjuncts: list[Expression] = []
    for aggregation in plan.aggregations:
        relations = list(walk_relation(aggregation.input))
        checker = TextChecker(relations, schema, parameters, steps)
        anti_joins = (item for item in relations if isinstance(item, Join) and item.kind == "anti")
        negated_ids = {
            id(item) for join in anti_joins for item in (join, *walk_relation(join.right))
        }
        groups = (
            group
            for part in (aggregation, *relations)
            for expression in list_expressions(part)
            for group in _group_alternatives(expression, id(part) in negated_ids)
        )
        for tests, is_negated in dict.fromkeys(groups):
            mismatches = _check_alternatives(checker, tests)
            misspellings = [item for item in mismatches if item.kind == "misspelled"]
            # The exclusion of an impossible value, as in sex <> 'unknown', is harmless.
            is_empty = not is_negated and all(item.kind == "impossible" for item in mismatches)
            yield from misspellings or (mismatches if is_empty else ())
        for part in (aggregation, *relations) if parameters else ():
            for item in (c for e in list_expressions(part) for c in split_connective("and", e)):
                if id(part) not in negated_ids and (test := _get_parameter_test(item)):
                    required_tests.append((checker, test))
                    other_conjuncts.append(test.subject)
                else:
                    other_conjuncts.append(item)
    # A value that any other expression reads may be meant for that one.
    other_nodes = set(list_distinct_nodes(*other_conjuncts))
    for name, values in parameters.items():
        parameter = Parameter(name, TEXT)
        tests_of_parameter = [item for item in required_tests if parameter in item[1].arguments]
        if not tests_of_parameter or parameter in other_nodes:
            continue
        if all(c.is_unmatched_label(t, value) for value in values for c, t in tests_of_parameter):
            failure = describe_failure(tests_of_parameter[0][1].operator, values[:1])
            summary = f"the text compared with ${name} {failure}"
            yield Mismatch("impossible", summary, "Spell it as the SQL writes it.")


def _get_parameter_test(conjunct: Expression) -> TextTest | None:
    """Return conjunct if it is `subject = $name` or `subject LIKE $name`."""
    match conjunct:
        case Operation("equal" | "like" as operator, (subject, Parameter() as parameter)) | (
            Operation("equal" as operator, (Parameter() as parameter, subject))
        ) if get_column_names(subject):
            return TextTest(operator, subject, (parameter,))
    return None


def _check_alternatives(checker: TextChecker, tests: tuple[TextTest, ...]) -> list[Mismatch]:
    """Return the mismatches of tests, or none if any value of any test may match."""
    mismatches = []
    for mismatch in (item for test in tests for item in checker.list_mismatches(test)):
        if mismatch is None:
            return []
        mismatches.append(mismatch)
    return mismatches


def _group_alternatives(
    expression: Expression, is_root_negated: bool
) -> list[tuple[tuple[TextTest, ...], bool]]:
    """Return each subject's excluding tests, and its including ones in each conjunct.

    Each group comes with whether its tests exclude rows.
    """
    groups: dict[tuple[Expression, int | None], list[TextTest]] = {}
    conjuncts = split_connective("and", expression)
    stack = [(item, index, False) for index, item in enumerate(conjuncts) if not has_switch(item)]
    visited = set(stack)
    # Only the conjunction has both bounds of BETWEEN.
    for index, test in enumerate(list_node_tests(expression) if len(conjuncts) > 1 else ()):
        groups[test.subject, len(conjuncts) + index] = [test]
    while stack:
        node, index, is_negated = stack.pop()
        is_negated ^= isinstance(node, Operation) and node.operator in ("not", "not_equal")
        for test in list_node_tests(node):
            if test.operator not in ("less", "greater"):
                groups.setdefault((test.subject, None if is_negated else index), []).append(test)
        for argument in node.arguments if isinstance(node, Operation | Call) else ():
            if (entry := (argument, index, is_negated)) not in visited:
                visited.add(entry)
                stack.append(entry)
    return [(tuple(tests), (key[1] is None) != is_root_negated) for key, tests in groups.items()]


def has_switch(condition: Expression) -> bool:
    """Return whether parameters alone can decide condition, as in $sex = 'all' OR sex = $sex."""
    tests = (node for node in list_distinct_nodes(condition) if node.type == BOOLEAN)
    nodes = list_distinct_nodes(*(test for test in tests if not get_column_names(test)))
    return any(isinstance(node, Parameter) for node in nodes)
