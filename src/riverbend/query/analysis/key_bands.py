"""Detects an entry of [keys] that lists the bands which a SELECT over cells computes from a key.

The entry would replace the key's own values, and each band would have only some of its rows. A
shift such as `year + 1 AS year` merges no values, so each of its rows is complete.
"""

import re
from collections.abc import Callable, Collection, Sequence
from typing import Any

from riverbend.model.expressions import (
    COMPARISON_OPERATORS,
    TEXT,
    Call,
    Column,
    Constant,
    Expression,
    Operation,
    Value,
    get_column_names,
    list_distinct_nodes,
)
from riverbend.model.relations import Relation, Values, list_scans, walk_relation
from riverbend.model.schema import Column as SchemaColumn
from riverbend.query.analysis.domains import Domain, make_listed_domain
from riverbend.query.analysis.inference import DomainInference
from riverbend.query.analysis.key_neighbors import (
    collect_definitions,
    list_nearby_values,
    resolve_column,
)
from riverbend.query.binder.declarations import DeclaredKey
from riverbend.query.binder.scopes import Compilation
from riverbend.query.rewriting import list_expressions

# If a key's numbers or dates cannot be listed, this many from the least declared one on are tried.
_PROBED_VALUE_COUNT = 5_000
_SPELLING_FUNCTIONS = "upper", "lower", "trim", "ltrim", "rtrim"


def find_banded_key(
    compilation: Compilation, name: str, value: Expression, relation: Relation
) -> DeclaredKey | None:
    """Return the key of the entry `name`, if value merges its values into most of the entry's."""
    keys = compilation.declarations.keys.list_entry_keys(name, compilation.declared_keys)
    definition = resolve_column(value, collect_definitions(relation) if keys else {})
    for key in keys:
        columns = [
            column.name
            for scan in list_scans(relation)
            for column, source in zip(scan.columns, scan.sources, strict=True)
            if source == key.name and column.type == key.expression.type
        ]
        if columns and _is_looked_up_band(key, definition, relation):
            return key
        if _is_copy_or_label(definition, key.values):
            continue

        def infer_results(domain: Domain, columns: list[str] = columns) -> Domain:
            inference = DomainInference(compilation.declarations.parameter_domains)
            domains = dict.fromkeys(columns, domain.allow_null(False))
            inference.scan_domains = compilation.inference.scan_domains | domains
            return inference.infer_domain(value, relation)

        if columns and _is_band(key, value, relation, infer_results):
            return key
    return None


def _is_looked_up_band(key: DeclaredKey, value: Expression, relation: Relation) -> bool:
    """Return whether value is a constant table's column that lists most of the entry's values.

    A column that the SQL equates with a key is no band. Neither are consecutive values, unless
    another constant column has their ends.
    """
    nodes, definitions = tuple(walk_relation(relation)), collect_definitions(relation)
    constants = {
        item.value
        for node in nodes
        if isinstance(node, Values)
        for row in node.rows
        for column, item in zip(node.columns, row, strict=True)
        if column == value and isinstance(item, Constant)
    }
    declared, inputs = set(key.values), key.domain.list_values(key.expression.type)
    if 2 * len(constants & declared) < len(declared) or (inputs and declared.issuperset(inputs)):
        return False
    constant_columns = {c for node in nodes if isinstance(node, Values) for c in node.columns}
    expressions = list_distinct_nodes(*list_expressions(nodes))
    compared_columns = constant_columns & {
        resolve_column(item, definitions)
        for test in expressions
        if isinstance(test, Operation) and test.operator in COMPARISON_OPERATORS
        for item in list_distinct_nodes(test)
    }
    if compared_columns <= {value} and _has_consecutive_values(key):
        return False
    for test in expressions:
        if isinstance(test, Operation) and test.operator == "equal":
            sides = {resolve_column(item, definitions) for item in test.arguments}
            others = (item for item in sides - constant_columns if get_column_names(item))
            if value in sides and any(_is_copy_or_label(item, declared) for item in others):
                return False
    return True


def _has_consecutive_values(key: DeclaredKey) -> bool:
    """Return whether the entry lists every value that the key can have between its ends."""
    declared: list[Any] = sorted(set[Any](key.values))
    values: Sequence[Any] | None = key.domain.list_values(key.expression.type)
    if values is None and key.expression.type != TEXT:
        values = list_nearby_values(key.expression, key.relation, declared)
    if values is None:
        return isinstance(declared[0], int) and declared[-1] - declared[0] < len(declared)
    return set(declared).issuperset(v for v in values if declared[0] <= v <= declared[-1])


def is_stored_spelling(
    compilation: Compilation, name: str, value: Expression, relation: Relation
) -> bool:
    """Return whether value only trims a stored key's texts or sets their case, as import has done.

    Such a column merges no other stored text into those of the entry `name`.
    """
    keys = compilation.declarations.keys.list_entry_keys(name, compilation.declared_keys)
    definitions, sets_case = collect_definitions(relation) if keys else {}, False
    value = source = resolve_column(value, definitions)
    while isinstance(source, Call) and source.function in _SPELLING_FUNCTIONS:
        if source.arguments[1:] not in ((), (Constant(" ", TEXT),)):
            return False
        sets_case |= len(source.arguments) == 1
        source = resolve_column(source.arguments[0], definitions)
    scanned = _find_source(source, relation) if source != value else None
    if scanned is None or all(key.name != scanned[1] for key in keys):
        return False
    for key in keys:
        stored = resolve_column(key.expression, collect_definitions(key.relation))
        if (found := _find_source(stored, key.relation)) is None:
            return False
        column = compilation.schema.list_tables()[found[0]].get_column(found[1])
        if sets_case and not all(_has_one_case(column, str(text)) for text in key.values):
            return False
    return True


def _find_source(value: Expression, relation: Relation) -> tuple[int, str] | None:
    """Return the table index and the name under which a scan of relation reads value."""
    scans = (scan for scan in list_scans(relation) if value in scan.columns)
    return next(((s.table_index, s.sources[s.columns.index(value)]) for s in scans), None)


def _has_one_case(column: SchemaColumn, text: str) -> bool:
    """Return whether import stores no other text that differs from text only in letter case."""
    if column.values:
        return all(item == text or item.lower() != text.lower() for item in column.values)
    if text.lower() == text.upper():
        return True
    cases = {text, text.lower(), text.upper()}
    matches = [item for item in cases if re.fullmatch(column.pattern, item)]
    # Where other text is allowed, a mapping's verbatim_columns keeps every spelling.
    return matches == [text] and not column.import_rules.allows_other_text


def _is_copy_or_label(value: Expression, declared: Collection[Value]) -> bool:
    match value:
        case Constant():
            return value.value not in declared
        case Operation("coalesce", results):
            return all(_is_copy_or_label(item, declared) for item in results)
        case Operation("case", arguments):
            results = (*arguments[1::2], arguments[-1])
            return all(_is_copy_or_label(item, declared) for item in results)
    return isinstance(value, Column)


def _is_band(
    key: DeclaredKey,
    value: Expression,
    relation: Relation,
    infer_results: Callable[[Domain], Domain],
) -> bool:
    key_type, declared = key.expression.type, set(key.values)
    inputs = key.domain.list_values(key_type)
    if inputs is not None and declared.issuperset(inputs):
        return False
    if inputs is None and key_type == TEXT:
        # Each declared text is its own band, as E11 is for left(code, 3).
        return declared == set(infer_results(make_listed_domain(declared)).values or ())
    numbers = [item for item in declared if isinstance(item, int | float)]
    is_listed = inputs is not None
    if inputs is None:
        start = min(numbers, default=0)
        step = 0.25 if key_type.kind == "double" else 1
        inputs = tuple(start + index * step for index in range(_PROBED_VALUE_COUNT))
    results = infer_results(make_listed_domain(inputs)).values
    # A value that does not read the key has the same results for one input.
    is_constant = results == infer_results(make_listed_domain(inputs[:1])).values
    if results is None or is_constant or len(results) >= len(inputs):
        return False
    bands = declared.intersection(results)
    if not is_listed:
        domain, nearby = infer_results(key.domain), list_nearby_values(value, relation, numbers)
        possible = declared.intersection(nearby or ())
        bands |= {n for n in numbers if n in possible and domain.low <= n <= domain.high}
    return 2 * len(bands) >= len(declared)
