"""What a request would release, derived from its plan and not from its author's words."""

import contextlib
import functools
import itertools
from collections.abc import Iterable, Mapping, Sequence
from typing import NamedTuple

from msgspec.structs import replace

from riverbend.aggregator.description import describe_release
from riverbend.client.model_checks import describe_analysis, describe_model
from riverbend.client.models import Dataset, Request
from riverbend.cohorts.names import describe_codes
from riverbend.model.release import CellTable, ReleaseSpec
from riverbend.model.schema import Column, Schema
from riverbend.model.statistic import RESUBMIT_ADVICE, STATISTIC_VERSION, ParameterDomain, Statistic
from riverbend.protocol.documents import DEFAULT_DEADLINE_SECONDS, RequestDocument
from riverbend.protocol.encoding import decode, encode
from riverbend.query.plan import Plan
from riverbend.query.release_equality import compile_approved_plan, has_same_release
from riverbend.query.render.description import describe_aggregation, list_cutoff_suffixes
from riverbend.system.errors import InvalidRequestError, NeedsRevisionError


class Review(NamedTuple):
    """Sentences on what one run releases, and on probable mistakes in the SQL."""

    summary: list[str]
    warnings: list[str]
    columns_read: tuple[str, ...] = ()
    # By heading, a line with the name of each code that the SQL tests.
    codes: Mapping[str, list[str]] = {}


def review_request(request: Request, datasets: Sequence[Dataset], hospital: str) -> Review:
    """Compile request with the schema of hospital, or else the first that gives its release."""
    candidates = [dataset for dataset in datasets if dataset.name in request.datasets]
    if not candidates:
        return Review(["Nothing: none of its datasets is in the network any more."], [])
    statistic, document = request.document.draft.statistic, encode(request.document)
    schemas = {item.name: item.schema for item in candidates}
    reasons = [_find_revision_reason(document, encode(schema)) for schema in schemas.values()]
    if all(reasons):
        release = replace(request.document.release, tables=_number_labels(request.document.release))
        warning = f"Hospitals decline its runs ({reasons[0]}); {RESUBMIT_ADVICE}."
        return Review(describe_release(release), [warning])
    changed_names = [name for name in schemas if _changes_release(document, encode(schemas[name]))]
    dataset = min(candidates, key=lambda item: (item.name in changed_names, item.owner != hospital))
    review = _review_encoded(encode(statistic), encode(dataset.schema))
    if dataset.name in changed_names:
        review = review._replace(summary=["Nothing with the present schemas."])
    elif review.columns_read:
        plan = _compile_encoded(encode(statistic), encode(dataset.schema))
        review = review._replace(codes=describe_codes(plan, statistic))
    review = add_other_warnings(review, statistic, dataset.schema, schemas)
    review.warnings.extend(
        f"The schema of {name} now gives other keys, bounds or types than the request has, so "
        "runs exclude that dataset. Submit the file again for a new request."
        for name in changed_names
    )
    if request.state == "pending" and statistic.version != STATISTIC_VERSION:
        review.warnings.append(
            f"It is of an earlier release, and cannot be approved; {RESUBMIT_ADVICE}."
        )
    return review


@functools.lru_cache(maxsize=256)
def _find_revision_reason(encoded_request: bytes, encoded_schema: bytes) -> str | None:
    """Return why a hospital with the schema declines the request as needs_revision, if it does."""
    request = decode(encoded_request, RequestDocument)
    statistic = request.draft.statistic
    compile_plan = functools.partial(_compile_encoded, encode(statistic), encoded_schema)
    try:
        with contextlib.suppress(InvalidRequestError):
            compile_approved_plan(statistic, request.release, request.columns_read, compile_plan)
    except NeedsRevisionError as error:
        return str(error)
    return None


@functools.lru_cache(maxsize=256)
def _changes_release(encoded_request: bytes, encoded_schema: bytes) -> bool:
    """Return whether the schema accepts the request's SQL, but gives it another release."""
    request = decode(encoded_request, RequestDocument)
    try:
        plan = _compile_encoded(encode(request.draft.statistic), encoded_schema)
    except InvalidRequestError:
        return False
    return not has_same_release(plan, request.release, request.columns_read)


def list_different_columns(
    columns_read: Iterable[str], schema: Schema, other: Schema
) -> list[tuple[Column, Column]]:
    """Return both declarations of each of schema's columns_read that other declares differently."""
    first_columns, other_columns = (
        {
            (table.table, column.name): column
            for table in item.list_tables()
            for column in table.columns
        }
        for item in (schema, other)
    )
    names = (name.rpartition(".") for name in columns_read)
    keys = [(table or schema.table, name) for table, _, name in names]
    pairs = [(first_columns[key], other_columns[key]) for key in keys if key in other_columns]
    return [pair for pair in pairs if pair[0] != pair[1]]


def describe_schema_difference(plan: Plan, schema: Schema, other: Schema) -> str:
    """Say why plan, which is of schema, has another release with other, and how to rewrite it."""
    pairs = list_different_columns(plan.columns_read, schema, other)
    tests = [
        f"{first.name} IS NOT NULL" for first, second in pairs if first.nullable != second.nullable
    ]
    names = f" for {', '.join(first.name for first, _ in pairs)}" if pairs else ""
    null_advice = f"add WHERE {' AND '.join(tests)}, " if tests else ""
    return (
        f"give different keys, bounds or types{names}; {null_advice}declare [keys] and [bounds], "
        "or submit separate requests"
    )


def _list_spelling_warnings(
    columns_read: Iterable[str], schema: Schema, other: Schema
) -> list[str]:
    """Name the text columns in which one pattern or function of the SQL may miss other's rows."""
    warnings = []
    for first, second in list_different_columns(columns_read, schema, other):
        fewer_values, more_values = sorted((set(first.values), set(second.values)), key=len)
        if first.pattern != second.pattern or not fewer_values <= more_values:
            warnings.append(
                f"{first.name} has another pattern or other values. "
                "Check that the SQL matches the spellings of every dataset."
            )
    return warnings


def add_other_warnings(
    review: Review, statistic: Statistic, schema: Schema, schemas_by_dataset: Mapping[str, Schema]
) -> Review:
    """Return review, which is of schema, with each warning that only another schema causes."""
    messages = {warning: warning for warning in review.warnings}
    for dataset, other in schemas_by_dataset.items():
        if other != schema:
            warnings = _review_encoded(encode(statistic), encode(other)).warnings
            for warning in warnings + _list_spelling_warnings(review.columns_read, schema, other):
                messages.setdefault(warning, f"With the schema of {dataset}: {warning}")
    return review._replace(warnings=list(messages.values()))


@functools.lru_cache(maxsize=8)
def _compile_encoded(encoded_statistic: bytes, encoded_schema: bytes) -> Plan:
    from riverbend.query.compiler import compile_statistic

    return compile_statistic(decode(encoded_statistic, Statistic), decode(encoded_schema, Schema))


@functools.lru_cache(maxsize=256)
def _review_encoded(encoded_statistic: bytes, encoded_schema: bytes) -> Review:
    statistic, schema = decode(encoded_statistic, Statistic), decode(encoded_schema, Schema)
    try:
        plan = _compile_encoded(encoded_statistic, encoded_schema)
    except InvalidRequestError as error:
        summary = ["Nothing with the present schema, which refuses its SQL."]
        return Review(summary, [str(error)])
    return review_statistic(plan, schema, statistic)


def review_statistic(plan: Plan, schema: Schema, statistic: Statistic) -> Review:
    """Return the review of statistic, whose plan is given."""
    from riverbend.query.optimizer.passes import prune_columns

    review = review_plan(plan, schema, statistic.parameters)
    if statistic.model:
        rows = replace(
            plan.aggregations[0], table=CellTable((), (), ()), contributions=(), samples=()
        )
        rows = replace(rows, input=prune_columns(rows.input, set()))
        cohort, _ = describe_aggregation(rows, schema)
        return review._replace(summary=describe_model(statistic, plan.release, cohort))
    if statistic.analysis:
        return review._replace(summary=[describe_analysis(statistic.analysis), *review.summary])
    return review


def review_plan(
    plan: Plan, schema: Schema, parameters: Mapping[str, ParameterDomain] | None = None
) -> Review:
    """Return the review of a compiled statistic."""
    from riverbend.engine.prediction import find_longer_deadline
    from riverbend.query.analysis.warnings import list_warnings

    release, cohorts = _derive_labels(plan, schema)
    warnings = list_warnings(plan, schema, parameters)
    if seconds := find_longer_deadline(plan, schema):
        warnings.append(
            f"Each run of this SQL is padded, so it needs a deadline of at least {seconds:,} s. "
            f"With the default of {DEFAULT_DEADLINE_SECONDS} s it is likely to fail, uncharged."
        )
    return Review(describe_release(release, cohorts), warnings, columns_read=plan.columns_read)


def label_tables(request: RequestDocument, schema: Schema | None) -> Sequence[CellTable]:
    """Return the released tables with derived labels, or numbered ones if schema does not fit."""
    from riverbend.query.compiler import compile_statistic

    if schema:
        with contextlib.suppress(InvalidRequestError):
            plan = compile_statistic(request.draft.statistic, schema)
            if has_same_release(plan, request.release, request.columns_read):
                return _derive_labels(plan, schema)[0].tables
    return _number_labels(request.release)


def _number_labels(release: ReleaseSpec) -> tuple[CellTable, ...]:
    """Return the tables of release with numbers in place of its author's names."""
    return tuple(
        replace(
            table,
            keys=tuple(replace(key, name=f"key {n}") for n, key in enumerate(table.keys, 1)),
            components=tuple(
                replace(item, label=f"value {n}") for n, item in enumerate(table.components, 1)
            ),
        )
        for table in release.tables
    )


def _derive_labels(plan: Plan, schema: Schema) -> tuple[ReleaseSpec, Sequence[list[str]]]:
    """Return the release without its author's names, and each aggregation's cohort."""
    descriptions = [describe_aggregation(item, schema) for item in plan.aggregations]
    cohorts, tables = zip(*descriptions, strict=True)
    suffixes = itertools.chain(*map(list_cutoff_suffixes, plan.aggregations, tables))
    if counts := tuple(
        replace(count, label=count.label + suffix)
        for count, suffix in zip(plan.release.cutoff_components, suffixes, strict=True)
    ):
        tables += (replace(plan.release.tables[-1], components=counts),)
    return replace(plan.release, tables=tables), cohorts
