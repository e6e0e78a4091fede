"""Lowers each operator of a plan, given the columns that its consumers read."""

import math
from collections.abc import Callable, Mapping, Sequence
from dataclasses import dataclass, replace

from riverbend.engine.compiled.ir.control import ZERO, Scalar
from riverbend.engine.compiled.ir.function import get_function
from riverbend.engine.compiled.ir.masks import FALSE, TRUE
from riverbend.engine.compiled.ir.values import Value, broadcast_scalar, choose_element, to_value
from riverbend.engine.compiled.operators.constant_tables import ConstantTable, find_candidates
from riverbend.engine.compiled.operators.groups import group_rows, list_aggregate_inputs
from riverbend.engine.compiled.operators.join_conditions import JoinSides
from riverbend.engine.compiled.operators.joins import join_rows
from riverbend.engine.compiled.operators.kept_pairs import PairBound, search_kept_pairs
from riverbend.engine.compiled.operators.rows import (
    ORDINAL,
    RANK,
    Needed,
    Rows,
    RowWriter,
    compact_rows,
    create_single_rows,
    list_columns,
)
from riverbend.engine.compiled.operators.sorting import order_rows
from riverbend.engine.compiled.operators.windows import apply_window, depends_on_ties, to_aggregate
from riverbend.engine.compiled.scalars.expressions import create_reader, evaluate
from riverbend.engine.compiled.scalars.texts import merge_dictionaries, recode_text
from riverbend.model.expressions import BOOLEAN, Column, Expression, Operation, Operator
from riverbend.model.relations import (
    Aggregate,
    Filter,
    Group,
    Join,
    Project,
    Relation,
    Scan,
    UnionAll,
    Values,
    Window,
    WindowFunction,
    get_columns,
)
from riverbend.query.builders import ONE, split_connective
from riverbend.query.rewriting import list_expressions

_FIRST_ROW_OPERATORS: tuple[Operator, ...] = ("equal", "less_equal")


def _select_columns(relation: Relation, *nodes: Expression | None) -> list[Expression]:
    """Return the columns of relation that nodes read, with RANK and ORDINAL."""
    available = {*get_columns(relation), RANK, ORDINAL}
    return [column for column in list_columns(*nodes) if column in available]


@dataclass(frozen=True)
class RelationCompiler:
    """scan_rows returns the rows of a Scan in the current tile.

    pair_limits has the row limit of some joins, by the ids of their inputs.
    """

    scan_rows: Callable[[Scan], Rows]
    pair_limits: Mapping[tuple[int, int], int]
    pair_bound: PairBound | None = None

    def lower_relation(self, node: Relation, needed: Needed) -> Rows:
        """Return the rows of node, with at least the columns needed."""
        rows = self._lower_node(node, needed)
        return create_single_rows(rows.read_row(ZERO)) if rows.is_single else rows

    def _lower_node(self, node: Relation, needed: Needed) -> Rows:
        match node:
            case Scan():
                return self.scan_rows(node)
            case Values():
                return ConstantTable(node).list_rows()
            case Filter():
                return self._lower_filter(node, needed)
            case Project():
                return self._lower_project(node, needed)
            case Group():
                return self._lower_group(node, needed)
            case Window():
                return self._lower_window(node, needed)
            case Join():
                return self._lower_join(node, needed)
        return self._lower_union(node, needed)

    def _lower_input(self, relation: Relation, *nodes: Expression | None) -> Rows:
        return self.lower_relation(relation, _select_columns(relation, *nodes))

    def _lower_if(self, condition: Scalar, relation: Relation, *nodes: Expression | None) -> Rows:
        """Lower relation so that its scans have no steps unless condition holds for the tile."""

        def scan_rows(scan: Scan) -> Rows:
            rows = self.scan_rows(scan)
            return (
                rows
                if rows.is_single
                else replace(rows, step_count=condition.choose(rows.step_count, 0))
            )

        return replace(self, scan_rows=scan_rows)._lower_input(relation, *nodes)

    def _lower_filter(self, node: Filter, needed: Needed) -> Rows:
        conditions = split_connective("and", node.condition)
        if first_test := _find_first_row_test(node.input, conditions):
            assert isinstance(node.input, Window)
            conditions.remove(first_test)
            return self._select_first_row(node.input, [*conditions, *needed]).filter_rows(
                conditions
            )
        rows = self._lower_input(node.input, node.condition, *needed)
        # A test for some codes of a large vocabulary runs first, and later code skips empty steps.
        selective = [item for item in conditions if _is_selective(item, rows)]
        others = [item for item in conditions if item not in selective]
        rows = rows.filter_rows(selective)
        return (compact_rows(rows) if selective and (others or needed) else rows).filter_rows(
            others
        )

    def _select_first_row(self, node: Window, needed: Needed) -> Rows:
        """Return the row that node numbers 1, without a sort."""
        columns = [x for x in _select_columns(node.input, *needed) if x != RANK]
        firsts = [
            Aggregate(x, "first", x, None, node.order_by) for x in columns if isinstance(x, Column)
        ]
        rows = group_rows(self._lower_input(node.input, *list_aggregate_inputs(firsts)), (), firsts)
        return rows.define_columns({node.functions[0].output: lambda _: to_value(1)})

    def _lower_project(self, node: Project, needed: Needed) -> Rows:
        definitions = {x.output: x.expression for x in node.definitions if x.output in needed}
        rows = self._lower_input(node.input, *definitions.values(), *needed)
        return rows.map_rows(
            lambda row: row.add_readers(
                {x: create_reader(item, row) for x, item in definitions.items()}
            )
        )

    def _lower_group(self, node: Group, needed: Needed) -> Rows:
        aggregates = [item for item in node.aggregates if item.output in needed]
        hidden = [x for x in needed if x == ORDINAL or (x == RANK and node.keys)]
        keys = (key.expression for key in node.keys)
        rows = self._lower_input(node.input, *keys, *list_aggregate_inputs(aggregates), *hidden)
        return group_rows(rows, node.keys, aggregates, needed)

    def _lower_window(self, node: Window, needed: Needed) -> Rows:
        functions = [item for item in node.functions if item.output in needed]
        if not functions:
            return self._lower_input(node.input, *needed)
        inputs = [*list_expressions(node), *[RANK] * any(map(depends_on_ties, functions))]
        rows = self._lower_input(node.input, *inputs, *needed)
        kept = _select_columns(node.input, *needed)
        totals = [item for item in functions if not node.partition_by and _is_total(item)]
        if others := [item for item in functions if item not in totals]:
            kept += list_aggregate_inputs(list(map(to_aggregate, totals)))
            rows = apply_window(rows, node.partition_by, node.order_by, others, kept)
        if not totals:
            return rows
        rows = compact_rows(rows)
        group = group_rows(rows, (), list(map(to_aggregate, totals))).read_row(ZERO)
        readers = create_single_rows(group).read_row(ZERO).columns
        return rows.map_rows(
            lambda row: row.add_readers({x.output: readers[x.output] for x in totals})
        )

    def _lower_join(self, node: Join, needed: Needed) -> Rows:
        conditions = split_connective("and", node.condition)
        aggregates = [item for item in node.aggregates if item.output in needed]
        is_expanding = node.kind in ("inner", "left")
        inputs = [node.condition, *list_aggregate_inputs(aggregates)]
        left_inputs = _select_columns(node.left, *(x for x in inputs if x != RANK), *needed)
        outputs = [column for column in needed if is_expanding and column != ORDINAL]
        right_inputs = _select_columns(node.right, *inputs, *outputs)
        if node.kind == "semi" and not conditions and not isinstance(node.right, Values):
            has_match = group_rows(self._lower_input(node.right), (), ()).read_row(ZERO).mask
            left = self._lower_if(has_match.test_needed(), node.left, *needed)
            return left.select_rows(lambda _: has_match)
        left = self.lower_relation(node.left, left_inputs)
        has_rows = left.read_row(ZERO).mask.test_needed() if left.is_single else left.step_count > 0
        right = self._lower_if(has_rows, node.right, *right_inputs)
        if is_expanding and RANK in needed and not right.is_single:
            left = order_rows(left, left_inputs)
            right = (
                right
                if left.is_single and node.kind == "inner"
                else order_rows(right, right_inputs)
            )
        table_index = _find_table_index(node.left)
        shares_ordinals = table_index is not None and table_index == _find_table_index(node.right)
        sides = JoinSides(left, right, set(get_columns(node.right)), shares_ordinals)
        candidates = None
        bound = self.pair_bound
        is_bounded = bound and bound.join is node and not (left.is_single or right.is_single)
        if bound and is_bounded and (pairs := search_kept_pairs(sides, conditions, needed, bound)):
            return pairs
        if isinstance(node.right, Values):
            candidates, conditions = find_candidates(ConstantTable(node.right), sides, conditions)
        # With one lane, each step of the pairs is a row, which the plan has limited.
        max_pair_count = math.inf
        if get_function().lane_count == 1:
            max_pair_count = self.pair_limits.get((id(node.left), id(node.right)), math.inf)
        return join_rows(node, sides, conditions, aggregates, candidates, max_pair_count)

    def _lower_union(self, node: UnionAll, needed: Needed) -> Rows:
        indexes = [index for index, column in enumerate(node.columns) if column in needed]
        hidden = [RANK, ORDINAL] if RANK in needed else [x for x in needed if x == ORDINAL]
        outputs = [*(node.columns[index] for index in indexes), *hidden[-1:]]
        branches = []
        for relation, sources in zip(node.inputs, node.sources, strict=True):
            nodes = [*(sources[index] for index in indexes), *hidden[-1:]]
            rows = self._lower_input(relation, *nodes, *hidden)
            branches.append((order_rows(rows, nodes) if RANK in needed else rows, nodes))
        samples = [rows.probe_values(nodes) for rows, nodes in branches]
        templates = [_unite_types(values) for values in zip(*samples, strict=True)]
        max_count = sum(rows.max_step_count for rows, _ in branches)
        writer = RowWriter(max_count)
        for rows, nodes in branches:
            with rows.iterate_rows() as (_, row):
                values = map(_convert_value, (evaluate(item, row) for item in nodes), templates)
                columns = dict[Expression, Value](zip(outputs, values, strict=True))
                if RANK in needed:
                    position = broadcast_scalar(writer.get_next_step(), 0, max_count - 1)
                    columns[RANK] = columns[ORDINAL] * max_count + position
                writer.append_step(row.mask, columns)
        return replace(writer.finish_rows(), is_ordered=RANK not in needed)


def _find_table_index(node: Relation) -> int | None:
    """Return the table of whose stored steps node has a subsequence, if there is one."""
    if isinstance(node, Filter | Project):
        return _find_table_index(node.input)
    if isinstance(node, Join) and node.kind not in ("inner", "left"):
        return _find_table_index(node.left)
    return node.table_index if isinstance(node, Scan) else None


def _is_total(function: WindowFunction) -> bool:
    """Tell whether function is an aggregate of its whole partition, in any order."""
    is_aggregate = function.function in ("count", "count_distinct", "sum", "min", "max")
    return is_aggregate and function.frame.start is function.frame.end is None


def _find_first_row_test(node: Relation, conditions: Sequence[Expression]) -> Expression | None:
    """Return the one of conditions that keeps only the first row of each patient in a window."""
    if not isinstance(node, Window) or node.partition_by or len(node.functions) > 1:
        return None
    (function,) = node.functions
    tests = (Operation(name, (function.output, ONE), BOOLEAN) for name in _FIRST_ROW_OPERATORS)
    return next((x for x in tests if x in conditions and function.function == "row_number"), None)


def _unite_types(values: Sequence[Value]) -> Value:
    """Return a template for all values."""
    first, valid = values[0], TRUE if all(item.valid == TRUE for item in values) else FALSE
    low, high = min(item.low for item in values), max(item.high for item in values)
    dictionary = None
    if first.dictionary:
        dictionary = merge_dictionaries(item.dictionary for item in values if item.dictionary)
        low, high = 0, dictionary.max_size - 1
    element = first.element if first.element in ("double", "i1") else choose_element(low, high)
    return Value("", element, low, high, valid, dictionary)


def _convert_value(value: Value, template: Value) -> Value:
    value = recode_text(value, template.dictionary) if template.dictionary else value
    operand = (
        value.operand if template.element == value.element else value.convert(template.element)
    )
    # The first value that an array stores decides whether it has a validity.
    valid = value.valid if template.valid == TRUE else value.valid.hide_constant()
    return template.with_operand(operand, valid)


def _is_selective(condition: Expression, rows: Rows) -> bool:
    columns = list_columns(condition)
    name = condition.operator if isinstance(condition, Operation) else ""
    if len(columns) != 1 or name in ("not", "not_equal", "is_null") or rows.is_single:
        return False
    (value,) = rows.probe_values(columns)
    if value.dictionary:
        return value.dictionary.texts.is_private
    return name in ("equal", "in") and value.element not in ("i1", "i16")
