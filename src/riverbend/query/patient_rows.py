"""The rows of the SQL of a model or of a declared analysis, which generated SQL aggregates."""

import math
from decimal import Decimal
from typing import NamedTuple

from msgspec import UNSET
from msgspec.structs import replace
from sqlglot import exp

from riverbend.model.expressions import ValueType
from riverbend.model.scalars import MAX_INTEGER_DIGITS
from riverbend.model.statistic import Bounds, Statistic
from riverbend.query.analysis.domains import Domain
from riverbend.query.binder.scopes import BoundQuery, Compilation
from riverbend.query.refusals import RefusalError
from riverbend.query.syntax.parsing import parse_sql
from riverbend.system.errors import InvalidRequestError

# The name by which generated SQL reads the author's rows.
COHORT = "_cohort"


class ColumnFacts(NamedTuple):
    """What the compiler infers about a column of the author's SQL."""

    type: ValueType
    domain: Domain

    def infer_bounds(self, is_duration: bool) -> Bounds | None:
        """Return whole numbers around the domain, or None if it is unbounded or one value."""
        if self.type.kind == "boolean":
            return Bounds(Decimal(0), Decimal(1))
        low, high = (end / 10**self.type.scale for end in (self.domain.low, self.domain.high))
        low = max(low, 0) if is_duration else low
        if not -(limit := 10**MAX_INTEGER_DIGITS - 1) < low < high < limit:
            return None
        return Bounds(Decimal(math.floor(low)), Decimal(math.ceil(high)))


class PatientRows(NamedTuple):
    """The result of binding the SQL of extract_rows_statistic."""

    root: exp.Expr
    compilation: Compilation
    query: BoundQuery

    @property
    def privacy_unit(self) -> str:
        """The schema's column that identifies a patient."""
        return self.compilation.schema.privacy_unit

    @property
    def max_row_count(self) -> int:
        """The most rows that the SQL can give one patient."""
        return self.compilation.cardinalities.get_cardinality(self.query.relation).row_count

    def require_patient_level(self, subject: str) -> None:
        """Refuse SQL that aggregates across patients. subject names what reads the rows."""
        if self.query.level != "patient":
            raise RefusalError(
                f"{subject} aggregates across patients by itself, so each row of sql must be of "
                f"one patient; add GROUP BY {self.privacy_unit}",
                self.root,
            )

    def require_one_per_patient(self, subject: str, is_stated: bool) -> None:
        """Refuse SQL that may repeat a patient, unless its author has stated that it does not."""
        if self.query.level != "patient" or (not is_stated and self.max_row_count > 1):
            raise RefusalError(
                f"{subject} needs one row per patient; add GROUP BY {self.privacy_unit}, "
                "or set max_rows_per_patient = 1 if the data has no second row for any patient",
                self.root,
            )

    def describe_column(self, name: str, subject: str) -> ColumnFacts:
        """Return the facts of the one column `name`, which subject refers to."""
        fields = [item for item in self.query.fields if item.name.lower() == name.lower()]
        if not fields:
            names = ", ".join(item.name.lower() for item in self.query.fields)
            raise InvalidRequestError(f"{subject} has {name}, but the columns of sql are {names}")
        if len(fields) > 1:
            raise InvalidRequestError(
                f"{subject} has {name}, but sql has several columns of that name; rename one, "
                f"or write SELECT * REPLACE (... AS {name})"
            )
        expression = fields[0].expression
        domain = self.compilation.inference.infer_domain(expression, self.query.relation)
        return ColumnFacts(expression.type, domain)


def extract_rows_statistic(statistic: Statistic) -> Statistic:
    """Return the statistic of the patients' rows alone, with only the author's parameters."""
    parameters = statistic.own_parameters
    return replace(
        statistic, parameters=parameters, bounds={}, keys={}, model=UNSET, analysis=UNSET
    )


def attach_cohort(generated_sql: str, author_sql: str) -> exp.Expr:
    """Return the tree of generated_sql, whose first CTE is a placeholder for author_sql."""
    root = parse_sql(generated_sql)
    for node in root.walk():
        # A refusal would give these as lines of the request file.
        node.meta.pop("line", None)
    # The author's SQL is parsed alone, so that it cannot close the parenthesis around it.
    root.args["with_"].expressions[0].set("this", parse_sql(author_sql))
    return root
