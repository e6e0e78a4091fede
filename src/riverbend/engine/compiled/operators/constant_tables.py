"""Code lists and other constant tables. A lookup gives each left row its candidate rows."""

import itertools
from array import array
from collections.abc import Callable, Sequence
from functools import partial
from typing import Any

import numpy as np
from numpy.typing import NDArray

from riverbend.engine.compiled.ir.control import Scalar
from riverbend.engine.compiled.ir.derived import Cost, Derived, declare_cost
from riverbend.engine.compiled.ir.masks import TRUE, Mask
from riverbend.engine.compiled.ir.values import (
    Value,
    broadcast_scalar,
    select_value,
)
from riverbend.engine.compiled.operators.join_conditions import JoinSides
from riverbend.engine.compiled.operators.rows import (
    Rows,
    count_needed_steps,
    create_single_rows,
    list_columns,
)
from riverbend.engine.compiled.scalars.expressions import Row, evaluate, find_expression
from riverbend.engine.compiled.scalars.lookups import look_up
from riverbend.engine.compiled.scalars.tabulation import (
    TRANSFER_SECONDS,
    count_evaluation_seconds,
    count_query_cost,
    evaluate_entries,
    find_domain,
    look_up_results,
)
from riverbend.engine.compiled.scalars.texts import list_distinct_values
from riverbend.engine.compiled.scalars.uniforms import derive_parameters_of, derive_uniforms
from riverbend.model.expressions import BOOLEAN, INTEGER, Column, Constant, Expression, Operation
from riverbend.model.relations import Values
from riverbend.query.analysis.constant_matches import count_constant_matches
from riverbend.query.render.evaluation import (
    execute_query,
    render_total_expression,
    render_values,
)
from riverbend.query.render.expression_sql import Parameters

# Gives the right rows that a left row may match, without its own columns.
Candidates = Callable[[Row], Rows]
# For each value of a key, the ascending indexes of its constant rows.
_Matches = Sequence[Sequence[int]]
_KEY_INDEX, _ROW_INDEX = Column("#key index", INTEGER), Column("#row index", INTEGER)
# The most pairs of a value and a constant row on which DuckDB evaluates a condition.
_MAX_PAIR_COUNT = 2**23
# One query has at most this many of them, which bounds its memory. A match takes at most this long.
_MAX_QUERY_PAIR_COUNT, _MATCH_SECONDS = 2**18, 5e-7


class ConstantTable:
    """The rows of a Values node."""

    def __init__(self, node: Values) -> None:
        self.node, self.row_count = node, len(node.rows)
        self._cells = {
            column: [row[index] for row in node.rows] or [Constant(None, column.type)]
            for index, column in enumerate(node.columns)
        }
        self.values = {column: derive_uniforms(cells) for column, cells in self._cells.items()}

    def has_distinct_constants(self, node: object) -> bool:
        """Tell whether node is one of the columns, and has another constant in each row."""
        cells = self._cells.get(node, ()) if isinstance(node, Column) else ()
        return len({cell for cell in cells if isinstance(cell, Constant)}) == self.row_count

    def read_row(self, indexes: Value, mask: Mask) -> Row:
        """Return each lane's row at that lane's index."""

        def read_column(column: Column) -> Value:
            cells = self._cells[column]
            is_total = all(getattr(item, "value", 0) is not None for item in cells)
            is_total &= not any(hasattr(item, "arguments") for item in cells)
            return look_up_results(indexes, self.values[column], cells, len(cells), is_total)

        return Row(mask, {column: partial(read_column, column) for column in self._cells})

    def list_rows(self) -> Rows:
        """Return all rows, for every lane."""

        def read_row(step: Scalar) -> Row:
            return self.read_row(broadcast_scalar(step, 0, max(self.row_count - 1, 0)), TRUE)

        step_count = Scalar(str(self.row_count), is_fixed=True)
        return Rows(step_count, max(self.row_count, 1), read_row, is_dense=True)


def _group_equal_rows(keys: Sequence[Any], values: Sequence[Any]) -> _Matches:
    matches: dict[Any, list[int]] = {key: [] for key in keys}
    for index, value in enumerate(values):
        matches.get(value, []).append(index)
    return list(matches.values())


def _count_matching_cost(arguments: Sequence[Any], lengths: Sequence[int]) -> Cost:
    condition, columns, (pair_seconds, max_count), parameters, _, *values = arguments
    key_count, row_count = lengths[4:6]
    key_seconds = row_count * pair_seconds + max_count * _MATCH_SECONDS + 3 * TRANSFER_SECONDS
    # DuckDB reads no constant row without a key, and NULL is no patient's text.
    evaluate_nothing = partial(_query_key_matches, condition, columns, parameters, values, [None])
    query_count = max(-(-key_count // _count_query_keys(row_count)), 1)
    seconds = query_count * count_query_cost(evaluate_nothing, 0, 0).seconds
    return Cost(seconds + key_count * key_seconds, key_count * max_count + 1)


def _count_query_keys(row_count: int) -> int:
    return max(_MAX_QUERY_PAIR_COUNT // max(row_count, 1), 1)


@declare_cost(_count_matching_cost)
def _query_matches(
    condition: Expression,
    columns: Sequence[Column],
    _bounds: tuple[float, int],
    parameters: Parameters,
    *values: Sequence[Any],
) -> _Matches:
    """The first of columns is the key, and the others are those of the constant rows.

    _bounds has the most time of one pair, and the most matches of one key.
    """
    query = partial(_query_key_matches, condition, columns, parameters, values[1:])
    keys, count = values[0], _count_query_keys(len(values[1]))
    slices = (keys[first : first + count] for first in range(0, len(keys), count))
    return [rows for item in slices for rows in evaluate_entries(query, item, ())]


def _query_key_matches(
    condition: Expression,
    columns: Sequence[Column],
    parameters: Parameters,
    values: Sequence[Sequence[Any]],
    keys: Sequence[Any],
) -> list[Any]:
    row_count = len(values[0])
    sides = (
        [(_KEY_INDEX, range(len(keys))), (columns[0], keys)],
        [(_ROW_INDEX, range(row_count)), *zip(columns[1:], values, strict=True)],
    )
    tables = (f"(SELECT {', '.join(itertools.starmap(render_values, side))})" for side in sides)
    test = render_total_expression(condition, parameters)
    results = f'"{_KEY_INDEX.name}", list_sort(list("{_ROW_INDEX.name}"))'
    matches: list[Sequence[int]] = [()] * len(keys)
    rows: list[Any] = execute_query(
        f"SELECT {results} FROM {', '.join(tables)} WHERE {test} GROUP BY 1"
    )
    for key, indexes in rows:
        matches[key] = array("H", indexes)
    return matches


def _count_matches(matches: _Matches) -> list[int]:
    return list(map(len, matches))


def _locate_matches(matches: _Matches) -> list[int]:
    return [0, *itertools.accumulate(map(len, matches))]


def _flatten_matches(matches: _Matches) -> NDArray[np.uint16]:
    return np.fromiter(itertools.chain.from_iterable(matches), np.uint16)


def _list_first_matches(matches: _Matches, absent_index: int) -> list[int]:
    return [rows[0] if rows else absent_index for rows in matches]


def _look_up_matches(
    table: ConstantTable, matches: Derived[_Matches], key: Value, max_count: int
) -> Rows:
    """key is an index into matches, or NULL. No key has over max_count matches."""
    if matches.is_static:
        max_count = max(map(len, matches.compute_static()), default=0)
    last_index = table.row_count - 1
    if max_count <= 1:
        firsts = Derived(_list_first_matches, matches, table.row_count)
        index = look_up(key, firsts, 0, table.row_count)
        has_match = key.valid & (index <= last_index)
        return create_single_rows(table.read_row(index.with_range(0, last_index), has_match))
    counts = select_value(
        key.valid, look_up(key, Derived(_count_matches, matches), 0, max_count), 0
    )

    def read_row(step: Scalar) -> Row:
        rank = broadcast_scalar(step, 0, max_count - 1)
        starts = look_up(key, Derived(_locate_matches, matches), 0, 2**31 - 1 - max_count)
        indexes = look_up(starts + rank, Derived(_flatten_matches, matches), 0, last_index)
        return table.read_row(indexes.with_range(0, last_index), rank < counts)

    step_count = count_needed_steps(counts, max_count)
    return Rows(step_count, max_count, read_row, is_dense=True)


def find_candidates(
    table: ConstantTable, sides: JoinSides, conditions: Sequence[Expression]
) -> tuple[Candidates, list[Expression]]:
    """Return the candidates for a join on conditions, and the conditions that they may fail."""
    links = sides.split_conditions(conditions)[2] if table.row_count > 1 else []
    for link in links:
        if isinstance(link, Operation) and link.operator == "equal":
            for key, column in itertools.permutations(link.arguments):
                if column in table.values and True not in sides.find_sides(key):
                    find = partial(_find_equal_rows, table, key, table.values[column])
                    return find, [item for item in conditions if item != link]
    for key in list_columns(*links):
        if key in sides.right_columns:
            continue
        own = [x for x in links if set(list_columns(x)) <= {key, *sides.right_columns}]
        domain = sides.left.probe_row(lambda row, key=key: find_domain(evaluate(key, row)))  # type: ignore[misc]
        if own and domain and domain.nominal_size * table.row_count <= _MAX_PAIR_COUNT:
            find = partial(_find_matching_rows, table, key, own)
            return find, [item for item in conditions if item not in own]
    return lambda _: sides.right, list(conditions)


def _find_equal_rows(table: ConstantTable, key: Expression, values: Derived[Any], row: Row) -> Rows:
    keys = Derived(list_distinct_values, values)
    index = find_expression(key, row, keys, table.row_count).mask_lanes(row.mask)
    return _look_up_matches(table, Derived(_group_equal_rows, keys, values), index, table.row_count)


def _bound_matches(table: ConstantTable, conditions: Sequence[Expression]) -> int:
    """Return the most rows of table for which conditions hold with any one left row."""

    def is_counted(node: Expression) -> bool:
        # The count for a CASE holds only if each of its branches stands for one row.
        if not isinstance(node, Operation) or node.operator != "case":
            return True
        keys = {getattr(test, "arguments", [None])[0] for test in node.arguments[:-1:2]}
        return all(table.has_distinct_constants(key) for key in keys)

    condition = Operation(
        "and", (Constant(True, BOOLEAN), *filter(is_counted, conditions)), BOOLEAN
    )
    return count_constant_matches(condition, table.node, is_bound=True)


def _find_matching_rows(
    table: ConstantTable, key: Expression, conditions: Sequence[Expression], row: Row
) -> Rows:
    domain = find_domain(evaluate(key, row))
    assert domain
    condition = Operation("and", tuple(conditions), BOOLEAN) if conditions[1:] else conditions[0]
    columns = [column for column in table.values if column in list_columns(condition)]
    values = domain.values, *(table.values[column] for column in columns)
    max_count = _bound_matches(table, conditions)
    bounds = count_evaluation_seconds(condition), max_count
    arguments = condition, (key, *columns), bounds, derive_parameters_of(condition), *values
    index = domain.position.mask_lanes(row.mask)
    return _look_up_matches(table, Derived(_query_matches, *arguments), index, max_count)
