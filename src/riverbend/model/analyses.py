"""The sections of a request that declare an analysis of the rows of its SQL.

The compiler generates the aggregation across patients, so the estimator is known before any run.
See journal/declared-analyses.md.
"""

import datetime
import re
from typing import ClassVar, Final

import msgspec
from msgspec import UNSET, UnsetType

from riverbend.system.errors import InvalidRequestError
from riverbend.system.text import quote_value

MAX_PERIOD_COUNT = 4_000
MAX_PERIOD_DAYS = 40_000
MAX_GROUP_KEY_COUNT = 8

# The columns of a [survival] result, beside those of `by`.
PERIOD: Final = "period"
OUTCOME: Final = "outcome"
PATIENTS: Final = "patients"
# The values of OUTCOME. Each patient has one of the first five, and one with delayed entry is also
# counted as ENTERED in her first period at risk. NOT_AT_RISK and NO_END have only period 0.
EVENT: Final = "event"
COMPETING_EVENT: Final = "competing event"
CENSORED: Final = "censored"
NOT_AT_RISK: Final = "not at risk"
NO_END: Final = "no end"
ENTERED: Final = "entered"

# The columns of a [rate] result, beside those of `by`.
EVENTS: Final = "events"
PERSON_YEARS: Final = "person_years"
RATE: Final = "rate"
# Sums over patients of the products of their totals, which give the sampling variance. The first is
# absent if no patient can have two events.
EVENTS_SQUARED: Final = "events_squared"
EVENT_YEARS: Final = "event_years"
YEARS_SQUARED: Final = "years_squared"

_COLUMN_PATTERN = re.compile(r"[A-Za-z][A-Za-z0-9_]{0,63}")
_ESTIMATE_COLUMNS = ("estimate", "low", "high", "p_value", "hospital")


class _Section(
    msgspec.Struct, frozen=True, kw_only=True, forbid_unknown_fields=True, tag_field="section"
):
    """A field has the name of its key in the file. Unset fields are not encoded."""

    # The keys whose values name one column of the SQL, and the names that the results use.
    COLUMN_KEYS: ClassVar[tuple[str, ...]]
    OUTPUT_COLUMNS: ClassVar[tuple[str, ...]]

    by: tuple[str, ...] = ()

    @property
    def section(self) -> str:
        """The name of its table in a request file."""
        return str(self.__struct_config__.tag)

    def get_entries(self) -> dict[str, object]:
        """Return the keys and values of its table in a request file."""
        return {key: value for key, value in msgspec.structs.asdict(self).items() if value}

    def get_columns(self) -> dict[str, str]:
        """Return the column of the SQL that each key names, without `by`."""
        return {key: name for key in self.COLUMN_KEYS if (name := getattr(self, key)) is not UNSET}


class Survival(_Section, frozen=True, kw_only=True, tag="survival"):
    """A life table of one row per patient. Period p starts p * period_days days after `start`."""

    COLUMN_KEYS = ("start", "event", "end", "competing_event", "entry")
    OUTPUT_COLUMNS = (PERIOD, OUTCOME, PATIENTS, "day", "at_risk", "at_risk_low", "at_risk_high")

    start: str
    event: str
    end: str
    period_days: int
    period_count: int
    competing_event: str | UnsetType = UNSET
    # With delayed entry, the day after which the patient is under observation.
    entry: str | UnsetType = UNSET
    # The last day of all follow-up: a date in ISO format, or a column.
    study_end: str | UnsetType = UNSET

    @property
    def study_end_date(self) -> datetime.date | None:
        """study_end, if it is a date in canonical form."""
        try:
            date = datetime.date.fromisoformat(self.study_end or "")
        except ValueError:
            return None
        return date if date.isoformat() == self.study_end else None

    def get_columns(self) -> dict[str, str]:
        """Return the column of the SQL that each key names, without `by`."""
        if self.study_end is UNSET or self.study_end_date:
            return super().get_columns()
        return super().get_columns() | {"study_end": self.study_end}


class Rate(_Section, frozen=True, kw_only=True, tag="rate"):
    """Events per person-year, from rows that each have a part of one patient's time at risk."""

    COLUMN_KEYS = ("events", "person_years")
    OUTPUT_COLUMNS = (EVENTS, PERSON_YEARS, RATE, EVENTS_SQUARED, EVENT_YEARS, YEARS_SQUARED)

    events: str
    person_years: str


Analysis = Survival | Rate
ANALYSIS_TYPES: dict[str, type[Analysis]] = {"survival": Survival, "rate": Rate}


def validate_analysis(analysis: Analysis) -> None:
    """Check the limits that need no schema."""
    section, columns = analysis.section, analysis.get_columns()
    limits = [("the length of by", len(analysis.by), 0, MAX_GROUP_KEY_COUNT)]
    if isinstance(analysis, Survival):
        limits.append(("period_days", analysis.period_days, 1, MAX_PERIOD_DAYS))
        limits.append(("period_count", analysis.period_count, 1, MAX_PERIOD_COUNT))
    for name, value, minimum, maximum in limits:
        if not minimum <= value <= maximum:
            raise InvalidRequestError(
                f"in [{section}], {name} must be from {minimum} to {maximum}, got {value}"
            )
    keys_by_column: dict[str, str] = {}
    for key, name in (*columns.items(), *(("by", name) for name in analysis.by)):
        if not _COLUMN_PATTERN.fullmatch(name):
            date_option = "a date such as 2024-12-31, or " if key == "study_end" else ""
            raise InvalidRequestError(
                f"{section}.{key} is {quote_value(name)}; expected {date_option}the name of a "
                "column of sql, of letters, digits and underscores. Compute expressions in sql"
            )
        other_key = keys_by_column.get(name.lower())
        if other_key and {key, other_key} not in ({"start", "entry"}, {"end", "study_end"}):
            raise InvalidRequestError(
                f"{section}.{other_key} and {section}.{key} both name the column {name}"
            )
        keys_by_column[name.lower()] = key
        if key == "by" and name.lower() in (*analysis.OUTPUT_COLUMNS, *_ESTIMATE_COLUMNS):
            raise InvalidRequestError(
                f"{section}.by has {name}, which is a column of the result; rename it in sql"
            )
