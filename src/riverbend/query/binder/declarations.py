"""The parameters, bounds and keys that a request declares, as the binder looks them up."""

from collections.abc import Mapping, Sequence
from typing import Generic, TypeVar

from sqlglot import exp

from riverbend.model.expressions import (
    BOOLEAN,
    DATE,
    INTEGER,
    TEXT,
    Parameter,
    ValueType,
    encode_value,
)
from riverbend.model.release import CLIPPING_UNIT, MAX_COMPONENTS, MAX_MODEL_COMPONENTS
from riverbend.model.scalars import parse_scalar
from riverbend.model.statistic import ParameterDomain, Statistic
from riverbend.query.analysis.domains import Domain, make_listed_domain
from riverbend.query.builders import MAX_INTEGER
from riverbend.query.refusals import RefusalError
from riverbend.query.syntax.parsing import parse_sql, unwrap_parentheses
from riverbend.system.errors import InvalidRequestError
from riverbend.system.text import quote_value

Declared = TypeVar("Declared")

_PARAMETER_TYPES = {"int": INTEGER, "date": DATE, "text": TEXT, "boolean": BOOLEAN}


class Section(Generic[Declared]):
    """The entries of [bounds] or of [keys], found by output column or by expression."""

    def __init__(self, title: str, entries: Mapping[str, Declared]) -> None:
        self._title = title
        self._entries = dict(sorted(entries.items()))
        self._syntax = {name: _parse_name(name) for name in self._entries}
        self._used_names: set[str] = set()
        self._candidates: dict[str, None] = {}

    def find_entry(self, column_names: Sequence[str], node: exp.Expr) -> Declared | None:
        """Return the entry for one of `column_names`, or else for the expression `node`."""
        node = unwrap_parentheses(node)
        unqualified = node.transform(
            lambda part: exp.column(part.this) if isinstance(part, exp.Column) else part
        )
        self._candidates.update(dict.fromkeys([*column_names, unqualified.sql("duckdb")[:80]]))
        plain_names = [*column_names, *([node.name] if isinstance(node, exp.Column) else [])]
        matches = [name for name in self._entries if name in column_names]
        matches += [name for name in self._entries if self._syntax[name] == node]
        for plain_name in plain_names:
            matches += [name for name in self._entries if name.lower() == plain_name.lower()]
        matches += [name for name in self._entries if self._syntax[name] == unqualified]
        self._used_names.update(matches)
        return self._entries[matches[0]] if matches else None

    def check_usage(self) -> None:
        """Refuse an entry that applied to nothing, which is probably misspelled."""
        for name in self._entries:
            if name not in self._used_names:
                candidates = ", ".join(map(quote_value, list(self._candidates)[:20]))
                raise InvalidRequestError(
                    f"[{self._title}] has the entry {quote_value(name)}, which applies to nothing "
                    "in the SELECT that aggregates across patients; "
                    + (f"remove it or use one of {candidates}" if candidates else "remove it")
                )


def _parse_name(name: str) -> exp.Expr | None:
    try:
        return unwrap_parentheses(parse_sql(name))
    except RefusalError:
        return None  # An output column's name need not be an expression.


class Declarations:
    """The declarations of one statistic, and which of them its SQL has used."""

    def __init__(self, statistic: Statistic) -> None:
        self.max_rows_per_patient = statistic.max_rows_per_patient
        self.max_norm = int((statistic.max_row_norm or 0) * CLIPPING_UNIT)
        self.max_component_count = MAX_MODEL_COMPONENTS if statistic.model else MAX_COMPONENTS
        self.bounds = Section("bounds", statistic.bounds)
        self.keys = Section("keys", statistic.keys)
        self.parameter_domains: dict[str, Domain] = {}
        self._parameters: dict[str, Parameter] = {}
        for name, domain in sorted(statistic.parameters.items()):
            value_type = _PARAMETER_TYPES.get(domain.type, ValueType("decimal", domain.scale))
            self._parameters[name.lower()] = Parameter(name, value_type, domain.is_list)
            self.parameter_domains[name] = _convert_domain(domain, value_type, name)

    def get_parameter(self, name: str) -> Parameter:
        """Return the parameter written as $`name`."""
        if name.lower() not in self._parameters:
            names = ", ".join(f"${item.name}" for item in self._parameters.values()) or "none"
            raise RefusalError(
                f"write a parameter as $name and declare it under [parameters]; declared: {names}"
            )
        return self._parameters[name.lower()]

    def check_usage(self, root: exp.Expr) -> None:
        """Refuse a declaration that the SQL `root` does not use."""
        used_names = {node.name.lower() for node in root.find_all(exp.Placeholder)}
        for key, parameter in self._parameters.items():
            if key not in used_names:
                raise InvalidRequestError(
                    f"the SQL does not use the parameter ${parameter.name}; remove its declaration"
                )
        self.bounds.check_usage()
        self.keys.check_usage()


def _convert_domain(domain: ParameterDomain, value_type: ValueType, name: str) -> Domain:
    texts = domain.values or (domain.minimum, domain.maximum)
    values = (encode_value(parse_scalar(domain.type, text, name), value_type) for text in texts)
    listed = make_listed_domain(values)
    if value_type != TEXT and max(-listed.low, listed.high) > MAX_INTEGER:
        raise InvalidRequestError(f"parameters.{name} has more than 18 digits; reduce its scale")
    return listed if domain.values else Domain(listed.low, listed.high, is_nullable=False)
