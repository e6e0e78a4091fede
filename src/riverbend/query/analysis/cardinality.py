"""Upper bounds on the number of rows of a relation, for one patient or in the output plan.

A bound is one integer, in which ROW_COUNT stands for the patient's most rows n in any table. It
is so large that the integer reads as a polynomial in n: 3 * ROW_COUNT**2 means 3 n squared.
"""

import bisect
import math
from collections.abc import Iterable, Sequence
from dataclasses import dataclass, field, replace

from riverbend.model.expressions import (
    INTEGER,
    Column,
    Expression,
    Operation,
    ValueType,
    get_column_names,
)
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
    get_columns,
    get_inputs,
    list_scans,
    walk_relation,
)
from riverbend.model.schema import Schema
from riverbend.query import limits
from riverbend.query.analysis.inference import DomainInference
from riverbend.query.builders import split_connective
from riverbend.query.refusals import RefusalError

ROW_COUNT = 10**30
# A key with more values than this, such as a date, counts as having one value per row.
_MAX_SMALL_DOMAIN = 400
_UNREAD_KEYS = Column("unread keys", INTEGER)
# These aggregates keep one value per group. The others keep their input rows.
STREAMING_AGGREGATES = ("count", "sum", "min", "max")

# A set of rows that determines a column's value, as a distinguishing name and a row bound.
_Origin = tuple[str, int]


@dataclass(frozen=True)
class Cardinality:
    """A relation has at most `row_count` rows, and no two agree on any of `unique_keys`."""

    row_count: int
    origins: dict[str, frozenset[_Origin]]
    unique_keys: tuple[frozenset[str], ...] = ()
    # For each row_number column, the bound on the number of partitions.
    partition_counts: dict[str, int] = field(default_factory=dict)
    # In a query of a catalog, the number of values of each column of one unique key.
    value_counts: dict[Column, int] = field(default_factory=dict)

    def get_origins(self, *expressions: Expression) -> frozenset[_Origin]:
        """Return the sets of rows that together determine `expressions`."""
        names = get_column_names(*expressions)
        return frozenset(origin for name in names for origin in self.origins.get(name, ()))

    def add_columns(self, columns: Iterable[Column]) -> "Cardinality":
        """Return the same rows with `columns`, which may differ in each row."""
        names = [column.name for column in columns]
        origins = frozenset((name, self.row_count) for name in names[:1])
        return replace(self, origins={**self.origins, **dict.fromkeys(names, origins)})


def list_coefficients(bound: int) -> tuple[int, ...]:
    """Return the coefficients of the polynomial `bound`, from the constant term up."""
    higher_terms, constant = divmod(bound, ROW_COUNT)
    return (constant, *list_coefficients(higher_terms)) if higher_terms else (constant,)


def evaluate_bound(bound: int, patient_row_count: int) -> int:
    """Return the polynomial `bound` at n = `patient_row_count`."""
    higher_terms, constant = divmod(bound, ROW_COUNT)
    if not higher_terms:
        return constant
    return evaluate_bound(higher_terms, patient_row_count) * patient_row_count + constant


def holds_pairs(join: Join) -> bool:
    """Return whether DuckDB keeps every matching pair, although the result does not have them."""
    if join.kind == "mark":
        return join.condition is not None
    return any(item.function not in STREAMING_AGGREGATES for item in join.aggregates)


class CardinalityAnalysis:
    """Computes cardinalities. The binder adds each scan of a cell table to `cell_scans`."""

    def __init__(self, inference: DomainInference, patient_type: ValueType, schema: Schema) -> None:
        # By the name of any of the scan's columns: its number of cells and its key columns.
        self.cell_scans: dict[str, tuple[int, frozenset[str]]] = {}
        # By the name of a key column of a catalog's cells, the number of its values.
        self.key_value_counts: dict[str, int] = {}
        self._inference = inference
        self._patient_type = patient_type
        self._single_row_tables = {
            index for index, table in enumerate(schema.list_tables()) if table.one_row_per_patient
        }
        self._max_degree = limits.MAX_WORK_DEGREE if schema.tables else 2
        self._cache: dict[int, tuple[Relation, Cardinality]] = {}

    def get_cardinality(self, relation: Relation) -> Cardinality:
        """Return the cardinality of `relation`."""
        if id(relation) not in self._cache:
            self._cache[id(relation)] = (relation, self._derive_cardinality(relation))
        return self._cache[id(relation)][1]

    def count_rows(self, relation: Relation) -> int:
        """Return a bound on the rows of `relation`."""
        return self.get_cardinality(relation).row_count

    def count_held_rows(self, relation: Relation) -> int:
        """Return the most rows of `relation` for a patient who is not left out, as a number."""
        row_count = evaluate_bound(self.count_rows(relation), limits.MAX_PATIENT_ROW_COUNT)
        return min(row_count, limits.MAX_PATIENT_RELATION_ROWS)

    def count_terms(self, operator: Relation) -> int:
        """Return the most rows that enter one aggregate of a group, a window or a join."""
        return self.count_held_rows(get_inputs(operator)[-1])

    def _list_varying_keys(
        self, relation: Relation, keys: Iterable[Expression]
    ) -> list[Expression]:
        """Return `keys` without the privacy unit, unless it is NULL in some of a patient's rows."""
        return [
            key
            for key in keys
            if key.type != self._patient_type
            or self._inference.infer_domain(key, relation).is_nullable
        ]

    def count_groups(self, relation: Relation, keys: Iterable[Expression]) -> int:
        """Return a bound on the number of distinct values of `keys` among the relation's rows."""
        rows = self.get_cardinality(relation)
        keys = self._list_varying_keys(relation, keys)
        bound = min(rows.row_count, math.prod(count for _, count in rows.get_origins(*keys)))
        if bound == 1:
            return 1
        value_count = 1
        for key in keys:
            key_count = math.prod(count for _, count in rows.get_origins(key))
            if key_count > 1:
                domain = self._inference.infer_domain(key, relation)
                values = domain.list_values(key.type)
                if values is not None and len(values) <= _MAX_SMALL_DOMAIN:
                    key_count = min(key_count, len(values) + domain.is_nullable)
            value_count *= max(key_count, 1)
        return min(bound, value_count)

    def count_matches(self, relation: Relation, condition: Expression | None) -> int:
        """Return a bound on the rows of `relation` that match one row of another relation."""
        rows = self.get_cardinality(relation)
        fixed_names = {
            name for name in rows.origins if all(count == 1 for _, count in rows.origins[name])
        }
        for part in split_connective("and", condition):
            if isinstance(part, Operation) and part.operator == "equal":
                for side, other in (part.arguments, part.arguments[::-1]):
                    if isinstance(side, Column) and get_column_names(other).isdisjoint(
                        rows.origins
                    ):
                        fixed_names.add(side.name)
        if any(key <= fixed_names for key in rows.unique_keys):
            return 1
        counts = (count for key, count in rows.value_counts.items() if key.name not in fixed_names)
        return min(rows.row_count, math.prod(counts)) if rows.value_counts else rows.row_count

    def _derive_cardinality(self, relation: Relation) -> Cardinality:
        match relation:
            case Scan():
                if relation.columns and relation.columns[0].name in self.cell_scans:
                    cell_count, keys = self.cell_scans[relation.columns[0].name]
                    counts = self._count_key_values(relation, cell_count)
                    rows = Cardinality(cell_count, {}, (keys,), value_counts=counts)
                    return rows.add_columns(relation.columns)
                if relation.table_index in self._single_row_tables:
                    return Cardinality(1, {}, (frozenset(),)).add_columns(relation.columns)
                return Cardinality(ROW_COUNT, {}).add_columns(relation.columns)
            case Values():
                return Cardinality(len(relation.rows), {}).add_columns(relation.columns)
            case UnionAll():
                row_count = sum(self.get_cardinality(item).row_count for item in relation.inputs)
                return Cardinality(row_count, {}).add_columns(relation.columns)
            case Join():
                return self._derive_join(relation)
            case Filter():
                return self._derive_filter(relation)
            case Window():
                return self._derive_window(relation)
            case Group():
                row_count = self.count_groups(relation.input, (k.expression for k in relation.keys))
                outputs = self._list_varying_keys(relation, (key.output for key in relation.keys))
                keys = frozenset(get_column_names(*outputs))
                return Cardinality(row_count, {}, (keys,)).add_columns(get_columns(relation))
            case Project():
                rows = self.get_cardinality(relation.input)
                added = {
                    item.output.name: rows.get_origins(item.expression)
                    for item in relation.definitions
                }
                return replace(rows, origins={**rows.origins, **added})

    def _count_key_values(self, scan: Scan, cell_count: int) -> dict[Column, int]:
        """The keys that scan does not read count as one more, which no condition can restrict."""
        known = self.key_value_counts
        counts = {column: known[column.name] for column in scan.columns if column.name in known}
        return counts and counts | {_UNREAD_KEYS: cell_count // math.prod(counts.values())}

    def _derive_window(self, window: Window) -> Cardinality:
        rows = self.get_cardinality(window.input).add_columns(f.output for f in window.functions)
        for function in window.functions:
            if function.function != "row_number":
                continue
            count = self.count_groups(window.input, window.partition_by)
            name = function.output.name
            rows = replace(rows, partition_counts={**rows.partition_counts, name: count})
            varying_keys = self._list_varying_keys(window.input, window.partition_by)
            if all(isinstance(key, Column) for key in varying_keys):
                key = frozenset({name, *get_column_names(*varying_keys)})
                rows = replace(rows, unique_keys=(*rows.unique_keys, key))
        return rows

    def _derive_filter(self, relation: Filter) -> Cardinality:
        rows = self.get_cardinality(relation.input)
        row_count = self.count_matches(relation.input, relation.condition)
        unique_keys = rows.unique_keys
        for column in get_columns(relation.input):
            if column.name in rows.partition_counts:
                domain = self._inference.infer_domain(column, relation)
                numbers = domain.list_values(column.type)
                if numbers is not None and len(numbers) <= _MAX_SMALL_DOMAIN:
                    kept_count = max(1, len(numbers))
                    row_count = min(row_count, kept_count * rows.partition_counts[column.name])
                    if kept_count == 1:
                        unique_keys = tuple(key - {column.name} for key in unique_keys)
        value_counts = dict(rows.value_counts)
        for column in value_counts.keys() - {_UNREAD_KEYS}:
            domain = self._inference.infer_domain(column, relation)
            if (values := domain.list_values(column.type)) is not None:
                value_counts[column] = max(len(values) + domain.is_nullable, 1)
            row_count = min(row_count, math.prod(value_counts.values()))
        rows = replace(rows, value_counts=value_counts)
        origins = {
            name: frozenset((origin, min(count, row_count)) for origin, count in column_origins)
            for name, column_origins in rows.origins.items()
        }
        return replace(rows, row_count=row_count, origins=origins, unique_keys=unique_keys)

    def _derive_join(self, join: Join) -> Cardinality:
        left, right = self.get_cardinality(join.left), self.get_cardinality(join.right)
        if join.kind not in ("inner", "left"):
            return left.add_columns(get_columns(join)[len(get_columns(join.left)) :])
        right_matches = self.count_matches(join.right, join.condition)
        row_count = left.row_count * right_matches
        left_matches = self.count_matches(join.left, join.condition)
        if left_matches == 1 or left.value_counts:
            pair_count = right.row_count * left_matches
            row_count = min(row_count, pair_count + (join.kind == "left") * left.row_count)
        origins = dict(right.origins)
        if join.kind == "left" and get_column_names(join.condition) & left.origins.keys():
            # Some left rows match and others do not, so a right column takes one more value.
            null_origin = (f"null {min(origins, default='')}", 2)
            origins = {name: items | {null_origin} for name, items in origins.items()}
        if right_matches == 1:
            rows = replace(left, row_count=row_count)
        else:
            rows = Cardinality(row_count, {})
        return replace(rows, origins={**left.origins, **origins})

    def count_pairs(self, join: Join) -> int:
        """Return a bound on the matching pairs of rows of `join`."""
        left = self.get_cardinality(join.left)
        return left.row_count * self.count_matches(join.right, join.condition)

    def compute_max_stored_rows(self, relation: Relation, patient_bytes: int) -> int:
        """Return the largest n within MAX_PATIENT_RELATION_ROWS per operator and MAX_PATIENT_BYTES.

        `patient_bytes` is the bound on the memory that `relation` needs for one patient.
        """
        bounds = set()
        for node in walk_relation(relation):
            bounds.add(self.get_cardinality(node).row_count)
            if isinstance(node, Join) and holds_pairs(node):
                bounds.add(self.count_pairs(node))
        limit = limits.MAX_PATIENT_RELATION_ROWS
        row_count = bisect.bisect_right(
            range(1, limit + 1), limit, key=lambda n: max(evaluate_bound(b, n) for b in bounds)
        )
        row_counts = range(1, min(row_count, limits.MAX_PATIENT_ROW_COUNT) + 1)
        fitting_count = bisect.bisect_right(
            row_counts, limits.MAX_PATIENT_BYTES, key=lambda n: evaluate_bound(patient_bytes, n)
        )
        return fitting_count if fitting_count < len(row_counts) else row_count

    def check_patient_work(self, relation: Relation) -> None:
        """Refuse `relation` if its work grows too fast with a patient's row count."""
        for node in walk_relation(relation):
            work = self.get_cardinality(node).row_count
            if isinstance(node, Join) and (node.condition is not None or node.aggregates):
                work = max(work, self.count_pairs(node), self.get_cardinality(node.right).row_count)
            degree = 0
            while work >= ROW_COUNT:
                degree, work = degree + 1, work // ROW_COUNT
            if degree > self._max_degree or work > limits.MAX_WORK_FACTORS[min(degree, 2)]:
                raise RefusalError(
                    f"for a patient with n rows it examines up to {work} * n^{degree} row "
                    "combinations, which is over the limit; before joining another table, reduce "
                    "one to a row per patient with GROUP BY or ROW_NUMBER() = 1, or use EXISTS"
                )

    def check_output_work(self, relation: Relation, cell_counts: Sequence[int]) -> None:
        """Refuse an output plan that has an operator with too many rows."""
        for scan in list_scans(relation):
            # Without a column, cell_scans cannot tell it from a scan of patients' rows.
            if not scan.columns:
                self._cache[id(scan)] = scan, Cardinality(cell_counts[scan.table_index], {})
        for node in walk_relation(relation):
            if self.get_cardinality(node).row_count > limits.MAX_OUTPUT_ROWS:
                raise RefusalError(
                    f"a join of aggregated cells has more than {limits.MAX_OUTPUT_ROWS} rows; "
                    "join on the group keys, or use a window function"
                )

    def check_output_subqueries(self, relation: Relation) -> None:
        """Refuse an output plan with a subquery that compares too many pairs of rows."""
        for node in walk_relation(relation):
            if isinstance(node, Join) and node.kind not in ("inner", "left"):
                pair_count = self.count_pairs(node)
                if pair_count > limits.MAX_OUTPUT_SUBQUERY_PAIRS:
                    raise RefusalError(
                        f"a subquery over aggregated cells compares up to {pair_count} pairs of "
                        f"rows, over the limit of {limits.MAX_OUTPUT_SUBQUERY_PAIRS}; "
                        "use a window function"
                    )
