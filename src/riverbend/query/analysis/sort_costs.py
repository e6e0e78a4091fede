"""Estimates the time of an operator's sorts, in nanoseconds per row, as in patient_time.py."""

import math
from collections.abc import Collection, Sequence
from dataclasses import dataclass

from riverbend.model.expressions import Call, Constant, Expression, Operation, list_distinct_nodes
from riverbend.model.relations import (
    Filter,
    Group,
    Join,
    Project,
    Relation,
    Scan,
    SortKey,
    Window,
    get_columns,
    get_inputs,
    walk_relation,
)
from riverbend.model.schema import Schema
from riverbend.query.analysis.cardinality import CardinalityAnalysis
from riverbend.query.analysis.lookup_tables import LookupTables
from riverbend.query.functions import MAX_TABLE_SIZE
from riverbend.query.limits import MAX_PATIENT_ROW_COUNT
from riverbend.query.plan import Aggregation
from riverbend.query.rewriting import list_expressions

# A sort by at most MAX_TABLE_SIZE values, and one by a word of this many bits.
_NARROW_SORT_TIME, _WIDE_SORT_TIME, _WORD_BITS = 60, 160, 62
# A sort of rows that are in long runs, and the search for the least value of one key.
MERGE_TIME, _MINIMUM_TIME = 30, 3


def find_first_row_markers(aggregation: Aggregation) -> set[Expression]:
    """Return the expressions that aggregation reads only to test whether they equal 1."""
    parts = (aggregation, *walk_relation(aggregation.input))
    roots = {root for part in parts for root in list_expressions(part)}
    markers, others = set(), set(roots)
    for node in {node for root in roots for node in list_distinct_nodes(root)}:
        match node:
            case Operation("equal", (value, Constant(1))):
                markers.add(value)
            case Operation() | Call():
                others.update(node.arguments)
    return markers - others


@dataclass
class SortCosts:
    """The sorts of the kernels. See engine/operators/ordering.py."""

    _schema: Schema
    _tables: LookupTables
    _cardinalities: CardinalityAnalysis
    # The columns that are only compared with 1.
    _first_row_markers: Collection[Expression]

    def estimate_row_time(self, relation: Group | Join | Window) -> int:
        """Return the time of the sort by the keys of relation, and of those of its functions."""
        if isinstance(relation, Window):
            keys = [*map(SortKey, relation.partition_by), *relation.order_by]
            if not relation.partition_by and all(
                item.function == "row_number" and item.output in self._first_row_markers
                for item in relation.functions
            ):
                return _MINIMUM_TIME * len(keys)
            time = self._estimate_key_time(keys, relation.input)
        elif isinstance(relation, Group):
            keys = [SortKey(key.expression) for key in relation.keys]
            time = self._estimate_key_time(keys, relation.input)
        else:
            time = 0
        source = get_inputs(relation)[-1]
        for item in relation.functions if isinstance(relation, Window) else relation.aggregates:
            if item.argument and item.function.startswith(("quantile", "count_distinct")):
                sort_time = self._estimate_sort_time([item.argument], source)
                # The kernels count the distinct values of a small domain with a table.
                is_small = sort_time == _NARROW_SORT_TIME or self._is_rank(item.argument, source)
                time += 0 if item.function == "count_distinct" and is_small else sort_time
        return time

    def is_sorted(self, value: Expression, relation: Relation) -> bool:
        """Tell whether each patient's rows of relation ascend in value."""
        return self._find_role(value, relation) == "order"

    def _is_rank(self, value: Expression, source: Relation) -> bool:
        """Tell whether value is the only ranked identifier, whose codes are few."""
        columns = (column for table in self._schema.list_tables() for column in table.columns)
        unit = self._schema.privacy_unit
        count = sum(column.type == "identifier" and column.name != unit for column in columns)
        return count == 1 and self._find_role(value, source) == "identifier"

    def _estimate_key_time(self, keys: list[SortKey], source: Relation) -> int:
        keys = [key for key in keys if self._find_role(key.expression, source) != "constant"]
        roles = [self._find_role(key.expression, source) for key in keys[-2:]]
        stored_count = 2 if roles == ["order", "identifier"] else int(roles[-1:] == ["order"])
        time = self._estimate_sort_time(
            [key.expression for key in keys[: len(keys) - stored_count]], source
        )
        # The kernels then sort, but rows in the stored order or its reverse merge quickly.
        merges_runs = stored_count == 2 or (
            stored_count and keys[-1] != SortKey(keys[-1].expression)
        )
        return time + MERGE_TIME * bool(merges_runs)

    def _estimate_sort_time(self, values: Sequence[Expression], source: Relation) -> int:
        ranks = [item for item in values if self._is_rank(item, source)]
        counts = [
            MAX_PATIENT_ROW_COUNT
            if item in ranks
            else min(max(self._tables.count_results(item), 1), 2**_WORD_BITS)
            for item in values
        ]
        bit_count = sum(map(math.log2, counts))
        # A rank shares a word with other keys, but all of her rows can differ in it.
        if bit_count <= math.log2(MAX_TABLE_SIZE) and not ranks:
            return _NARROW_SORT_TIME * bool(values)
        # The codes of a computed value can need a word of their own.
        wide_count = sum(count > MAX_TABLE_SIZE for count in counts)
        return _WIDE_SORT_TIME * max(wide_count, math.ceil(bit_count / _WORD_BITS))

    def _find_role(self, value: Expression, relation: Relation) -> str:
        """Return the part of value in the stored order, if the rows of relation keep that order."""
        if self._cardinalities.count_rows(relation) == 1 and value in get_columns(relation):
            return "constant"
        match relation:
            case Scan() if value in relation.columns:
                table = self._schema.list_tables()[relation.table_index]
                name = relation.sources[relation.columns.index(value)]
                return "order" if name == table.order_column else table.get_column(name).type
            case Filter() | Window() | Project():
                return self._find_role(value, relation.input)
            case Group(keys=[key]) if key.output == value:
                return self._find_role(key.expression, relation.input)
            case Join() if value in get_columns(relation.left):
                return self._find_role(value, relation.left)
            case Join() if self._cardinalities.count_rows(relation.left) == 1:
                return self._find_role(value, relation.right)
        return ""
