"""ATLAS's domains: the table of each, and the SQL that its attributes test."""

import datetime
from collections.abc import Callable
from dataclasses import dataclass, field
from decimal import Decimal
from typing import Any, Generic, Literal, TypeVar

import msgspec

from riverbend.cohorts.concept_sets import Concept
from riverbend.cohorts.definitions import Node
from riverbend.model.scalars import format_scalar, parse_decimal
from riverbend.system.errors import InvalidRequestError
from riverbend.system.text import escape_for_terminal, quote_value

Value = TypeVar("Value")

_OPERATORS = {"lt": "<", "lte": "<=", "eq": "=", "!eq": "<>", "gt": ">", "gte": ">="}
_MISSING_DATA = {
    "ProviderSpecialty": "the table provider",
    "PlaceOfService": "the table care_site",
    "PlaceOfServiceLocation": "the table location",
    "StopReason": "the column stop_reason",
    "LotNumber": "the column lot_number",
    "ValueAsString": "the column value_as_string",
    "UniqueDeviceId": "the column unique_device_id",
    "SourceId": "the column specimen_source_id",
}
# In the SQL of an attribute, {e} is the event's alias, and {p} is that of its row in person.
_AGE = "year({e}.start_date) - {p}.year_of_birth"
_END_AGE = "year({e}.end_date) - {p}.year_of_birth"
_LENGTH = "{e}.end_date - {e}.start_date"
_ERA_AGES = {"AgeAtStart": _AGE, "AgeAtEnd": _END_AGE}
_VISIT_CONCEPT = (
    "(SELECT min(c.visit_concept_id) FROM visit_occurrence c "
    "WHERE c.person_id = {e}.person_id AND c.visit_occurrence_id = {e}.visit_id)"
)
_IS_ABNORMAL = (
    "({e}.value_as_number < {e}.range_low OR {e}.value_as_number > {e}.range_high "
    "OR {e}.value_as_concept_id IN (4155142, 4155143))"
)


class _Range(Node, Generic[Value], frozen=True):
    op: Literal["lt", "lte", "eq", "!eq", "gt", "gte", "bt", "!bt"]
    value: Value
    extent: Value | None = None


class _ConceptSetSelection(Node, frozen=True):
    codeset_id: int | None = None
    is_exclusion: bool = False


@dataclass(frozen=True)
class Domain:
    """One kind of event. Each mapping is from an attribute to the column or SQL that it tests."""

    table: str
    concept_column: str
    start_column: str
    # Empty if an event lasts one day.
    end_sql: str = ""
    # PREFIXStartDate and PREFIXEndDate test an event's dates.
    date_prefix: str = "Occurrence"
    # These hold a concept set's id. Like CodesetId, they apply before First.
    source_concepts: dict[str, str] = field(default_factory=dict)
    # These list concepts. NAMEExclude negates the list, and NAMECS selects a concept set.
    concepts: dict[str, str] = field(default_factory=dict)
    numbers: dict[str, str] = field(default_factory=dict)
    flags: dict[str, str] = field(default_factory=dict)
    has_visit: bool = True


def _map_concept_columns(**prefixes: str) -> dict[str, str]:
    return {attribute: f"{prefix}_concept_id" for attribute, prefix in prefixes.items()}


def _define_era(kind: str, concept_column: str, **attributes: Any) -> Domain:
    attributes["numbers"] |= {"EraLength": _LENGTH, **_ERA_AGES}
    dates = f"{kind}_era_start_date", f"{kind}_era_end_date"
    return Domain(f"{kind}_era", concept_column, *dates, "Era", has_visit=False, **attributes)


# The attributes of a group's DemographicCriteriaList, which test the index event.
DEMOGRAPHICS = Domain(
    "", "", "", concepts={"Race": "{p}.race_concept_id", "Ethnicity": "{p}.ethnicity_concept_id"}
)
DOMAINS = {
    "ConditionOccurrence": Domain(
        "condition_occurrence",
        "condition_concept_id",
        "condition_start_date",
        "coalesce(condition_end_date, condition_start_date + 1)",
        source_concepts=_map_concept_columns(ConditionSourceConcept="condition_source"),
        concepts=_map_concept_columns(
            ConditionType="condition_type", ConditionStatus="condition_status"
        ),
    ),
    "DrugExposure": Domain(
        "drug_exposure",
        "drug_concept_id",
        "drug_exposure_start_date",
        "coalesce(drug_exposure_end_date, drug_exposure_start_date + coalesce(days_supply, 1))",
        source_concepts=_map_concept_columns(DrugSourceConcept="drug_source"),
        concepts=_map_concept_columns(DrugType="drug_type", RouteConcept="route"),
        numbers={"Refills": "refills", "Quantity": "quantity", "DaysSupply": "days_supply"},
    ),
    "ProcedureOccurrence": Domain(
        "procedure_occurrence",
        "procedure_concept_id",
        "procedure_date",
        source_concepts=_map_concept_columns(ProcedureSourceConcept="procedure_source"),
        concepts=_map_concept_columns(ProcedureType="procedure_type", Modifier="modifier"),
        numbers={"Quantity": "quantity"},
    ),
    "DeviceExposure": Domain(
        "device_exposure",
        "device_concept_id",
        "device_exposure_start_date",
        "coalesce(device_exposure_end_date, device_exposure_start_date + 1)",
        source_concepts=_map_concept_columns(DeviceSourceConcept="device_source"),
        concepts=_map_concept_columns(DeviceType="device_type"),
        numbers={"Quantity": "quantity"},
    ),
    "Measurement": Domain(
        "measurement",
        "measurement_concept_id",
        "measurement_date",
        source_concepts=_map_concept_columns(MeasurementSourceConcept="measurement_source"),
        concepts=_map_concept_columns(
            MeasurementType="measurement_type",
            Operator="operator",
            ValueAsConcept="value_as",
            Unit="unit",
        ),
        numbers={
            "ValueAsNumber": "value_as_number",
            "RangeLow": "range_low",
            "RangeHigh": "range_high",
            "RangeLowRatio": "{e}.value_as_number / nullif({e}.range_low, 0)",
            "RangeHighRatio": "{e}.value_as_number / nullif({e}.range_high, 0)",
        },
        flags={"Abnormal": _IS_ABNORMAL},
    ),
    "Observation": Domain(
        "observation",
        "observation_concept_id",
        "observation_date",
        source_concepts=_map_concept_columns(ObservationSourceConcept="observation_source"),
        concepts=_map_concept_columns(
            ObservationType="observation_type",
            ValueAsConcept="value_as",
            Qualifier="qualifier",
            Unit="unit",
        ),
        numbers={"ValueAsNumber": "value_as_number"},
    ),
    "Specimen": Domain(
        "specimen",
        "specimen_concept_id",
        "specimen_date",
        concepts=_map_concept_columns(
            SpecimenType="specimen_type",
            Unit="unit",
            AnatomicSite="anatomic_site",
            DiseaseStatus="disease_status",
        ),
        numbers={"Quantity": "quantity"},
        has_visit=False,
    ),
    "Death": Domain(
        "death",
        "cause_concept_id",
        "death_date",
        source_concepts=_map_concept_columns(DeathSourceConcept="cause_source"),
        concepts=_map_concept_columns(DeathType="death_type"),
        has_visit=False,
    ),
    "VisitOccurrence": Domain(
        "visit_occurrence",
        "visit_concept_id",
        "visit_start_date",
        "visit_end_date",
        source_concepts=_map_concept_columns(VisitSourceConcept="visit_source"),
        concepts=_map_concept_columns(VisitType="visit_type"),
        numbers={"VisitLength": _LENGTH},
    ),
    "VisitDetail": Domain(
        "visit_detail",
        "visit_detail_concept_id",
        "visit_detail_start_date",
        "visit_detail_end_date",
        "VisitDetail",
        source_concepts=_map_concept_columns(VisitDetailSourceConcept="visit_detail_source"),
        concepts=_map_concept_columns(VisitDetailType="visit_detail_type"),
        numbers={"VisitDetailLength": _LENGTH, "Age": _END_AGE},
    ),
    "ObservationPeriod": Domain(
        "observation_period",
        "period_type_concept_id",
        "observation_period_start_date",
        "observation_period_end_date",
        "Period",
        concepts=_map_concept_columns(PeriodType="period_type"),
        numbers={"PeriodLength": _LENGTH, **_ERA_AGES},
        has_visit=False,
    ),
    "PayerPlanPeriod": Domain(
        "payer_plan_period",
        "payer_concept_id",
        "payer_plan_period_start_date",
        "payer_plan_period_end_date",
        "Period",
        numbers={"PeriodLength": _LENGTH, **_ERA_AGES},
        has_visit=False,
    ),
    "ConditionEra": _define_era(
        "condition",
        "condition_concept_id",
        numbers={"OccurrenceCount": "condition_occurrence_count"},
    ),
    "DrugEra": _define_era(
        "drug",
        "drug_concept_id",
        numbers={"OccurrenceCount": "drug_exposure_count", "GapDays": "gap_days"},
    ),
    "DoseEra": _define_era(
        "dose",
        "drug_concept_id",
        concepts=_map_concept_columns(Unit="unit"),
        numbers={"DoseValue": "dose_value"},
    ),
}


def convert_attribute(name: str, value: object, value_type: type[Value]) -> Value:
    """Return the JSON value of the attribute name as value_type."""
    try:
        return msgspec.convert(value, value_type, strict=False)
    except msgspec.ValidationError as error:
        cause = escape_for_terminal(str(error)[:500])
        raise InvalidRequestError(f"the attribute {name} is invalid: {cause}") from None


def format_literal(value: Decimal | datetime.date | None) -> str:
    """Return value in SQL."""
    if isinstance(value, datetime.date):
        return f"DATE '{value}'"
    return format_scalar(parse_decimal(value, "each Value and Extent of a range"))


def list_attribute_tests(
    domain: Domain, attributes: dict[str, Any], format_membership: Callable[[str, int], str]
) -> list[str]:
    """Return the SQL of each of attributes, with the fields {e} and {p}.

    format_membership returns the test that a column is in the concept set with an id.
    """
    concepts = {"Gender": "{p}.gender_concept_id"}
    concepts |= {"VisitType": _VISIT_CONCEPT} if domain.has_visit else {}
    concepts |= _qualify_columns(domain.concepts)
    numbers = {"Age": _AGE} | _qualify_columns(domain.numbers)
    prefix = domain.date_prefix
    dates = {f"{prefix}StartDate": "{e}.start_date", f"{prefix}EndDate": "{e}.end_date"}
    tests = []
    for name, value in attributes.items():
        if value is None or value == []:
            continue
        if name in concepts:
            ids = [str(item.concept_id) for item in convert_attribute(name, value, list[Concept])]
            is_negated = convert_attribute(name, attributes.get(f"{name}Exclude") or False, bool)
            tests.append(f"{concepts[name]} {'NOT ' * is_negated}IN ({', '.join(ids)})")
        elif column := concepts.get(name.removesuffix("CS")):
            selection = convert_attribute(name, value, _ConceptSetSelection)
            test = f"{column} IS NOT NULL"
            if selection.codeset_id is not None:
                test = format_membership(column, selection.codeset_id)
            tests.append(f"NOT ({test})" if selection.is_exclusion else test)
        elif name in numbers:
            limits = convert_attribute(name, value, _Range[Decimal])
            tests.append(_format_range(numbers[name], limits))
        elif name in dates:
            period = convert_attribute(name, value, _Range[datetime.date])
            tests.append(_format_range(dates[name], period))
        elif name in domain.flags:
            tests += [domain.flags[name]] * convert_attribute(name, value, bool)
        elif name.removesuffix("Exclude") not in concepts:
            data = _MISSING_DATA.get(name.removesuffix("CS"))
            cause = f"needs {data}, which the schema omop lacks" if data else "is not supported"
            raise InvalidRequestError(f"the attribute {quote_value(name)} {cause}")
    return tests


def _qualify_columns(columns: dict[str, str]) -> dict[str, str]:
    return {name: "{e}." * sql.isidentifier() + sql for name, sql in columns.items()}


def _format_range(sql: str, limits: _Range[Any]) -> str:
    value = format_literal(limits.value)
    if limits.op in _OPERATORS:
        return f"{sql} {_OPERATORS[limits.op]} {value}"
    operator = "BETWEEN" if limits.op == "bt" else "NOT BETWEEN"
    return f"{sql} {operator} {value} AND {format_literal(limits.extent)}"
