"""Normalizes a bound plan: folds constants, pushes filters down and removes unused columns.

Every rewrite keeps the rows and their order.
"""

from collections.abc import Iterable
from typing import TypeVar

from msgspec.structs import replace

from riverbend.model.expressions import (
    Column,
    Constant,
    Expression,
    Parameter,
    get_column_names,
)
from riverbend.model.relations import (
    Definition,
    Filter,
    Group,
    Join,
    Project,
    Relation,
    Scan,
    UnionAll,
    Values,
    Window,
    get_columns,
    get_inputs,
    get_output_names,
)
from riverbend.query import builders as build
from riverbend.query.analysis.inference import is_rejecting_null
from riverbend.query.optimizer.simplification import simplify_condition, simplify_expression
from riverbend.query.rewriting import list_expressions, map_expressions, replace_inputs

Part = TypeVar("Part")
Constants = dict[Expression, Expression]


def simplify_part(part: Part, constants: Constants) -> Part:
    """Return `part` with its expressions simplified, given the values of constant columns."""

    def simplify(expression: Expression, field_name: str) -> Expression | None:
        if field_name == "condition":
            return simplify_condition(expression, constants)
        return simplify_expression(expression, constants)

    return map_expressions(part, simplify)


def propagate_constants(relation: Relation, is_per_patient: bool) -> tuple[Relation, Constants]:
    """Return `relation` without the columns that are the same in all rows, and their values."""
    results = [propagate_constants(item, is_per_patient) for item in get_inputs(relation)]
    constants = {column: value for _, found in results for column, value in found.items()}
    relation = simplify_part(replace_inputs(relation, [item for item, _ in results]), constants)
    match relation:
        case Filter() if relation.condition is None:
            return relation.input, constants
        case Project():
            found = _find_constants(relation.definitions)
            kept = tuple(item for item in relation.definitions if item.output not in found)
            return Project(relation.input, kept) if kept else relation.input, constants | found
        case Group():
            found = _find_constants(relation.keys) if is_per_patient else {}
            return replace(
                relation, keys=tuple(k for k in relation.keys if k.output not in found)
            ), found
        case Window():
            keys = tuple(key for key in relation.partition_by if get_column_names(key))
            return replace(relation, partition_by=keys), constants
        case Join(kind="left"):
            return _restore_constants(relation, results[1][1]), results[0][1]
        case Join(kind="inner"):
            return relation, constants
        case Join():
            return relation, results[0][1]
        case UnionAll():
            return _remove_constant_union_columns(relation)
    return relation, constants


def _find_constants(definitions: Iterable[Definition]) -> Constants:
    return {
        item.output: item.expression
        for item in definitions
        if isinstance(item.expression, Constant | Parameter)
    }


def _restore_constants(join: Join, constants: Constants) -> Join:
    """Define `constants` again on the right side, where a left join can make them NULL."""
    definitions = tuple(
        Definition(column, value)
        for column, value in constants.items()
        if isinstance(column, Column)
    )
    if isinstance(right := join.right, Values):
        columns = (*right.columns, *(item.output for item in definitions))
        rows = tuple((*row, *(item.expression for item in definitions)) for row in right.rows)
        return replace(join, right=Values(columns, rows))
    return replace(join, right=Project(right, definitions)) if definitions else join


def _remove_constant_union_columns(union: UnionAll) -> tuple[Relation, Constants]:
    columns = zip(union.columns, zip(*union.sources, strict=True), strict=True)
    found = _find_constants(
        Definition(column, values[0]) for column, values in columns if len(set(values)) == 1
    )
    return _select_union_columns(union, {c.name for c in union.columns if c not in found}), found


def _select_union_columns(union: UnionAll, names: set[str]) -> UnionAll:
    indexes = [index for index, column in enumerate(union.columns) if column.name in names]
    sources = tuple(tuple(row[index] for index in indexes) for row in union.sources)
    return UnionAll(union.inputs, tuple(union.columns[index] for index in indexes), sources)


def _split_tests(
    tests: list[Expression], relation: Relation
) -> tuple[list[Expression], list[Expression]]:
    """Return the tests that read only columns of `relation`, and the others."""
    names = get_output_names(relation)
    local = [test for test in tests if get_column_names(test) <= names]
    return local, [test for test in tests if not get_column_names(test) <= names]


def _add_filter(relation: Relation, tests: list[Expression]) -> Relation:
    condition = build.make_condition(*tests)
    return relation if condition is None else Filter(relation, condition)


def push_filters(relation: Relation, tests: list[Expression]) -> Relation:
    """Return the rows of `relation` that pass `tests`, each applied as early as possible."""
    match relation:
        case Filter():
            own_tests = build.split_connective("and", relation.condition)
            return push_filters(relation.input, [*own_tests, *tests])
        case Project():
            local, others = _split_tests(tests, relation.input)
            return _add_filter(replace(relation, input=push_filters(relation.input, local)), others)
        case Join():
            return _push_into_join(relation, tests)
    inputs = [push_filters(item, []) for item in get_inputs(relation)]
    return _add_filter(replace_inputs(relation, inputs), tests)


def _push_into_join(join: Join, tests: list[Expression]) -> Relation:
    left_tests, tests = _split_tests(tests, join.left)
    join, tests, definitions = _strengthen_join(join, tests)
    conditions = build.split_connective("and", join.condition)
    if join.kind == "inner":
        conditions, tests = [*conditions, *tests], []
    if join.kind in ("inner", "semi"):
        local, conditions = _split_tests(conditions, join.left)
        left_tests += local
    right = join.right
    if not isinstance(right, Values):
        right_tests, conditions = _split_tests(conditions, right)
        right = push_filters(right, right_tests)
    left, condition = push_filters(join.left, left_tests), build.make_condition(*conditions)
    result: Relation = replace(join, left=left, right=right, condition=condition)
    return _add_filter(Project(result, definitions) if definitions else result, tests)


def _strengthen_join(
    join: Join, tests: list[Expression]
) -> tuple[Join, list[Expression], tuple[Definition, ...]]:
    """Turn a mark or left join into a semi, anti or inner join where `tests` allow.

    Return the join, the remaining tests, and definitions of the columns that it no longer has.
    """
    if join.mark is not None:
        for test, value in ((join.mark, build.TRUE), (build.make_not(join.mark), build.FALSE)):
            if test in tests:
                inputs = (join.left, join.right, join.condition)
                stronger = Join("semi" if value.value else "anti", *inputs)
                return stronger, [t for t in tests if t != test], (Definition(join.mark, value),)
    if join.kind != "left":
        return join, tests, ()
    columns = get_columns(join.right)
    if any(is_rejecting_null(test, column) for test in tests for column in columns):
        return replace(join, kind="inner"), tests, ()
    for item in join.right.definitions if isinstance(join.right, Project) else ():
        is_marker = isinstance(item.expression, Constant) and item.expression.value is not None
        if is_marker and (test := build.make_is_null(item.output)) in tests:
            nulls = tuple(Definition(column, Constant(None, column.type)) for column in columns)
            return replace(join, kind="anti"), [t for t in tests if t != test], nulls
    return join, tests, ()


def prune_columns(relation: Relation, names: set[str]) -> Relation:
    """Return `relation` without the work for columns that are not in `names`."""
    match relation:
        case Scan():
            pairs = [
                (c, s)
                for c, s in zip(relation.columns, relation.sources, strict=True)
                if c.name in names
            ]
            return Scan(
                tuple(c for c, _ in pairs), tuple(s for _, s in pairs), relation.table_index
            )
        case Values():
            indexes = [i for i, column in enumerate(relation.columns) if column.name in names]
            rows = tuple(tuple(row[index] for index in indexes) for row in relation.rows)
            return Values(tuple(relation.columns[index] for index in indexes), rows)
        case UnionAll():
            relation = _select_union_columns(relation, names)
        case Project():
            definitions = tuple(item for item in relation.definitions if item.output.name in names)
            if not definitions:
                return prune_columns(relation.input, names)
            relation = Project(relation.input, definitions)
        case Window():
            functions = tuple(item for item in relation.functions if item.output.name in names)
            if not functions:
                return prune_columns(relation.input, names)
            relation = replace(relation, functions=functions)
        case Group() | Join():
            aggregates = tuple(item for item in relation.aggregates if item.output.name in names)
            relation = replace(relation, aggregates=aggregates)
            if isinstance(relation, Join) and relation.kind in ("mark", "aggregate"):
                is_mark_read = relation.mark is not None and relation.mark.name in names
                if not aggregates and not is_mark_read:
                    return prune_columns(relation.left, names)
    read_names = get_column_names(*list_expressions(relation))
    names = read_names if isinstance(relation, Group | UnionAll) else names | read_names
    if isinstance(relation, Join) and relation.kind not in ("inner", "left"):
        inputs = [prune_columns(relation.left, names), prune_columns(relation.right, read_names)]
    else:
        inputs = [prune_columns(item, names) for item in get_inputs(relation)]
    return _merge_windows(replace_inputs(relation, inputs))


def _merge_windows(relation: Relation) -> Relation:
    if not isinstance(relation, Window) or not isinstance(below := relation.input, Window):
        return relation
    is_same = (relation.partition_by, relation.order_by) == (below.partition_by, below.order_by)
    if is_same and get_column_names(*list_expressions(relation)) <= get_output_names(below.input):
        return replace(below, functions=below.functions + relation.functions)
    return relation
