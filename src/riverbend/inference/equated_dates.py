"""Finds the dates that a join takes from another value, as in `ON v.admit_date = last`."""

from collections.abc import Iterable, Iterator

from msgspec.structs import replace

from riverbend.inference.patient_terms import RowAggregate
from riverbend.model.expressions import DATE, Column, Expression, Operation


def list_equated_dates(conditions: Iterable[Expression]) -> Iterator[tuple[Expression, Expression]]:
    """Yield each date of a row with a value that it equals if the row passes conditions."""
    for test in conditions:
        if not isinstance(test, Operation) or test.operator != "equal":
            continue
        for own, other in (test.arguments, test.arguments[::-1]):
            if own.type == DATE:
                yield own, other
            match own, other:
                # With visit_id = arg_max(visit_id, date), the row's date is max(date).
                case Column(), RowAggregate("first", (Column() as value, Column() as date, *_)) if (
                    _get_source(own) == _get_source(value)
                    and other.sort_keys[:1] == (date,)
                    and date.type == DATE
                ):
                    name = f"{own.name.partition(':')[0]}:{_get_source(date)}"
                    extreme = replace(other, arguments=(date, *other.arguments[1:]), type=DATE)
                    yield Column(name, DATE), extreme


def _get_source(column: Column) -> str:
    return column.name.partition(":")[2]
