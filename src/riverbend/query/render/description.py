"""Describes a plan to a data owner: which rows count, and what each key and value is made of.

No name that the author chose for a column or a table appears, since it can say anything.
"""

import itertools
from collections import Counter
from collections.abc import Iterable

from msgspec.structs import replace

from riverbend.model import relations
from riverbend.model.expressions import (
    BOOLEAN,
    Call,
    Column,
    Constant,
    Expression,
    Operation,
    Parameter,
    decode_value,
)
from riverbend.model.release import CellTable, Component
from riverbend.model.schema import Schema
from riverbend.query.plan import Aggregation, Contribution, Sample

# A longer definition gets a name, so that nested definitions do not grow exponentially.
_MAX_INLINE_LENGTH = 120
_MAX_LISTED_ROW_COUNT = 30
_MAX_LISTED_OPTION_COUNT = 200
# The symbol and precedence of each infix operator.
_INFIX_OPERATORS = {
    "or": ("OR", 1),
    "and": ("AND", 2),
    "equal": ("=", 4),
    "not_equal": ("<>", 4),
    "less": ("<", 4),
    "less_equal": ("<=", 4),
    "greater": (">", 4),
    "greater_equal": (">=", 4),
    "like": ("LIKE", 4),
    "add": ("+", 5),
    "subtract": ("-", 5),
    "multiply": ("*", 6),
    "divide": ("/", 6),
    "integer_divide": ("//", 6),
    "modulo": ("%", 6),
}
_NEGATION_PRECEDENCE, _COMPARISON_PRECEDENCE, _ATOM_PRECEDENCE = 3, 4, 7
_JOIN_PHRASES = {
    "inner": "each paired with every row",
    "left": "each kept, and paired with every row",
    "semi": "each kept if there is a row",
    "anti": "each kept if there is no row",
    "mark": "each kept, and matched with the rows",
    "aggregate": "each kept, and matched with the rows",
}


def describe_aggregation(aggregation: Aggregation, schema: Schema) -> tuple[list[str], CellTable]:
    """Return sentences that define the counted rows, and the cell table with derived labels."""
    description = _Description(aggregation.input, schema)
    cohort = description.describe_rows(aggregation.input)
    table = aggregation.table
    keys = tuple(
        replace(key, name=description.format_expression(expression))
        for key, expression in zip(table.keys, aggregation.keys, strict=True)
    )
    samples = {index: item for item in aggregation.samples for index in item.component_indexes}
    components = []
    for index, component in enumerate(table.components):
        label = description.label_component(
            component, aggregation.contributions[index], samples[index]
        )
        components.append(replace(component, label=label))
    sentences = [*description.sentences, f"Counted are {cohort}."]
    return sentences, replace(table, keys=keys, components=tuple(components))


def list_cutoff_suffixes(aggregation: Aggregation, table: CellTable) -> list[str]:
    """Return for each cut-off count what it tests, or "" if that is all counted rows."""
    tests = (test for sample in aggregation.samples for test in sample.cutoff_tests)
    labels = [table.components[test.component_indexes[0]].label for test in tests]
    suffixes = ["" if label == "the rows" else f", in {label}" for label in labels]
    return suffixes + [""] * (aggregation.counts_without_cell + aggregation.counts_left_out)


class _Description:
    """sentences holds the steps and definitions that the returned phrases refer to."""

    def __init__(self, root: relations.Relation, schema: Schema) -> None:
        self.sentences: list[str] = []
        self._tables = schema.list_tables()
        scans = [node for node in relations.walk_relation(root) if isinstance(node, relations.Scan)]
        self._scan_counts = Counter(scan.table_index for scan in scans)
        # The text and precedence of each column's definition, by the column's name.
        self._definitions: dict[str, tuple[str, int]] = {}
        self._scan_numbers: Counter[int] = Counter()
        self._step_numbers = itertools.count(1)
        self._value_numbers = itertools.count(1)

    def label_component(
        self, component: Component, contribution: Contribution, sample: Sample
    ) -> str:
        """Return what component counts or adds up."""
        subject = "those with a counted row" if component.kind == "patient_count" else "the rows"
        if contribution.value is not None:
            subject = self.format_expression(contribution.value)
        conditions = tuple(dict.fromkeys(filter(None, (sample.condition, contribution.condition))))
        if not conditions:
            return subject
        return subject + self._format_clause("where", Operation("and", conditions, BOOLEAN))

    def describe_rows(self, relation: relations.Relation) -> str:
        """Return a noun phrase for the rows of relation, and define its columns."""
        match relation:
            case relations.Scan():
                return self._describe_scan(relation)
            case relations.Values():
                return self._describe_values(relation)
            case relations.Filter():
                rows = self.describe_rows(relation.input)
                return rows + self._format_clause("where", relation.condition)
            case relations.Project():
                rows = self.describe_rows(relation.input)
                self._define_columns(relation.definitions)
                return rows
            case relations.Group():
                return self._describe_group(relation)
            case relations.Join():
                return self._describe_join(relation)
            case relations.Window():
                return self._describe_window(relation)
        return self._describe_union(relation)

    def _describe_scan(self, scan: relations.Scan) -> str:
        name = self._tables[scan.table_index].table
        if self._scan_counts[scan.table_index] > 1:
            self._scan_numbers[scan.table_index] += 1
            name += f"_{self._scan_numbers[scan.table_index]}"
        prefix = f"{name}." if self._scan_counts.total() > 1 else ""
        for column, source in zip(scan.columns, scan.sources, strict=True):
            self._definitions[column.name] = (prefix + source, _ATOM_PRECEDENCE)
        return f"the rows of {name}"

    def _describe_values(self, values: relations.Values) -> str:
        names = ", ".join(map(self._name_column, values.columns))
        rows = [f"({self._format_list(row)})" for row in values.rows[:_MAX_LISTED_ROW_COUNT]]
        if omitted_count := len(values.rows) - len(rows):
            rows.append(f"and {omitted_count:,} more")
        return f"the list [({names}): {', '.join(rows)}]"

    def _describe_group(self, group: relations.Group) -> str:
        rows = self.describe_rows(group.input)
        self._define_columns(group.keys)
        keys = "".join(self._format_clause("and", key.output) for key in group.keys)
        return self._add_step(f"{rows}, reduced to one row per patient{keys}", group.aggregates)

    def _describe_join(self, join: relations.Join) -> str:
        left, right = self.describe_rows(join.left), self.describe_rows(join.right)
        reads_data = any(isinstance(n, relations.Scan) for n in relations.walk_relation(join.right))
        phrase = _JOIN_PHRASES[join.kind] + (" of the same patient" if reads_data else "")
        condition = self._format_clause("such that", join.condition)
        text = f"{left}, {phrase} among {right}{condition and ','}{condition}"
        return self._add_step(text, join.aggregates, join.mark)

    def _describe_window(self, window: relations.Window) -> str:
        rows = self.describe_rows(window.input)
        keys = "".join(self._format_clause("and", key) for key in window.partition_by)
        order = self._format_order(window.order_by)
        return self._add_step(f"{rows}, taken per patient{keys}{order}", window.functions)

    def _describe_union(self, union: relations.UnionAll) -> str:
        names = ", ".join(map(self._name_column, union.columns))
        branches = [
            self.describe_rows(branch)
            + (names and f", with ({names}) = ({self._format_list(row)})")
            for branch, row in zip(union.inputs, union.sources, strict=True)
        ]
        return self._add_step("; together with ".join(branches), ())

    def _add_step(
        self,
        text: str,
        functions: Iterable[relations.Aggregate | relations.WindowFunction],
        mark: Column | None = None,
    ) -> str:
        number = next(self._step_numbers)
        self.sentences.append(f"Step {number}: {text}.")
        for function in functions:
            definition = f"{self._format_function(function)} [step {number}]"
            self._define_column(function.output, definition, _ATOM_PRECEDENCE)
        if mark is not None:
            self._define_column(mark, f"has_match [step {number}]", _ATOM_PRECEDENCE)
        return f"the rows of step {number}"

    def _format_function(self, item: relations.Aggregate | relations.WindowFunction) -> str:
        text = "rows" if item.argument is None else self.format_expression(item.argument)
        text += self._format_clause("where", item.condition)
        if isinstance(item, relations.Aggregate):
            text += self._format_order(item.order_by)
            text += f", {item.fraction:g}" if item.function.startswith("quantile") else ""
        else:
            text += self._format_clause("by", item.offset)
            text += self._format_clause(f"from {item.frame.unit} offset", item.frame.start)
            text += self._format_clause(f"up to {item.frame.unit} offset", item.frame.end)
        return f"{item.function}({text})"

    def _format_order(self, keys: Iterable[relations.SortKey]) -> str:
        terms = [self.format_expression(k.expression) + " DESC" * k.descending for k in keys]
        return f" in order of {', '.join(terms)}" if terms else ""

    def _define_columns(self, definitions: Iterable[relations.Definition]) -> None:
        for item in definitions:
            self._define_column(item.output, *self._format_node(item.expression))

    def _define_column(self, column: Column, text: str, precedence: int) -> None:
        self._definitions[column.name] = (text, precedence)
        if len(text) > _MAX_INLINE_LENGTH:
            self.sentences.append(f"Let {self._name_column(column)} be {text}.")

    def _name_column(self, column: Column) -> str:
        name = f"value_{next(self._value_numbers)}"
        self._definitions[column.name] = (name, _ATOM_PRECEDENCE)
        return name

    def _format_clause(self, keyword: str, expression: Expression | None) -> str:
        return "" if expression is None else f" {keyword} {self.format_expression(expression)}"

    def _format_list(self, expressions: Iterable[Expression]) -> str:
        return ", ".join(map(self.format_expression, expressions))

    def format_expression(self, expression: Expression, outer_precedence: int = 0) -> str:
        """Return expression in the style of SQL, in parentheses unless it binds more tightly."""
        text, precedence = self._format_node(expression)
        return text if precedence > outer_precedence else f"({text})"

    def _format_node(self, node: Expression) -> tuple[str, int]:
        match node:
            case Column():
                return self._definitions[node.name]
            case Constant():
                return _format_constant(node), _ATOM_PRECEDENCE
            case Parameter():
                return f"${node.name}", _ATOM_PRECEDENCE
            case Call():
                return f"{node.function}({self._format_list(node.arguments)})", _ATOM_PRECEDENCE
        return self._format_operation(node)

    def _format_operation(self, node: Operation) -> tuple[str, int]:
        first, *others = node.arguments
        if node.operator in _INFIX_OPERATORS:
            symbol, precedence = _INFIX_OPERATORS[node.operator]
            operands = (self.format_expression(item, precedence) for item in node.arguments)
            return f" {symbol} ".join(operands), precedence
        match node.operator:
            case "not" if isinstance(first, Operation) and first.operator == "is_null":
                operand = self.format_expression(first.arguments[0], _COMPARISON_PRECEDENCE)
                return f"{operand} IS NOT NULL", _COMPARISON_PRECEDENCE
            case "not":
                operand = self.format_expression(first, _COMPARISON_PRECEDENCE)
                return f"NOT {operand}", _NEGATION_PRECEDENCE
            case "is_null" | "in":
                operand = self.format_expression(first, _COMPARISON_PRECEDENCE)
                options = self._format_list(others[:_MAX_LISTED_OPTION_COUNT])
                if omitted_count := len(others[_MAX_LISTED_OPTION_COUNT:]):
                    options += f" and {omitted_count:,} more"
                test = f"IN ({options})" if others else "IS NULL"
                return f"{operand} {test}", _COMPARISON_PRECEDENCE
            case "cast" if node.type.kind == "double" or (
                first.type.kind != "double" and node.type.scale >= first.type.scale
            ):
                return self._format_node(first)
            case "cast":
                text = f"round({self.format_expression(first)}, {node.type.scale})"
            case "case":
                *texts, default = map(self.format_expression, node.arguments)
                branches = "".join(map("WHEN {} THEN {} ".format, texts[::2], texts[1::2]))
                text = f"CASE {branches}ELSE {default} END"
            case _:
                text = f"{node.operator}({self._format_list(node.arguments)})"
        return text, _ATOM_PRECEDENCE


def _format_constant(constant: Constant) -> str:
    value = decode_value(constant.value, constant.type)
    if value is None:
        return "NULL"
    if constant.type.kind in ("text", "date"):
        return "'" + str(value).replace("'", "''") + "'"
    return str(value).upper()
