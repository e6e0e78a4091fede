"""Finds the dates of a life table's events, which end the time even if the key does not read them.

A flag such as bool_or(test) is TRUE if min(date) FILTER (test) is not NULL, so that is its date.
"""

from collections.abc import Collection, Iterable, Iterator, Sequence

from msgspec.structs import replace

from riverbend.inference.patient_terms import PatientTerms, RowAggregate, get_table
from riverbend.model.expressions import (
    BOOLEAN,
    COMPARISON_OPERATORS,
    DATE,
    Call,
    Column,
    Constant,
    Expression,
    Operation,
    list_distinct_nodes,
)
from riverbend.query import builders as build


def list_event_tests(counts: Iterable[Sequence[Expression]]) -> list[Expression]:
    """Return the conjuncts of counts, given each one's condition and value, except a total's.

    With count_if(treated) and count_if(treated AND died) alone, `treated` selects a cohort.
    """
    conjuncts = [[test for part in parts for test in _list_flag_tests(part)] for parts in counts]
    sets = set(map(frozenset, conjuncts))
    totals = [a for a in sets if any(a < b for b in sets) and not any(b < a for b in sets)]
    return [test for tests in conjuncts for test in tests if all(test not in a for a in totals)]


def list_event_dates(
    terms: PatientTerms,
    tests: Iterable[Expression],
    starts: Collection[Expression],
    date_columns: Iterable[Column],
) -> list[Expression]:
    """Return the first of each of date_columns in the rows that tests look for.

    Aggregates within `starts` are left out. A date that is tested for NULL is its own event.
    """
    names = sorted({(get_table(item), item.name.partition(":")[2]) for item in date_columns})
    dates: list[Expression] = []
    for node, parent in _list_operands(tests):
        if isinstance(node, RowAggregate) and node not in starts:
            conditions = dict.fromkeys((*node.conditions, *_list_row_tests(terms, node, parent)))
            for variable in sorted(node.variables):
                for name in (name for table, name in names if table == variable.rstrip("'")):
                    date = Column(f"{node.scope} {variable}:{name}", DATE)
                    first = replace(node, function="first", type=DATE, descending=(False,))
                    dates.append(replace(first, arguments=(date, date, *conditions)))
        elif isinstance(node, Column) and node.type == DATE and node not in starts:
            dates += [node] if node == parent or build.is_operation(parent, "is_null") else []
    return list(dict.fromkeys(dates))


def list_stored_dates(tests: Sequence[Expression], nodes: Iterable[Expression]) -> list[Expression]:
    """Return the dates that all of tests compare, and those in nodes of a row that they look for.

    The first kind must be the event, unlike a date that only one of several counts compares.
    """
    compared = [_list_compared_dates(test) for test in tests]
    dates = [d for items in compared[:1] for d in items if all(d in other for other in compared)]
    counted = set(list_distinct_nodes(*tests))
    dated_rows = {has_match for has_match, _ in _list_joined_dates(counted)}
    for has_match, date in _list_joined_dates(nodes):
        # If tests read a date of the row, its other dates are not the event's.
        if (date if has_match in dated_rows else has_match) in counted:
            dates.append(date)
    return dates


def _list_joined_dates(nodes: Iterable[Expression]) -> Iterator[tuple[Expression, Column]]:
    """Yield each date of a left-joined row in nodes, after the test that the row exists."""
    for node in nodes:
        match node:
            case Operation("case", (has_match, Column() as date, Constant(None))):
                yield from [(has_match, date)] if date.type == DATE else []


def _list_compared_dates(node: Expression) -> list[Expression]:
    match node:
        case Operation(operator, operands) if operator in COMPARISON_OPERATORS:
            return [date for item in operands for date in _list_compared_dates(item)]
        case Operation("subtract", (date, _)) if node.type != DATE:
            return _list_compared_dates(date)
    return [node] if isinstance(node, Column) and node.type == DATE else []


def _list_operands(tests: Iterable[Expression]) -> Iterator[tuple[Expression, Expression]]:
    """Yield each column and outermost aggregate of tests, with the innermost test that reads it."""
    stack, visited = [(test, test) for test in tests], set()
    while stack:
        node, parent = stack.pop()
        if (item := (node, node if node.type == BOOLEAN else parent)) in visited:
            continue
        visited.add(item)
        if isinstance(node, RowAggregate | Column):
            yield item
        elif isinstance(node, Operation | Call):
            stack += ((operand, item[1]) for operand in node.arguments)


def _list_row_tests(
    terms: PatientTerms, node: RowAggregate, parent: Expression
) -> list[Expression]:
    """Return the tests by which the value of node selects a row, if parent reads node."""
    value = node.arguments[0]
    tests = _list_flag_tests(value)
    is_extreme = node.sort_keys[:1] == (value,)
    if all(test.type == BOOLEAN for test in tests):
        is_minimum = is_extreme and not node.descending[0]
        return _list_flag_tests(build.make_not(build.make_and(*tests))) if is_minimum else tests
    others = {n for n in list_distinct_nodes(parent) if isinstance(n, RowAggregate)}
    is_alone = others <= set(list_distinct_nodes(node))
    if node.function == "first" and not is_extreme and parent.type == BOOLEAN and is_alone:
        # As in arg_max(status, date) = 'died'.
        replacements: dict[Expression, Expression] = {node: value}
        return [terms.map_nodes(parent, replacements.get)]
    return []


def _list_flag_tests(value: Expression) -> list[Expression]:
    """Return the conjuncts that give a flag its greater value, or else value itself."""
    match value:
        case Operation("cast", (source,)) | Operation("case", (source, Constant(), Constant(None))):
            return _list_flag_tests(source)
        case Operation("case", (source, Constant(str(first)), Constant(str(second)))):
            return _list_flag_tests(source if first > second else build.make_not(source))
        case Operation("case", (source, Constant(int(result)), Constant(int(default)))):
            return _list_flag_tests(source if result > default else build.make_not(source))
    return list(build.split_connective("and", value))
