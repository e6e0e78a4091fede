"""Refuses a query of a catalog that adds distinct patients over cells that may share a patient.

A set of keys is identifying if a patient is in at most one of the cells that agree on it. Counts of
distinct patients may be added only if their cells agree on an identifying set.
"""

from collections.abc import Sequence

from riverbend.model.expressions import (
    Call,
    Column,
    Constant,
    Expression,
    Operation,
    get_column_names,
)
from riverbend.model.relations import (
    Aggregate,
    Group,
    Join,
    Project,
    Relation,
    Scan,
    UnionAll,
    Window,
    WindowFunction,
    get_columns,
    get_inputs,
    get_output_names,
)
from riverbend.model.release import CellTable
from riverbend.query.analysis.cardinality import CardinalityAnalysis
from riverbend.query.analysis.inference import DomainInference
from riverbend.query.builders import make_condition, split_connective
from riverbend.query.plan import Aggregation
from riverbend.query.refusals import RefusalError

# Names of a cell table's keys.
KeySet = frozenset[str]
# Of a number of patients in one row: pairs of a key's name and a column or constant, such that all
# cells which the number covers have that value of the key.
_Extent = frozenset[tuple[str, Expression]]
# The functions of which the result is a number of patients if their first argument is.
_CONVERSIONS = ("cast", "round", "floor", "ceil", "abs")
_CHOICES = ("coalesce", "greatest", "least")


def find_identifying_keys(
    aggregation: Aggregation, cardinalities: CardinalityAnalysis
) -> list[KeySet]:
    """Return the identifying sets of keys that follow from the SQL and the schema."""
    rows, names = aggregation.input, [key.name for key in aggregation.table.keys]
    keys = {
        name: key
        for name, key in zip(names, aggregation.keys, strict=True)
        if cardinalities.count_groups(rows, [key]) > 1
    }
    by_column = {key.name: name for name, key in keys.items() if isinstance(key, Column)}
    independent = {name for name, key in keys.items() if get_column_names(key) - by_column.keys()}
    return [
        frozenset(independent.union(by_column.values())),
        *(
            frozenset(by_column[name] for name in unique_key)
            for unique_key in cardinalities.get_cardinality(rows).unique_keys
            if unique_key.issubset(by_column)
        ),
    ]


class OverlapCheck:
    """Follows each count of distinct patients in `table` through an output plan."""

    def __init__(
        self, table: CellTable, identifying_keys: Sequence[KeySet], inference: DomainInference
    ) -> None:
        self._table = table
        self._inference = inference
        varying_keys = frozenset(key.name for key in table.keys if len(key.values) > 1)
        self._identifying_keys = [varying_keys, *(keys & varying_keys for keys in identifying_keys)]
        self._extents: dict[Expression, _Extent] = {}

    def check_relation(self, relation: Relation) -> None:
        """Raise RefusalError if `relation` can count a patient twice."""
        for child in get_inputs(relation):
            self.check_relation(child)
        match relation:
            case Scan():
                self._add_scan(relation)
            case Project():
                for item in relation.definitions:
                    self._define_column(item.output, [self._trace(item.expression, relation.input)])
            case UnionAll():
                for index, column in enumerate(relation.columns):
                    extents = [
                        _rename_columns(self._trace(row[index], branch), row, relation.columns)
                        for branch, row in zip(relation.inputs, relation.sources, strict=True)
                    ]
                    self._define_column(column, extents)
            case Group():
                keys, outputs = (
                    [item.expression for item in relation.keys],
                    [item.output for item in relation.keys],
                )
                for aggregate in relation.aggregates:
                    self._add_aggregate(aggregate, relation.input, keys, outputs)
            case Window(partition_by=partition):
                for function in relation.functions:
                    self._add_aggregate(function, relation.input, partition, partition)
            case Join(kind="aggregate"):
                matched = _map_matched_columns(relation)
                for aggregate in relation.aggregates:
                    self._add_aggregate(aggregate, relation.right, [*matched], [*matched.values()])

    def _add_scan(self, scan: Scan) -> None:
        table, columns = self._table, dict(zip(scan.sources, scan.columns, strict=True))
        extent = frozenset((k.name, columns[k.name]) for k in table.keys if k.name in columns)
        for measure in table.measures:
            component = table.components[measure.component_indexes[0]]
            may_overlap = component.kind == "patient_count" and component.max_contributions > 1
            if may_overlap and measure.name in columns:
                self._extents[columns[measure.name]] = extent

    def _define_column(self, column: Column, alternatives: Sequence[_Extent | None]) -> None:
        if (extent := _intersect_extents(alternatives)) is not None:
            self._extents[column] = extent

    def _add_aggregate(
        self,
        item: Aggregate | WindowFunction,
        rows: Relation,
        keys: Sequence[Expression],
        outputs: Sequence[Expression],
    ) -> None:
        extent = self._trace(item.argument, rows, item.condition)
        if (extent := _rename_columns(extent, keys, outputs)) is not None:
            if item.function == "sum":
                self._require_disjoint_cells(extent)
            self._extents[item.output] = extent

    def _trace(
        self, value: Expression | None, rows: Relation, condition: Expression | None = None
    ) -> _Extent | None:
        """Return the extent of `value` where `condition` holds, if it is a number of patients."""
        if isinstance(value, Column) and value in self._extents:
            return self._add_constants(self._extents[value], rows, condition)
        if not isinstance(value, Operation | Call):
            return None
        name = value.operator if isinstance(value, Operation) else value.function
        arguments, conditions = value.arguments, [condition] * len(value.arguments)
        for index in range(1, len(arguments), 2) if name == "case" else ():
            conditions[index] = make_condition(condition, arguments[index - 1])
        extents = [self._trace(a, rows, c) for a, c in zip(arguments, conditions, strict=True)]
        if name in _CONVERSIONS:
            return extents[0]
        extent = _intersect_extents(extents)
        if name == "add" and extent is not None and None not in extents:
            self._require_disjoint_cells(extent)
        is_scaled = name in ("multiply", "divide") and extents.count(None) == 1
        is_shifted = name == "subtract" and extents[1] is None
        return extent if is_scaled or is_shifted or name in ("add", "case", *_CHOICES) else None

    def _add_constants(
        self, extent: _Extent, rows: Relation, condition: Expression | None
    ) -> _Extent:
        """Add the keys that filters leave only one value, or none."""
        columns, pairs = get_columns(rows), set(extent)
        for name, column in extent:
            if column in columns:
                domain = self._inference.infer_domain(column, rows, condition)
                values = domain.list_values(column.type)
                if values is not None and len(values) + domain.is_nullable <= 1:
                    pairs.add((name, Constant(next(iter(values), None), column.type)))
        return frozenset(pairs)

    def _require_disjoint_cells(self, extent: _Extent) -> None:
        fixed_names = {name for name, _ in extent}
        if missing_names := min((keys - fixed_names for keys in self._identifying_keys), key=len):
            names = ", ".join(sorted(missing_names))
            raise RefusalError(
                f"it adds counts of distinct patients across {names}, and one patient can be in "
                f"several of those cells; group by {names}, or filter each to one value"
            )


def _intersect_extents(extents: Sequence[_Extent | None]) -> _Extent | None:
    present = [extent for extent in extents if extent is not None]
    return frozenset.intersection(*present) if present else None


def _rename_columns(
    extent: _Extent | None, sources: Sequence[Expression], outputs: Sequence[Expression]
) -> _Extent | None:
    """Return `extent` after an operator that keeps only `sources`, as `outputs`."""
    if extent is None:
        return None
    pairs = list(zip(sources, outputs, strict=True))
    renamed = {(name, new) for name, value in extent for old, new in pairs if old == value}
    return frozenset(renamed.union(pair for pair in extent if isinstance(pair[1], Constant)))


def _map_matched_columns(join: Join) -> dict[Expression, Expression]:
    """Return the value of the left row that `join` requires each right column to equal."""
    matched, right_names = {}, get_output_names(join.right)
    for test in split_connective("and", join.condition):
        if isinstance(test, Operation) and test.operator == "equal":
            for right, left in (test.arguments, test.arguments[::-1]):
                if right_names.isdisjoint(get_column_names(left)):
                    matched[right] = left
    return matched
