"""Renders an Aggregation as DuckDB SQL, with the per-patient bound and the clamps."""

import bisect
import itertools
from collections.abc import Iterable, Mapping, Sequence
from typing import Any

import numpy as np
from numpy.typing import NDArray

from riverbend.engine.reference.relations import RelationRenderer, render_least_order
from riverbend.model.relations import Filter, Group, Join, Project, Relation, Window
from riverbend.model.release import CLIPPING_UNIT, CellTable, Component, Key
from riverbend.query.plan import Aggregation, Sample
from riverbend.query.render.evaluation import render_total_expression
from riverbend.query.render.expression_sql import (
    Parameters,
    render_representation,
    render_value,
)

SEED_BITS = 16
# A key of a clipped histogram holds a value and a factor.
_FACTOR_RADIX = CLIPPING_UNIT + 1


def render_sample(
    aggregation: Aggregation, sample: Sample, tables: Mapping[int, str], parameters: Parameters
) -> str:
    """Return SQL whose rows hold a cell's keys, then a value or NULL for each component of sample.

    The last column is NULL, except in one row that has only the list of the cut-off counts.
    The low SEED_BITS bits of a table's `_patient` column are the patient's seed.
    """
    table = aggregation.table
    components = [table.components[index] for index in sample.component_indexes]
    table = CellTable(table.keys, tuple(components), ())
    source = RelationRenderer(tables, parameters).render_relation(aggregation.input)
    keys = [f"key_{index}" for index in range(len(table.keys))]
    items = [f"{source.patient} AS patient", *source.order]
    for name, expression in zip(keys, aggregation.keys, strict=True):
        items.append(f"{render_total_expression(expression, parameters)} AS {name}")
    for index, component_index in enumerate(sample.component_indexes):
        contribution = aggregation.contributions[component_index]
        value, condition = contribution.value, contribution.condition
        sql = "1" if value is None else render_total_expression(value, parameters)
        if condition is not None:
            sql = f"CASE WHEN {render_total_expression(condition, parameters)} THEN {sql} END"
        items.append(f"{sql} AS value_{index}")
    for index, test in enumerate(sample.cutoff_tests):
        if test.cause in ("clamping", "rounding"):
            sql = render_total_expression(test.condition, parameters) if test.condition else "TRUE"
            items.append(f"{sql} AS changed_{index}")
    rows = f"SELECT {', '.join(items)} FROM ({source.sql})"
    if sample.condition is not None:
        rows += f" WHERE {render_total_expression(sample.condition, parameters)}"
    has_cell = " AND ".join(["TRUE", *map(_render_key_test, keys, table.keys)])
    rows = f"SELECT * FROM ({rows}) WHERE {has_cell}"
    is_bounded = not _has_one_row_per_patient(aggregation.input)
    is_distinct = [component.kind == "patient_count" for component in table.components]
    selects, common_tables = [], f"cell_rows AS ({rows})"
    if not all(is_distinct):
        bound = _render_bound(source.order, aggregation.max_rows) if is_bounded else ""
        kept_rows = f"SELECT * FROM cell_rows {bound}"
        if aggregation.max_norm:
            common_tables += f", clipped_rows AS ({_render_factors(aggregation, keys, kept_rows)})"
            kept_rows = "SELECT * FROM clipped_rows"
        selects.append(_render_totals(table, keys, kept_rows, False))
    if any(is_distinct):
        values = (f"max(value_{index}) AS value_{index}" for index in range(len(is_distinct)))
        order = [render_least_order(source.order, index) for index in range(len(source.order))]
        is_bounded = is_bounded and aggregation.max_cells < table.cell_count
        bound = _render_bound(order, aggregation.max_cells) if is_bounded else ""
        groups = ", ".join(["patient", *keys])
        cells = f"SELECT {groups}, {', '.join(values)} FROM cell_rows GROUP BY {groups} {bound}"
        selects.append(_render_totals(table, keys, cells, True))
    if sample.cutoff_tests:
        selects.append(_render_cutoff_counts(aggregation, sample, keys))
    return f"WITH {common_tables} " + " UNION ALL ".join(selects)


def _render_factors(aggregation: Aggregation, keys: list[str], rows_sql: str) -> str:
    """Return rows_sql with each patient's clipping factor. So small a root is exact."""
    sizes = f"count(*) OVER (PARTITION BY {', '.join(['patient', *keys])}) AS cell_size"
    quotient = f"{aggregation.max_norm**2} // sum(cell_size) OVER (PARTITION BY patient)"
    factor = f"floor(sqrt(least({quotient}, {CLIPPING_UNIT**2})))::BIGINT AS factor"
    return f"SELECT *, {factor} FROM (SELECT *, {sizes} FROM ({rows_sql}))"


def _render_cutoff_counts(aggregation: Aggregation, sample: Sample, keys: list[str]) -> str:
    flags, counts, is_cut_off = [], [], f"count(*) > {aggregation.max_rows}"
    if aggregation.max_norm:
        is_cut_off += (
            f" OR patient IN (SELECT patient FROM clipped_rows WHERE factor < {CLIPPING_UNIT})"
        )
    for index, test in enumerate(sample.cutoff_tests):
        sql = {
            "rows": is_cut_off,
            "groups": f"count(DISTINCT row({', '.join(keys)})) > {aggregation.max_cells}",
        }.get(test.cause, f"bool_or(changed_{index})")
        flags.append(f"{sql} AS affected_{index}")
        counts.append(f"count(CASE WHEN affected_{index} THEN 1 END)")
    nulls = "NULL, " * (len(keys) + len(sample.component_indexes))
    patients = f"SELECT {', '.join(flags)} FROM cell_rows GROUP BY patient"
    return f"SELECT {nulls}[{', '.join(counts)}] FROM ({patients})"


def render_count_without_cell(
    aggregation: Aggregation, tables: Mapping[int, str], parameters: Parameters
) -> str:
    """Return SQL for the number of patients with a row that has no cell."""
    source = RelationRenderer(tables, parameters).render_relation(aggregation.input)
    keys = (f"({render_total_expression(key, parameters)})" for key in aggregation.keys)
    test = f"({' AND '.join(map(_render_key_test, keys, aggregation.table.keys))}) IS NOT TRUE"
    return f"SELECT count(DISTINCT {source.patient}) FROM ({source.sql}) WHERE {test}"


def render_row_limit(
    inputs: Sequence[Relation],
    max_row_product: int,
    tables: Mapping[int, str],
    parameters: Parameters,
) -> str:
    """Return SQL for the patients whose row counts in `inputs` multiply to over max_row_product."""
    factors, counts = [], []
    for index, relation in enumerate(inputs):
        source = RelationRenderer(tables, parameters).render_relation(relation)
        items = f"{source.patient} AS patient, count(*) AS count_{index}"
        factors.append(f"count_{index}")
        counts.append(f"(SELECT {items} FROM ({source.sql}) GROUP BY 1)")
    test = f"{' * '.join(factors)} > {max_row_product}"
    return f"SELECT patient FROM {' NATURAL JOIN '.join(counts)} WHERE {test}"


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
    return f"SELECT {', '.join(items)}, NULL FROM ({rows_sql}) GROUP BY ({', '.join(keys)})"


def _render_total(component: Component, value: str) -> str:
    lower, upper, divisor = component.lower, component.upper, component.divisor
    # LEAST and GREATEST would turn NULL into a bound.
    clamped = (
        f"(CASE WHEN {value} < {lower} THEN {lower} WHEN {value} > {upper} THEN {upper} "
        f"ELSE {value} END)"
    )
    centered = f"(2 * {clamped} - ({lower + upper}))"
    term = f"({value} IS NOT NULL)::INTEGER"
    match component.kind:
        case "sum":
            term = clamped
        case "centered_sum":
            term = centered
        case "centered_square":
            offset = (upper - lower) ** 2 // divisor // 2
            term = f"({centered} * {centered} // {divisor} - {offset})"
        case "histogram" if component.max_norm:
            return f"histogram({clamped}::BIGINT * {_FACTOR_RADIX} + factor)"
        case "histogram":
            return f"histogram({clamped}::BIGINT, {component.bin_ends}::BIGINT[])"
        case _ if not component.max_norm:
            return f"count({value})"
    return f"sum({term} * factor)" if component.max_norm else f"sum({term})"


def add_sample_rows(
    table: CellTable,
    sample: Sample,
    rows: Iterable[tuple[Any, ...]],
    blocks: Sequence[NDArray[np.int64]],
) -> list[int]:
    """Add the rows of the SQL of render_sample to `blocks`, and return the cut-off counts.

    blocks[i] holds the values of table.components[i], by cell and bin.
    """
    cells = itertools.product(*(key.values for key in table.keys))
    cell_indexes = {cell: index for index, cell in enumerate(cells)}
    cutoff_counts = []
    for row in rows:
        if row[-1] is not None:
            cutoff_counts = row[-1]
            continue
        cell_index = cell_indexes[row[: len(table.keys)]]
        for index, total in zip(sample.component_indexes, row[len(table.keys) : -1], strict=True):
            if not isinstance(total, dict):
                blocks[index][cell_index, 0] += total or 0
                continue
            starts, max_norm = table.components[index].bin_starts, table.components[index].max_norm
            for key, count in total.items():
                value, factor = divmod(key, _FACTOR_RADIX) if max_norm else (key, 1)
                blocks[index][cell_index, bisect.bisect_right(starts, value) - 1] += count * factor
    return cutoff_counts
