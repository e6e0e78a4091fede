"""Keeps the number behind a text column, so that a cast to text does not drop its interval."""

from msgspec.structs import replace

from riverbend.model.expressions import DOUBLE, Call, Column, Constant, Expression, Operation
from riverbend.model.relations import Definition, Group, Project, Relation, UnionAll, get_inputs
from riverbend.query.analysis.output_ranges import TEXT_CONVERSIONS
from riverbend.query.rewriting import replace_inputs

_Numbers = dict[Expression, Column]


def add_number_columns(relation: Relation) -> tuple[Relation, _Numbers]:
    """Return relation with a number for each text column that only converts one, by that column."""
    inputs, numbers = [], _Numbers()
    for child, child_numbers in map(add_number_columns, get_inputs(relation)):
        inputs.append(child)
        numbers |= child_numbers
    relation = replace_inputs(relation, inputs)
    if isinstance(relation, Project):
        for item in relation.definitions:
            if number := _find_number(item.expression, numbers):
                column = numbers[item.output] = Column(f"{item.output.name}/number", number.type)
                definitions = *relation.definitions, Definition(column, number)
                relation = replace(relation, definitions=definitions)
    elif isinstance(relation, UnionAll):
        for index, output in enumerate(relation.columns):
            branches = [_find_number(row[index], numbers) for row in relation.sources]
            if any(branches):
                column = numbers[output] = Column(f"{output.name}/number", DOUBLE)
                sources = tuple(
                    (*row, Operation("cast", (value,), DOUBLE) if value else Constant(None, DOUBLE))
                    for row, value in zip(relation.sources, branches, strict=True)
                )
                relation = replace(relation, columns=(*relation.columns, column), sources=sources)
    return relation, {} if isinstance(relation, Group) else numbers


def _find_number(expression: Expression, numbers: _Numbers) -> Expression | None:
    if isinstance(expression, Call) and expression.function in TEXT_CONVERSIONS:
        return expression.arguments[0]
    return numbers.get(expression) if isinstance(expression, Column) else None
