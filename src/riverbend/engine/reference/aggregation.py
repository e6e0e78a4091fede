"""Renders an Aggregation as DuckDB SQL, with the per-patient bound and the clamps."""

import itertools
from collections.abc import Iterable, Sequence
from typing import Any

import numpy as np
from numpy.typing import NDArray

from riverbend.engine.reference.relations import RelationRenderer, render_least_order
from riverbend.model.relations import Filter, Group, Join, Project, Relation, Window
from riverbend.model.release import CellTable, Component, Key
from riverbend.query.plan import Aggregation
from riverbend.query.render.expression_sql import (
    Parameters,
    render_expression,
    render_representation,
    render_value,
)

SEED_BITS = 16


def render_aggregation(aggregation: Aggregation, table_sql: str, parameters: Parameters) -> str:
    """Return SQL whose rows hold a cell's keys, then one value or NULL for each component.

    The low SEED_BITS bits of the table's `_patient` column are the patient's seed.
    """
    table = aggregation.table
    source = RelationRenderer(table_sql, parameters).render_relation(aggregation.input)
    keys = [f"key_{index}" for index in range(len(table.keys))]
    items = [f"{source.patient} AS patient", *source.order]
    for name, expression in zip(keys, aggregation.keys, strict=True):
        items.append(f"{render_expression(expression, parameters)} AS {name}")
    for index, contribution in enumerate(aggregation.contributions):
        value, condition = contribution.value, contribution.condition
        sql = "1" if value is None else render_expression(value, parameters)
        if condition is not None:
            sql = f"CASE WHEN {render_expression(condition, parameters)} THEN {sql} END"
        items.append(f"{sql} AS value_{index}")
    has_cell = " AND ".join(["TRUE", *map(_render_key_test, keys, table.keys)])
    rows = f"SELECT * FROM (SELECT {', '.join(items)} FROM ({source.sql})) WHERE {has_cell}"
    is_bounded = not _has_one_row_per_patient(aggregation.input)
    is_distinct = [component.kind == "patient_count" for component in table.components]
    selects = []
    if not all(is_distinct):
        bound = _render_bound(source.order, aggregation.max_rows) if is_bounded else ""
        selects.append(_render_totals(table, keys, f"SELECT * FROM cell_rows {bound}", False))
    if any(is_distinct):
        values = (f"max(value_{index}) AS value_{index}" for index in range(len(is_distinct)))
        order = [render_least_order(source.order, index) for index in range(len(source.order))]
        is_bounded = is_bounded and aggregation.max_cells < table.cell_count
        bound = _render_bound(order, aggregation.max_cells) if is_bounded else ""
        groups = ", ".join(["patient", *keys])
        cells = f"SELECT {groups}, {', '.join(values)} FROM cell_rows GROUP BY {groups} {bound}"
        selects.append(_render_totals(table, keys, cells, True))
    return f"WITH cell_rows AS ({rows}) " + " UNION ALL ".join(selects)


def _has_one_row_per_patient(relation: Relation) -> bool:
    match relation:
        case Group():
            return not relation.keys or _has_one_row_per_patient(relation.input)
        case Filter() | Project() | Window():
            return _has_one_row_per_patient(relation.input)
        case Join():
            is_expanding = relation.kind in ("inner", "left")
            sides = (relation.left, relation.right) if is_expanding else (relation.left,)
            return all(map(_has_one_row_per_patient, sides))
    return False


def _render_key_test(name: str, key: Key) -> str:
    values = [value for value in key.values if value is not None]
    numbers = sorted(value for value in values if type(value) is int)
    tests = [f"{name} IS NULL"] if None in key.values else []
    if numbers and numbers[-1] - numbers[0] + 1 == len(numbers):
        low, high = (render_value(numbers[index], key.type) for index in (0, -1))
        tests.append(f"{name} BETWEEN {low} AND {high}")
    elif values:
        tests.append(f"{name} IN ({', '.join(render_value(value, key.type) for value in values)})")
    return f"({' OR '.join(tests)})"


def _render_bound(order: Sequence[str], kept_count: int) -> str:
    count = "count(*) OVER (PARTITION BY patient)"
    rank = f"row_number() OVER (PARTITION BY patient ORDER BY {', '.join(order)}) - 1"
    start = f"((patient & {2**SEED_BITS - 1}) * {count} >> {SEED_BITS})"
    return f"QUALIFY ({rank} - {start} + {count}) % {count} < {kept_count}"


def _render_totals(table: CellTable, keys: list[str], rows_sql: str, is_distinct: bool) -> str:
    items = [
        render_representation(name, key.type) for name, key in zip(keys, table.keys, strict=True)
    ]
    for index, component in enumerate(table.components):
        is_included = (component.kind == "patient_count") == is_distinct
        items.append(_render_total(component, f"value_{index}") if is_included else "NULL")
    return f"SELECT {', '.join(items)} FROM ({rows_sql}) GROUP BY ({', '.join(keys)})"


def _render_total(component: Component, value: str) -> str:
    lower, upper, divisor = component.lower, component.upper, component.divisor
    # LEAST and GREATEST would turn NULL into a bound.
    clamped = (
        f"(CASE WHEN {value} < {lower} THEN {lower} WHEN {value} > {upper} THEN {upper} "
        f"ELSE {value} END)"
    )
    centered = f"(2 * {clamped} - ({lower + upper}))"
    match component.kind:
        case "sum":
            return f"sum({clamped})"
        case "centered_sum":
            return f"sum({centered})"
        case "centered_square":
            offset = (upper - lower) ** 2 // divisor // 2
            return f"sum({centered} * {centered} // {divisor} - {offset})"
        case "histogram":
            return f"histogram(({clamped} - ({lower})) // {divisor})"
    return f"count({value})"


def collect_values(table: CellTable, rows: Iterable[tuple[Any, ...]]) -> NDArray[np.int64]:
    """Return the flat values of `table` from the rows of the SQL of render_aggregation."""
    cells = itertools.product(*(key.values for key in table.keys))
    cell_indexes = {cell: index for index, cell in enumerate(cells)}
    blocks = [np.zeros((table.cell_count, item.bin_count), np.int64) for item in table.components]
    for row in rows:
        cell_index = cell_indexes[row[: len(table.keys)]]
        for block, total in zip(blocks, row[len(table.keys) :], strict=True):
            for bin_index, value in total.items() if isinstance(total, dict) else [(0, total or 0)]:
                block[cell_index, bin_index] += value
    return np.concatenate([block.ravel() for block in blocks])
