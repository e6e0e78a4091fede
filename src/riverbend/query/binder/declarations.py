"""The parameters, bounds and keys that a request declares, as the binder looks them up."""

import graphlib
import unicodedata
from collections.abc import Collection, Mapping, Sequence
from decimal import Decimal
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
from riverbend.model.scalars import count_decimal_places, parse_scalar
from riverbend.model.statistic import KeyDomain, ParameterDomain, Statistic, expand_key_domain
from riverbend.query.analysis.domains import Domain, make_listed_domain
from riverbend.query.builders import MAX_INTEGER
from riverbend.query.refusals import RefusalError
from riverbend.query.syntax.parsing import (
    get_function_name,
    list_names,
    parse_sql,
    remove_qualifiers,
    unwrap_parentheses,
)
from riverbend.system.errors import InvalidRequestError, prefix_errors
from riverbend.system.text import quote_value

Declared = TypeVar("Declared")

# A double key matches a declared value in this many significant digits of the largest one.
DOUBLE_KEY_DIGITS = 12
# IN has a constant for each code of a code list with at most this many, and otherwise one node.
MAX_EXPANDED_CODE_COUNT = 100
_PARAMETER_TYPES = {"int": INTEGER, "date": DATE, "text": TEXT, "boolean": BOOLEAN}


class DeclaredKey(NamedTuple):
    """A key over the rows of `relation`, its entry of [keys], and its inferred domain."""

    name: str
    expression: Expression
    relation: Relation
    entry: KeyDomain
    values: Sequence[Value]
    domain: Domain


class Section(Generic[Declared]):
    """The entries of [bounds] or of [keys], found by output column or by expression."""

    def __init__(self, title: str, entries: Mapping[str, Declared]) -> None:
        self._title = title
        self._entries = dict(sorted(entries.items()))
        self._syntax = {name: _parse_name(name) for name in self._entries}
        # By entry, the expressions that it matched through an output column, and by their syntax.
        self._output_matches: dict[str, list[exp.Expr]] = {}
        self._syntax_matches: dict[str, list[exp.Expr]] = {}
        # The entries that match a key's syntax, but name an output column with other values.
        self._shadowed_names: set[str] = set()
        self._candidates: dict[str, None] = {}

    def find_entry(
        self, column_names: Sequence[str], node: exp.Expr, output_names: Collection[str] = ()
    ) -> Declared | None:
        """Return the entry for one of `column_names`, or else for the expression `node`.

        An entry that names another of `output_names` belongs to that column.
        """
        node = unwrap_parentheses(node)
        unqualified = remove_qualifiers(node)
        self._candidates.update(dict.fromkeys([*column_names, unqualified.sql("duckdb")[:80]]))
        plain_names = [*column_names, *([node.name] if isinstance(node, exp.Column) else [])]
        matches = [name for name in self._entries if name in column_names]
        matches += [name for name in self._entries if self._syntax[name] == node]
        for plain_name in plain_names:
            matches += [name for name in self._entries if name.lower() == plain_name.lower()]
        matches += [name for name in self._entries if self._syntax[name] == unqualified]
        own_names = set(map(str.lower, column_names))
        other_names = set(map(str.lower, output_names)) - own_names
        self._shadowed_names.update(name for name in matches if name.lower() in other_names)
        matches = [name for name in dict.fromkeys(matches) if name.lower() not in other_names]
        for name in matches:
            nodes = self._output_matches if name.lower() in own_names else self._syntax_matches
            nodes.setdefault(name, []).append(node)
        return self._entries[matches[0]] if matches else None

    def check_usage(self) -> None:
        """Refuse an entry that has two meanings, or none."""
        for name in self._entries:
            is_used = name in self._output_matches or name in self._syntax_matches
            if self._is_ambiguous(name) or (not is_used and name in self._shadowed_names):
                raise self.build_ambiguity_error(name)
            if not is_used:
                candidates = ", ".join(map(quote_value, list(self._candidates)[:20]))
                raise InvalidRequestError(
                    f"[{self._title}] has the entry {quote_value(name)}, which applies to nothing "
                    "in the SELECT that aggregates across patients; "
                    + (f"remove it or use one of {candidates}" if candidates else "remove it")
                )

    def build_ambiguity_error(self, name: str, advice: str = "") -> InvalidRequestError:
        """Return the refusal of the entry `name`, which has two meanings."""
        return InvalidRequestError(
            f"[{self._title}] has the entry {quote_value(name)}, which names both an output column "
            f"and an input column with other values; give the output column another alias{advice}"
        )

    def _is_ambiguous(self, name: str) -> bool:
        # A constant, such as the label of a row of totals, is no other meaning of the name.
        outputs = [node for node in self._output_matches.get(name, ()) if node.find(exp.Column)]
        return bool(outputs) and not all(
            any(_is_same_value(node, output) for output in outputs)
            for node in self._syntax_matches.get(name, ())
        )


class KeySection(Section[KeyDomain]):
    """The entries of [keys]."""

    def list_entry_keys(self, name: str, keys: Sequence[DeclaredKey]) -> list[DeclaredKey]:
        """Return those of keys that have the entry `name`."""
        entries = [entry for other, entry in self._entries.items() if other.lower() == name.lower()]
        return [key for key in keys if any(key.entry is entry for entry in entries)]

    def check_output(
        self, name: str, node: exp.Expr, value_type: ValueType, keys: Sequence[DeclaredKey]
    ) -> None:
        """Refuse the entry `name` of one of keys if it could also mean the output column `node`.

        It cannot if that column has another kind of type, or only copies or labels a key.
        """
        node = unwrap_parentheses(node)
        for entry_name, entry in self._entries.items():
            if entry_name.lower() != name.lower() or not node.find(exp.Column):
                continue
            kinds = {_get_kind(key.expression.type) for key in keys if key.entry is entry}
            outputs = self._output_matches.get(entry_name, [])
            if _get_kind(value_type) not in kinds or any(_is_same_value(node, n) for n in outputs):
                continue
            matches = [*outputs, *self._syntax_matches.get(entry_name, ())]
            own_keys = [item for item in matches if item.parent_select is node.parent_select]
            values = set(map(str, expand_key_domain(entry, entry_name) or ()))
            if not all(_is_copy_or_label(item, own_keys, values) for item in _list_results(node)):
                advice = ", or group by its position, as in GROUP BY 1" if own_keys else ""
                raise self.build_ambiguity_error(entry_name, advice)


def _get_kind(value_type: ValueType) -> str:
    return "number" if value_type.kind in ("integer", "decimal", "double") else value_type.kind


def _list_results(node: exp.Expr) -> list[exp.Expr]:
    """Return the expressions among which the CASE, IF and COALESCE of `node` choose."""
    node = unwrap_parentheses(node)
    if isinstance(node, exp.Case):
        choices = [*node.args["ifs"], node.args.get("default")]
    elif isinstance(node, exp.If):
        choices = [node.args["true"], node.args.get("false")]
    elif get_function_name(node) in ("coalesce", "ifnull"):
        choices = list(node.iter_expressions())
    else:
        return [node]
    return [result for choice in choices if choice for result in _list_results(choice)]


def _is_copy_or_label(node: exp.Expr, keys: Sequence[exp.Expr], values: Collection[str]) -> bool:
    """Return whether `node` is a constant outside `values`, or a column, among `keys` if any."""
    if isinstance(node, exp.Column):
        return not keys or any(_is_same_value(node, key) for key in keys)
    literal = next((part for part in node.walk() if part.is_number or part.is_string), None)
    return not node.find(exp.Column) and (literal is None or str(literal.to_py()) not in values)


def _is_same_value(first: exp.Expr, second: exp.Expr) -> bool:
    """Return whether two expressions differ at most in table aliases that may mean one table."""
    if not isinstance(first, exp.Column) or not isinstance(second, exp.Column):
        return remove_qualifiers(first) == remove_qualifiers(second)
    tables = {first.table.lower(), second.table.lower()} - {""}
    has_two_tables = len(tables) > 1 and first.parent_select is second.parent_select
    return first.name.lower() == second.name.lower() and not has_two_tables


def _check_normal_form(domains: Mapping[str, KeyDomain | ParameterDomain], title: str) -> None:
    """Refuse a text that no stored one equals. Only a request of an earlier release has one."""
    for name, domain in domains.items():
        for text in domain.values or ():
            if not unicodedata.is_normalized("NFC", text):
                raise InvalidRequestError(
                    f"{title}.{name} lists {quote_value(text)}, which is not in Unicode's form "
                    "NFC, as imported texts are; submit the request's file again"
                )


def _parse_name(name: str) -> exp.Expr | None:
    try:
        return unwrap_parentheses(parse_sql(name))
    except RefusalError:
        return None  # An output column's name need not be an expression.


class Declarations:
    """The declarations of one statistic, and which of them its SQL has used."""

    def __init__(self, statistic: Statistic) -> None:
        _check_normal_form(statistic.keys, "keys")
        _check_normal_form(statistic.parameters, "parameters")
        self.max_rows_per_patient = statistic.max_rows_per_patient
        self.max_norm = int((statistic.max_row_norm or 0) * CLIPPING_UNIT)
        self.max_component_count = MAX_MODEL_COMPONENTS if statistic.model else MAX_COMPONENTS
        self.bounds = Section("bounds", statistic.bounds)
        self.keys = KeySection("keys", statistic.keys)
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
        # The code lists that IN tests as one node, which costs far less than a node for each code.
        self.long_lists: dict[str, Parameter] = {}
        for name, codes in (statistic.code_lists or {}).items():
            if len(codes) > MAX_EXPANDED_CODE_COUNT:
                value_type = self.code_lists[name.lower()][0].type
                self.long_lists[name.lower()] = Parameter(name, value_type, True, tuple(codes))
                self.parameter_domains[name] = make_listed_domain(codes)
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


def count_key_places(values: Sequence[Decimal]) -> int:
    """Return the decimal places to which a double is rounded to compare it with declared values."""
    places = DOUBLE_KEY_DIGITS - 1 - max(map(abs, values)).adjusted()
    return max(places, *map(count_decimal_places, values))
