"""Tells which expressions the kernels evaluate once for each possible input, and not per row."""

import math

from riverbend.model.expressions import DOUBLE, TEXT, Call, Column, Expression, Operation
from riverbend.model.relations import Project, Relation, Values, get_columns, walk_relation
from riverbend.query.analysis.inference import DomainInference
from riverbend.query.functions import MAX_JOINT_TABLE_SIZE, MAX_TABLE_SIZE, NOMINAL_DICTIONARY_SIZE


class LookupTables:
    """Covers the expressions over the columns of `relation` and of all its inputs."""

    def __init__(self, relation: Relation, inference: DomainInference) -> None:
        self._inference = inference
        # Parents come first, so each column ends up with the relation that defines it.
        self._origins = {
            column: node for node in walk_relation(relation) for column in get_columns(node)
        }
        self._sources: dict[Expression, frozenset[Column]] = {}

    def find_sources(self, expression: Expression) -> frozenset[Column]:
        """Return the columns that `expression` reads, directly or through projections."""
        if expression not in self._sources:
            if not isinstance(expression, Column):
                arguments = expression.arguments if isinstance(expression, Operation | Call) else ()
                sources = frozenset[Column]().union(*map(self.find_sources, arguments))
            elif isinstance(origin := self._origins[expression], Project):
                definitions = {item.output: item.expression for item in origin.definitions}
                sources = self.find_sources(definitions[expression])
            else:
                sources = frozenset([expression])
            self._sources[expression] = sources
        return self._sources[expression]

    def has_table(self, expression: Expression, binds_constant_rows: bool = True) -> bool:
        """Return whether `expression` has few enough possible inputs for a lookup table.

        With binds_constant_rows, it is bound separately for each row of a constant table.
        """
        counts = [
            1
            if binds_constant_rows and isinstance(self._origins[item], Values)
            else self._count_values(item)
            for item in self.find_sources(expression)
        ]
        return math.prod(counts) <= (MAX_JOINT_TABLE_SIZE if counts[1:] else MAX_TABLE_SIZE)

    def _count_values(self, column: Column) -> float:
        if isinstance(origin := self._origins[column], Values):
            return len(origin.rows)
        domain = self._inference.infer_domain(column, origin)
        if domain.values is not None:
            return len(domain.values)
        if column.type == TEXT:
            return NOMINAL_DICTIONARY_SIZE
        return math.inf if column.type == DOUBLE else domain.high - domain.low + 1
