"""Tells which expressions the kernels evaluate once for each possible input, and not per row."""

import math

from riverbend.model.expressions import (
    BOOLEAN,
    DOUBLE,
    TEXT,
    Call,
    Column,
    Constant,
    Expression,
    Operation,
)
from riverbend.model.relations import (
    Project,
    Relation,
    Values,
    get_columns,
    walk_relation,
)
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
        self._result_counts: dict[Expression, float] = {}
        self._lower_bounds: dict[Expression, float] = {}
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

    def count_entries_per_text(self, expression: Expression, constant_row_count: int) -> int:
        """Return the entries that each text of a stored dictionary adds to expression's tables.

        A join binds its condition for each of the constant_row_count rows of its constant table.
        """
        sources = self.find_sources(expression)
        stored = [item for item in sources if not isinstance(self._origins[item], Values)]
        if not any(map(self._has_dictionary, stored)) or not self.has_table(expression):
            return 0
        if stored[1:] and not _may_have_joint_table(expression):
            return 0
        count = int(math.prod(map(self._count_values, stored))) // NOMINAL_DICTIONARY_SIZE
        return count * (constant_row_count if len(stored) < len(sources) else 1)

    def _has_dictionary(self, column: Column) -> bool:
        return column.type == TEXT and self._count_values(column) == NOMINAL_DICTIONARY_SIZE

    def count_results(self, expression: Expression) -> float:
        """Return how many codes the kernels give `expression`. A function of few has a table."""
        if expression not in self._result_counts:
            count = math.prod(map(float, map(self._count_values, self.find_sources(expression))))
            arguments = expression.arguments if isinstance(expression, Operation | Call) else ()
            variables = [item for item in arguments if self.find_sources(item)]
            match expression:
                case Column() if isinstance(origin := self._origins[expression], Project):
                    definitions = {item.output: item.expression for item in origin.definitions}
                    variables = [definitions[expression]]
                case Operation("case" | "coalesce") if expression.type == TEXT:
                    variables = [item for item in arguments if item.type == expression.type]
                case Operation("add" | "subtract") if all(
                    isinstance(item, Column) for item in variables
                ):
                    pass
                case Operation("modulo", (_, Constant(int(divisor)))):
                    count = min(count, 2 * abs(divisor))
                case _ if variables[1:]:
                    variables = []
            count = min(count, sum(map(self.count_results, variables)) or count)
            self._result_counts[expression] = min(count, 3) if expression.type == BOOLEAN else count
        return self._result_counts[expression]

    def find_lower_bound(self, expression: Expression) -> float:
        """Return a number at or below the base of the kernels' codes of an integer `expression`."""
        if expression not in self._lower_bounds:
            bound = -math.inf
            match expression:
                case Constant(int(value)):
                    bound = value
                case Column() if isinstance(origin := self._origins[expression], Project):
                    definitions = {item.output: item.expression for item in origin.definitions}
                    bound = self.find_lower_bound(definitions[expression])
                case Column():
                    bound = self._inference.infer_domain(expression, self._origins[expression]).low
                case Operation("subtract", (minuend, Constant(int(value)))):
                    bound = self.find_lower_bound(minuend) - value
                case Operation("add" | "multiply" | "integer_divide" | "cast", arguments) if all(
                    item.type != DOUBLE and self.find_lower_bound(item) >= 0 for item in arguments
                ):
                    bound = 0
            self._lower_bounds[expression] = bound
        return self._lower_bounds[expression]

    def _count_values(self, column: Column) -> float:
        if isinstance(origin := self._origins[column], Values):
            return max(len(origin.rows), 1)
        domain = self._inference.infer_domain(column, origin)
        if domain.values is not None:
            # A column that is always NULL has one code.
            return max(len(domain.values), 1)
        if column.type == TEXT:
            return NOMINAL_DICTIONARY_SIZE
        if column.type == DOUBLE:
            return math.inf
        # An empty domain can have infinite ends.
        return domain.high - domain.low + 1 if domain.low < domain.high else 1


def _may_have_joint_table(expression: Expression) -> bool:
    """Tell whether the kernels tabulate expression over combinations of several columns."""
    if isinstance(expression, Operation):
        return any(item.type == TEXT for item in (expression, *expression.arguments))
    return isinstance(expression, Call)
