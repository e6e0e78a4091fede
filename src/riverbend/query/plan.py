"""The checked plan of a statistic: what an owner executes in place of the SQL text.

The operators are in model/relations.py and the expressions in model/expressions.py. The
compiler pushes filters down to the scans and removes unused columns; it leaves parameters symbolic.
"""

from collections.abc import Iterator
from typing import Literal, get_args

import msgspec

from riverbend.model.expressions import Expression
from riverbend.model.relations import Join, Project, Relation, Values, walk_relation
from riverbend.model.release import CellTable, CutoffCause, ReleaseSpec
from riverbend.model.statistic import ParameterDomain
from riverbend.query.limits import MAX_PATIENT_RELATION_ROWS, MAX_PATIENT_ROW_COUNT

# How the work for a patient with n rows grows, in ascending order:
#   single_pass       n, in one pass over the stored rows
#   linear            n or n log n, with groups, windows or joins
#   duckdb            one of those, if it is too wide for vectors or computes a text for each row
#   enumerated_pairs  n squared
#   sorted_pairs      n squared, and the pairs are sorted or listed by DuckDB
CostClass = Literal["single_pass", "linear", "duckdb", "enumerated_pairs", "sorted_pairs"]
COST_CLASSES: tuple[CostClass, ...] = get_args(CostClass)


class Contribution(msgspec.Struct, frozen=True):
    """What one row gives to a component: nothing unless `condition` is absent or TRUE.

    `value` is absent for count and patient_count. For the other kinds it is an integer or a decimal
    whose representation is the x of Component, not yet clamped; a NULL value contributes nothing.
    """

    condition: Expression | None
    value: Expression | None
    # Whether the condition of the component's sample includes the test `value IS NOT NULL`.
    is_tested_for_null: bool = False


class CutoffTest(msgspec.Struct, frozen=True):
    """Counts the patients for whom a limit affects the components at `component_indexes`.

    rows      the patient has more than `max_rows` rows in the sample, or is clipped
    groups    her rows in the sample have more than `max_cells` distinct cells
    clamping  one of her rows in the sample, kept or not, satisfies `condition`
    rounding  likewise
    """

    cause: CutoffCause
    component_indexes: tuple[int, ...]
    condition: Expression | None = None


class Sample(msgspec.Struct, frozen=True):
    """Components that are bounded together, over the rows whose `condition` is absent or TRUE."""

    condition: Expression | None
    component_indexes: tuple[int, ...]
    cutoff_tests: tuple[CutoffTest, ...] = ()


class Aggregation(msgspec.Struct, frozen=True):
    """Computes the exact components of `table`. This is the privacy boundary.

    A patient is left out if, for one of `row_limits`, the product of her row counts in its
    relations exceeds `max_row_product`. She might exhaust memory or outlast a slot, which would
    reveal her without noise. For each other patient, and each of `samples`:

    1. Evaluate `input`. A row's cell is the one whose key values equal `keys` (NULL equals NULL).
       Drop the rows that have no cell or are not in the sample.
    2. For its patient_count components: order the patient's distinct cells by their first row in
       row order, and keep `max_cells` of them. Add 1 to each kept cell in which any of the
       patient's rows satisfies the contribution's condition.
    3. For its other components: keep `max_rows` of the rows in row order, whatever the
       contributions' conditions. Clamp each kept row's value, and add its contribution to its cell.
       With `max_norm`, first multiply it by the clipping factor of the kept rows (see Component).

    Each component is in one sample. The aggregation's cut-off counts are those of the samples'
    tests; if `counts_without_cell`, the patients with a row that has no cell; and if
    `counts_left_out`, the patients who were left out.

    To keep k of n items, let start = (_seed * n) >> 16, where _seed is a 16-bit hash of the
    patient's identifier. The item of 0-based rank r is kept if (r - start + n) % n < k. So each
    item is equally likely to be kept, and the choice depends on no other patient.

    keys[i] has the type of table.keys[i], and contributions[i] belongs to table.components[i].
    Each component's max_contributions is `max_cells` or `max_rows`.

    DuckDB needs at most sum(byte_coefficients[d] * n**d) bytes for a patient with n rows, and
    `scratch_bytes` for the vectors of its expressions.
    """

    table: CellTable
    input: Relation
    keys: tuple[Expression, ...]
    contributions: tuple[Contribution, ...]
    max_rows: int
    max_cells: int
    samples: tuple[Sample, ...]
    # Each limit holds indexes into walk_relation(input), and follows the limits within its inputs.
    row_limits: tuple[tuple[int, ...], ...] = ()
    max_row_product: int = MAX_PATIENT_RELATION_ROWS
    # A patient with at most this many stored rows is within every row limit.
    max_unchecked_rows: int = MAX_PATIENT_ROW_COUNT
    counts_without_cell: bool = False
    counts_left_out: bool = False
    # Whether row_limits are on the stored rows of each table, because each row is costly.
    limits_stored_rows: bool = False
    byte_coefficients: tuple[int, ...] = ()
    scratch_bytes: int = 0
    # For each join in walk_relation(input), the product of its inputs' most rows for one patient.
    max_pair_counts: tuple[int, ...] = ()

    @property
    def max_norm(self) -> int:
        """The max_norm of all components but the patient counts."""
        return max(component.max_norm for component in self.table.components)

    # Whether a row's keys can be outside the declared values.
    may_lack_cells: bool = True
    # As in ReleaseSpec.
    truncated_keys: tuple[str, ...] = ()
    # The keys because of which it may lack cells.
    open_keys: tuple[str, ...] = ()

    def find_bounded_join(self) -> Join | None:
        """Return the join of whose pairs it reads only `max_rows` for each patient, if any."""
        node = self.input
        while isinstance(node, Project):
            node = node.input
        if isinstance(node, Join) and node.kind == "inner" and not isinstance(node.right, Values):
            return node if self._reads_only_kept_rows() else None
        return None

    def _reads_only_kept_rows(self) -> bool:
        """Tell whether a patient's rows beyond `max_rows` matter only by their number."""
        return (
            not (self.may_lack_cells or self.max_norm)
            and all(item.kind != "patient_count" for item in self.table.components)
            and all(sample.condition is None for sample in self.samples)
            and all(test.cause == "rows" for item in self.samples for test in item.cutoff_tests)
        )

    def resolve_pair_counts(self) -> dict[tuple[int, int], int]:
        """Return max_pair_counts by the ids of each join's inputs."""
        joins = (node for node in walk_relation(self.input) if isinstance(node, Join))
        pairs = zip(joins, self.max_pair_counts, strict=False)
        return {(id(join.left), id(join.right)): count for join, count in pairs}

    def resolve_row_limits(self) -> Iterator[tuple[list[Relation], int]]:
        """Yield each row limit's relations, without constant tables, and their largest product."""
        nodes = list(walk_relation(self.input))
        for indexes in self.row_limits:
            inputs, max_product = [nodes[index] for index in indexes], self.max_row_product
            if isinstance(table := inputs[-1], Values):
                inputs, max_product = inputs[:-1], max_product // len(table.rows)
            yield inputs, max_product


class Plan(msgspec.Struct, frozen=True):
    """aggregations[i] computes release.tables[i]; their cut-off counts are the last table.

    `columns_read` names the schema columns that the plan scans, in schema order. With several
    tables, each name has the form table.column.
    """

    aggregations: tuple[Aggregation, ...]
    release: ReleaseSpec
    columns_read: tuple[str, ...]
    cost_class: CostClass
    parameter_domains: tuple[tuple[str, ParameterDomain], ...]
    # An estimate of the CPU time that one patient can add to a scan in DuckDB, and of her memory.
    duckdb_patient_seconds: float
    duckdb_bytes: int
    # Ascending row counts, each with the share of a bucket's time that such a patient takes.
    duckdb_weights: tuple[tuple[int, float], ...]
    # The most memory that a compiled scan needs for lookup tables, or None if that is too much.
    table_bytes: int | None
    # The most time of one call of any of its functions in DuckDB, on a stored code.
    text_call_seconds: float


def walk_plan(plan: Plan) -> Iterator[object]:
    """Yield every relation, expression and other node of the patient-local part of `plan`."""
    stack: list[object] = [plan.aggregations]
    while stack:
        yield (node := stack.pop())
        if isinstance(node, tuple):
            stack.extend(node)
        elif isinstance(node, msgspec.Struct) and not isinstance(node, CellTable):
            stack.extend(msgspec.structs.astuple(node))
