"""The parameters, bounds and keys that a request declares, as the binder looks them up."""

import graphlib
from collections.abc import Callable, Collection, Mapping, Sequence
from typing import Generic, NamedTuple, TypeVar

from sqlglot import exp

from riverbend.model.expressions import (
    BOOLEAN,
    DATE,
    INTEGER,
    TEXT,
    Constant,
    Expression,
    Parameter,
    Value,
    ValueType,
    encode_value,
)
from riverbend.model.relations import Relation
from riverbend.model.release import CLIPPING_UNIT, MAX_COMPONENTS, MAX_MODEL_COMPONENTS
from riverbend.model.scalars import parse_scalar
from riverbend.model.statistic import KeyDomain, ParameterDomain, Statistic
from riverbend.query.analysis.domains import Domain, make_listed_domain
from riverbend.query.builders import MAX_INTEGER
from riverbend.query.refusals import RefusalError
from riverbend.query.syntax.parsing import list_names, parse_sql, unwrap_parentheses
from riverbend.system.errors import InvalidRequestError, prefix_errors
from riverbend.system.text import quote_value

Declared = TypeVar("Declared")
# A section's title, an entry's name, and the text of an expression that the entry is not for.
Conflict = tuple[str, str, str]

_PARAMETER_TYPES = {"int": INTEGER, "date": DATE, "text": TEXT, "boolean": BOOLEAN}
# A double key matches a declared value in this many significant digits of the largest one.
DOUBLE_KEY_DIGITS = 12


class DeclaredKey(NamedTuple):
    """A group key over the rows of `relation`, its entry of [keys], and its inferred domain."""

    name: str
    expression: Expression
    relation: Relation
    entry: KeyDomain
    values: Sequence[Value]
    domain: Domain


class Section(Generic[Declared]):
    """The entries of [bounds] or of [keys], found by output column or by expression."""

    def __init__(
        self, title: str, entries: Mapping[str, Declared], conflicts: Collection[Conflict] = ()
    ) -> None:
        self._title = title
        self._conflicts = conflicts
        # By entry, the expressions that it matched by their output column, and the other ones.
        self._output_matches: dict[str, list[exp.Expr]] = {}
        self._expression_matches: dict[str, list[exp.Expr]] = {}
        self._entries = dict(sorted(entries.items()))
        self._syntax = {name: _parse_name(name) for name in self._entries}
        self._used_names: set[str] = set()
        # The entries that have matched, also where they belong to another output column.
        self._matched_names: set[str] = set()
        self._candidates: dict[str, None] = {}

    def find_entry(
        self,
        column_names: Sequence[str],
        node: exp.Expr,
        output_names: Collection[str] = (),
        can_share: Callable[[Declared], bool] = lambda _: False,
    ) -> Declared | None:
        """Return the entry for one of `column_names`, or else for the expression `node`.

        An entry that names another of `output_names` belongs to that column, unless `can_share`.
        So does an entry that has a conflict with `node`.
        """
        node = unwrap_parentheses(node)
        unqualified = _remove_qualifiers(node)
        self._candidates.update(dict.fromkeys([*column_names, unqualified.sql("duckdb")[:80]]))
        plain_names = [*column_names, *([node.name] if isinstance(node, exp.Column) else [])]
        matches = [name for name in self._entries if name in column_names]
        matches += [name for name in self._entries if self._syntax[name] == node]
        for plain_name in plain_names:
            matches += [name for name in self._entries if name.lower() == plain_name.lower()]
        matches += [name for name in self._entries if self._syntax[name] == unqualified]
        self._matched_names.update(matches)
        own_names = set(map(str.lower, column_names))
        other_names = set(map(str.lower, output_names))
        other_names.update(
            name.lower() for name in matches if self._make_conflict(name, node) in self._conflicts
        )
        other_names -= own_names
        matches = [
            name
            for name in matches
            if name.lower() not in other_names or can_share(self._entries[name])
        ]
        self._used_names.update(matches)
        for name in dict.fromkeys(matches):
            nodes = self._output_matches if name.lower() in own_names else self._expression_matches
            nodes.setdefault(name, []).append(node)
        return self._entries[matches[0]] if matches else None

    def list_conflicts(self) -> set[Conflict]:
        """Return the matches by expression of the entries that name another value's column."""
        conflicts = set()
        for name, output_nodes in self._output_matches.items():
            # A constant, such as the label of a row of totals, is no other reading of the name.
            output_nodes = [node for node in output_nodes if node.find(exp.Column)]
            for node in self._expression_matches.get(name, ()) if output_nodes else ():
                if not any(_is_same_value(node, other) for other in output_nodes):
                    conflicts.add(self._make_conflict(name, node))
        return conflicts

    def _make_conflict(self, name: str, node: exp.Expr) -> Conflict:
        return self._title, name, node.sql("duckdb")

    def check_usage(self) -> None:
        """Refuse an entry that applied to nothing, which is probably misspelled."""
        for name in self._entries:
            if name in self._matched_names - self._used_names:
                raise InvalidRequestError(
                    f"[{self._title}] has the entry {quote_value(name)}, which names both a key "
                    "and an output column with other values; rename that column, or group by its "
                    "position"
                )
            if name not in self._used_names:
                candidates = ", ".join(map(quote_value, list(self._candidates)[:20]))
                raise InvalidRequestError(
                    f"[{self._title}] has the entry {quote_value(name)}, which applies to nothing "
                    "in the SELECT that aggregates across patients; "
                    + (f"remove it or use one of {candidates}" if candidates else "remove it")
                )


def _remove_qualifiers(node: exp.Expr) -> exp.Expr:
    return node.transform(
        lambda part: exp.column(part.this) if isinstance(part, exp.Column) else part
    )


def _is_same_value(first: exp.Expr, second: exp.Expr) -> bool:
    """Return whether two expressions differ at most in table aliases that may mean one table."""
    if not isinstance(first, exp.Column) or not isinstance(second, exp.Column):
        return _remove_qualifiers(first) == _remove_qualifiers(second)
    tables = {first.table.lower(), second.table.lower()} - {""}
    has_two_tables = len(tables) > 1 and first.parent_select is second.parent_select
    return first.name.lower() == second.name.lower() and not has_two_tables


def _parse_name(name: str) -> exp.Expr | None:
    try:
        return unwrap_parentheses(parse_sql(name))
    except RefusalError:
        return None  # An output column's name need not be an expression.


class Declarations:
    """The declarations of one statistic, and which of them its SQL has used."""

    def __init__(self, statistic: Statistic, conflicts: Collection[Conflict] = ()) -> None:
        self.max_rows_per_patient = statistic.max_rows_per_patient
        self.max_norm = int((statistic.max_row_norm or 0) * CLIPPING_UNIT)
        self.max_component_count = MAX_MODEL_COMPONENTS if statistic.model else MAX_COMPONENTS
        self.bounds = Section("bounds", statistic.bounds, conflicts)
        self.keys = Section("keys", statistic.keys, conflicts)
        self.parameter_domains: dict[str, Domain] = {}
        self._parameters: dict[str, Parameter] = {}
        for name, domain in sorted(statistic.parameters.items()):
            value_type = _PARAMETER_TYPES.get(domain.type, ValueType("decimal", domain.scale))
            self._parameters[name.lower()] = Parameter(name, value_type, domain.is_list)
            self.parameter_domains[name] = _convert_domain(domain, value_type, name)
        self.code_lists = {
            name.lower(): [
                Constant(code, TEXT if isinstance(code, str) else INTEGER) for code in codes
            ]
            for name, codes in (statistic.code_lists or {}).items()
        }
        self.cohorts = _parse_cohorts(statistic.cohorts or {})

    def get_parameter(self, name: str) -> Parameter:
        """Return the parameter written as $`name`."""
        if name.lower() in self.code_lists:
            raise RefusalError(f"it is a code list; use it as `value IN ${name}`")
        if name.lower() not in self._parameters:
            names = ", ".join(f"${item.name}" for item in self._parameters.values()) or "none"
            raise RefusalError(
                f"write a parameter as $name and declare it under [parameters]; declared: {names}"
            )
        return self._parameters[name.lower()]

    def list_conflicts(self) -> set[Conflict]:
        """Return the conflicts of the expressions that have been bound."""
        return self.bounds.list_conflicts() | self.keys.list_conflicts()

    def check_usage(self, root: exp.Expr) -> None:
        """Refuse a declaration that the SQL `root` does not use."""
        roots = [root, *self.cohorts.values()]
        used_names = list_names(roots, exp.Placeholder)
        unused_names = self.cohorts.keys() | (self.code_lists.keys() - used_names)
        if unused_names := unused_names - list_names(roots, exp.Table):
            raise InvalidRequestError(
                f"the SQL does not use the code list or cohort {min(unused_names)}; remove it"
            )
        for key, parameter in self._parameters.items():
            if key not in used_names:
                raise InvalidRequestError(
                    f"the SQL does not use the parameter ${parameter.name}; remove its declaration"
                )
        self.bounds.check_usage()
        self.keys.check_usage()


def _parse_cohorts(texts: Mapping[str, str]) -> dict[str, exp.Expr]:
    """Return each cohort's query by its lowercase name, after the cohorts that it reads."""
    roots = {name.lower(): _parse_cohort(name, sql) for name, sql in texts.items()}
    sorter = graphlib.TopologicalSorter[str]()
    for name, root in roots.items():
        local_names = {cte.alias.lower() for cte in root.find_all(exp.CTE)}
        sorter.add(name, *sorted(roots.keys() & (list_names([root], exp.Table) - local_names)))
    try:
        return {name: roots[name] for name in sorter.static_order()}
    except graphlib.CycleError as error:
        raise InvalidRequestError(f"cohorts.{min(error.args[1])} depends on itself") from None


def _parse_cohort(name: str, sql: str) -> exp.Expr:
    with prefix_errors(f"cohorts.{name}"):
        root = parse_sql(sql)
    # A refusal would present these lines as those of the request's own SQL.
    for node in root.walk():
        node.meta.pop("line", None)
    return root


def _convert_domain(domain: ParameterDomain, value_type: ValueType, name: str) -> Domain:
    texts = domain.values or (domain.minimum, domain.maximum)
    values = (encode_value(parse_scalar(domain.type, text, name), value_type) for text in texts)
    listed = make_listed_domain(values)
    if value_type != TEXT and max(-listed.low, listed.high) > MAX_INTEGER:
        raise InvalidRequestError(f"parameters.{name} has more than 18 digits; reduce its scale")
    return listed if domain.values else Domain(listed.low, listed.high, is_nullable=False)
