"""Lists and tables that derive from no data: VALUES, unnest, range and generate_series."""

import datetime
import itertools
from collections.abc import Sequence
from typing import NamedTuple

from sqlglot import exp

from riverbend.model.expressions import (
    BOOLEAN,
    DATE,
    INTEGER,
    Column,
    Constant,
    Expression,
    Operation,
    Parameter,
    Value,
    decode_value,
    get_column_names,
)
from riverbend.model.relations import (
    Filter,
    Group,
    Join,
    Project,
    Relation,
    UnionAll,
    Values,
    get_columns,
)
from riverbend.query import builders as build
from riverbend.query import limits
from riverbend.query.analysis.domains import Domain
from riverbend.query.binder import dates as date_binder
from riverbend.query.binder.scopes import SINGLE_ROW, BoundQuery, Compilation, Field, QueryBlock
from riverbend.query.optimizer.simplification import is_constant
from riverbend.query.refusals import RefusalError
from riverbend.query.render.evaluation import evaluate_constants, evaluate_expression
from riverbend.query.syntax.parsing import get_function_name, get_row_items, unwrap_parentheses

TABLE_FUNCTION_NAMES = ("unnest", "range", "generate_series")
_VARIABLE_SERIES_ADVICE = (
    "a series whose ends are columns must count integers with a known range by 1, such as years; "
    "otherwise join a constant series ON item BETWEEN start AND end"
)


class ConstantRow(NamedTuple):
    """A row's values by column. It exists in the runs for which `condition` is TRUE."""

    values: dict[Expression, Expression]
    condition: Expression = build.TRUE


def is_list(block: QueryBlock, node: exp.Expr) -> bool:
    """Return whether `node` is a list literal, a list parameter or a code list."""
    node = unwrap_parentheses(node)
    if isinstance(node, exp.Placeholder):
        declarations = block.compilation.declarations
        is_code_list = node.name.lower() in declarations.code_lists
        return is_code_list or declarations.get_parameter(node.name).is_list
    return isinstance(node, exp.Array) or get_function_name(node) == "list_value"


def bind_list(block: QueryBlock, node: exp.Expr) -> list[Expression]:
    """Return the items of a list, where a list parameter stands for all of its own."""
    node = unwrap_parentheses(node)
    if get_function_name(node) in ("range", "generate_series"):
        return _generate_series(block, node)
    if not is_list(block, node) and not isinstance(node, exp.Tuple):
        raise RefusalError("a list is expected: ('a', 'b'), ['a', 'b'] or a list parameter", node)
    if isinstance(node, exp.Placeholder):
        declarations = block.compilation.declarations
        codes = declarations.code_lists.get(node.name.lower())
        return list(codes) if codes else [declarations.get_parameter(node.name)]
    return [block.bind(item) for item in node.expressions]


def bind_options(block: QueryBlock, value: Expression, node: exp.Expr) -> list[Expression]:
    """Like bind_list, for the test whether value is in the list."""
    if isinstance(node := unwrap_parentheses(node), exp.Placeholder):
        codes = block.compilation.declarations.long_lists.get(node.name.lower())
        if codes and codes.type == value.type and get_column_names(value):
            return [codes]
    return bind_list(block, node)


def make_list_test(block: QueryBlock, value: Expression, items: list[Expression]) -> Expression:
    """Return whether a list of `items` contains `value`. Unlike IN (...), it ignores NULL items."""
    test = build.make_in(value, items)
    if not any(map(block.is_nullable, items)):
        return test
    return build.make_case(build.make_is_present(value), build.make_is_true(test))


def expand_list_parameter(
    block: QueryBlock, parameter: Parameter
) -> list[tuple[Expression, Expression]]:
    """Return each value that the list may hold, with the condition that it does."""
    domain = block.compilation.declarations.parameter_domains[parameter.name]
    values = domain.list_values(parameter.type)
    if values is None or len(values) > limits.MAX_CONSTANT_ROWS:
        raise RefusalError(
            f"to use ${parameter.name} other than after IN, declare at most "
            f"{limits.MAX_CONSTANT_ROWS} values for it"
        )
    constants = [Constant(value, parameter.type) for value in values]
    return [(constant, build.make_in(constant, [parameter])) for constant in constants]


def evaluate_constant(expression: Expression, description: str) -> Value:
    """Return the value of `expression`, which may read neither columns nor parameters."""
    if not is_constant(expression):
        raise RefusalError(f"{description} must be a constant, not a column or a parameter")
    if isinstance(expression, Constant):
        return expression.value
    return evaluate_constants([expression], {})[0]


def _generate_series(block: QueryBlock, node: exp.Expr) -> list[Expression]:
    arguments = node.expressions
    if not 1 <= len(arguments) <= 3:
        raise RefusalError("give it a start, an end and optionally a step")
    ends = [build.ZERO, *map(block.bind, arguments[:2])][-2:]
    value_type = DATE if DATE in (ends[0].type, ends[1].type) else INTEGER
    description = "each argument (filter a wider series with WHERE)"
    start, stop = (
        evaluate_constant(build.coerce_value(end, value_type), description) for end in ends
    )
    step = date_binder.Interval(days=build.ONE)
    if arguments[2:]:
        step = date_binder.bind_interval(block, arguments[2])
    months, days = (evaluate_constant(part, description) for part in step)
    if not (isinstance(stop, int) and isinstance(months, int) and isinstance(days, int)):
        raise RefusalError("its arguments must not be NULL")
    if not (months or days):
        raise RefusalError("its step must not be 0")
    first_term = decode_value(start, value_type)
    if months and (days or (isinstance(first_term, datetime.date) and first_term.day > 28)):
        # DuckDB adds each step to the previous term, so a day that one month lacks stays reduced.
        raise RefusalError(
            "a step in months needs no days, and a start on day 1 to 28; use last_day(term)"
        )
    index = Column("index", INTEGER)
    offset = date_binder.Interval(*(build.make_multiply(index, part) for part in step))
    term = date_binder.add_interval(
        Constant(start, value_type), offset if months else date_binder.Interval(days=offset.days)
    )
    candidates = evaluate_expression(term, {"index": range(limits.MAX_CONSTANT_ROWS + 1)}, {})
    direction = 1 if (months or days) > 0 else -1
    excess = 0 if get_function_name(node) == "range" else 1
    values = itertools.takewhile(
        lambda value: isinstance(value, int) and (value - stop) * direction < excess, candidates
    )
    terms: list[Expression] = [Constant(value, value_type) for value in values]
    _check_row_count(len(terms))
    return terms


def bind_variable_series(block: QueryBlock, node: exp.Expr) -> tuple[BoundQuery, Expression]:
    """Return the integers that the series `node` may hold, and the test that a row's does."""
    if len(node.expressions) not in (1, 2):
        raise RefusalError(_VARIABLE_SERIES_ADVICE)
    ends = [build.ZERO, *map(block.bind_final, node.expressions)][-2:]
    domains = [block.compilation.inference.infer_domain(end, block.relation) for end in ends]
    values = Domain(domains[0].low, domains[1].high).list_values(INTEGER)
    if not values or any(end.type != INTEGER for end in ends):
        raise RefusalError(_VARIABLE_SERIES_ADVICE)
    rows = [[Constant(value, INTEGER)] for value in values]
    name = "unnest" if isinstance(node.parent, exp.Unnest) else get_function_name(node)
    table = _make_table(block.compilation, [name], rows, [])
    item, is_open = table.fields[0].expression, get_function_name(node) == "range"
    return table, build.make_and(
        build.make_comparison("greater_equal", item, ends[0]),
        build.make_comparison("less" if is_open else "less_equal", item, ends[1]),
    )


def bind_constant_table(block: QueryBlock, node: exp.Expr) -> BoundQuery:
    """Return the table for VALUES or for a call of one of TABLE_FUNCTION_NAMES."""
    if isinstance(node, exp.Values):
        rows = [list(map(block.bind, get_row_items(row))) for row in node.expressions]
        names = [f"col{index}" for index in range(len(rows[0]))]
        return _make_table(block.compilation, names, rows, [])
    name = get_function_name(node) or "unnest"
    if name == "unnest" and len(node.expressions) != 1:
        raise RefusalError("give unnest one list")
    items = bind_list(block, node.expressions[0] if name == "unnest" else node)
    conditions: list[Expression] = []
    if items and isinstance(items[0], Parameter) and items[0].is_list:
        expansion = expand_list_parameter(block, items[0])
        items, conditions = [value for value, _ in expansion], [test for _, test in expansion]
    return _make_table(block.compilation, [name], [[item] for item in items], conditions)


def get_code_column_name(codes: Sequence[Constant]) -> str:
    """Return the name of the only column of a code list."""
    return "concept_id" if codes[0].type == INTEGER else "code"


def bind_code_table(compilation: Compilation, codes: Sequence[Constant]) -> BoundQuery:
    """Return the table of a code list."""
    return _make_table(compilation, [get_code_column_name(codes)], [[code] for code in codes], [])


def _make_table(
    compilation: Compilation,
    names: Sequence[str],
    rows: Sequence[Sequence[Expression]],
    conditions: Sequence[Expression],
) -> BoundQuery:
    _check_row_count(len(rows))
    if not rows or not names or any(len(row) != len(names) for row in rows):
        raise RefusalError("it must have at least one row, and all rows the same number of values")
    values = [item for row in rows for item in row]
    if get_column_names(*values) or any(item.type.kind == "identifier" for item in values):
        raise RefusalError("its values must be constants or parameters; use UNION ALL for columns")
    for value in values:
        compilation.checks.count_use(value)
    if len(rows) == 1 and not conditions:
        return BoundQuery(SINGLE_ROW, "constant", tuple(map(Field, names, rows[0])))
    column_values = [build.unify_types(items) for items in zip(*rows, strict=True)]
    columns = [
        compilation.create_column(name, items[0].type)
        for name, items in zip(names, column_values, strict=True)
    ]
    fields = tuple(map(Field, names, columns))
    if conditions:
        columns.append(compilation.create_column("is_listed", BOOLEAN))
        column_values.append(list(conditions))
    relation = Values(tuple(columns), tuple(zip(*column_values, strict=True)))
    return BoundQuery(Filter(relation, columns[-1]) if conditions else relation, "constant", fields)


def _check_row_count(row_count: int) -> None:
    if row_count > limits.MAX_CONSTANT_ROWS:
        raise RefusalError(
            f"a constant table may have at most {limits.MAX_CONSTANT_ROWS} rows; use a larger "
            "step, match codes by prefix, or test a code list with IN"
        )


def list_constant_rows(compilation: Compilation, relation: Relation) -> list[ConstantRow]:
    """Return the rows of a relation that reads no data."""

    def evaluate(expression: Expression, row: ConstantRow) -> Expression:
        result = build.substitute_expressions(expression, row.values)
        compilation.checks.count_use(result)
        return result

    def filter_row(row: ConstantRow, condition: Expression | None) -> ConstantRow:
        test = None if condition is None else evaluate(condition, row)
        return ConstantRow(row.values, build.make_and(row.condition, test))

    rows: list[ConstantRow] = []
    match relation:
        case Values():
            rows = [
                ConstantRow(dict(zip(relation.columns, row, strict=True))) for row in relation.rows
            ]
        case Filter(Join(kind="inner") as join):
            condition = build.make_condition(join.condition, relation.condition)
            rows = list_constant_rows(compilation, Join("inner", join.left, join.right, condition))
        case Filter():
            inputs = list_constant_rows(compilation, relation.input)
            rows = [filter_row(row, relation.condition) for row in inputs]
        case Project():
            for row in list_constant_rows(compilation, relation.input):
                added = {
                    item.output: evaluate(item.expression, row) for item in relation.definitions
                }
                rows.append(ConstantRow({**row.values, **added}, row.condition))  # type: ignore[dict-item]
        case UnionAll():
            for branch, sources in zip(relation.inputs, relation.sources, strict=True):
                for row in list_constant_rows(compilation, branch):
                    values = (evaluate(source, row) for source in sources)
                    rows.append(
                        ConstantRow(dict(zip(relation.columns, values, strict=True)), row.condition)
                    )
        case Join(kind="inner"):
            sides = [
                list_constant_rows(compilation, side) for side in (relation.left, relation.right)
            ]
            for left, right in _pair_constant_rows(relation.condition, *sides):
                condition = build.make_and(left.condition, right.condition)
                pair = ConstantRow(left.values | right.values, condition)
                rows.append(filter_row(pair, relation.condition))
        case Group(aggregates=()):
            rows = _list_distinct_rows(relation, list_constant_rows(compilation, relation.input))
        case _:
            raise RefusalError(_UNSUPPORTED_CONSTANT_TABLE)
    _check_row_count(len(rows))
    return rows


_UNSUPPORTED_CONSTANT_TABLE = (
    "a constant table that is joined with patients' rows cannot use aggregates, windows, outer "
    "joins, or DISTINCT over computed values; list its rows with VALUES"
)


def _pair_constant_rows(
    condition: Expression | None, left: list[ConstantRow], right: list[ConstantRow]
) -> list[tuple[ConstantRow, ConstantRow]]:
    """Return the pairs of rows, without those that an equality of integers in `condition` fails."""

    def has_integers(rows: list[ConstantRow], column: Expression) -> bool:
        return column.type == INTEGER and all(type(r.values.get(column)) is Constant for r in rows)

    keys = [
        (first, second)
        for test in build.split_connective("and", condition)
        if isinstance(test, Operation) and test.operator == "equal"
        for first, second in itertools.permutations(test.arguments)
        if has_integers(left, first) and has_integers(right, second)
    ]
    groups: dict[tuple[Expression, ...], list[ConstantRow]] = {}
    for row in right:
        groups.setdefault(tuple(row.values[key] for _, key in keys), []).append(row)
    matches = [groups.get(tuple(row.values[key] for key, _ in keys), []) for row in left]
    _check_row_count(sum(map(len, matches)))
    return [(row, other) for row, others in zip(left, matches, strict=True) for other in others]


def _list_distinct_rows(group: Group, rows: list[ConstantRow]) -> list[ConstantRow]:
    conditions: dict[tuple[Expression, ...], list[Expression]] = {}
    for row in rows:
        key = tuple(
            build.substitute_expressions(item.expression, row.values) for item in group.keys
        )
        if not all(isinstance(value, Constant) for value in key):
            raise RefusalError(_UNSUPPORTED_CONSTANT_TABLE)
        conditions.setdefault(key, []).append(row.condition)
    return [
        ConstantRow(
            dict(zip(get_columns(group), key, strict=True)), build.make_connective("or", tests)
        )
        for key, tests in conditions.items()
    ]


def flatten_constant_table(
    compilation: Compilation, relation: Relation
) -> tuple[Values, Expression | None]:
    """Return `relation` as one Values, and the condition under which a row of it exists."""
    rows = list_constant_rows(compilation, relation)
    columns = get_columns(relation)
    table = [tuple(row.values[column] for column in columns) for row in rows]
    if all(row.condition == build.TRUE for row in rows):
        return Values(columns, tuple(table)), None
    is_present = compilation.create_column("is_present", BOOLEAN)
    table = [(*values, row.condition) for values, row in zip(table, rows, strict=True)]
    return Values((*columns, is_present), tuple(table)), is_present
