"""What a request would release, derived from its plan and not from its author's words."""

import contextlib
import functools
import itertools
import logging
from collections.abc import Mapping, Sequence
from typing import NamedTuple

from msgspec.structs import replace

from riverbend.aggregator.cutoffs import list_version_notices
from riverbend.aggregator.description import describe_release
from riverbend.client.models import Dataset, Request
from riverbend.model.release import CellTable, ReleaseSpec
from riverbend.model.schema import Schema
from riverbend.model.statistic import ParameterDomain, Statistic
from riverbend.protocol.documents import DEFAULT_DEADLINE_SECONDS, RequestDocument
from riverbend.protocol.encoding import decode, encode
from riverbend.query.plan import Plan
from riverbend.query.release_equality import has_same_release
from riverbend.query.render.description import describe_aggregation, list_cutoff_suffixes
from riverbend.system.errors import InvalidRequestError

_logger = logging.getLogger(__name__)


class Review(NamedTuple):
    """Sentences on what one run releases, and on probable mistakes in the SQL."""

    summary: list[str]
    warnings: list[str]
    # Whether the SQL is accepted, with the plan that the newest version of statistics gives it.
    has_current_plan: bool = True


def review_request(request: Request, datasets: Sequence[Dataset], hospital: str) -> Review:
    """Compile request with the schema of hospital, or else with that of its first dataset."""
    candidates = [dataset for dataset in datasets if dataset.name in request.datasets]
    if not candidates:
        return Review(["Nothing: none of its datasets is in the network any more."], [])
    dataset = min(candidates, key=lambda item: item.owner != hospital)
    statistic = request.document.draft.statistic
    review = _review_encoded(encode(statistic), encode(dataset.schema))
    schemas = {item.name: item.schema for item in candidates}
    return add_other_warnings(review, statistic, dataset.schema, schemas)


def add_other_warnings(
    review: Review, statistic: Statistic, schema: Schema, schemas_by_dataset: Mapping[str, Schema]
) -> Review:
    """Return review, which is of schema, with each warning that only another schema causes."""
    messages = {warning: warning for warning in review.warnings}
    for dataset, other in schemas_by_dataset.items():
        if other != schema:
            for warning in _review_encoded(encode(statistic), encode(other)).warnings:
                messages.setdefault(warning, f"With the schema of {dataset}: {warning}")
    return review._replace(warnings=list(messages.values()))


@functools.lru_cache(maxsize=256)
def _review_encoded(encoded_statistic: bytes, encoded_schema: bytes) -> Review:
    from riverbend.query.compiler import compile_statistic

    statistic, schema = decode(encoded_statistic, Statistic), decode(encoded_schema, Schema)
    try:
        plan = compile_statistic(statistic, schema)
    except InvalidRequestError as error:
        summary = ["Nothing with the present schema, which refuses its SQL."]
        return Review(summary, [str(error)], has_current_plan=False)
    try:
        review = review_plan(plan, schema, statistic.parameters)
    except RecursionError:
        # Only a request before version 3 can be this deep, and its results must stay readable.
        review = Review(["Unknown."], ["Its expressions are nested too deeply to describe."])
    if statistic.is_before_version_3:
        is_same = False
        release_name = f"Riverbend {'0.1' if statistic.is_version_1 else '0.2'}"
        try:
            newest_plan = compile_statistic(
                replace(statistic, version=3), schema, limits_time=False
            )
        except InvalidRequestError as error:
            review.warnings.append(f"Only {release_name} accepted this SQL: {error}")
        except Exception:
            # This comparison is advisory, and no defect in it may hide a paid result.
            _logger.exception("cannot compile a request of %s as version 3", release_name)
            review.warnings.extend(list_version_notices(statistic))
        else:
            is_same = has_same_release(newest_plan, plan.release, plan.columns_read)
            is_same &= newest_plan.aggregations == plan.aggregations
            if statistic.is_version_1 or not is_same:
                review.warnings.extend(list_version_notices(statistic))
        return review._replace(has_current_plan=is_same and not statistic.is_version_1)
    return review


def has_current_plan(statistic: Statistic, schemas: Sequence[Schema]) -> bool:
    """Return whether there are schemas, and version 3 has statistic's plan for each of them."""
    reviews = [_review_encoded(encode(statistic), encode(schema)) for schema in schemas]
    return bool(reviews) and all(review.has_current_plan for review in reviews)


def review_plan(
    plan: Plan, schema: Schema, parameters: Mapping[str, ParameterDomain] | None = None
) -> Review:
    """Return the review of a compiled statistic."""
    from riverbend.query.analysis.patient_time import compute_min_deadline_seconds
    from riverbend.query.analysis.warnings import list_warnings

    release, cohorts = _derive_labels(plan, schema)
    warnings = list_warnings(plan, schema, parameters)
    if (seconds := compute_min_deadline_seconds(plan.patient_seconds)) > DEFAULT_DEADLINE_SECONDS:
        warnings.append(
            f"Each run of this SQL is padded, so it needs a deadline of at least {seconds:,} s. "
            f"With the default of {DEFAULT_DEADLINE_SECONDS} s it is likely to fail, uncharged."
        )
    return Review(describe_release(release, cohorts), warnings)


def label_tables(request: RequestDocument, schema: Schema | None) -> Sequence[CellTable]:
    """Return the released tables with derived labels, or numbered ones if schema does not fit."""
    from riverbend.query.compiler import compile_statistic
    from riverbend.query.release_equality import has_same_release

    if schema:
        with contextlib.suppress(InvalidRequestError):
            plan = compile_statistic(request.draft.statistic, schema)
            if has_same_release(plan, request.release, request.columns_read):
                return _derive_labels(plan, schema)[0].tables
    return [
        replace(
            table,
            keys=tuple(replace(key, name=f"key {n}") for n, key in enumerate(table.keys, 1)),
            components=tuple(
                replace(item, label=f"value {n}") for n, item in enumerate(table.components, 1)
            ),
        )
        for table in request.release.tables
    ]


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
