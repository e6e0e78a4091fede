"""Traces the noised measures through an output plan."""

from collections.abc import Iterable

from riverbend.model.expressions import (
    Column,
    Expression,
    Operation,
    get_column_names,
    walk_expression,
)
from riverbend.model.relations import (
    Filter,
    Group,
    Join,
    Relation,
    Scan,
    UnionAll,
    Window,
    get_inputs,
    list_scans,
    walk_relation,
)
from riverbend.query.builders import split_connective
from riverbend.query.rewriting import list_expressions

# The index of a cell table, and the name of one of its measures.
MeasureId = tuple[int, str]
# In place of a name: which cells the table has, as for a total or a rank over them.
ALL_CELLS = ""
# The measures of a dividend and of its divisor.
Quotient = tuple[frozenset[MeasureId], frozenset[MeasureId]]


class NoiseFlow:
    """Knows from which measures each column of `relation` derives.

    `measure_names` are the scanned columns that hold measures. With `traces_filters`, the
    aggregates of a group or window also derive from the measures that filter its input.
    """

    def __init__(
        self, relation: Relation, measure_names: set[str], traces_filters: bool = False
    ) -> None:
        # For each expression, the measures that it combines.
        self.combinations: set[frozenset[MeasureId]] = set()
        self._measures: dict[str, frozenset[MeasureId]] = {}
        for node in reversed(list(walk_relation(relation))):
            match node:
                case Scan():
                    for column, source in zip(node.columns, node.sources, strict=True):
                        if column.name in measure_names:
                            self._measures[column.name] = frozenset({(node.table_index, source)})
                            self.trace_expressions([column])
                case UnionAll():
                    for index, column in enumerate(node.columns):
                        self._define_column(column, [row[index] for row in node.sources])
                case Filter() | Join():
                    for test in split_connective("and", node.condition):
                        self.trace_expressions([test])
            is_traced = traces_filters and isinstance(node, Group | Window)
            below = walk_relation(node) if is_traced else ()
            filters = [item.condition for item in below if isinstance(item, Filter)]
            for field_name in ("definitions", "keys", "aggregates", "functions"):
                for part in getattr(node, field_name, ()):
                    is_positional = field_name == "functions" and part.is_positional
                    conditions = [] if is_positional or field_name == "keys" else filters
                    self._define_column(part.output, list_expressions(part) + conditions)
                    if field_name in ("aggregates", "functions"):
                        scans = list_scans(get_inputs(node)[-1])
                        cells = frozenset((scan.table_index, ALL_CELLS) for scan in scans)
                        self.combinations.add(cells)
                        if self._measures[part.output.name]:
                            self._measures[part.output.name] |= cells

    def _define_column(self, column: Column, expressions: Iterable[Expression]) -> None:
        self._measures[column.name] = self.trace_expressions(expressions)

    def list_quotients(self, expressions: Iterable[Expression]) -> set[Quotient]:
        """Return the divisions of one noised value by another within `expressions`."""
        quotients = set()
        for node in (node for root in expressions for node in walk_expression(root)):
            match node:
                case Operation("divide" | "integer_divide", (dividend, divisor)):
                    quotients.add((self._find_measures([dividend]), self._find_measures([divisor])))
        return set(filter(all, quotients))

    def _find_measures(self, expressions: Iterable[Expression]) -> frozenset[MeasureId]:
        names = get_column_names(*expressions)
        return frozenset(item for name in names for item in self._measures.get(name, ()))

    def trace_expressions(self, expressions: Iterable[Expression]) -> frozenset[MeasureId]:
        """Return the measures that `expressions` read, and add them to `combinations`."""
        measures = self._find_measures(expressions)
        self.combinations.add(measures)
        return measures
