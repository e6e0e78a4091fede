"""Translates a cohort definition to one SELECT with the same rows as ATLAS's SQL.

ATLAS joins temporary tables back to the entry events. Here each criterion is a subquery and each
CTE is read once, since the compiler expands a CTE wherever it is used.

Aliases: e is the index event, p its person, and c a correlated event or period.
"""

import textwrap
from collections.abc import Callable, Sequence
from typing import Any

from riverbend.cohorts import definitions
from riverbend.cohorts.definitions import CohortDefinition, CriteriaGroup, Criterion, Limit
from riverbend.cohorts.domains import (
    DEMOGRAPHICS,
    DOMAINS,
    Domain,
    convert_attribute,
    format_literal,
    list_attribute_tests,
)
from riverbend.system.errors import InvalidRequestError
from riverbend.system.text import quote_value

_COUNT_OPERATORS = ("=", "<=", ">=")
_COUNTED_COLUMNS = {
    "DOMAIN_CONCEPT": "c.concept_id",
    "START_DATE": "c.start_date",
    "END_DATE": "c.end_date",
    "VISIT_ID": "c.visit_id",
}
_EVENT_COLUMNS = "person_id, start_date, end_date, sort_date, visit_id"


def format_cohort_sql(
    definition: CohortDefinition, format_membership: Callable[[str, int], str]
) -> str:
    """Return the SELECT of person_id, cohort_start_date and cohort_end_date.

    format_membership returns the test that a column is in the concept set with an id.
    """
    return _Translation(format_membership).format_cohort(definition)


def _add_days(date_sql: str, day_count: int) -> str:
    return f"{date_sql} {'-' if day_count < 0 else '+'} {abs(day_count)}" if day_count else date_sql


def _indent_sql(sql: str) -> str:
    return textwrap.indent(sql, "  ")


def _format_select(columns: str, source: str, tests: Sequence[str] = ()) -> str:
    where = "\nWHERE " + "\n  AND ".join(tests) if tests else ""
    return f"SELECT {columns}\nFROM {source}{where}"


def _get_domain(criterion: Criterion) -> Domain:
    (name,) = criterion
    if name not in DOMAINS:
        raise InvalidRequestError(f"the criterion {quote_value(name)} is not supported")
    return DOMAINS[name]


def _get_id_column(domain: Domain) -> str:
    return "person_id" if domain.table == "death" else f"{domain.table}_id"


def _list_window_tests(
    window: definitions.Window, event_date: str, is_within_period: bool
) -> list[str]:
    index_date = "e.end_date" if window.use_index_end else "e.start_date"
    tests = []
    for endpoint, operator in ((window.start, ">="), (window.end, "<=")):
        if endpoint.days is not None:
            limit = _add_days(index_date, endpoint.coeff * endpoint.days)
        elif is_within_period:
            limit = "e.period_start" if endpoint.coeff < 0 else "e.period_end"
        else:
            continue
        tests.append(f"{event_date} {operator} {limit}")
    return tests


class _Translation:
    """Each _add method appends CTEs and returns the name of the last."""

    def __init__(self, format_membership: Callable[[str, int], str]) -> None:
        self._format_membership = format_membership
        self._cte_names: dict[str, str] = {}

    def _add_cte(self, stem: str, sql: str) -> str:
        return self._cte_names.setdefault(sql, f"{stem}_{len(self._cte_names) + 1}")

    def format_cohort(self, definition: CohortDefinition) -> str:
        """Return the whole statement."""
        primary, groups = definition.primary_criteria, definition.inclusion_rules
        table, tie_order = self._add_entry_events(primary)
        limit = primary.primary_criteria_limit
        if has_one_row := limit.type != "All":
            table = self._add_limit(table, limit, "sort_date", tie_order)
        steps = [([rule.expression for rule in groups], definition.expression_limit)]
        # As in ATLAS, qualified_limit applies only if there are additional criteria.
        if definition.additional_criteria:
            steps.insert(0, ([definition.additional_criteria], definition.qualified_limit))
        for step_groups, limit in steps:
            tests = [test for group in step_groups for test in self._list_group_tests(group)]
            table = self._add_filter(table, tests)
            if limit.type != "All" and not has_one_row:
                table, has_one_row = self._add_limit(table, limit, "start_date", tie_order), True
        table = self._add_periods(table, definition)
        if not has_one_row:
            table = self._add_eras(table, definition.collapse_settings.era_pad)
        start, end, window = "start_date", "end_date", definition.censor_window
        if window and window.start_date:
            start = f"greatest({start}, {format_literal(window.start_date)})"
        if window and window.end_date:
            end = f"least({end}, {format_literal(window.end_date)})"
        select = _format_select(
            f"person_id, {start} AS cohort_start_date, {end} AS cohort_end_date",
            table,
            [f"{start} <= {end}"] if window and (window.start_date or window.end_date) else [],
        )
        ctes = (f"{name} AS (\n{_indent_sql(sql)}\n)" for sql, name in self._cte_names.items())
        return f"WITH {', '.join(ctes)}\n{select}"

    def _add_filter(self, table: str, tests: Sequence[str]) -> str:
        if not tests:
            return table
        reads_person = any("{p}" in test for test in tests)
        source = f"{table} e" + " JOIN person p ON p.person_id = e.person_id" * reads_person
        return self._add_cte("filtered", _format_select("e.*", source, tests).format(e="e", p="p"))

    def _add_observed_events(self, table: str, window: definitions.ObservationWindow) -> str:
        """Add the events within an observation period, with period_start and period_end."""
        # The CDM forbids overlapping periods, but only an aggregate proves to the compiler that
        # an event has at most one. With one inequality each, the engine lists no pairs.
        start, end = "c.observation_period_start_date", "c.observation_period_end_date"
        first = _format_subquery(f"min({start})", "observation_period", [f"{end} >= e.start_date"])
        last = _format_subquery(f"max({end})", "observation_period", [f"{start} <= e.start_date"])
        first_day = _add_days("period_start", max(window.prior_days, 0))
        last_day = _add_days("period_end", -max(window.post_days, 0))
        sql = _format_select(
            f"*, {first} AS period_start, {last} AS period_end",
            f"{table} e",
            [f"start_date BETWEEN {first_day} AND {last_day}"],
        )
        return self._add_cte("observed", sql)

    def _add_entry_events(self, primary: definitions.PrimaryCriteria) -> tuple[str, str]:
        """Also return the column that orders the events of one day."""
        domains = list(map(_get_domain, primary.criteria_list))
        tables = list(map(self._add_events, primary.criteria_list))
        table, tie_order = tables[0], _get_id_column(domains[0])
        if len(tables) > 1:
            # Identifiers of different tables have no common order, so the domains' order decides,
            # and then the stored order, which is by identifier.
            has_one_domain = domains.count(domains[0]) == len(domains)
            keys = [tie_order if has_one_domain else domains.index(item) for item in domains]
            selects = (
                f"SELECT {_EVENT_COLUMNS}, {key} AS tie_order FROM {name}"
                for name, key in zip(tables, keys, strict=True)
            )
            table, tie_order = self._add_cte("entries", "\nUNION ALL ".join(selects)), "tie_order"
        return self._add_observed_events(table, primary.observation_window), tie_order

    def _add_limit(self, table: str, limit: Limit, date_column: str, tie_order: str) -> str:
        order = f"{date_column}{' DESC' * (limit.type == 'Last')}, {tie_order}"
        rank = f"row_number() OVER (PARTITION BY person_id ORDER BY {order})"
        return self._add_cte(limit.type.lower(), f"SELECT * FROM {table}\nQUALIFY {rank} = 1")

    def _add_events(self, criterion: Criterion) -> str:
        """Add the events of criterion, with _EVENT_COLUMNS, concept_id and their own columns."""
        domain = _get_domain(criterion)
        (all_attributes,) = criterion.values()
        attributes = {name: value for name, value in all_attributes.items() if value is not None}

        def pop_attribute(name: str, value_type: type[Any]) -> Any:
            value = attributes.pop(name, None)
            return None if value is None else convert_attribute(name, value, value_type)

        tests = [
            self._format_membership(column, set_id)
            for name, column in {
                "CodesetId": domain.concept_column,
                **domain.source_concepts,
            }.items()
            if (set_id := pop_attribute(name, int)) is not None
        ]
        adjustment = pop_attribute("DateAdjustment", definitions.DateAdjustment)
        table = self._add_scan(domain, tests, adjustment or definitions.DateAdjustment())
        if pop_attribute("First", bool):
            table = self._add_limit(table, Limit(), domain.start_column, _get_id_column(domain))
        group = pop_attribute("CorrelatedCriteria", CriteriaGroup)
        period = pop_attribute("UserDefinedPeriod", definitions.Period)
        tests = list_attribute_tests(domain, attributes, self._format_membership)
        table = self._add_filter(table, tests)
        if period and period != definitions.Period():
            table = self._add_defined_period(table, period)
        if group and (tests := self._list_group_tests(group)):
            table = self._add_observed_events(table, definitions.ObservationWindow())
            table = self._add_filter(table, tests)
            sql = f"SELECT * EXCLUDE (period_start, period_end) FROM {table}"
            return self._add_cte("events", sql)
        return table

    def _add_scan(
        self, domain: Domain, tests: Sequence[str], adjustment: definitions.DateAdjustment
    ) -> str:
        end_sql = domain.end_sql or _add_days(domain.start_column, 1)
        dates = {"START_DATE": domain.start_column, "END_DATE": end_sql}
        # ATLAS counts a death without a cause as one of concept 0.
        concept = "coalesce({}, 0)" if domain.table == "death" else "{}"
        columns = (
            f"*, {_add_days(dates[adjustment.start_with], adjustment.start_offset)} AS start_date, "
            "start_date AS sort_date,\n"
            f"  {_add_days(dates[adjustment.end_with], adjustment.end_offset)} AS end_date,\n"
            f"  {concept.format(domain.concept_column)} AS concept_id, "
            f"{'visit_occurrence_id' if domain.has_visit else 'NULL'} AS visit_id"
        )
        return self._add_cte("events", _format_select(columns, domain.table, tests))

    def _add_defined_period(self, table: str, period: definitions.Period) -> str:
        """Add the events that include the dates of period, with those in place of their own."""
        dates = {"start_date": period.start_date, "end_date": period.end_date}
        literals = {name: format_literal(date) for name, date in dates.items() if date}
        replacements = ", ".join(f"{date} AS {name}" for name, date in literals.items())
        tests = [f"{date} BETWEEN e.start_date AND e.end_date" for date in literals.values()]
        sql = _format_select(f"* REPLACE ({replacements})", f"{table} e", tests)
        return self._add_cte("events", sql)

    def _list_group_tests(self, group: CriteriaGroup) -> list[str]:
        """Return tests of the event e that all hold if group does."""
        members = [[self._format_correlated_test(item)] for item in group.criteria_list]
        for attributes in group.demographic_criteria_list:
            members.append(list_attribute_tests(DEMOGRAPHICS, attributes, self._format_membership))
        members += map(self._list_group_tests, group.groups)
        if group.type == "ALL" or not members:
            return [test for tests in members for test in tests]
        tests = ["\n  AND ".join(member) or "TRUE" for member in members]
        if group.type == "ANY":
            return ["(" + "\n  OR ".join(tests) + ")"]
        if group.count is None:
            raise InvalidRequestError(f"a group of Type {group.type} needs a Count")
        total = "\n  + ".join(f"if({test}, 1, 0)" for test in tests)
        return [f"{total} {'>=' if group.type == 'AT_LEAST' else '<='} {group.count}"]

    def _format_correlated_test(self, criterion: definitions.CorrelatedCriterion) -> str:
        is_within_period = not criterion.ignore_observation_period
        event_date = "c.end_date" if criterion.start_window.use_event_end else "c.start_date"
        tests = _list_window_tests(criterion.start_window, event_date, is_within_period)
        if window := criterion.end_window:
            event_date = "c.start_date" if window.use_event_end is False else "c.end_date"
            tests += _list_window_tests(window, event_date, is_within_period)
        if is_within_period:
            tests += ["c.start_date >= e.period_start", "c.start_date <= e.period_end"]
        if criterion.restrict_visit:
            tests.append("c.visit_id = e.visit_id")
        table, occurrence = self._add_events(criterion.criteria), criterion.occurrence
        comparison = f"{_COUNT_OPERATORS[occurrence.type]} {occurrence.count}"
        if occurrence.is_distinct:
            if (name := occurrence.count_column or "DOMAIN_CONCEPT") not in _COUNTED_COLUMNS:
                raise InvalidRequestError(f"the CountColumn {quote_value(name)} is not supported")
            count = f"count(DISTINCT {_COUNTED_COLUMNS[name]})"
        elif comparison in (">= 1", "= 0", "<= 0"):
            operator = "EXISTS" if occurrence.count else "NOT EXISTS"
            return f"{operator} {_format_subquery('1', table, tests)}"
        else:
            count = "count(*)"
        return f"{_format_subquery(count, table, tests)} {comparison}"

    def _add_periods(self, table: str, definition: CohortDefinition) -> str:
        """Add each event with its earliest exit that is not before its start, if it has one."""
        strategy = definition.end_strategy or definitions.EndStrategy()
        exits = ["e.period_end"]
        if offset := strategy.date_offset:
            date = "e.end_date" if offset.date_field == "EndDate" else "e.start_date"
            date = _add_days(date, offset.offset)
            exits = [f"if({date} >= e.start_date, least({date}, e.period_end), NULL)"]
        if strategy.custom_era:
            eras = self._add_drug_eras(strategy.custom_era)
            tests = ["e.start_date BETWEEN c.start_date AND c.end_date"]
            exits.append(_format_subquery("min(c.end_date)", eras, tests))
        for criterion in definition.censoring_criteria or ():
            tests = ["c.start_date BETWEEN e.start_date AND e.period_end"]
            exits.append(_format_subquery("min(c.start_date)", self._add_events(criterion), tests))
        end = f"least({', '.join(exits)})" if exits[1:] else exits[0]
        sql = _format_select(f"person_id, start_date, {end} AS end_date", f"{table} e")
        table = self._add_cte("exits", sql)
        return self._add_filter(table, ["e.end_date IS NOT NULL"] if offset else [])

    def _add_drug_eras(self, era: definitions.CustomEra) -> str:
        domain = DOMAINS["DrugExposure"]
        start, end = domain.start_column, domain.end_sql
        if era.days_supply_override is not None:
            end = _add_days(start, era.days_supply_override)
        columns = domain.concept_column, *domain.source_concepts.values()
        sql = _format_select(
            f"person_id, {start} AS start_date,\n  {_add_days(end, era.offset)} AS end_date",
            domain.table,
            [" OR ".join(self._format_membership(name, era.drug_codeset_id) for name in columns)],
        )
        return self._add_eras(self._add_cte("exposures", sql), era.gap_days)

    def _add_eras(self, table: str, gap_day_count: int) -> str:
        """Add the union of a person's periods, merging those at most gap_day_count apart."""
        order = "PARTITION BY person_id ORDER BY start_date"
        frame = "ROWS BETWEEN UNBOUNDED PRECEDING AND 1 PRECEDING"
        latest_end = _add_days(f"max(end_date) OVER ({order}\n  {frame})", gap_day_count)
        columns = f"*, if({latest_end} >= start_date, 0, 1) AS is_start"
        table = self._add_cte("marked", _format_select(columns, table))
        columns = f"*, sum(is_start) OVER ({order}) AS era_number"
        table = self._add_cte("numbered", _format_select(columns, table))
        columns = "person_id, min(start_date) AS start_date, max(end_date) AS end_date"
        sql = _format_select(columns, table)
        return self._add_cte("eras", f"{sql} GROUP BY person_id, era_number")


def _format_subquery(column: str, table: str, tests: Sequence[str]) -> str:
    tests = ["c.person_id = e.person_id", *dict.fromkeys(tests)]
    return f"(\n{_indent_sql(_indent_sql(_format_select(column, f'{table} c', tests)))})"
