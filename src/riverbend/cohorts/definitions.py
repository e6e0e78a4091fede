"""The JSON of an ATLAS cohort definition, with the defaults of OHDSI's Circe.

An unknown field is refused, since ignoring it could change the cohort.
"""

import datetime
from typing import Annotated, Any, Literal

import msgspec

from riverbend.cohorts.concept_sets import ConceptSetExpression

# The name of one domain, such as ConditionOccurrence, with its attributes. See domains.py.
Criterion = Annotated[dict[str, dict[str, Any]], msgspec.Meta(min_length=1, max_length=1)]
Count = Annotated[int, msgspec.Meta(ge=0, le=2**31 - 1)]
DayCount = Annotated[int, msgspec.Meta(ge=-(10**6), le=10**6)]


class Node(msgspec.Struct, frozen=True, rename="pascal", forbid_unknown_fields=True):
    """Base class of the JSON objects."""


class Endpoint(Node, frozen=True):
    """coeff times days from the index event. Without days, the observation period's end."""

    coeff: Literal[-1, 1]
    days: DayCount | None = None


class Window(Node, frozen=True):
    """The range in which a date of an event must lie."""

    start: Endpoint
    end: Endpoint
    use_index_end: bool | None = None
    use_event_end: bool | None = None


class Occurrence(Node, frozen=True):
    """The required number of events: exactly (type 0), at most (1) or at least (2) count."""

    type: Literal[0, 1, 2] = 0
    count: Count = 0
    is_distinct: bool | None = None
    count_column: str | None = None


class CorrelatedCriterion(Node, frozen=True):
    """A test of the events around an index event."""

    criteria: Criterion
    start_window: Window
    occurrence: Occurrence
    end_window: Window | None = None
    restrict_visit: bool | None = None
    ignore_observation_period: bool | None = None


class CriteriaGroup(Node, frozen=True):
    """A test of how many of its members hold. An empty group always holds."""

    type: Literal["ALL", "ANY", "AT_LEAST", "AT_MOST"]
    count: Count | None = None
    criteria_list: tuple[CorrelatedCriterion, ...] = ()
    demographic_criteria_list: tuple[dict[str, Any], ...] = ()
    groups: "tuple[CriteriaGroup, ...]" = ()


class Limit(Node, frozen=True):
    """Which of a person's events are kept."""

    type: Literal["First", "Last", "All"] = "First"


class ObservationWindow(Node, frozen=True):
    """The days of continuous observation that an entry event needs."""

    prior_days: DayCount = 0
    post_days: DayCount = 0


class PrimaryCriteria(Node, frozen=True):
    """The entry events."""

    criteria_list: Annotated[tuple[Criterion, ...], msgspec.Meta(min_length=1)]
    observation_window: ObservationWindow = msgspec.field(default_factory=ObservationWindow)
    primary_criteria_limit: Limit = msgspec.field(default_factory=Limit)


class ConceptSet(msgspec.Struct, frozen=True):
    """A concept set, to which criteria refer by id."""

    id: Count
    expression: ConceptSetExpression


class InclusionRule(msgspec.Struct, frozen=True):
    """A test that every entry event must pass."""

    expression: CriteriaGroup


class DateOffset(Node, frozen=True):
    """An exit at a fixed distance from the entry event."""

    date_field: Literal["StartDate", "EndDate"] = "StartDate"
    offset: DayCount = 0


class CustomEra(Node, frozen=True):
    """An exit at the end of a continuous drug exposure."""

    drug_codeset_id: int
    gap_days: DayCount = 0
    offset: DayCount = 0
    days_supply_override: DayCount | None = None


class EndStrategy(Node, frozen=True):
    """At most one of the two. With neither, the exit is the observation period's end."""

    date_offset: DateOffset | None = None
    custom_era: CustomEra | None = None

    def __post_init__(self) -> None:
        if self.date_offset and self.custom_era:
            raise ValueError("Expected either DateOffset or CustomEra")


class CollapseSettings(Node, frozen=True):
    """Periods with at most era_pad days between them are merged."""

    collapse_type: Literal["ERA"] = "ERA"
    era_pad: DayCount = 0


class Period(Node, frozen=True):
    """A range of dates, of which either end may be open."""

    start_date: datetime.date | None = None
    end_date: datetime.date | None = None


class DateAdjustment(Node, frozen=True):
    """Other dates for an event."""

    start_with: Literal["START_DATE", "END_DATE"] = "START_DATE"
    start_offset: DayCount = 0
    end_with: Literal["START_DATE", "END_DATE"] = "END_DATE"
    end_offset: DayCount = 0


class CohortDefinition(Node, frozen=True):
    """What ATLAS shows under Export, JSON."""

    primary_criteria: PrimaryCriteria
    concept_sets: tuple[ConceptSet, ...] = ()
    additional_criteria: CriteriaGroup | None = None
    qualified_limit: Limit = msgspec.field(default_factory=Limit)
    inclusion_rules: tuple[InclusionRule, ...] = ()
    expression_limit: Limit = msgspec.field(default_factory=Limit)
    end_strategy: EndStrategy | None = None
    censoring_criteria: tuple[Criterion, ...] | None = None
    collapse_settings: CollapseSettings = msgspec.field(default_factory=CollapseSettings)
    censor_window: Period | None = None
    title: str | None = None
    cdm_version_range: str | None = msgspec.field(default=None, name="cdmVersionRange")
