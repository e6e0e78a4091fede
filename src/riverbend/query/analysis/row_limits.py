"""Chooses the limits that bound one patient's memory and pairs of rows, from the plan alone."""

import bisect
import functools
import math
from collections.abc import Callable

from msgspec.structs import replace

from riverbend.model.relations import (
    Join,
    Relation,
    Scan,
    Values,
    get_inputs,
    walk_relation,
)
from riverbend.query import limits
from riverbend.query.analysis.cardinality import (
    ROW_COUNT,
    CardinalityAnalysis,
    evaluate_bound,
    holds_pairs,
    list_coefficients,
)
from riverbend.query.analysis.join_search import is_searched
from riverbend.query.analysis.memory import MemoryAnalysis, RowCounts
from riverbend.query.analysis.text_lengths import TextLengthCheck
from riverbend.query.plan import Aggregation, CostClass


class _LimitedRowCounts:
    """The most rows of each operator for a patient within limits of `max_row_product`.

    `factors` lists the inputs of each operator that needs such a limit.
    """

    def __init__(
        self,
        root: Relation,
        cardinalities: CardinalityAnalysis,
        uses_duckdb: bool,
        max_row_product: int,
    ) -> None:
        self.factors: list[tuple[Relation, ...]] = []
        self.row_counts: dict[int, int] = {}
        self._pair_counts: dict[int, int] = {}
        self._cardinalities = cardinalities
        self._uses_duckdb = uses_duckdb
        self._max_row_product = max_row_product
        self._stored_row_count = min(limits.MAX_PATIENT_ROW_COUNT, max_row_product)
        for node in reversed(list(walk_relation(root))):
            bound = evaluate_bound(cardinalities.count_rows(node), self._stored_row_count)
            self.row_counts[id(node)] = min(bound, self._propagate_row_count(node))

    def _propagate_row_count(self, node: Relation) -> int:
        match node:
            case Scan():
                has_many_rows = self._cardinalities.count_rows(node) > 1
                if has_many_rows and self._stored_row_count < limits.MAX_PATIENT_ROW_COUNT:
                    self.factors.append((node,))
                return self._stored_row_count
            case Values():
                return len(node.rows)
            case Join():
                return self._propagate_join(node)
        return sum(map(self.count_rows, get_inputs(node)))

    def _propagate_join(self, join: Join) -> int:
        left_count, is_expanding = self.count_rows(join.left), join.kind in ("inner", "left")
        count_pairs = self._cardinalities.count_pairs
        bound = self._cardinalities.count_rows(join) if is_expanding else count_pairs(join)
        pair_count = min(
            evaluate_bound(bound, self._stored_row_count), left_count * self.count_rows(join.right)
        )
        # A join that holds no pairs needs a limit only for its time.
        is_enumerated = bound >= ROW_COUNT**2 and (self._uses_duckdb or not is_searched(join))
        needs_limit = is_expanding or holds_pairs(join) or is_enumerated or bound >= ROW_COUNT**3
        if pair_count > self._max_row_product and needs_limit:
            self.factors.append(get_inputs(join))
            pair_count = self._max_row_product
        self._pair_counts[id(join)] = pair_count
        return max(pair_count, left_count) if is_expanding else left_count

    def count_rows(self, relation: Relation) -> int:
        return self.row_counts[id(relation)]

    def count_pairs(self, join: Join) -> int:
        return self._pair_counts[id(join)]


def add_row_limits(
    aggregation: Aggregation,
    cardinalities: CardinalityAnalysis,
    texts: TextLengthCheck,
    cost_class: CostClass,
    uses_duckdb: bool,
) -> Aggregation:
    """Return `aggregation` with its row limits."""

    def estimate_bytes(row_counts: RowCounts) -> int:
        return MemoryAnalysis(aggregation, row_counts, texts).compute_patient_bytes()

    memory = MemoryAnalysis(aggregation, cardinalities, texts)
    root, patient_bytes = aggregation.input, memory.compute_patient_bytes()
    coefficients = list_coefficients(patient_bytes)
    aggregation = replace(
        aggregation, byte_coefficients=coefficients, scratch_bytes=memory.omitted_bytes
    )
    max_row_product = cardinalities.compute_max_stored_rows(root, patient_bytes)
    limits_pairs = cost_class.endswith("_pairs")
    if max_row_product >= limits.MAX_PATIENT_ROW_COUNT and not limits_pairs:
        return aggregation
    nodes = list(walk_relation(root))
    factors: list[tuple[Relation, ...]] = [(node,) for node in nodes if isinstance(node, Scan)]
    join_limits = _find_join_limits(
        functools.partial(_LimitedRowCounts, root, cardinalities, uses_duckdb),
        estimate_bytes,
        min(max_row_product, limits.MAX_PATIENT_ROW_COUNT),
        limits.MAX_ENUMERATED_PAIRS if limits_pairs else limits.MAX_PATIENT_RELATION_ROWS,
    )
    max_row_product, factors = join_limits or (max_row_product, factors)
    bounds = [math.prod(map(cardinalities.count_rows, inputs)) for inputs in factors]
    indexes = {id(node): index for index, node in enumerate(nodes)}
    return replace(
        aggregation,
        row_limits=tuple(tuple(indexes[id(node)] for node in inputs) for inputs in factors),
        max_row_product=max_row_product,
        counts_left_out=bool(factors),
        max_unchecked_rows=bisect.bisect_right(
            range(1, limits.MAX_PATIENT_ROW_COUNT + 1),
            max_row_product,
            key=lambda count: max((evaluate_bound(bound, count) for bound in bounds), default=0),
        ),
    )


def add_pair_counts(
    aggregation: Aggregation, cardinalities: CardinalityAnalysis, max_stored_rows: int
) -> Aggregation:
    """Return `aggregation` with its max_pair_counts. They leave no patient out."""
    bounds = (
        math.prod(map(cardinalities.count_rows, get_inputs(node)))
        for node in walk_relation(aggregation.input)
        if isinstance(node, Join)
    )
    counts = (min(evaluate_bound(bound, max_stored_rows), 2**62) for bound in bounds)
    return replace(aggregation, max_pair_counts=tuple(counts))


def _find_join_limits(
    count_rows: Callable[[int], _LimitedRowCounts],
    estimate_bytes: Callable[[RowCounts], int],
    max_stored_rows: int,
    max_row_product: int,
) -> tuple[int, list[tuple[Relation, ...]]] | None:
    """Return a max_row_product over `max_stored_rows` that fits in memory, with its factors."""
    while max_row_product > max_stored_rows:
        counts = count_rows(max_row_product)
        excess = max(
            estimate_bytes(counts) / limits.MAX_PATIENT_BYTES,
            max(counts.row_counts.values()) / limits.MAX_PATIENT_RELATION_ROWS,
        )
        if excess <= 1:
            return max_row_product, counts.factors
        max_row_product = max_row_product * (4 if excess > 2 else 7) // 8
    return None
