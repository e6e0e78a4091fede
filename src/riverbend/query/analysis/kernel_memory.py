"""The nominal memory of a plan: a vector for each expression, and the lookup tables.

It decides the row limits, which are part of approved releases, so its factors must not change. It
also bounds the lookup tables of a compiled scan, as tests/privacy/test_table_memory.py measures.
"""

from collections.abc import Iterator, Sequence

from riverbend.model.expressions import (
    TEXT,
    Call,
    Column,
    Expression,
    Operation,
    get_column_names,
    list_distinct_nodes,
)
from riverbend.model.relations import (
    Filter,
    Join,
    Project,
    Relation,
    Values,
    get_inputs,
    walk_relation,
)
from riverbend.query import limits
from riverbend.query.analysis.cardinality import CardinalityAnalysis, evaluate_bound
from riverbend.query.analysis.constant_matches import count_constant_matches
from riverbend.query.analysis.inference import DomainInference
from riverbend.query.analysis.lookup_tables import LookupTables
from riverbend.query.analysis.text_lengths import TextLengthCheck
from riverbend.query.analysis.text_tables import discards_text_tables
from riverbend.query.plan import Aggregation
from riverbend.query.rewriting import list_expressions

_VALUE_BYTES = {"boolean": 1, "date": 4}
# The row indexes, offsets and permutations of a join, a group, a window or the bound.
_OPERATOR_BYTES = 24
# The group numbers and the row counts of L2 clipping.
_CLIPPING_BYTES = 64
_TEXT_OBJECT_BYTES = 80
_CHARACTER_BYTES = 4
# The flag of NULL and the truth values of a table's entry. Its value is also held as a code.
_ENTRY_BYTES = 3
# The indexes from which a join lists the constant rows that each stored text matches.
_MATCH_BYTES = 24
# The least memory in which DuckDB holds and scans the rows of a statement.
_STATEMENT_BYTES = 256 << 20


class KernelMemory:
    """The nominal bytes of the largest patient, and those of the largest dictionaries."""

    def __init__(
        self,
        aggregations: Sequence[Aggregation],
        cardinalities: CardinalityAnalysis,
        texts: TextLengthCheck,
        inference: DomainInference,
        max_row_count: int = limits.MAX_PATIENT_ROW_COUNT,
    ) -> None:
        self._max_row_count = max_row_count
        self._cardinalities = cardinalities
        self._texts = texts
        self._inference = inference
        self._row_counts: dict[int, int] = {}
        # The texts that functions build, for as many rows as a table can have.
        self._text_bytes = 0
        steps = list(map(self._list_steps, aggregations))
        # A patient past max_row_count is still read, and her texts are in the lookup tables.
        min_count = limits.MAX_PATIENT_ROW_COUNT * (max_row_count < limits.MAX_PATIENT_ROW_COUNT)
        self.patient_bytes = max(
            sum(max(count, min_count) * size for count, size in item) for item in steps
        )
        # Without a limit, the rows of her joins take more than these lists.
        match_bytes = _MATCH_BYTES * sum(map(_count_text_matches, aggregations))
        self.patient_bytes += min_count * match_bytes
        tables = [item for aggregation in aggregations for item in self._list_tables(aggregation)]
        # _list_steps covers a table with one entry for each of MAX_PATIENT_ROW_COUNT texts.
        self._own_table_bytes = limits.MAX_PATIENT_ROW_COUNT * sum(
            count * size for count, size in tables if count > 1
        )
        # The texts of other patients do not choose the executor, on which approved releases depend.
        other_text_count = limits.MAX_DICTIONARY_SIZE - limits.MAX_PATIENT_ROW_COUNT
        text_bytes = match_bytes + sum(count * size for count, size in tables)
        # What the largest dictionaries need besides patient_bytes.
        self.table_bytes = self._own_table_bytes + other_text_count * text_bytes

    def exceeds_limit(self) -> bool:
        """Tell whether the plan gets the row limits of DuckDB, which streams its expressions."""
        return self.patient_bytes + self._own_table_bytes > limits.MAX_PATIENT_BYTES

    def bound_wide_tables(self) -> int | None:
        """Return the lookup tables' bytes if the plan exceeds_limit, or None if they do too."""
        byte_count = self._text_bytes + self.table_bytes
        return byte_count if byte_count <= limits.MAX_PATIENT_BYTES else None

    def _list_tables(self, aggregation: Aggregation) -> Iterator[tuple[int, int]]:
        """Yield each function's table entries for one stored text, and the bytes of an entry."""
        tables = LookupTables(aggregation.input, self._inference)
        for part in (aggregation, *walk_relation(aggregation.input)):
            nodes = list_distinct_nodes(*list_expressions(part))
            functions = [node for node in nodes if isinstance(node, Operation | Call)]
            row_count, kept_nodes = 1, set[Expression](functions)
            if isinstance(part, Join) and isinstance(part.right, Values):
                if len(part.right.rows) <= limits.MAX_BOUND_CONSTANT_ROWS:
                    row_count = len(part.right.rows)
                if discards_text_tables(part):
                    # A function without a table reads the tables of its arguments for each row.
                    readers = (n for n in functions if not tables.count_entries_per_text(n, 1))
                    kept_nodes = {item for node in readers for item in node.arguments}
                    kept_nodes.update(list_expressions(part))
            for node in functions:
                copy_count = row_count if node in kept_nodes else min(row_count, 2)
                if count := tables.count_entries_per_text(node, copy_count):
                    yield count, self._measure_entry(node)

    def _measure_entry(self, node: Expression) -> int:
        byte_count = _ENTRY_BYTES + 2 * _VALUE_BYTES.get(node.type.kind, 8)
        if isinstance(node, Call) and node.type == TEXT:
            byte_count += _TEXT_OBJECT_BYTES + _CHARACTER_BYTES * self._measure_text(node)
        return byte_count

    def _list_steps(self, aggregation: Aggregation) -> list[tuple[int, int]]:
        """Return the row count and the bytes per row of everything that is computed."""
        parts = [(aggregation, self._count_rows(aggregation.input))]
        relations = [
            item for item in walk_relation(aggregation.input) if not isinstance(item, Values)
        ]
        steps, text_calls = [(parts[0][1], _CLIPPING_BYTES)] if aggregation.max_norm else [], []
        for part, row_count in (
            *parts,
            *((item, self._count_held_rows(item)) for item in relations),
        ):
            nodes = {node for item in list_expressions(part) for node in list_distinct_nodes(item)}
            vectors = [node for node in nodes if get_column_names(node)]
            byte_count = sum(_VALUE_BYTES.get(node.type.kind, 8) for node in vectors)
            byte_count += _OPERATOR_BYTES * (not isinstance(part, Filter | Project))
            steps.append((row_count, byte_count))
            text_calls += [
                (row_count, node)
                for node in vectors
                if isinstance(node, Call) and node.type == TEXT
            ]
        # If every text is a function of one stored text, they are all tables over dictionaries.
        has_only_tables = all(_reads_one_text(call) for _, call in text_calls)
        for row_count, call in text_calls:
            byte_count = _TEXT_OBJECT_BYTES + _CHARACTER_BYTES * self._measure_text(call)
            self._text_bytes += limits.MAX_PATIENT_ROW_COUNT * byte_count
            steps.append(
                (limits.MAX_PATIENT_ROW_COUNT if has_only_tables else row_count, byte_count)
            )
        return steps

    def _count_rows(self, relation: Relation) -> int:
        if id(relation) not in self._row_counts:
            counts = list(map(self._count_rows, get_inputs(relation)))
            if isinstance(relation, Join):
                if isinstance(relation.right, Values):
                    counts[1] = count_constant_matches(relation.condition, relation.right, True)
                counts = [counts[0] * max(counts[1], 1)]
            bound = self._cardinalities.count_rows(relation)
            self._row_counts[id(relation)] = min(
                evaluate_bound(bound, self._max_row_count),
                sum(counts) if counts else bound,
                limits.MAX_PATIENT_RELATION_ROWS,
            )
        return self._row_counts[id(relation)]

    def _count_held_rows(self, relation: Relation) -> int:
        counts = list(map(self._count_rows, get_inputs(relation)))
        if isinstance(relation, Join):
            counts.append(min(counts[0] * counts[1], limits.MAX_LISTED_PAIRS))
        return max([self._count_rows(relation), *counts])

    def _measure_text(self, expression: Expression) -> int:
        if expression.type != TEXT:
            return 0
        arguments = expression.arguments if isinstance(expression, Operation | Call) else ()
        return int(self._texts.bound_length(expression, list(map(self._measure_text, arguments))))


def _count_text_matches(aggregation: Aggregation) -> int:
    """Return how many constant rows one stored text can match, in all joins together."""
    return sum(
        count_constant_matches(join.condition, join.right, True)
        for join in walk_relation(aggregation.input)
        if isinstance(join, Join) and isinstance(join.right, Values) and join.condition
        if len(join.right.rows) <= limits.MAX_BOUND_CONSTANT_ROWS
        and any(node.type == TEXT for node in list_distinct_nodes(join.condition))
    )


def _reads_one_text(call: Call) -> bool:
    columns = {node for node in list_distinct_nodes(call) if isinstance(node, Column)}
    return [column.type for column in columns] == [TEXT]


def bound_duckdb_bytes(aggregations: Sequence[Aggregation], max_row_count: int) -> int:
    """Return what DuckDB needs for a patient with max_row_count rows, or with any other limit."""
    byte_count = max(
        item.scratch_bytes + sum(x * max_row_count**i for i, x in enumerate(item.byte_coefficients))
        for item in aggregations
    )
    return min(_STATEMENT_BYTES + byte_count, limits.MAX_PATIENT_BYTES)
