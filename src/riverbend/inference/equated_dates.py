"""Finds the dates that a join takes from another value, as in `ON v.admit_date = last`."""

from collections.abc import Iterable, Iterator

from msgspec.structs import replace

from riverbend.inference.patient_terms import PatientTerms, RowAggregate, get_scope
from riverbend.model.expressions import DATE, Column, Constant, Expression, Operation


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


def list_shared_tests(terms: PatientTerms, own: Expression, other: Expression) -> list[Expression]:
    """Return the conditions of the aggregate `other`, as tests of the row that has the date own."""

    def rename_column(node: Expression) -> Expression | None:
        if not isinstance(node, Column) or get_scope(node) != scope:
            return None
        return Column(f"{prefix}:{_get_source(node)}", node.type)

    match own, other:
        case _, Operation("case", (_, value, Constant(None))):
            return list_shared_tests(terms, own, value)
        case Column(), RowAggregate():
            prefix, scope = own.name.partition(":")[0], str(other.scope)
            return [terms.map_nodes(test, rename_column) for test in other.conditions]
    return []


def _get_source(column: Column) -> str:
    return column.name.partition(":")[2]
