"""Executes a release's output plan: the part of the SQL above the aggregation.

The estimates decide which rows exist and their order; the bounds follow their rows.
"""

import copy
import math
import sys
from collections import defaultdict
from collections.abc import Mapping, Sequence
from dataclasses import replace

import msgspec
import numpy as np

from riverbend.aggregator import empty_cells
from riverbend.aggregator.bounds import (
    concatenate_bounds,
)
from riverbend.aggregator.column_summaries import ColumnSummaries
from riverbend.aggregator.evaluator import ZERO_SUFFIX, Evaluator, Table
from riverbend.aggregator.full_join_bounds import flag_uncertain_left_rows, widen_full_join
from riverbend.aggregator.join_bounds import (
    JoinResult,
    aggregate_matches,
    concatenate_batches,
    find_copied_columns,
    find_full_left_join,
    is_grouped_by_left_row,
    list_full_join_halves,
    widen_matches,
)
from riverbend.aggregator.measures import (
    bound_totals,
    choose_width,
    compute_enclosure_factor,
    estimate_measure,
    mask_present_cells,
)
from riverbend.aggregator.moved_rows import CERTAIN, ESTIMATED, POSSIBLE, widen_moved_rows
from riverbend.aggregator.order_bounds import OrderBounds, list_certain_keys
from riverbend.aggregator.ranges import Flags, Floats, Indexes, sort_rows
from riverbend.aggregator.rare_values import include_rare_values
from riverbend.aggregator.text_intervals import add_number_columns
from riverbend.aggregator.totals import ResultColumn, Totals
from riverbend.aggregator.unidentified_rows import (
    compute_identifying_keys,
    remove_unidentified_bounds,
    widen_unidentified_rows,
)
from riverbend.aggregator.windows import (
    RANK_FUNCTIONS,
    execute_group,
    execute_window,
    find_uncertain_rows,
)
from riverbend.model.expressions import (
    Column,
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
    Scan,
    SortKey,
    UnionAll,
    Values,
    Window,
    walk_relation,
)
from riverbend.model.statistic import ParameterValue
from riverbend.query.analysis.empty_values import has_inner_cell_join
from riverbend.query.analysis.output_ranges import remove_exact_casts
from riverbend.query.limits import MAX_OUTPUT_ROWS, RECURSION_LIMIT

# In choosing the width of bounds, this many pairs of a join count as one released value.
_PAIRS_PER_VALUE = 20


def execute_output_plan(
    totals: Totals, parameters: Mapping[str, ParameterValue]
) -> list[ResultColumn]:
    """Return the result's columns."""
    # This process may have compiled nothing, and executing a plan recurses as deeply.
    sys.setrecursionlimit(max(sys.getrecursionlimit(), RECURSION_LIMIT))
    output, numbers = add_number_columns(totals.release.output)
    totals = copy.copy(totals)
    release = totals.release = msgspec.structs.replace(totals.release, output=output)
    has_join = any(isinstance(node, Join) for node in walk_relation(release.output))
    # Only execution gives the size of a join, so the first pass assumes the largest.
    executor = _Executor(totals, parameters, MAX_OUTPUT_ROWS if has_join else 0)
    with np.errstate(all="ignore"):
        table = executor.execute_relation(release.output)
        final_executor = _Executor(totals, parameters, executor.max_pair_count)
        if final_executor.width > executor.width:
            executor, table = final_executor, final_executor.execute_relation(release.output)
        if has_inner_cell_join(release.output, release.tables):
            names = [item.source.name for item in release.columns if item.is_noised]
            table = empty_cells.drop_empty_matches(table, names)
        sort_columns = executor.evaluator.compute_sort_columns(release.order_by, table)
        order = sort_rows(sort_columns, table.row_count)
        columns = []
        for item in release.columns:
            column = executor.summaries.summarize_column(item.source, table, order)
            if number := numbers.get(item.source):
                _, lows, highs = executor.summaries.summarize_column(number, table, order)
                column = ResultColumn(column.values, lows, highs)
            columns.append(column)
        return columns


class _Executor:
    def __init__(
        self, totals: Totals, parameters: Mapping[str, ParameterValue], expected_pair_count: int
    ) -> None:
        self.evaluator = Evaluator(totals.release, parameters, compute_enclosure_factor(totals))
        self._totals = totals
        self.summaries = ColumnSummaries(totals, self.evaluator)
        self._full_join_ids = set(map(id, list_full_join_halves(totals.release)))
        # The rows that the left input may have, by the id of a full join's left join.
        self._possible_left_tables: dict[int, Table] = {}
        value_count = max(totals.release.value_count, expected_pair_count // _PAIRS_PER_VALUE)
        self.width = choose_width(value_count)
        self.max_pair_count = 0

    def execute_relation(self, relation: Relation) -> Table:
        """Return the rows of relation."""
        match relation:
            case Scan():
                return self._scan_cells(relation)
            case Values():
                branches = [(Table(1, {}), row) for row in relation.rows]
                return self._concatenate_branches(relation.columns, branches)
            case Join():
                return self._execute_join(relation)
            case Group(input=Join() as join) if is_grouped_by_left_row(relation, join):
                return self._execute_subquery(relation, join)
            case Group():
                table, mask = self._mask_rows(relation.input)
                groups = execute_group(self.evaluator, relation, table, mask)
                if self.evaluator.has_value_tables and isinstance(relation.input, Scan):
                    return include_rare_values(self._totals, relation, table, groups)
                return groups
        return self._select_rows(relation, *self._mask_rows(relation))

    def _mask_rows(self, relation: Relation) -> tuple[Table, Flags]:
        """Return the rows that may pass relation's last filters, and the mask of those filters."""
        if isinstance(relation, UnionAll):
            tables, masks = zip(*map(self._mask_rows, relation.inputs), strict=True)
            branches = list(zip(tables, relation.sources, strict=True))
            width = max(item.shape[1] for item in masks)
            mask = np.concatenate([np.broadcast_to(item, (len(item), width)) for item in masks])
            table = self._concatenate_branches(relation.columns, branches)
            table = replace(
                table,
                columns=table.columns | self.summaries.trace_union(relation.columns, branches),
                branch_shares=np.concatenate(list(map(_compute_row_shares, tables, masks))),
            )
            if join := find_full_left_join(self._totals.release, relation):
                # Without an entry, the branch is no plain left join and its rows are unknown.
                unknown_rows = Table(0, {}, has_uncertain_rows=True)
                left = self._possible_left_tables.get(id(join), unknown_rows)
                table = widen_full_join(self.evaluator, relation, table, mask, tables, left)
            elif table.has_uncertain_rows and self.evaluator.mask_index == ESTIMATED:
                table = self._widen_moved_rows(relation, table, tables)
            return table, mask
        if not isinstance(relation, Window | Filter | Project):
            table = self.execute_relation(relation)
            return table, np.ones((table.row_count, 1), np.bool_)
        table, mask = self._mask_rows(relation.input)
        if isinstance(relation, Project):
            return self._project_columns(relation, table), mask
        if isinstance(relation, Window):
            if table.select_columns(*(key.expression for key in relation.order_by)).bounds:
                self.summaries.noised_rank_names.update(
                    item.output.name
                    for item in relation.functions
                    if item.function in RANK_FUNCTIONS
                )
            return execute_window(self.evaluator, relation, table, mask), mask
        mask = mask & self.evaluator.evaluate_mask(relation.condition, table)
        table = empty_cells.filter_presences(self.evaluator, table, relation.condition)
        rows = np.flatnonzero(mask.any(axis=1))
        return (table, mask) if len(rows) == len(mask) else (table.take_rows(rows), mask[rows])

    def _widen_moved_rows(self, union: UnionAll, table: Table, branches: Sequence[Table]) -> Table:
        """Return table, the rows of branches, with bounds that hold in any branch of union."""
        parts = list(branches)
        for mask_index in (CERTAIN, POSSIBLE):
            executor = copy.copy(self)
            # The copy shares the string table, so equal texts have equal indexes.
            executor.evaluator = copy.copy(self.evaluator)
            executor.evaluator.mask_index = mask_index
            executor.summaries = ColumnSummaries(self._totals, executor.evaluator)
            executor._possible_left_tables, executor.width = {}, choose_width(MAX_OUTPUT_ROWS)
            for rows, mask in map(executor._mask_rows, union.inputs):
                parts.append(rows.take_rows(np.flatnonzero(mask[:, 0])))
        enclosures = (part.keep_enclosures() for part in parts)
        sourced_parts = list(zip(enclosures, union.sources * 3, strict=True))
        candidates = self._concatenate_branches(union.columns, sourced_parts)
        keys = compute_identifying_keys(self.evaluator, self._totals.release, union, candidates)
        part_indexes = np.repeat(np.arange(len(parts)), [part.row_count for part in parts])
        return widen_moved_rows(table, candidates, keys, part_indexes, len(branches))

    def _select_rows(self, relation: Relation, table: Table, mask: Flags) -> Table:
        """Return the rows of relation's table that the estimates in mask select."""
        if mask.all():
            return replace(table, branch_shares=None)
        shares = table.selected_share * _compute_row_shares(table, mask)
        table = replace(table, selected_share=shares, branch_shares=None)
        return replace(
            self._widen_rows(relation, table.take_rows(np.flatnonzero(mask[:, 0])), table, mask),
            has_uncertain_rows=table.has_uncertain_rows or bool(find_uncertain_rows(mask).any()),
        )

    def _widen_rows(self, relation: Relation, rows: Table, candidates: Table, mask: Flags) -> Table:
        """Return rows, which mask selects, with bounds for each of candidates that they may be."""
        keys = compute_identifying_keys(self.evaluator, self._totals.release, relation, candidates)
        return widen_unidentified_rows(rows, candidates, mask, keys)

    def _scan_cells(self, scan: Scan) -> Table:
        totals, table_index = self._totals, scan.table_index
        cell_table, noises = totals.release.tables[table_index], totals.noises[table_index]
        components = [
            bound_totals(totals, span, noise, self.width)
            for span, noise in zip(totals.spans[table_index], noises, strict=True)
        ]
        measures = {measure.name: measure for measure in cell_table.measures}
        columns, bounds, functions = {}, {}, {}
        for column, source in zip(scan.columns, scan.sources, strict=True):
            name, measure = column.name, measures.get(source)
            if measure is None:
                columns[name] = self.evaluator.encode_values(totals.expand_key(table_index, source))
                continue
            columns[name], bounds[name] = estimate_measure(totals, table_index, measure, components)
            if (count_index := self.evaluator.value_count_indexes.get(column)) is not None:
                indexes = count_index, measure.component_indexes[0]
                has_values = mask_present_cells(totals, table_index, indexes)
                bounds |= empty_cells.allow_null_sum(name, bounds[name], ~has_values[:, 1:2])
                empty_cells.nullify_sum(name, columns, bounds, has_values)
            elif column in (totals.release.nullable_sums or ()):
                bounds |= empty_cells.allow_null_sum(name, bounds[name])
            self.summaries.measures[name] = table_index, measure
            functions[name] = measure.function
        table = Table(cell_table.cell_count, columns, bounds)
        if not cell_table.keys or totals.has_empty_cells:
            return table
        mask = mask_present_cells(totals, table_index)
        return replace(table, presences=empty_cells.create_presences(mask, functions))

    def _project_columns(self, project: Project, table: Table) -> Table:
        columns, bounds = dict(table.columns), dict(table.bounds)
        for definition in project.definitions:
            name, expression = definition.output.name, definition.expression
            columns[name] = self.evaluator.evaluate_column(expression, table)
            if column_bounds := self.evaluator.find_bounds(expression, table):
                bounds[name] = column_bounds
            if isinstance(source := remove_exact_casts(expression), Column):
                self.summaries.register_alias(name, source.name)
                filled_bounds = table.bounds.get(source.name + ZERO_SUFFIX)
                if filled_bounds and source is expression:
                    bounds[name + ZERO_SUFFIX] = filled_bounds
        expressions = {item.output.name: item.expression for item in project.definitions}
        presences = empty_cells.project_presences(self.evaluator, table, expressions)
        return replace(table, columns=columns, bounds=bounds, presences=presences)

    def _concatenate_branches(
        self, outputs: Sequence[Column], branches: Sequence[tuple[Table, Sequence[Expression]]]
    ) -> Table:
        evaluator, columns, bounds = self.evaluator, {}, {}
        for index, output in enumerate(outputs):
            sources = [(row[index], table) for table, row in branches]
            parts = [evaluator.evaluate_column(*source) for source in sources]
            columns[output.name] = np.concatenate([np.empty((0, 1)), *parts])
            if any(table.select_columns(item).bounds for item, table in sources):
                bounds[output.name] = concatenate_bounds(
                    [evaluator.evaluate_bounds(*source) for source in sources]
                )
        tables, names = [table for table, _ in branches], [item.name for item in outputs]
        named_branches = [(table, dict(zip(names, row, strict=True))) for table, row in branches]
        return Table(
            sum(table.row_count for table in tables),
            columns,
            bounds,
            any(table.has_uncertain_rows for table in tables),
            np.concatenate([np.empty((0, 1)), *(table.row_shares for table in tables)]),
            empty_cells.concatenate_presences(evaluator, named_branches),
        )

    def _execute_subquery(self, group: Group, join: Join) -> Table:
        left = self.execute_relation(join.left)
        for name, source in find_copied_columns(group, left).items():
            self.summaries.register_alias(name, source)
        possible_right, right_mask = self._mask_rows(join.right)
        if id(join) in self._full_join_ids:
            # A match with an empty cell is in the other half, and must not be listed again.
            possible_right = empty_cells.keep_empty_cells(possible_right)
        right = self._select_rows(join.right, possible_right, right_mask)
        equalities = _find_equalities(join.condition, left, right)
        pair_counts = list(map(len, self._list_candidates(equalities, left, right)))
        self.max_pair_count = max(self.max_pair_count, sum(pair_counts))
        batch_numbers = (np.cumsum(pair_counts, dtype=np.intp) - 1).clip(0) // MAX_OUTPUT_ROWS
        batch_starts, parts = np.flatnonzero(np.diff(batch_numbers)) + 1, []
        for rows in np.split(np.arange(left.row_count), batch_starts):
            batch = left.take_rows(rows)
            matches = self._join_tables(join, batch, right, possible_right, right_mask, True)
            parts.append(aggregate_matches(self.evaluator, group, batch, matches))
        return concatenate_batches(parts)

    def _execute_join(self, join: Join) -> Table:
        possible_left, left_mask = self._mask_rows(join.left)
        left = self._select_rows(join.left, possible_left, left_mask)
        if is_full_join := id(join) in self._full_join_ids:
            self._possible_left_tables[id(join)] = possible_left
            is_uncertain = ~np.asarray(left_mask[left_mask[:, 0]].all(axis=1, keepdims=True))
            left = flag_uncertain_left_rows(left, is_uncertain | possible_left.has_uncertain_rows)
        possible_right, right_mask = self._mask_rows(join.right)
        right = self._select_rows(join.right, possible_right, right_mask)
        result = self._join_tables(join, left, right, possible_right, right_mask, False)
        rows = result.table
        has_noise = any(item.select_columns(join.condition).bounds for item in (left, right))
        if is_full_join and has_noise:
            rows = flag_uncertain_left_rows(rows, ~result.is_certain)
        if join.kind != "inner" or join.condition is None or not has_noise:
            return rows
        left, right = left.keep_enclosures(), right.keep_enclosures()
        candidates = self._list_possible_matches(join, left, right)
        if sum(map(len, candidates)) > MAX_OUTPUT_ROWS:
            is_uncertain = find_uncertain_rows(self.evaluator.evaluate_mask(join.condition, rows))
            for source in (left, right) if is_uncertain.any() else ():
                keys = compute_identifying_keys(self.evaluator, self._totals.release, join, source)
                rows = remove_unidentified_bounds(rows, source, is_uncertain, keys)
            return rows
        left_rows, right_rows = _list_pairs(candidates)
        pairs = _combine_columns(left.take_rows(left_rows), right.take_rows(right_rows))
        mask = self.evaluator.evaluate_mask(join.condition, pairs)
        return self._widen_rows(join, rows, pairs, mask)

    def _join_tables(
        self,
        join: Join,
        left: Table,
        right: Table,
        possible_right: Table,
        right_mask: Flags,
        is_subquery: bool,
    ) -> JoinResult:
        """Join left with right, which has the rows of possible_right that right_mask selects."""
        equalities = _find_equalities(join.condition, left, right)
        candidates = self._list_candidates(equalities, left, right)
        if self.evaluator.mask_index == POSSIBLE:
            possible_matches = self._list_possible_matches(join, left, right)
            if sum(map(len, possible_matches)) <= MAX_OUTPUT_ROWS:
                candidates = possible_matches
        left_rows, right_rows = _list_pairs(candidates)
        self.max_pair_count = max(self.max_pair_count, len(left_rows))
        mask = right_mask[right_mask[:, 0]][right_rows]
        if join.condition is not None:
            pairs = _combine_columns(
                left.select_columns(join.condition).take_rows(left_rows),
                right.select_columns(join.condition).take_rows(right_rows),
            )
            condition_mask = self.evaluator.evaluate_mask(join.condition, pairs)
            possible_count = int(self._count_possible_pairs(join.condition, left, right).sum())
            share = _compute_share(condition_mask, possible_count - len(left_rows))
            left = replace(left, selected_share=left.selected_share * share)
            mask = mask & condition_mask
        possible_counts = self._count_possible_pairs(join.condition, left, possible_right)
        may_match_other = possible_counts > np.bincount(left_rows, minlength=left.row_count)
        may_match_other[left_rows[mask.any(axis=1) & ~mask[:, 0]]] = True
        may_match_other |= possible_right.has_uncertain_rows
        is_certain = np.asarray(mask[mask[:, 0]].all(axis=1))
        is_certain &= not possible_right.has_uncertain_rows
        is_uncertain = bool(may_match_other.any() or find_uncertain_rows(mask).any())
        left_rows, right_rows = left_rows[mask[:, 0]], right_rows[mask[:, 0]]
        if join.kind == "left":
            unmatched_rows = np.setdiff1d(np.arange(left.row_count), left_rows)
            positions = np.searchsorted(left_rows, unmatched_rows)
            left_rows = np.insert(left_rows, positions, unmatched_rows)
            right_rows = np.insert(right_rows, positions, -1)
            is_certain = np.insert(is_certain, positions, ~may_match_other[unmatched_rows])
        matches = replace(right.take_rows(right_rows), has_uncertain_rows=is_uncertain)
        if join.kind == "left" and is_uncertain:
            may_be_null = ~np.isin(left_rows, left_rows[is_certain])[:, None]
            may_be_other = may_be_null & may_match_other[left_rows, None]
            matches = widen_matches(matches, possible_right, may_be_null, may_be_other)
        left = left.take_rows(left_rows)
        if not is_subquery and id(join) in self._full_join_ids:
            is_matched = empty_cells.compute_presence_mask(matches) & (right_rows[:, None] >= 0)
            left = empty_cells.keep_matched_cells(left, is_matched, right_rows)
        if join.kind == "left" and not is_subquery:
            matches = empty_cells.nullify_empty_matches(matches, left_rows)
        table = _combine_columns(left, matches)
        return JoinResult(table, is_certain[:, None], may_match_other[:, None])

    def _count_possible_pairs(
        self, condition: Expression | None, left: Table, right: Table
    ) -> Indexes:
        """Return, for each left row, how many right rows may meet condition's equalities."""
        equalities = _find_equalities(condition, left, right)
        keys = [Column(f"key_{index}", pair[0].type) for index, pair in enumerate(equalities)]
        left_keys, right_keys = ([pair[side] for pair in equalities] for side in (0, 1))
        table = self._concatenate_branches(keys, [(left, left_keys), (right, right_keys)])
        # An uncertain sort key makes the keys after it ineffective.
        certain_keys = list_certain_keys(self.evaluator, keys, table)
        keys.sort(key=lambda key: key not in certain_keys)
        sort_keys = [SortKey(key) for key in keys]
        order_bounds = OrderBounds(self.evaluator, sort_keys, table, breaks_ties=False)
        return order_bounds.count_overlaps(slice(left.row_count, None))[: left.row_count]

    def _list_possible_matches(self, join: Join, left: Table, right: Table) -> list[list[int]]:
        """Return, for each left row, the right rows that meet join's equalities without noise."""
        equalities = [
            pair
            for pair in _find_equalities(join.condition, left, right)
            if not any(item.select_columns(*pair).bounds for item in (left, right))
        ]
        return self._list_candidates(equalities, left, right)

    def _list_candidates(
        self, equalities: Sequence[tuple[Expression, Expression]], left: Table, right: Table
    ) -> list[list[int]]:
        """Return, for each left row, the right rows whose estimates meet equalities."""
        right_rows_by_key = defaultdict(list)
        for row, key in enumerate(self._compute_keys([pair[1] for pair in equalities], right)):
            right_rows_by_key[key].append(row)
        left_keys = self._compute_keys([pair[0] for pair in equalities], left)
        return [right_rows_by_key.get(key, []) for key in left_keys]

    def _compute_keys(
        self, expressions: Sequence[Expression], table: Table
    ) -> list[tuple[float, ...]]:
        columns = [self.evaluator.evaluate_estimate(item, table) for item in expressions]
        keys = np.column_stack([np.zeros(table.row_count), *columns])
        return [tuple(key) for key in np.where(np.isnan(keys), math.inf, keys).tolist()]


def _compute_share(mask: Flags, omitted_count: int = 0) -> float:
    """Return the share of the rows that may meet a condition whose estimates do.

    omitted_count more rows, which mask lacks, may meet the condition.
    """
    return max(int(mask[:, 0].sum()), 1) / max(int(mask.any(axis=1).sum()) + omitted_count, 1)


def _compute_row_shares(table: Table, mask: Flags) -> Floats:
    """Return the share with which mask selects each row, or 0 for a row that it does not select.

    The rows of a union compete first within their branch, and then with those that remain.
    """
    if table.branch_shares is None:
        return np.asarray(mask[:, :1] * _compute_share(mask))
    outer_share = _compute_share(mask[table.branch_shares[:, 0] > 0])
    return np.asarray(mask[:, :1] * table.branch_shares * outer_share)


def _list_pairs(candidates: Sequence[Sequence[int]]) -> tuple[Indexes, Indexes]:
    """Return the left and the right row of each pair, given the right rows of each left row."""
    left_rows = np.repeat(np.arange(len(candidates)), list(map(len, candidates)))
    return left_rows, np.array([row for rows in candidates for row in rows], np.intp)


def _combine_columns(left: Table, right: Table) -> Table:
    return Table(
        left.row_count,
        left.columns | right.columns,
        left.bounds | right.bounds,
        left.has_uncertain_rows or right.has_uncertain_rows,
        left.selected_share * right.selected_share,
        left.presences + right.presences,
    )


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
