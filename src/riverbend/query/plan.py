"""The checked plan of a statistic: what an owner executes in place of the SQL text.

The operators are in model/relations.py and the expressions in model/expressions.py. The
compiler pushes filters down to the scans and removes unused columns; it leaves parameters symbolic.
"""

from collections.abc import Iterator
from typing import Literal, get_args

import msgspec

from riverbend.model.expressions import Expression
from riverbend.model.relations import Relation
from riverbend.model.release import CellTable, ReleaseSpec
from riverbend.query.limits import MAX_PATIENT_RELATION_ROWS

# How the work for a patient with n rows grows, in ascending order:
#   single_pass       n, in one pass over the stored rows
#   linear            n or n log n, with groups, windows or joins
#   enumerated_pairs  n squared
#   sorted_pairs      n squared, and the pairs are sorted
#   duckdb            any of those, in DuckDB instead of the kernels
CostClass = Literal["single_pass", "linear", "enumerated_pairs", "sorted_pairs", "duckdb"]
COST_CLASSES: tuple[CostClass, ...] = get_args(CostClass)


class Contribution(msgspec.Struct, frozen=True):
    """What one row gives to a component: nothing unless `condition` is absent or TRUE.

    `value` is absent for count and patient_count. For the other kinds it is an integer or a decimal
    whose representation is the x of Component, not yet clamped; a NULL value contributes nothing.
    """

    condition: Expression | None
    value: Expression | None


class Aggregation(msgspec.Struct, frozen=True):
    """Computes the exact components of `table`. This is the privacy boundary.

    A patient with more than `max_stored_rows` rows in the dataset is left out, because she
    might exhaust memory, and that failure would reveal her without noise. For each other patient:

    1. Evaluate `input`. A row's cell is the one whose key values equal `keys` (NULL equals NULL).
       Drop the rows that have no cell.
    2. For patient_count components: order the patient's distinct cells by their first row in row
       order, and keep `max_cells` of them. Add 1 to each kept cell in which any of the patient's
       rows satisfies the contribution's condition.
    3. For the other components: keep `max_rows` of the rows in row order, whatever the
       contributions' conditions. Clamp each kept row's value, and add its contribution to its cell.

    To keep k of n items, let start = (_seed * n) >> 16, where _seed is a 16-bit hash of the
    patient's identifier. The item of 0-based rank r is kept if (r - start + n) % n < k. So each
    item is equally likely to be kept, and the choice depends on no other patient.

    keys[i] has the type of table.keys[i], and contributions[i] belongs to table.components[i].
    Each component's max_contributions is `max_cells` or `max_rows`.

    DuckDB needs at most sum(byte_coefficients[d] * n**d) bytes for a patient with n rows.
    """

    table: CellTable
    input: Relation
    keys: tuple[Expression, ...]
    contributions: tuple[Contribution, ...]
    max_rows: int
    max_cells: int
    max_stored_rows: int = MAX_PATIENT_RELATION_ROWS
    byte_coefficients: tuple[int, ...] = ()


class Plan(msgspec.Struct, frozen=True):
    """aggregations[i] computes release.tables[i]; a partial is their values, concatenated.

    `columns_read` names the schema columns that the plan scans, in schema order.
    """

    aggregations: tuple[Aggregation, ...]
    release: ReleaseSpec
    columns_read: tuple[str, ...]
    cost_class: CostClass


def walk_plan(plan: Plan) -> Iterator[object]:
    """Yield every relation, expression and other node of the patient-local part of `plan`."""
    stack: list[object] = [plan.aggregations]
    while stack:
        yield (node := stack.pop())
        if isinstance(node, tuple):
            stack.extend(node)
        elif isinstance(node, msgspec.Struct) and not isinstance(node, CellTable):
            stack.extend(msgspec.structs.astuple(node))
