"""The state of binding: one Compilation for the statistic, and one QueryBlock for each SELECT."""

import itertools
import re
from collections.abc import Callable, Collection, Iterable, Mapping
from dataclasses import dataclass, field, replace
from typing import Literal, Protocol

from sqlglot import exp

from riverbend.model.expressions import (
    Column,
    Constant,
    Expression,
    ValueType,
    get_column_names,
)
from riverbend.model.relations import (
    Definition,
    Filter,
    Project,
    Relation,
    SortKey,
    Values,
    Window,
    WindowFunction,
)
from riverbend.model.schema import Schema
from riverbend.query import limits
from riverbend.query.analysis.cardinality import CardinalityAnalysis
from riverbend.query.analysis.expression_checks import ExpressionChecks
from riverbend.query.analysis.inference import DomainInference
from riverbend.query.binder.declarations import Declarations, DeclaredKey
from riverbend.query.binder.links import PatientLinks
from riverbend.query.builders import (
    make_and,
    make_is_present,
    split_connective,
    substitute_expressions,
)
from riverbend.query.plan import Aggregation
from riverbend.query.refusals import RefusalError

# Rows derive from no table, from aggregated cells, or each from one patient's rows.
Level = Literal["constant", "cells", "patient"]
SINGLE_ROW = Values((), ((),))


@dataclass(frozen=True)
class Field:
    """A column as the SQL names it. A hidden one is reachable only with its qualifier."""

    name: str
    expression: Expression
    qualifier: str = ""
    is_hidden: bool = False
    # For the hidden COALESCE of a full join's patient keys: their qualifiers and names.
    merged_names: frozenset[tuple[str, str]] = frozenset()

    def get_source_names(self) -> frozenset[tuple[str, str]]:
        """Return the qualifiers and names of the columns whose COALESCE this field is."""
        return self.merged_names or frozenset({(self.qualifier, self.name.lower())})


@dataclass(frozen=True)
class BoundQuery:
    """A query or a table. `is_correlated` means that it keeps the outer row's patient only."""

    relation: Relation
    level: Level
    fields: tuple[Field, ...]
    is_correlated: bool = False
    order_by: tuple[SortKey, ...] = ()


@dataclass(frozen=True)
class Environment:
    """What a query can name besides its own tables.

    It may always read the privacy unit of `outer`, and the other columns if `reads_outer_rows`.
    """

    compilation: "Compilation"
    ctes: Mapping[str, "tuple[exp.CTE, Environment]"] = field(default_factory=dict)
    outer: "QueryBlock | None" = None
    reads_outer_rows: bool = False


class LateralTable(Protocol):
    """What FROM requires of a subquery that reads the tables before it."""

    fields: tuple[Field, ...]

    def join_rows(self, kind: str, condition: Expression | None) -> Expression:
        """Join it with those tables, and return whether an output row has one of its rows."""


@dataclass(frozen=True)
class Binders:
    """The entry points of the mutually recursive binders."""

    bind_expression: Callable[["QueryBlock", exp.Expr], Expression]
    bind_query: Callable[[exp.Expr, Environment], BoundQuery]
    bind_subquery: Callable[["QueryBlock", exp.Expr], LateralTable]


class Compilation:
    """What all blocks of one statistic share."""

    def __init__(
        self,
        schema: Schema,
        declarations: Declarations,
        binders: Binders,
        table_names: Collection[str],
    ) -> None:
        """`table_names` holds the name of each table of `schema` that the SQL mentions."""
        self.schema = schema
        self.declarations = declarations
        self.binders = binders
        self.inference = DomainInference(declarations.parameter_domains)
        self.patient_type = ValueType(
            "identifier", source=schema.privacy_unit, is_privacy_unit=True
        )
        self.cardinalities = CardinalityAnalysis(self.inference, self.patient_type, schema)
        # By the id of the SELECT, so that two references to one CTE release it once.
        self.aggregations: dict[int, tuple[exp.Expr, Aggregation]] = {}
        # In a query of a catalog, the schema's table holds released cells, which this scans.
        self.scan_cells: Callable[[Compilation], BoundQuery] | None = None
        self.noised_names: set[str] = set()
        self.has_value_tables = False
        self.declared_keys: list[DeclaredKey] = []
        # The items of ReleaseSpec.row_count_indexes, with the keys of `aggregations`.
        self.row_count_indexes: dict[int, int | None] = {}
        # The columns of the sums that can have no value in a cell that plain SQL has.
        self.nullable_sums: set[Column] = set()
        # The items of ReleaseSpec.value_count_indexes.
        self.value_count_indexes: dict[Column, int | None] = {}
        # The columns of the unions that stand for full joins.
        self.full_join_columns: set[Column] = set()
        # Those of them that a join's condition compares, unchanged, with a value of the other side.
        self.equated_columns: set[Column] = set()
        self.checks = ExpressionChecks(self.inference)
        # Expressions of patients' rows, and the more exact forms that replace them after inference.
        self.exact_forms: dict[Expression, Expression] = {}
        # The divisions that the SQL spells out, to which no exact form applies.
        self.written_quotients: set[Expression] = set()
        # The expressions whose conversions from and to text have been checked.
        self.visited_nodes: set[Expression] = set()
        self._tables = [table for table in schema.list_tables() if table.table in table_names]
        self._name_counter = itertools.count(1)
        self._source_count = 0

    def create_column(self, name: str, value_type: ValueType, is_stored: bool = False) -> Column:
        """Return a column whose unique name resembles `name`."""
        stem = re.sub("[^a-z0-9]+", "_", name.lower())[:24].strip("_") or "column"
        column = Column(f"{stem}_{next(self._name_counter)}", value_type)
        self.checks.text_lengths.add_column(column, is_stored)
        return column

    def count_source(self) -> None:
        """Count one more SELECT or table toward the limit."""
        self._source_count += 1
        if self._source_count > limits.MAX_SOURCES:
            raise RefusalError(
                f"with each CTE expanded wherever it is used, it has more than "
                f"{limits.MAX_SOURCES} tables and SELECTs; refer to each CTE fewer times"
            )

    def is_patient_key(self, value_type: ValueType) -> bool:
        """Return whether rows with equal values of `value_type` belong to one patient."""
        if value_type.kind != "identifier":
            return False
        return value_type == self.patient_type or all(
            column.belongs_to_patient
            for table in self._tables
            for column in table.columns
            if (column.name, column.type) == (value_type.source, "identifier")
        )


class QueryBlock:
    """One SELECT while it is bound. `relation` grows as subqueries and windows are met."""

    def __init__(self, environment: Environment) -> None:
        self.environment = environment
        self.compilation = environment.compilation
        self.relation: Relation = SINGLE_ROW
        self.level: Level = "constant"
        self.fields: list[Field] = []
        self.links = PatientLinks(self.compilation.is_patient_key)
        # The order of the rows of a sorted subquery, for a function that has no ORDER BY.
        self.order_by: tuple[SortKey, ...] = ()
        # The join to quote if the tables turn out not to be linked.
        self.unlinked_join_index = 0
        self.aliases: dict[str, exp.Expr] = {}
        self.named_windows: dict[str, exp.Window] = {}
        self.allows_windows = False
        # In HAVING, an alias takes precedence over an ungrouped column.
        self.prefers_aliases = False
        # Results by the id of their syntax node: aggregates, and aliases that are already bound.
        self.bound_nodes: dict[int, Expression] = {}
        # After grouping, the output of each key, and the columns that no longer exist.
        self.key_outputs: dict[Expression, Expression] = {}
        self.ungrouped_names: set[str] = set()
        # The conditions that read the outer row, which therefore belong to the join with it.
        self.outer_conditions: list[Expression] = []
        self.has_outer_reference = False
        self._active_aliases: set[str] = set()

    @property
    def checks_overflow(self) -> bool:
        """Whether overflow is refused. Cells are computed as doubles."""
        return self.level != "cells"

    def bind(self, node: exp.Expr) -> Expression:
        """Return the expression for `node`, which may still read ungrouped columns."""
        if id(node) in self.bound_nodes:
            return self.bound_nodes[id(node)]
        return self.compilation.binders.bind_expression(self, node)

    def bind_final(self, node: exp.Expr) -> Expression:
        """Return the expression for `node` over the columns of `relation`."""
        return self.apply_keys(self.bind(node), node)

    def bind_once(self, node: exp.Expr) -> Expression:
        """Like bind, but later calls for `node` reuse its subqueries and windows."""
        self.bound_nodes[id(node)] = self.bind(node)
        return self.bound_nodes[id(node)]

    def apply_keys(self, expression: Expression, node: exp.Expr | None = None) -> Expression:
        """Return `expression` over the columns of `relation`, which may be grouped."""
        self.compilation.checks.count_use(expression)
        if self.key_outputs:
            expression = substitute_expressions(expression, self.key_outputs)
        if not self.ungrouped_names.isdisjoint(get_column_names(expression)):
            raise RefusalError(
                "it reads a column that is not grouped; add the column to GROUP BY, "
                "or put it inside an aggregate",
                node,
            )
        return expression

    def find_field(self, name: str, qualifier: str = "") -> Field | None:
        """Return the field of this block's tables that `qualifier`.`name` refers to."""
        matches = [
            item
            for item in self.fields
            if item.name.lower() == name.lower()
            and (item.qualifier == qualifier.lower() if qualifier else not item.is_hidden)
        ]
        if len({item.qualifier for item in matches}) > 1:
            names = " or ".join(f"{item.qualifier}.{name}" for item in matches[:3])
            raise RefusalError(f"{name} is ambiguous; write {names}")
        return matches[0] if matches else None

    def resolve_column(self, name: str, qualifier: str) -> Expression:
        """Return the table column, else the alias, else the outer column with this name."""
        item = self.find_field(name, qualifier)
        alias = name.lower()
        is_alias = not qualifier and alias in self.aliases and alias not in self._active_aliases
        is_column = item and (not self.prefers_aliases or item.expression in self.key_outputs)
        if is_alias and not is_column:
            return self.bind_alias(alias, self.aliases[alias])
        expression = item.expression if item else self._resolve_outer(name, qualifier, True)
        if expression is None:
            names = dict.fromkeys(
                item.name for item in self.fields if qualifier.lower() in ("", item.qualifier)
            )
            advice = f"the columns here are {', '.join(list(names)[:40]) or 'none'}"
            raise RefusalError(f"there is no column {name}; {advice}. Text takes 'single quotes'")
        return expression

    def bind_alias(self, alias: str, node: exp.Expr) -> Expression:
        """Bind the select item `node`, within which `alias` names a table's column."""
        saved_state = self._active_aliases, self.prefers_aliases
        self._active_aliases, self.prefers_aliases = self._active_aliases | {alias.lower()}, False
        expression = self.bind_once(node)
        self._active_aliases, self.prefers_aliases = saved_state
        return expression

    def _resolve_outer(self, name: str, qualifier: str, is_direct: bool) -> Expression | None:
        outer = self.environment.outer
        if outer is None:
            return None
        item = outer.find_field(name, qualifier)
        if item is None:
            expression = outer._resolve_outer(name, qualifier, False)
        else:
            expression = outer.apply_keys(item.expression)
            if expression.type == self.compilation.patient_type and not outer.is_nullable(
                expression
            ):
                expression = Constant(0, expression.type)
        if expression is None:
            return None
        names = get_column_names(expression)
        if names and not (is_direct and self.environment.reads_outer_rows):
            raise RefusalError(
                "this column of the outer query cannot be read from a doubly nested subquery, or "
                "from one with GROUP BY, windows or set operations; compute that part in a CTE "
                f"for all patients, and join it on {self.compilation.schema.privacy_unit}"
            )
        self.links.outer_names |= names
        self.has_outer_reference |= bool(names) or expression.type.kind == "identifier"
        return expression

    def is_nullable(self, expression: Expression) -> bool:
        """Return whether `expression` may be NULL in a row of `relation`."""
        return self.compilation.inference.infer_domain(expression, self.relation).is_nullable

    def make_presence_test(self, expression: Expression) -> Expression | None:
        """Return `expression` IS NOT NULL, or None if that always holds."""
        return make_is_present(expression) if self.is_nullable(expression) else None

    def is_per_patient(self, keys: Iterable[Expression]) -> bool:
        """Return whether rows that agree on `keys` belong to one patient."""
        patient_keys = [key for key in keys if self.compilation.is_patient_key(key.type)]
        if self.links.is_correlated or not all(map(self.is_nullable, patient_keys)):
            return True
        if patient_keys:
            name = patient_keys[0].type.source
            raise RefusalError(
                f"{name} may be NULL here, and rows with NULL would mix patients; use the left "
                f"table's {name}, or add WHERE {name} IS NOT NULL"
            )
        return False

    def require_per_patient(self, keys: Iterable[Expression], advice: str) -> None:
        """Refuse an operation on patients' rows unless `keys` keep the patients apart."""
        if self.level == "patient" and not self.is_per_patient(keys):
            unit = self.compilation.schema.privacy_unit
            raise RefusalError(f"it mixes different patients' rows; {advice.format(unit=unit)}")

    def add_filter(self, condition: Expression) -> None:
        """Keep the rows that satisfy `condition`."""
        condition = make_and(condition)
        self.links.add_condition(condition)
        for_relation: list[Expression] = []
        for part in split_connective("and", condition):
            reads_outer = not self.links.outer_names.isdisjoint(get_column_names(part))
            (self.outer_conditions if reads_outer else for_relation).append(part)
        if for_relation:
            self.relation = Filter(self.relation, make_and(*for_relation))

    def add_window(
        self,
        function: WindowFunction,
        partition_by: Iterable[Expression],
        order_by: Iterable[SortKey] = (),
    ) -> Column:
        """Add the column of one window function, and return it."""
        self.relation = Window(self.relation, tuple(partition_by), tuple(order_by), (function,))
        return function.output

    def project_fields(self, fields: Iterable[Field], keeps_constants: bool) -> tuple[Field, ...]:
        """Return `fields` as columns of `relation`; constants stay if `keeps_constants`."""
        definitions, projected = [], []
        for item in fields:
            expression = item.expression
            is_kept = keeps_constants and expression.type.kind != "identifier"
            if not isinstance(expression, Column) and (get_column_names(expression) or not is_kept):
                column = self.compilation.create_column(item.name, expression.type)
                definitions.append(Definition(column, expression))
                item = replace(item, expression=column)
            projected.append(item)
        if definitions:
            self.relation = Project(self.relation, tuple(definitions))
        return tuple(projected)


def open_block(query: BoundQuery, environment: Environment) -> QueryBlock:
    """Return a block whose only table is `query`."""
    block = QueryBlock(environment)
    block.relation, block.level, block.fields = query.relation, query.level, list(query.fields)
    block.order_by = query.order_by
    if query.level == "patient":
        block.links.add_source(query.relation, query.is_correlated)
    return block
