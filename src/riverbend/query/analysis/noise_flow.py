"""Traces the noised measures through an output plan."""

import itertools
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
# The id of each union through which a row came, with the index of its branch.
_Branches = frozenset[tuple[int, int]]
_ANY_ROW: _Branches = frozenset()
_Sources = dict[_Branches, frozenset[MeasureId]]


class NoiseFlow:
    """Knows from which measures each column of `relation` derives.

    `measure_names` are the scanned columns that hold measures. With `traces_filters`, the
    aggregates of a group or window also derive from the measures that filter its input. With
    `separates_branches`, measures are not combined merely because a union stacks them.
    """

    def __init__(
        self,
        relation: Relation,
        measure_names: set[str],
        traces_filters: bool = False,
        separates_branches: bool = False,
    ) -> None:
        # For each expression, the measures that it combines.
        self.combinations: set[frozenset[MeasureId]] = set()
        self._measures: dict[str, _Sources] = {}
        for node in reversed(list(walk_relation(relation))):
            match node:
                case Scan():
                    for column, source in zip(node.columns, node.sources, strict=True):
                        if column.name in measure_names:
                            self._measures[column.name] = {
                                _ANY_ROW: frozenset({(node.table_index, source)})
                            }
                            self.trace_expressions([column])
                case UnionAll() if separates_branches:
                    for index, column in enumerate(node.columns):
                        self._measures[column.name] = {
                            branches | {(id(node), branch)}: measures
                            for branch, row in enumerate(node.sources)
                            for branches, measures in self._trace_sources([row[index]]).items()
                        }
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
                        if measures := self.trace_expressions([part.output]):
                            self.combinations.add(measures)
                            self._measures[part.output.name] = {_ANY_ROW: measures | cells}

    def _define_column(self, column: Column, expressions: Iterable[Expression]) -> None:
        self._measures[column.name] = self._trace_sources(expressions)

    def list_quotients(self, expressions: Iterable[Expression]) -> set[Quotient]:
        """Return the divisions of one noised value by another within `expressions`."""
        quotients = set()
        for node in (node for root in expressions for node in walk_expression(root)):
            match node:
                case Operation("divide" | "integer_divide", (dividend, divisor)):
                    quotients.add((self._find_measures([dividend]), self._find_measures([divisor])))
        return set(filter(all, quotients))

    def _find_measures(self, expressions: Iterable[Expression]) -> frozenset[MeasureId]:
        return frozenset[MeasureId]().union(*self._find_sources(expressions).values())

    def _find_sources(self, expressions: Iterable[Expression]) -> _Sources:
        sources: _Sources = {}
        for name in get_column_names(*expressions):
            for branches, measures in self._measures.get(name, {}).items():
                sources[branches] = measures.union(sources.get(branches, ()))
        return sources

    def _trace_sources(self, expressions: Iterable[Expression]) -> _Sources:
        sources = self._find_sources(expressions)
        for first, second in itertools.combinations_with_replacement(sources, 2):
            # No row comes from two branches of one union.
            if len(dict(first | second)) == len(first | second):
                self.combinations.add(sources[first] | sources[second])
        return sources

    def trace_expressions(self, expressions: Iterable[Expression]) -> frozenset[MeasureId]:
        """Return the measures that `expressions` read, and add them to `combinations`."""
        return frozenset[MeasureId]().union(*self._trace_sources(expressions).values())
