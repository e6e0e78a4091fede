"""Refuses a request with a filter that no value can pass, or a comparison with NULL.

analysis/unmatched_conditions.py checks the spelling of stored texts. The client applies both rules.
"""

from collections.abc import Iterable, Iterator

from sqlglot import exp

from riverbend.model.expressions import (
    BOOLEAN,
    Column,
    Constant,
    Expression,
    Operation,
    get_column_names,
)
from riverbend.model.relations import (
    Filter,
    Group,
    Join,
    Project,
    Relation,
    Window,
    get_inputs,
    walk_relation,
)
from riverbend.model.schema import Schema
from riverbend.model.statistic import Statistic
from riverbend.query import limits
from riverbend.query.analysis.automata import StepCounter
from riverbend.query.analysis.exclusive_texts import list_exclusive_texts
from riverbend.query.analysis.unmatched_texts import MAX_STEP_COUNT
from riverbend.query.binder.scopes import Compilation
from riverbend.query.builders import NUMERIC_KINDS, split_connective
from riverbend.query.compiler import bind_statistic, lower_statistic
from riverbend.query.plan import Aggregation
from riverbend.query.refusals import RefusalError
from riverbend.query.syntax.parsing import parse_sql, unwrap_parentheses

_COMPARISONS = ("equal", "less", "less_equal", "greater", "greater_equal", "in")
# An expression, and the relation whose columns it reads.
_RowValue = tuple[Expression, Relation]


def refuse_impossible_filters(statistic: Statistic, schemas: Iterable[Schema]) -> None:
    """Raise InvalidRequestError if, in all schemas, no value can pass a filter."""
    limits.raise_recursion_limit()
    for sql in (statistic.sql, *(statistic.cohorts or {}).values()):
        _refuse_null_comparisons(parse_sql(sql))
    errors = []
    for schema in schemas:
        _, compilation, _ = bind_statistic(*lower_statistic(statistic, schema), schema)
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


def _list_counted(aggregation: Aggregation, relations: Iterable[Relation]) -> list[_RowValue]:
    """Return each condition under which an aggregate counts a row, with the rows that it tests.

    The flags that these or the filters require are followed to their definitions.
    """
    values = [sample.condition for sample in aggregation.samples]
    values += (item.value for item in aggregation.contributions)
    stack = [(value, aggregation.input) for value in values if value]
    definitions = _collect_definitions(aggregation.input)
    for node in relations:
        if isinstance(node, Group):
            stack += (part for item in node.aggregates for part in definitions[item.output])
        elif isinstance(node, Filter):
            stack += ((flag, node.input) for flag in _list_flags(node.condition))
    tests, factors = [], set[Expression]()
    while stack:
        value, rows = stack.pop()
        if (test := _find_condition(value)) in definitions:
            stack += definitions.pop(test)
        elif isinstance(test, Operation) and test.operator == "multiply":
            stack += ((factor, rows) for factor in test.arguments if factor not in factors)
            factors.update(test.arguments)
        elif test.type == BOOLEAN:
            tests.append((test, rows))
            stack += ((flag, rows) for flag in _list_flags(test) if flag != test)
    return tests


def _collect_definitions(root: Relation) -> dict[Expression, list[_RowValue]]:
    """Return, by computed column, the values without each of which it is FALSE, 0 or NULL."""
    definitions: dict[Expression, list[_RowValue]] = {}
    for node in walk_relation(root):
        if isinstance(node, Project | Group):
            items = node.definitions if isinstance(node, Project) else node.keys
            definitions |= {item.output: [(item.expression, node.input)] for item in items}
        if isinstance(node, Group | Join):
            rows = node.input if isinstance(node, Group) else node
            for item in node.aggregates:
                parts = item.condition, item.argument
                definitions[item.output] = [(part, rows) for part in parts if part]
        for function in node.functions if isinstance(node, Window) else ():
            if function.argument and function.function in ("sum", "min", "max"):
                definitions[function.output] = [(function.argument, node)]
    return definitions


def _list_flags(condition: Expression | None) -> Iterator[Expression]:
    """Yield the values that must not be FALSE, 0 or NULL if condition is TRUE."""
    for test in split_connective("and", condition):
        match test:
            case Operation("equal" | "greater_equal" | "in", (flag, Constant(1))):
                yield flag
            case Operation("equal", (Constant(1), flag)):
                yield flag
            case Operation("greater" | "not_equal", (flag, Constant(0))):
                yield flag
            case Column():
                yield test


def _find_condition(value: Expression) -> Expression:
    """Return the condition or the innermost value without which value is FALSE, 0 or NULL."""
    match value:
        case Operation("cast", (source,)) | Operation("not", (Operation("is_null", (source,)),)):
            return _find_condition(source)
        case Operation("coalesce", (source, Constant(0))):
            return _find_condition(source)
        case Operation("case", (condition, _, Constant(None | 0))):
            return condition
    return value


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
