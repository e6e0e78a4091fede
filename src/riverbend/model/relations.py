"""Relational operators, shared by the patient-local plan and the output plan.

In a patient-local plan the whole tree is evaluated separately for each patient, as if the tables
held that patient's rows only. No operator can express anything else, so patient locality holds by
construction: every join, group and window is implicitly keyed by patient. The privacy unit column
is never scanned. In an output plan the tree is evaluated once, over the combined cell tables.

Column names are unique in a tree. Operators keep their input's columns unless they say otherwise,
so an executor computes only what is read further up.

Row order. Each row has an order key, a tuple of integers that is unique within its patient:

    Scan            (_ordinal,), counted within its table; the cell index in an output plan
    Values          (row index,)
    Group           the least key of the group's rows
    inner or left   the left row's key followed by the right row's
    UnionAll        (first element, branch index, other elements); in an output plan, branch first
    otherwise       the (left) input row's key

It breaks every tie in an ordering, and decides which rows the per-patient bound keeps.
"""

from collections.abc import Iterator, Sequence
from typing import Literal

import msgspec

from riverbend.model.expressions import INTEGER, Column, Constant, Expression


class Node(msgspec.Struct, frozen=True, omit_defaults=True, tag_field="node", tag=str.lower):
    """Base class of the relational operators."""


class SortKey(msgspec.Struct, frozen=True, omit_defaults=True):
    """One ORDER BY term. `nulls_first` is independent of the direction."""

    expression: Expression
    descending: bool = False
    nulls_first: bool = False


class Aggregate(msgspec.Struct, frozen=True, omit_defaults=True):
    """An aggregate over the rows for which `condition` is absent or TRUE.

    count           number of rows; no argument
    count_distinct  number of distinct non-NULL arguments
    sum             of integers or decimals; NULL if the exact total does not fit in 64 bits
    min, max        of any type, booleans included
    first           the argument, NULL or not, of the first row by `order_by`, then row order
    quantile_disc   of n sorted arguments, the one at index max(n - floor(n - n * fraction), 1) - 1
    quantile_cont   of doubles, interpolated at index (n - 1) * fraction
    product         of doubles; like sum of doubles, only in an output plan

    All but count and first skip NULL arguments. Over no rows the counts are 0, the others NULL.
    """

    output: Column
    function: Literal[
        "count",
        "count_distinct",
        "sum",
        "min",
        "max",
        "first",
        "quantile_disc",
        "quantile_cont",
        "product",
    ]
    argument: Expression | None = None
    condition: Expression | None = None
    order_by: tuple[SortKey, ...] = ()
    fraction: float = 0.0


class Frame(msgspec.Struct, frozen=True, omit_defaults=True):
    """The rows from offset `start` to offset `end` inclusive; None is unbounded.

    An offset is an integer expression that reads no column and is never NULL; negative is
    preceding. For `rows` it counts rows. For `range`, the constant 0 means the current row's peers
    (rows equal on all sort keys); any other offset is a distance in the representation of the only
    sort key (integer, decimal or date), in the direction of the sort, and a row whose key is NULL
    then has its peers as that end of the frame.
    """

    unit: Literal["rows", "range"] = "rows"
    start: Expression | None = None
    end: Expression | None = None

    @property
    def has_current_row(self) -> bool:
        """Whether every row is in its own frame, whatever the parameters."""
        for offset, sign in ((self.start, -1), (self.end, 1)):
            distance = offset.value if isinstance(offset, Constant) else None
            if offset is not None and not (isinstance(distance, int) and sign * distance >= 0):
                return False
        return True


class WindowFunction(msgspec.Struct, frozen=True, omit_defaults=True):
    """One value for each row of a sorted partition.

    row_number, rank, dense_rank  as in SQL; no argument, no frame
    shift        the argument `offset` rows later (lead) or, if negative, earlier (lag); NULL
                 outside the partition; no frame. `offset` is as in Frame
    first, last  the argument of the frame's first or last row that satisfies `condition`
    others       as in Aggregate, over the frame's rows that satisfy `condition`
    """

    output: Column
    function: Literal[
        "row_number",
        "rank",
        "dense_rank",
        "shift",
        "first",
        "last",
        "count",
        "count_distinct",
        "sum",
        "min",
        "max",
        "product",
    ]
    argument: Expression | None = None
    condition: Expression | None = None
    frame: Frame = Frame()
    offset: Expression | None = None

    @property
    def is_positional(self) -> bool:
        """Whether it reads or counts positions, so that removing a row differs from masking it."""
        if self.function in ("row_number", "rank", "dense_rank", "shift", "first", "last"):
            return True
        offsets = {self.frame.start, self.frame.end} - {None, Constant(0, INTEGER)}
        return self.frame.unit == "rows" and bool(offsets)

    @property
    def counts_absent_rows(self) -> bool:
        """Whether it is positional, unless its frame has all earlier or all later rows."""
        earlier, later = Frame(end=Constant(-1, INTEGER)), Frame(start=Constant(1, INTEGER))
        return self.is_positional and self.frame not in (earlier, later)


class Definition(msgspec.Struct, frozen=True):
    """A new column and the expression that computes it."""

    output: Column
    expression: Expression


class Scan(Node, frozen=True):
    """All rows of Schema.list_tables()[table_index] or, in an output plan, of that cell table.

    columns[i] holds the stored column sources[i]; in an output plan, the key or measure of that
    name.
    """

    columns: tuple[Column, ...]
    sources: tuple[str, ...]
    table_index: int = 0


class Values(Node, frozen=True):
    """A public table whose expressions read no column, such as a code list or a list of years.

    In a patient-local plan it appears only as the right input of a Join.
    """

    columns: tuple[Column, ...]
    rows: tuple[tuple[Expression, ...], ...]


class Filter(Node, frozen=True):
    """The rows for which `condition` is TRUE."""

    input: "Relation"
    condition: Expression


class Project(Node, frozen=True):
    """Adds columns. Each expression reads the input's columns only."""

    input: "Relation"
    definitions: tuple[Definition, ...]


class Group(Node, frozen=True):
    """One row for each distinct value of `keys` (NULL equals NULL), with only the outputs.

    Without keys: one row for each patient who has an input row; in an output plan, always one row.
    """

    input: "Relation"
    keys: tuple[Definition, ...]
    aggregates: tuple[Aggregate, ...]


class Join(Node, frozen=True):
    """A left and a right row (of the same patient) match if `condition` is absent or TRUE.

    inner      each matching pair
    left       the same, and each unmatched left row with NULL in all right columns
    semi       each left row that has a match; left columns only
    anti       each left row that has none; left columns only
    mark       each left row, and the boolean `mark`, never NULL: whether it has a match
    aggregate  each left row, and `aggregates` over its matches, which may read both rows

    In an output plan, only inner and left joins appear.
    """

    kind: Literal["inner", "left", "semi", "anti", "mark", "aggregate"]
    left: "Relation"
    right: "Relation"
    condition: Expression | None = None
    mark: Column | None = None
    aggregates: tuple[Aggregate, ...] = ()


class Window(Node, frozen=True):
    """Adds `functions`, over partitions (NULL equals NULL) sorted by `order_by`, then row order."""

    input: "Relation"
    partition_by: tuple[Expression, ...]
    order_by: tuple[SortKey, ...]
    functions: tuple[WindowFunction, ...]


class UnionAll(Node, frozen=True):
    """The rows of all inputs, with only `columns`: columns[j] is sources[i][j] for inputs[i]."""

    inputs: "tuple[Relation, ...]"
    columns: tuple[Column, ...]
    sources: tuple[tuple[Expression, ...], ...]


Relation = Scan | Values | Filter | Project | Group | Join | Window | UnionAll


def get_inputs(relation: Relation) -> tuple[Relation, ...]:
    """Return the direct inputs of `relation`."""
    match relation:
        case Scan() | Values():
            return ()
        case Join():
            return (relation.left, relation.right)
        case UnionAll():
            return relation.inputs
    return (relation.input,)


def walk_relation(relation: Relation) -> Iterator[Relation]:
    """Yield `relation` and all its descendants, parents first."""
    yield relation
    for child in get_inputs(relation):
        yield from walk_relation(child)


def list_scans(*relations: Relation) -> list[Scan]:
    """Return the scans within `relations`."""
    return [node for root in relations for node in walk_relation(root) if isinstance(node, Scan)]


def get_columns(relation: Relation) -> tuple[Column, ...]:
    """Return the columns of the rows of `relation`."""
    match relation:
        case Scan() | Values() | UnionAll():
            return relation.columns
        case Filter():
            return get_columns(relation.input)
        case Project():
            return (*get_columns(relation.input), *(item.output for item in relation.definitions))
        case Window():
            return (*get_columns(relation.input), *(item.output for item in relation.functions))
        case Group():
            keys = (key.output for key in relation.keys)
            return (*keys, *(item.output for item in relation.aggregates))
    if relation.kind in ("inner", "left"):
        return get_columns(relation.left) + get_columns(relation.right)
    marks = () if relation.mark is None else (relation.mark,)
    return (*get_columns(relation.left), *marks, *(item.output for item in relation.aggregates))


def get_output_names(relation: Relation) -> set[str]:
    """Return the names of the columns of the rows of `relation`."""
    return {column.name for column in get_columns(relation)}


def list_column_sources(
    relation: Relation,
) -> Sequence[tuple[Column, Sequence[Expression | None]]]:
    """Return the columns that `relation` defines, each with the expressions of its values."""
    match relation:
        case Scan():
            return [(column, []) for column in relation.columns]
        case Values() | UnionAll():
            rows = relation.rows if isinstance(relation, Values) else relation.sources
            columns = enumerate(relation.columns)
            return [(column, [row[index] for row in rows]) for index, column in columns]
        case Project():
            return [(item.output, [item.expression]) for item in relation.definitions]
        case Window():
            return [(item.output, [item.argument]) for item in relation.functions]
        case Group() | Join():
            keys = relation.keys if isinstance(relation, Group) else ()
            return [
                *((key.output, [key.expression]) for key in keys),
                *((item.output, [item.argument]) for item in relation.aggregates),
            ]
    return []
