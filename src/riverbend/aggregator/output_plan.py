"""Executes a release's output plan: the part of the SQL above the aggregation.

The estimates decide which rows exist and their order; the replicates follow their rows.
"""

import math
import sys
from collections import defaultdict
from collections.abc import Mapping, Sequence

import numpy as np
from numpy.typing import NDArray

from riverbend.aggregator.evaluator import Evaluator, Indexes, Table
from riverbend.aggregator.measures import (
    Floats,
    choose_width,
    compute_intervals,
    estimate_measure,
    simulate_replicates,
)
from riverbend.aggregator.totals import ResultColumn, Totals
from riverbend.aggregator.windows import execute_group, execute_window, sort_rows, take_or_null
from riverbend.model.expressions import Column, Expression, Operation, get_column_names
from riverbend.model.relations import (
    Filter,
    Group,
    Join,
    Project,
    Relation,
    Scan,
    UnionAll,
    Values,
    Window,
    walk_relation,
)
from riverbend.model.statistic import ParameterValue
from riverbend.query.limits import MAX_OUTPUT_ROWS, RECURSION_LIMIT
from riverbend.system.errors import InvalidRequestError


def execute_output_plan(
    totals: Totals, parameters: Mapping[str, ParameterValue]
) -> list[ResultColumn]:
    """Return the result's columns."""
    # This process may have compiled nothing, and executing a plan recurses as deeply.
    sys.setrecursionlimit(max(sys.getrecursionlimit(), RECURSION_LIMIT))
    release = totals.release
    executor = _Executor(totals, parameters)
    with np.errstate(all="ignore"):
        table = executor.execute_relation(release.output)
        sort_columns = executor.evaluator.compute_sort_columns(release.order_by, table)
    order = sort_rows(sort_columns, table.row_count) if sort_columns else slice(None)
    return [
        executor.summarize_column(column.source, table.columns[column.source.name][order])
        for column in release.columns
    ]


class _Executor:
    def __init__(self, totals: Totals, parameters: Mapping[str, ParameterValue]) -> None:
        self._has_noised_selection = totals.release.has_noised_selection is True
        self.evaluator = Evaluator(parameters, self._has_noised_selection)
        self._totals = totals
        # The exact margins of the columns that are plain counts and sums.
        self._margins: dict[str, float] = {}
        release = totals.release
        has_join = any(isinstance(node, Join) for node in walk_relation(release.output))
        pair_count = min(release.value_count**2, MAX_OUTPUT_ROWS) if has_join else 0
        self._width = choose_width(max(release.value_count, pair_count // 20))

    def summarize_column(self, column: Column, values: Floats) -> ResultColumn:
        """Return the estimates of values and, if they have replicates, their intervals."""
        estimates = self.evaluator.decode_values(values[:, 0], column.type)
        if column.name in self._margins:
            margin = self._margins[column.name]
            lows, highs = values[:, 0] - margin, values[:, 0] + margin
        elif values.shape[1] > 1 and column.type.kind != "text":
            lows, highs = compute_intervals(values)
        else:
            return ResultColumn(estimates)
        return ResultColumn(
            estimates,
            self.evaluator.decode_values(lows, column.type),
            self.evaluator.decode_values(highs, column.type),
        )

    def execute_relation(self, relation: Relation) -> Table:
        """Return the rows of relation."""
        match relation:
            case Scan():
                return self._scan_cells(relation)
            case Values():
                branches = [(Table(1, {}), row) for row in relation.rows]
                return self._concatenate_branches(relation.columns, branches)
            case UnionAll():
                tables = map(self.execute_relation, relation.inputs)
                branches = list(zip(tables, relation.sources, strict=True))
                return self._concatenate_branches(relation.columns, branches)
            case Join():
                return self._join_tables(relation)
            case Group():
                return execute_group(self.evaluator, relation, *self._mask_rows(relation.input))
            case Window():
                table, mask = self._mask_rows(relation)
                return table if mask[:, 0].all() else table.take_rows(np.flatnonzero(mask[:, 0]))
        table = self.execute_relation(relation.input)
        match relation:
            case Filter():
                return table.take_rows(self._find_matches(relation.condition, table))
            case Project():
                return self._project_columns(relation, table)

    def _mask_rows(self, relation: Relation) -> tuple[Table, NDArray[np.bool_]]:
        """Return the rows before relation's last filters, and those that each replicate keeps."""
        if isinstance(relation, Window):
            table, mask = self._mask_rows(relation.input)
            return execute_window(self.evaluator, relation, table, mask), mask
        if self._has_noised_selection and isinstance(relation, Filter | Project):
            table, mask = self._mask_rows(relation.input)
            if isinstance(relation, Project):
                return self._project_columns(relation, table), mask
            return table, mask & (self.evaluator.evaluate_column(relation.condition, table) == 1)
        table = self.execute_relation(relation)
        return table, np.ones((table.row_count, 1), np.bool_)

    def _scan_cells(self, scan: Scan) -> Table:
        totals, table_index = self._totals, scan.table_index
        cell_table, scales = totals.release.tables[table_index], totals.scales[table_index]
        components = [
            simulate_replicates(
                totals.values[span], span.start, scale, totals.owner_count, self._width
            )
            for span, scale in zip(totals.spans[table_index], scales, strict=True)
        ]
        measures = {measure.name: measure for measure in cell_table.measures}
        columns = {}
        for column, source in zip(scan.columns, scan.sources, strict=True):
            measure = measures.get(source)
            if measure is None:
                values = totals.expand_key(table_index, source)
                columns[column.name] = self.evaluator.encode_values(values)
                continue
            columns[column.name] = estimate_measure(
                cell_table, measure, components, scales, totals.owner_count
            )
            if measure.function in ("count", "sum"):
                self._margins[column.name] = totals.compute_sum_margin(table_index, measure)
        return Table(cell_table.cell_count, columns)

    def _find_matches(self, condition: Expression, table: Table) -> Indexes:
        return np.flatnonzero(self.evaluator.evaluate_estimate(condition, table) == 1)

    def _project_columns(self, project: Project, table: Table) -> Table:
        columns = dict(table.columns)
        for definition in project.definitions:
            name, expression = definition.output.name, definition.expression
            columns[name] = self.evaluator.evaluate_column(expression, table)
            if isinstance(expression, Column) and expression.name in self._margins:
                self._margins[name] = self._margins[expression.name]
        return Table(table.row_count, columns)

    def _concatenate_branches(
        self, outputs: Sequence[Column], branches: Sequence[tuple[Table, Sequence[Expression]]]
    ) -> Table:
        columns = {}
        for index, output in enumerate(outputs):
            parts = [self.evaluator.evaluate_column(row[index], table) for table, row in branches]
            width = max((part.shape[1] for part in parts), default=1)
            parts = [np.broadcast_to(part, (len(part), width)) for part in parts]
            columns[output.name] = np.concatenate([np.empty((0, width)), *parts])
        return Table(sum(table.row_count for table, _ in branches), columns)

    def _join_tables(self, join: Join) -> Table:
        left, right = self.execute_relation(join.left), self.execute_relation(join.right)
        left_rows, right_rows = self._find_candidate_pairs(join.condition, left, right)
        if join.condition is not None:
            pairs = Table(
                len(left_rows),
                left.drop_replicates().take_rows(left_rows).columns
                | right.drop_replicates().take_rows(right_rows).columns,
            )
            matches = self._find_matches(join.condition, pairs)
            left_rows, right_rows = left_rows[matches], right_rows[matches]
        if join.kind == "left":
            unmatched_rows = np.setdiff1d(np.arange(left.row_count), left_rows)
            positions = np.searchsorted(left_rows, unmatched_rows)
            left_rows = np.insert(left_rows, positions, unmatched_rows)
            right_rows = np.insert(right_rows, positions, -1)
        columns = {name: take_or_null(array, right_rows) for name, array in right.columns.items()}
        return Table(len(left_rows), left.take_rows(left_rows).columns | columns)

    def _find_candidate_pairs(
        self, condition: Expression | None, left: Table, right: Table
    ) -> tuple[Indexes, Indexes]:
        """Return the pairs of rows that agree on condition's equalities, in row order."""
        equalities = _find_equalities(condition, left, right)
        right_rows_by_key = defaultdict(list)
        for row, key in enumerate(self._compute_keys([pair[1] for pair in equalities], right)):
            right_rows_by_key[key].append(row)
        left_keys = self._compute_keys([pair[0] for pair in equalities], left)
        candidates = [right_rows_by_key.get(key, []) for key in left_keys]
        counts = np.array([len(rows) for rows in candidates], np.intp)
        if counts.sum() > MAX_OUTPUT_ROWS:
            raise InvalidRequestError(
                f"a join of aggregated results has {counts.sum()} pairs of rows; the limit is "
                f"{MAX_OUTPUT_ROWS}. Join on equal keys, or use a window function"
            )
        right_rows = np.array([row for rows in candidates for row in rows], np.intp)
        return np.repeat(np.arange(left.row_count), counts), right_rows

    def _compute_keys(
        self, expressions: Sequence[Expression], table: Table
    ) -> list[tuple[float, ...]]:
        columns = [self.evaluator.evaluate_estimate(item, table) for item in expressions]
        keys = np.column_stack([np.zeros(table.row_count), *columns])
        return [tuple(key) for key in np.where(np.isnan(keys), math.inf, keys).tolist()]


def _find_equalities(
    condition: Expression | None, left: Table, right: Table
) -> list[tuple[Expression, Expression]]:
    """Return the (left, right) expressions that condition's conjuncts require to be equal."""
    if not isinstance(condition, Operation):
        return []
    if condition.operator == "and":
        return [
            pair for item in condition.arguments for pair in _find_equalities(item, left, right)
        ]
    if condition.operator == "equal":
        for first, second in (condition.arguments, condition.arguments[::-1]):
            if get_column_names(first) <= left.columns.keys() and (
                get_column_names(second) <= right.columns.keys()
            ):
                return [(first, second)]
    return []
