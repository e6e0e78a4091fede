"""Chooses the filtered layout of a plan, from the plan, its parameters' domains and the schema."""

import bisect
import datetime
import math
from collections.abc import Collection, Iterator, Mapping, Sequence
from typing import Any, NamedTuple

from riverbend.engine.compiled.filters.conditions import Bucket
from riverbend.engine.compiled.filters.demands import find_row_filter
from riverbend.engine.compiled.filters.row_tests import count_copies, guess_share
from riverbend.engine.compiled.indexes import Partition
from riverbend.model.expressions import list_distinct_nodes
from riverbend.model.relations import UnionAll, walk_relation
from riverbend.model.scalars import parse_scalar
from riverbend.model.schema import Schema
from riverbend.model.statistic import ParameterDomain
from riverbend.query.plan import Plan
from riverbend.query.render.expression_sql import Parameters
from riverbend.query.rewriting import list_expressions
from riverbend.storage.tiles.filtered_layouts import MAX_ROW_TEST_COUNT, FilteredLayout, RowFilter

_MAX_COPY_COUNT, _MAX_PARTITION_COUNT = 2, 32
_BUCKET_COUNTS = 16, 12, 8, 6, 4, 3, 2
# A plan gets no layout beyond this many nodes, and tries partitions while it has read no more.
_MAX_NODE_COUNT, _MAX_READ_NODE_COUNT = 1000, 4000
# The guessed number of a patient's rows that can meet a requirement independently.
_CHANCE_COUNT = 6
# A lower guess counts as this share of the rows, since a listed code can be a frequent one.
MIN_SHARE = 0.08


class LayoutChoice(NamedTuple):
    """A run reads the last partition whose start is at most its value of parameter, if any."""

    layout: FilteredLayout
    # A guess of the share of the rows that a run reads.
    share: float
    parameter: str = ""
    starts: Sequence[Any] = ()

    def find_partition(self, parameters: Parameters) -> Partition:
        """Return the partition that has all rows of a run."""
        value: Any = parameters.get(self.parameter)
        count = bisect.bisect_right(self.starts, value) if self.starts else 1
        return Partition(self.layout, count - 1)


def _read_domain(name: str, domain: ParameterDomain) -> Bucket:
    if domain.type == "boolean" and not domain.values:
        return Bucket((False, True))
    texts = domain.values or (domain.minimum, domain.maximum)
    values: list[Any] = [parse_scalar(domain.type, text, name) for text in texts]
    return Bucket(tuple(sorted(values)), not domain.values)


def _divide_bucket(bucket: Bucket) -> Iterator[list[Bucket]]:
    """Yield divisions of bucket, with fewer and fewer parts."""
    values = bucket.values
    if not bucket.is_range:
        first_count = min(len(values), _MAX_PARTITION_COUNT)
        for count in (first_count, *(item for item in _BUCKET_COUNTS if item < first_count)):
            ends = [len(values) * index // count for index in range(count + 1)]
            yield [Bucket(values[ends[index] : ends[index + 1]]) for index in range(count)]
    elif isinstance(values[0], int | datetime.date):
        unit = 1 if isinstance(values[0], int) else datetime.timedelta(1)
        size = (values[1] - values[0]) // unit + 1
        for count in (item for item in _BUCKET_COUNTS if item <= size):
            offsets = [size * index // count for index in range(count + 1)]
            pairs = ((offsets[index], offsets[index + 1] - 1) for index in range(count))
            yield [Bucket(tuple(values[0] + x * unit for x in pair), True) for pair in pairs]


def _guess_filter_share(row_filter: RowFilter, schema: Schema) -> float:
    shares = (guess_share(tests, schema) for tests in row_filter.required_tests)
    patient_share = math.prod(1 - (1 - share) ** _CHANCE_COUNT for share in shares)
    return guess_share(row_filter.tests, schema) * patient_share


def _rank_choice(choice: LayoutChoice) -> tuple[float, float]:
    return max(choice.share, MIN_SHARE) * choice.layout.copy_count, choice.share


def choose_layout(
    plan: Plan,
    domains: Mapping[str, ParameterDomain],
    schema: Schema,
    columns: Mapping[str, Collection[str]],
) -> LayoutChoice | None:
    """Return the layout with the least product of a run's rows and the copies of a row, if any.

    It has columns, which are by table. Its partitions divide the domain of one parameter.
    """
    relations = [node for item in plan.aggregations for node in walk_relation(item.input)]
    nodes = list_distinct_nodes(*(x for node in relations for x in list_expressions(node)))
    node_count = len(relations) + len(nodes)
    # A union orders rows of different tables by their ordinals, which a filtered layout changes.
    compares_ordinals = len(columns) > 1 and any(isinstance(x, UnionAll) for x in relations)
    if compares_ordinals or node_count > _MAX_NODE_COUNT:
        return None
    tables = tuple((name, tuple(sorted(items))) for name, items in sorted(columns.items()))
    buckets = {name: _read_domain(name, domain) for name, domain in domains.items()}

    def create_choice(filters: Sequence[RowFilter]) -> LayoutChoice:
        layout = FilteredLayout(tables, tuple(filters), count_copies([x.tests for x in filters]))
        shares = [_guess_filter_share(item, schema) for item in filters]
        return LayoutChoice(layout, sum(shares) / len(shares))

    whole = find_row_filter(plan, schema, buckets)
    choices, remaining_count = [create_choice([whole])], _MAX_READ_NODE_COUNT // node_count
    for name in (name for name, domain in domains.items() if not domain.is_list):
        for parts in _divide_bucket(buckets[name]):
            if len(parts) > remaining_count:
                continue
            filters = []
            for part in parts:
                filters.append(find_row_filter(plan, schema, {**buckets, name: part}))
                if (
                    count_copies([x.tests for x in filters[-_MAX_COPY_COUNT - 1 :]])
                    > _MAX_COPY_COUNT
                ):
                    break
            else:
                starts = [part.values[0] for part in parts]
                choices.append(create_choice(filters)._replace(parameter=name, starts=starts))
            remaining_count -= len(filters)
            is_complete = len(filters) == len(parts)
            if {*filters} == {whole} or (is_complete and choices[-1].layout.copy_count == 1):
                break
    valid_choices = (
        item
        for item in choices
        if item.layout.copy_count <= _MAX_COPY_COUNT
        and len(item.layout.list_tests()) <= MAX_ROW_TEST_COUNT
    )
    return min(valid_choices, key=_rank_choice, default=None)
