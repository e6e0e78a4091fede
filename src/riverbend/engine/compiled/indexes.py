"""Chooses the partition of tiles that a run reads, from its plan and its parameters alone."""

from collections.abc import Iterator, Sequence
from os.path import commonprefix
from typing import Any, NamedTuple

from riverbend.engine.compiled.ir.derived import Derived
from riverbend.engine.compiled.scalars.text_tests import match_text_test, split_pattern
from riverbend.engine.compiled.scalars.uniforms import derive_uniforms, find_leaves
from riverbend.model.expressions import Column, Expression, Operation
from riverbend.model.relations import Filter, Relation, Scan, get_inputs
from riverbend.model.schema import Schema
from riverbend.query.builders import split_connective
from riverbend.query.plan import Plan
from riverbend.storage.tiles.filtered_layouts import FilteredLayout
from riverbend.storage.tiles.layouts import TileLayout, list_tile_layouts


class Partition(NamedTuple):
    """Some tiles of each segment."""

    layout: TileLayout | FilteredLayout
    number: int


class _Keys(NamedTuple):
    """A condition holds only for these values, and for texts with these prefixes."""

    values: tuple[Any, ...] = ()
    prefixes: tuple[str, ...] = ()


# The alternative descriptions of the rows that pass a condition. Without one, any row may pass.
_Options = Sequence[_Keys]


def _describe_test(name: str, prefix_length: int | None, operands: Sequence[Any]) -> _Options:
    values, prefixes = list[Any](), list[str]()
    for operand in (item for item in operands if item is not None):
        text, wildcards = split_pattern(operand) if name == "like" else (operand, "")
        is_prefix = (
            wildcards or name == "starts_with" or (prefix_length and len(text) >= prefix_length)
        )
        (prefixes if is_prefix else values).append(text)
    return [_Keys(tuple(values), tuple(prefixes))]


def _describe_interval(lows: Sequence[Any], highs: Sequence[Any]) -> _Options:
    return [_Keys((), (commonprefix([*lows, *highs]),))] if None not in (*lows, *highs) else []  # noqa: RUF071


def _intersect_options(*options: _Options) -> _Options:
    return [keys for item in options for keys in item]


def _unite_options(*options: _Options) -> _Options:
    if not all(options):
        return []
    values = tuple(value for item in options for value in item[0].values)
    return [_Keys(values, tuple(prefix for item in options for prefix in item[0].prefixes))]


def _derive_options(conditions: Sequence[Expression], column: Column) -> Derived[_Options]:
    """Describe the values of column for which all conditions can hold."""
    options: list[Derived[_Options]] = []
    bounds: dict[str, Derived[Any]] = {}
    for node in (item for item in conditions if column in find_leaves(item).columns):
        name = node.operator if isinstance(node, Operation) else ""
        if name == "or":
            parts = (split_connective("and", item) for item in split_connective("or", node))
            options.append(Derived(_unite_options, *(_derive_options(x, column) for x in parts)))
        elif (test := match_text_test(node)) and test.text == column:
            operands = derive_uniforms(test.operands)
            if test.name.startswith(("less", "greater")):
                bounds[test.name.partition("_")[0]] = operands
            elif test.name != "not_equal":
                options.append(Derived(_describe_test, test.name, test.prefix_length, operands))
        elif name in ("equal", "in") and isinstance(node, Operation):
            first, *others = node.arguments
            if name == "equal" and first != column:
                first, others = others[0], [first]
            if first == column and not any(find_leaves(x).columns for x in others):
                options.append(Derived(_describe_test, name, None, derive_uniforms(others)))
    if len(bounds) == 2:
        options.append(Derived(_describe_interval, bounds["greater"], bounds["less"]))
    return Derived(_intersect_options, *options)


def list_filtered_scans(
    node: Relation, conditions: Sequence[Expression] = ()
) -> Iterator[tuple[Scan, Sequence[Expression]]]:
    """Yield each scan within node, with the conditions of the filters directly above it."""
    if isinstance(node, Scan):
        yield node, conditions
    elif isinstance(node, Filter):
        yield from list_filtered_scans(
            node.input, [*conditions, *split_connective("and", node.condition)]
        )
    else:
        for child in get_inputs(node):
            yield from list_filtered_scans(child)


def list_roots(plan: Plan, schema: Schema) -> list[list[Relation]]:
    """Return the relations whose rows plan reads or counts, in groups.

    A patient affects no value unless she has a row in each relation of some group.
    """
    row_count = sum(table.get_patient_row_limit() for table in schema.list_tables())
    checked = (item for item in plan.aggregations if item.max_unchecked_rows < row_count)
    limited = (inputs for item in checked for inputs, _ in item.resolve_row_limits())
    return [*([item.input] for item in plan.aggregations), *limited]


def _find_number(layout: TileLayout, *scan_options: _Options) -> int | None:
    """Return a partition that has all rows that pass the filters of all scans."""
    numbers = [{layout.find_partition(*keys) for keys in options} for options in scan_options]
    return min((item for item in set.intersection(*numbers) if item is not None), default=None)


def _choose_first(layouts: Sequence[TileLayout], *numbers: int | None) -> Partition:
    pairs = zip(layouts, (*numbers, 0), strict=True)
    return next(Partition(layout, number) for layout, number in pairs if number is not None)


def derive_partition(plan: Plan, schema: Schema) -> tuple[Derived[Partition], list[TileLayout]]:
    """Return the first partition of an index that has every row that a run reads, or else all.

    The second result has all layouts that a run may choose.
    """
    scans = [x for group in list_roots(plan, schema) for y in group for x in list_filtered_scans(y)]
    tables, columns = schema.list_tables(), dict[str, set[str]]()
    for scan, _ in scans:
        columns.setdefault(tables[scan.table_index].table, set()).update(scan.sources)
    base_layout, *index_layouts = list_tile_layouts(schema)
    layouts, numbers = [], []
    for layout in index_layouts:
        name = layout.index_column
        if layout.has_columns(columns) and all(name in scan.sources for scan, _ in scans):
            options = (
                _derive_options(x, scan.columns[scan.sources.index(name)]) for scan, x in scans
            )
            layouts.append(layout)
            numbers.append(Derived(_find_number, layout, *options))
    layouts.append(base_layout)
    return Derived(_choose_first, tuple(layouts), *numbers), layouts
