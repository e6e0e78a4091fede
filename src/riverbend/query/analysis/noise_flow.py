"""Traces the noised measures through an output plan."""

import itertools
from collections.abc import Iterable, Iterator, Sequence

from riverbend.model.expressions import (
    Call,
    Column,
    Expression,
    Operation,
    get_column_names,
    list_distinct_nodes,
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

# The functions by which a product or a difference becomes a ratio, and which arguments are noised.
_INVERSIONS = {"divide": [False, True], "power": [True, False]}
_INVERSIONS |= {name: [True] for name in ("ln", "log2", "log10")}


def _get_function_name(node: Operation | Call) -> str:
    return node.operator if isinstance(node, Operation) else node.function


def _may_share_row(first: _Branches, second: _Branches) -> bool:
    """Return False if first and second name two branches of one union."""
    return len(dict(first | second)) == len(first | second)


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
        self._inverted_names: set[str] = set()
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
                        self._record_inversion(column, [row[index] for row in node.sources])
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

    def _define_column(self, column: Column, expressions: Sequence[Expression]) -> None:
        self._measures[column.name] = self._trace_sources(expressions)
        self._record_inversion(column, expressions)

    def _record_inversion(self, column: Column, expressions: Iterable[Expression]) -> None:
        if any(map(self._is_inverted, expressions)):
            self._inverted_names.add(column.name)

    def list_quotients(self, expressions: Iterable[Expression]) -> set[Quotient]:
        """Return the ratios of noised values in `expressions`, also as a * (1 / b) or by ln."""
        quotients = set()
        for node in (node for root in expressions for node in self._list_ratios(root)):
            left, right = (self._find_sources([item]) for item in node.arguments)
            for first, second in itertools.product(left, right):
                if _may_share_row(first, second):
                    quotients.add((left[first], right[second]))
        return set(filter(all, quotients))

    def _list_ratios(self, root: Expression) -> Iterator[Operation | Call]:
        has_inversion = self._is_inverted(root)
        for node in list_distinct_nodes(root):
            if not isinstance(node, Operation | Call):
                continue
            inversions = map(self._is_inverted, node.arguments)
            match _get_function_name(node):
                case "divide" | "integer_divide":
                    yield node
                case "multiply" if has_inversion and any(inversions):
                    yield node
                case "add" | "subtract" if has_inversion and all(inversions):
                    yield node

    def _is_inverted(self, expression: Expression) -> bool:
        """Return whether expression has a reciprocal, power or logarithm of a noised value."""
        for node in list_distinct_nodes(expression):
            if isinstance(node, Column) and node.name in self._inverted_names:
                return True
            if isinstance(node, Operation | Call) and _get_function_name(node) in _INVERSIONS:
                is_noised = [bool(self._find_sources([item])) for item in node.arguments]
                if is_noised == _INVERSIONS[_get_function_name(node)]:
                    return True
        return False

    def _find_sources(self, expressions: Iterable[Expression]) -> _Sources:
        sources: _Sources = {}
        for name in get_column_names(*expressions):
            for branches, measures in self._measures.get(name, {}).items():
                sources[branches] = measures.union(sources.get(branches, ()))
        return sources

    def _trace_sources(self, expressions: Iterable[Expression]) -> _Sources:
        sources = self._find_sources(expressions)
        for first, second in itertools.combinations_with_replacement(sources, 2):
            if _may_share_row(first, second):
                self.combinations.add(sources[first] | sources[second])
        return sources

    def trace_expressions(self, expressions: Iterable[Expression]) -> frozenset[MeasureId]:
        """Return the measures that `expressions` read, and add them to `combinations`."""
        return frozenset[MeasureId]().union(*self._trace_sources(expressions).values())
