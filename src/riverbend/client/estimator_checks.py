"""Lets the estimators refuse a request's SQL before any run of it is charged."""

from collections.abc import Iterable, Mapping

from msgspec import UNSET

from riverbend.aggregator.combine import build_table, read_columns
from riverbend.aggregator.totals import Totals, add_partials
from riverbend.inference.cells import NOISED_SELECTION_MESSAGE, ColumnKind, has_column_kind
from riverbend.inference.limited_keys import list_limited_keys
from riverbend.inference.lineage import has_noised_condition, trace_scanned_names
from riverbend.inference.redundant_tests import list_redundant_tests
from riverbend.inference.survival import estimate_survival
from riverbend.inference.time_filters import TimeTrace
from riverbend.model.release import ReleaseSpec
from riverbend.model.request_file import RequestDraft
from riverbend.model.run_schemas import RunSchemas
from riverbend.model.schema import Schema
from riverbend.model.statistic import (
    ParameterValue,
    decode_parameters,
    encode_parameters,
    get_first_parameters,
)
from riverbend.protocol.documents import RequestDocument
from riverbend.query.syntax.parsing import parse_sql
from riverbend.system.errors import InvalidRequestError
from riverbend.views.results import Caveats


class LocalResult:
    """What an estimator reads of a result, for totals that no hospital has released."""

    def __init__(
        self,
        draft: RequestDraft,
        schemas: Iterable[Schema],
        totals: Totals,
        parameters: Mapping[str, ParameterValue],
    ) -> None:
        self.release = release = totals.release
        self.run_schemas = RunSchemas(tuple(dict.fromkeys(schemas)), is_exact=True)
        arguments = draft.statistic, release, self.run_schemas.schemas
        self.request = RequestDocument(
            author="",
            draft=draft,
            release=release,
            columns_read=(),
            redundant_tests=list_redundant_tests(*arguments) or UNSET,
            limited_keys=list_limited_keys(*arguments) or UNSET,
        )
        table = build_table(release, read_columns(totals, parameters))
        self.columns, self.rows, self.noise_intervals = table.columns, table.rows, table.intervals
        self.caveats = Caveats(len(draft.datasets), {}, [], False)
        self._inputs = totals, parameters

    def list_plan_inputs(
        self, owner: str | None = None
    ) -> list[tuple[Totals, Mapping[str, ParameterValue]]]:
        """Return the totals and parameters that gave rows."""
        return [self._inputs]


def list_estimator_warnings(
    draft: RequestDraft, release: ReleaseSpec, schemas: Iterable[Schema]
) -> list[str]:
    """Return why the estimators would refuse a result that has the columns which they read.

    The SQL is still a valid table, so the request is not refused.
    """
    inputs = [*_list_columns(release, "total"), *_list_columns(release, "mean")]
    if len(inputs) > 1 and _list_columns(release, "patients") and has_noised_condition(release):
        return [f"An estimate from the result would be refused: {NOISED_SELECTION_MESSAGE}."]
    return _list_life_table_warnings(draft, release, schemas)


def _list_life_table_warnings(
    draft: RequestDraft, release: ReleaseSpec, schemas: Iterable[Schema]
) -> list[str]:
    """Return why estimate_survival would refuse a result with two counts by a duration."""
    times = [] if draft.statistic.model else _list_durations(draft, release)
    if not times or sum(column.is_noised for column in release.columns) < 2:
        return []
    domains = draft.statistic.parameters
    parameters = decode_parameters(
        domains, encode_parameters(domains, get_first_parameters(domains))
    )
    totals = add_partials(release, [[0] * release.value_count], draft.epsilon)
    result, warnings = LocalResult(draft, schemas, totals, parameters), []
    keys, counts = _list_columns(release, "key"), _list_columns(release, "patients")
    for time in times if len(counts) > 1 else ():
        errors, other_keys = [], [name for name in keys if name not in times]
        for total in counts:
            try:
                estimate_survival(result, time, total, total, by=other_keys)
                break
            except InvalidRequestError as error:
                errors.append(error)
        else:
            warnings.append(f"A survival estimate over {time} would be refused: {errors[0]}.")
    return warnings


def _list_durations(draft: RequestDraft, release: ReleaseSpec) -> list[str]:
    root = parse_sql(draft.statistic.sql)
    return [
        column.name
        for column in release.columns
        if not column.is_noised and column.source.type.kind not in ("text", "boolean", "date")
        if any(
            TimeTrace(root, n).is_duration for _, n in trace_scanned_names(release, column.source)
        )
    ]


def _list_columns(release: ReleaseSpec, kind: ColumnKind) -> list[str]:
    return [item.name for item in release.columns if has_column_kind(release, item.name, kind)]
