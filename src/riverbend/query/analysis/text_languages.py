"""The automata of a column's stored texts, of SQL's text functions, and of its text tests."""

import re
from collections.abc import Callable, Iterator, Sequence

from riverbend.model.expressions import Value
from riverbend.model.schema import MAX_TEXT_BYTES, Column
from riverbend.query.analysis.automata import (
    ANY_CHARACTER,
    Automaton,
    Characters,
    StepCounter,
    Transducer,
    UndecidableError,
    build_range,
    build_trie,
    parse_regexp,
    transform_texts,
)

# Of the other text that a column allows, only numeric codes such as ICD-9's count as expected.
_NUMERIC_CODE_PATTERN = r"[0-9]+(\.[0-9]+)?"
_Outputs = Iterator[tuple[Characters | None, int]]


def build_column_automaton(column: Column) -> Automaton:
    """Return the texts that the schema declares for column."""
    if column.values:
        return build_trie(column.values)
    if column.import_rules.allows_other_text:
        return parse_regexp(f"{column.pattern}|{_NUMERIC_CODE_PATTERN}")
    return parse_regexp(column.pattern or ".*")


def build_spelling_automaton(column: Column, steps: StepCounter) -> Automaton:
    """Return the declared texts of column in any letter case, with and without their dots."""

    def transduce(_: int, label: Characters) -> _Outputs:
        yield from _trim_characters(".")(0, label)
        yield from _convert_case(str.swapcase)(0, label)

    declared = build_trie(column.values) if column.values else parse_regexp(column.pattern)
    return transform_texts(declared, transduce, steps)


def build_test_automaton(operator: str, arguments: Sequence[Value]) -> Automaton:
    """Return the texts for which operator(text, *arguments) can be true."""
    match operator, *arguments:
        case "equal", str(text):
            return build_trie([text])
        case "less" | "greater", str(text):
            return build_range(text, operator == "greater")
        case "like", str(pattern):
            return parse_regexp(_translate_like(pattern, ""))
        case "like_escape" | "ilike_escape", str(pattern), str(escape):
            flags = "(?i)" if operator == "ilike_escape" else ""
            return parse_regexp(flags + _translate_like(pattern, escape))
        case "starts_with" | "ends_with" | "contains", str(text):
            prefix, suffix = ".*" * (operator != "starts_with"), ".*" * (operator != "ends_with")
            return parse_regexp(prefix + re.escape(text) + suffix)
        case "regexp_matches" | "regexp_full_match", str(pattern), "" | "c" | "i" as options:
            margin = ".*" * (operator == "regexp_matches")
            flags = "i" * (options == "i" or pattern.startswith("(?i)"))
            return parse_regexp(f"{margin}(?{flags}:{pattern.removeprefix('(?i)')}){margin}")
    raise UndecidableError


def _translate_like(pattern: str, escape: str) -> str:
    tokens = re.findall(f"{re.escape(escape)}.|." if escape else ".", pattern, re.DOTALL)
    return "".join({"%": ".*", "_": "."}.get(token) or re.escape(token[-1]) for token in tokens)


def build_transducer(function: str, arguments: Sequence[Value]) -> Transducer:
    """Return the transducer of function(text, *arguments)."""
    match function, *arguments:
        case ("lower" | "upper",):
            return _convert_case(getattr(str, function))
        case "left", int(length) if length >= 0:
            return _select_characters(0, length)
        case "substring", int(start), int(length) if start >= 0 and length >= 0:
            return _select_characters(max(start - 1, 0), max(start - 1 + length, 0))
        case "replace", str(old), str(new) if len(old) == 1 and len(new) <= 1:
            return _replace_character(old, new)
        case "split_part", str(separator), int(number) if len(separator) == 1 and number > 0:
            return _select_part(separator, number - 1)
        case "trim" | "ltrim" | "rtrim", *characters:
            return _trim_characters(str(characters[0]) if characters else " ")
    raise UndecidableError


def _convert_case(convert: Callable[[str], str]) -> Transducer:
    def transduce(_: int, label: Characters) -> _Outputs:
        members = "".join(label.members)
        is_exact = members.isascii() and not label.is_negated
        yield Characters(frozenset(convert(members))) if is_exact else ANY_CHARACTER, 0

    return transduce


def _select_characters(start: int, stop: int) -> Transducer:
    # substring without a length has a huge one, up to which nothing needs to count.
    max_index = stop if stop < MAX_TEXT_BYTES else start

    def transduce(index: int, label: Characters) -> _Outputs:
        yield label if start <= index < stop else None, min(index + 1, max_index)

    return transduce


def _split_label(label: Characters, character: str) -> Iterator[tuple[Characters, bool]]:
    """Yield the non-empty parts of label, each with whether it is character."""
    for is_match in (True, False):
        part = label.intersect(Characters(frozenset(character), not is_match))
        if not part.is_empty():
            yield part, is_match


def _replace_character(old: str, new: str) -> Transducer:
    def transduce(_: int, label: Characters) -> _Outputs:
        replacement = Characters(frozenset(new)) if new else None
        for part, is_match in _split_label(label, old):
            yield replacement if is_match else part, 0

    return transduce


def _select_part(separator: str, part_index: int) -> Transducer:
    def transduce(index: int, label: Characters) -> _Outputs:
        for part, is_match in _split_label(label, separator):
            is_selected = index == part_index and not is_match
            yield part if is_selected else None, min(index + is_match, part_index + 1)

    return transduce


def _trim_characters(characters: str) -> Transducer:
    """Approximate trim by deleting any of the occurrences of characters."""

    def transduce(_: int, label: Characters) -> _Outputs:
        yield label, 0
        if not label.intersect(Characters(frozenset(characters))).is_empty():
            yield None, 0

    return transduce
