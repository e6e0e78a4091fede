"""Refuses a request whose [keys] list a value that the key never has, in place of one it has.

Such a cell holds only noise, and the rows that it was meant for are dropped. An impossible value
that displaces none is harmless. The rule needs every hospital's schema, so the client applies it.
See journal/unmatched-keys.md.
"""

import bisect
import collections
import difflib
import re
from collections.abc import Iterable, Mapping, Sequence
from typing import Any

from riverbend.model.expressions import (
    DOUBLE,
    TEXT,
    Constant,
    Value,
    ValueType,
    decode_value,
    encode_value,
)
from riverbend.model.relations import walk_relation
from riverbend.model.scalars import parse_scalar
from riverbend.model.schema import Schema
from riverbend.model.statistic import Statistic, expand_key_domain
from riverbend.query import limits
from riverbend.query.analysis.automata import StepCounter
from riverbend.query.analysis.inference import DomainInference
from riverbend.query.analysis.key_neighbors import list_nearby_values
from riverbend.query.analysis.key_texts import KeyTexts
from riverbend.query.analysis.unmatched_texts import MAX_STEP_COUNT, Mismatch, TextChecker, TextTest
from riverbend.query.binder.cell_tables import convert_key_value
from riverbend.query.binder.declarations import DOUBLE_KEY_DIGITS, DeclaredKey
from riverbend.query.compiler import bind_patient_rows, bind_statistic, lower_statistic
from riverbend.system.errors import InvalidRequestError
from riverbend.system.text import quote_value

_MAX_SHOWN_VALUES = 6
# The least share of equal characters in a text and the label that it misspells.
_MIN_SIMILARITY = 0.75


def refuse_unmatched_keys(statistic: Statistic, schemas: Mapping[str, Schema]) -> None:
    """Raise InvalidRequestError that names the values to declare. schemas is by dataset."""
    limits.raise_recursion_limit()
    uses = collections.defaultdict[object, list[tuple[str, DeclaredKey]]](list)
    inferences: dict[str, DomainInference] = {}
    for dataset, schema in schemas.items() if statistic.keys else ():
        declared_keys, inferences[dataset] = _list_declared_keys(statistic, schema)
        for key in declared_keys:
            uses[key.name, key.entry].append((dataset, key))
    for keys in uses.values():
        domains = [_list_possible_values(key) for _, key in keys]
        # A value is no mistake if another schema or aggregation has it under the same entry.
        usable = set[Any]().union(*filter(None, domains))
        descriptions: dict[Value, str] = {}
        for (dataset, key), possible in zip(keys, domains, strict=True):
            if possible is None and key.expression.type == TEXT:
                misspelled = _find_misspelled_texts(key, schemas[dataset], inferences[dataset])
                usable |= set(key.values) - misspelled.keys()
                descriptions = misspelled | descriptions
        _check_shared_entry(keys, domains, usable)
        for (dataset, key), possible in zip(keys, domains, strict=True):
            if possible is not None:
                message = _find_displaced_values(key, possible, usable)
            elif key.expression.type == TEXT and not usable.issuperset(key.values):
                value = next(item for item in key.values if item not in usable)
                message = f"lists a value that the key never has: {descriptions[value]}"
            else:
                message = None
            if message:
                prefix = f"with the schema of {dataset}: " if len(schemas) > 1 else ""
                raise InvalidRequestError(f"{prefix}keys.{key.name} {message}")


def _check_shared_entry(
    keys: Sequence[tuple[str, DeclaredKey]], domains: Sequence[list[Any] | None], usable: set[Any]
) -> None:
    """Refuse an entry that has values of one aggregation's key, and none of another's."""
    matches = collections.defaultdict[str, list[bool]](list)
    for (dataset, key), possible in zip(keys, domains, strict=True):
        declared = set(_round_values(key, key.values))
        is_foreign = bool(possible and declared.isdisjoint(possible) and declared & usable)
        matches[dataset].append(not is_foreign)
    # Another hospital's schema may have the values.
    if not any(map(all, matches.values())):
        raise InvalidRequestError(
            f"keys.{keys[0][1].name} applies to each SELECT with that output column, and lists no "
            "value that the key of one of them has; add its values, or give it another alias"
        )


def _list_declared_keys(
    statistic: Statistic, schema: Schema
) -> tuple[list[DeclaredKey], DomainInference]:
    """Return the group keys with declared values, or the categorical columns of a model."""
    if not statistic.model:
        _, compilation, _ = bind_statistic(*lower_statistic(statistic, schema), schema)
        return compilation.declared_keys, compilation.inference
    _, compilation, query = bind_patient_rows(statistic, schema)
    keys, columns = [], {item.name.lower(): item.expression for item in query.fields}
    for name, entry in statistic.keys.items():
        column, label = columns[name.lower()], f"keys.{name}"
        # A model compares Booleans with 0 and 1, and both are possible.
        if "boolean" in (column.type.kind, entry.type):
            continue
        levels = expand_key_domain(entry, label) or ()
        values = [convert_key_value(level, column.type, label) for level in levels]
        domain = compilation.inference.infer_domain(column, query.relation)
        keys.append(DeclaredKey(name, column, query.relation, entry, values, domain))
    return keys, compilation.inference


def _list_possible_values(key: DeclaredKey) -> list[Any] | None:
    """Return the key's sorted values, or those around its declared ones, or None if unknown."""
    value_type, domain = key.expression.type, key.domain
    values: Sequence[Any] | None = domain.list_values(value_type)
    if values is None and value_type != TEXT:
        values = list_nearby_values(key.expression, key.relation, _round_values(key, key.values))
    return None if values is None else sorted(set(_round_values(key, values)))


def _round_values(key: DeclaredKey, values: Iterable[Any]) -> list[Any]:
    """Return values, with doubles rounded to the digits in which they match a declared value."""
    if key.expression.type != DOUBLE:
        return list(values)
    exponent = int(f"{max(abs(float(item or 0)) for item in key.values):e}".partition("e")[2])
    return [round(value, DOUBLE_KEY_DIGITS - 1 - exponent) for value in values]


def _find_displaced_values(key: DeclaredKey, possible: list[Any], usable: set[Any]) -> str | None:
    """Describe the impossible values that stand for undeclared ones, if there are any."""
    declared, value_type = set(_round_values(key, key.values)), key.expression.type
    impossible = sorted(declared.difference(possible))
    undeclared = [value for value in possible if value not in declared]
    if value_type == TEXT:
        spellings = {_normalize_text(value): value for value in undeclared}
        replacements = {
            value: [twin] if (twin := spellings.get(_normalize_text(value))) else undeclared
            for value in impossible
            if value not in usable or _normalize_text(value) in spellings
        }
    else:
        replacements = {
            value: _list_displaced_neighbors(value, possible, declared, _find_range_end(key))
            for value in impossible
            if value not in usable
        }
        # Numbering from 1 in place of 0, as with 1 to 7 for dayofweek, or the reverse, leaves the
        # neighbor declared. Any other shifted range may omit its first or last value on purpose.
        is_renumbered = {*possible[:1], min(declared, default=None)} == {0, 1}
        if (
            is_renumbered
            and len(replacements) == len(undeclared) == 1
            and key.domain.list_values(value_type)
        ):
            replacements = dict.fromkeys(replacements, undeclared)
    replacements = {value: items for value, items in replacements.items() if items}
    if not replacements:
        return None
    expected = sorted(set().union(*replacements.values()))
    return (
        f"lists {_format_values(list(replacements), value_type)}, which the key never has, so "
        "those cells would hold only noise; remove them, or declare values that it has: "
        + _format_values(expected, value_type)
    )


def _find_range_end(key: DeclaredKey) -> Any:
    """Return the representation of the max of the key's entry, or None if it lists its values."""
    entry = key.entry
    if entry.type is None or entry.maximum is None:
        return None
    return encode_value(parse_scalar(entry.type, entry.maximum, "max"), key.expression.type)


def _list_displaced_neighbors(
    value: Any, possible: list[Any], declared: set[Any], range_end: Any
) -> list[Any]:
    """Return the undeclared ones of the possible values on each side of value."""
    index = bisect.bisect(possible, value)
    neighbors = possible[max(index - 1, 0) : index + 1]
    undeclared = [item for item in neighbors if item not in declared]
    if range_end is not None and declared.intersection(neighbors):
        # A range with a finer step than the key's may end between two of its values.
        return [item for item in undeclared if min(declared) < item <= range_end]
    return undeclared


def _find_misspelled_texts(
    key: DeclaredKey, schema: Schema, inference: DomainInference
) -> dict[Value, str]:
    """Describe each declared text that the key's format, its labels and its codes do not give."""
    relations, descriptions = list(walk_relation(key.relation)), dict[Value, str]()
    checker = TextChecker(relations, schema, {}, StepCounter(MAX_STEP_COUNT))
    texts = KeyTexts(key.expression, key.relation, inference)
    labels = {_normalize_text(item): item for item in texts.labels if item not in key.values}
    for value in (item for item in key.values if isinstance(item, str)):
        if value in texts.labels:
            continue
        test = TextTest("equal", key.expression, (Constant(value, TEXT),))
        # A column could store any word, but one that resembles an undeclared label stands for it.
        cutoff = 1 if re.search("[0-9]", value) else _MIN_SIMILARITY
        similar_labels = difflib.get_close_matches(_normalize_text(value), labels, 1, cutoff)
        match list(checker.list_mismatches(test)):
            case _ if similar_labels:
                label = quote_value(labels[similar_labels[0]])
                descriptions[value] = f"{quote_value(value)}, where sql writes {label}"
            case [Mismatch(kind="misspelled" | "impossible") as mismatch]:
                descriptions[value] = mismatch.format_message()
            case _ if not texts.pattern.fullmatch(value):
                descriptions[value] = f"{quote_value(value)} is not in the format that sql writes"
    return descriptions


def _normalize_text(text: str) -> str:
    return "".join(text.casefold().split())


def _format_values(values: Sequence[Any], value_type: ValueType) -> str:
    format_value = quote_value if value_type == TEXT else str
    texts = [format_value(decode_value(item, value_type)) for item in values[:_MAX_SHOWN_VALUES]]
    omitted_count = len(values) - len(texts)
    return ", ".join(texts) + (f" and {omitted_count:,} more" if omitted_count else "")
