"""Refuses a request with a filter that no value can pass, or a comparison with NULL.

analysis/unmatched_conditions.py checks the spelling of stored texts. The client applies both rules.
"""

from collections.abc import Iterable, Iterator

from sqlglot import exp

from riverbend.model.expressions import BOOLEAN, Constant, Expression, Operation, get_column_names
from riverbend.model.relations import Filter, Group, Join, Relation, get_inputs
from riverbend.model.schema import Schema
from riverbend.model.statistic import Statistic
from riverbend.query import limits, regression
from riverbend.query.analysis.automata import StepCounter
from riverbend.query.analysis.exclusive_texts import list_exclusive_texts
from riverbend.query.analysis.unmatched_texts import MAX_STEP_COUNT
from riverbend.query.binder.scopes import Compilation
from riverbend.query.builders import NUMERIC_KINDS, split_connective
from riverbend.query.compiler import bind_statistic
from riverbend.query.plan import Aggregation
from riverbend.query.refusals import RefusalError
from riverbend.query.syntax.parsing import parse_sql, unwrap_parentheses

_COMPARISONS = ("equal", "less", "less_equal", "greater", "greater_equal", "in")


def refuse_impossible_filters(statistic: Statistic, schemas: Iterable[Schema]) -> None:
    """Raise InvalidRequestError if, in all schemas, no value can pass a filter."""
    limits.raise_recursion_limit()
    _refuse_null_comparisons(parse_sql(statistic.sql))
    errors = []
    for schema in schemas:
        _, compilation, _ = bind_statistic(*regression.lower_statistic(statistic), schema)
        if (error := next(_list_impossible_filters(compilation), None)) is None:
            return
        errors.append(error)
    if errors:
        raise errors[0]


def _refuse_null_comparisons(root: exp.Expr) -> None:
    for node in root.find_all(exp.EQ, exp.NEQ):
        if any(isinstance(unwrap_parentheses(item), exp.Null) for item in node.iter_expressions()):
            raise RefusalError(
                "a comparison with NULL is never true; write IS NULL or IS NOT NULL", node
            )
    for negation in root.find_all(exp.Not):
        test = unwrap_parentheses(negation.this)
        if isinstance(test, exp.In) and exp.null() in test.expressions:
            raise RefusalError(
                "NOT IN a list with NULL is never true; remove the NULL, which it excludes anyway",
                negation,
            )


def _list_required_relations(root: Relation) -> list[Relation]:
    """Return root's relations, inputs first, except the right sides that a row need not match."""
    relations: dict[int, Relation] = {}
    required_tests: set[Expression] = set()
    stack = [root]
    while stack:
        if id(node := stack.pop()) in relations:
            continue
        relations[id(node)] = node
        if isinstance(node, Filter):
            required_tests.update(split_connective("and", node.condition))
        is_optional = isinstance(node, Join) and not (
            node.kind in ("inner", "semi") or node.mark in required_tests
        )
        stack += get_inputs(node)[:1] if is_optional else get_inputs(node)
    return list(reversed(relations.values()))


def _list_counted(
    aggregation: Aggregation, relations: Iterable[Relation]
) -> list[tuple[Expression, Relation]]:
    """Return each condition under which an aggregate counts a row, with the rows that it tests."""
    tests = [(sample.condition, aggregation.input) for sample in aggregation.samples]
    tests += ((item.value, aggregation.input) for item in aggregation.contributions)
    for group in (node for node in relations if isinstance(node, Group)):
        tests += ((t, group.input) for a in group.aggregates for t in (a.condition, a.argument))
    return [(test, rows) for value, rows in tests if (test := _find_condition(value))]


def _find_condition(value: Expression | None) -> Expression | None:
    """Return the condition without which value is FALSE, 0 or NULL."""
    match value:
        case Operation("cast", (source,)) | Operation("not", (Operation("is_null", (source,)),)):
            return _find_condition(source)
        case Operation("case", (condition, _, Constant(None | 0))):
            return condition
    return value if value and value.type == BOOLEAN else None


def _list_impossible_filters(compilation: Compilation) -> Iterator[RefusalError]:
    steps = StepCounter(MAX_STEP_COUNT)
    for select, aggregation in compilation.aggregations.values():
        relations = _list_required_relations(aggregation.input)
        filters = [(node.condition, node.input) for node in relations if isinstance(node, Filter)]
        for conditions in (filters, *([item] for item in _list_counted(aggregation, relations))):
            for texts in list_exclusive_texts(conditions, compilation.inference, steps):
                yield RefusalError(f"no text can pass its comparison with {texts}", select)
        # An input's empty range also empties the filters above it.
        for node in relations:
            tests = split_connective("and", node.condition) if isinstance(node, Filter) else ()
            for test in tests:
                if not isinstance(test, Operation) or test.operator not in _COMPARISONS:
                    continue
                for value in test.arguments[:2]:
                    if not get_column_names(value) or value.type.kind not in (
                        *NUMERIC_KINDS,
                        "date",
                    ):
                        continue
                    domain = compilation.inference.infer_domain(value, node)
                    if domain.values == () or domain.low > domain.high:
                        yield RefusalError(
                            "its filters leave a number or a date no value within the schema's "
                            "range, so no row can pass; check their constants, and that each "
                            "range has its lower end first",
                            select,
                        )
