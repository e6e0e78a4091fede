"""Finite automata for sets of texts. Each approximation only adds texts to a set."""

import itertools
import re
import string
import warnings
from collections.abc import Callable, Iterable, Iterator, Sequence
from re import _parser  # type: ignore[attr-defined]
from typing import Any, Literal, NamedTuple

_MAX_REGEXP_STATE_COUNT = 20_000
_MAX_RANGE_SIZE = 1_000
# RE2's classes are ASCII.
_CATEGORIES = {
    "DIGIT": string.digits,
    "SPACE": " \t\n\f\r",
    "WORD": string.ascii_letters + string.digits + "_",
}


class UndecidableError(Exception):
    """A text set has no automaton here, or the step limit is reached."""


class Characters(NamedTuple):
    """The characters in members, or with is_negated all others."""

    members: frozenset[str]
    is_negated: bool = False

    def intersect(self, other: "Characters") -> "Characters":
        """Return the characters that are in both."""
        if self.is_negated and other.is_negated:
            return Characters(self.members | other.members, True)
        if self.is_negated:
            return other.intersect(self)
        members = self.members - other.members if other.is_negated else self.members & other.members
        return Characters(members)

    def is_empty(self) -> bool:
        """Return whether no character is in the set."""
        return not self.members and not self.is_negated


ANY_CHARACTER = Characters(frozenset(), True)
# The other labels read no character. "begin" and "end" are anchors.
Label = Characters | Literal["begin", "end"] | None
# From a counter and an input, each output (None deletes the input) with the next counter.
Transducer = Callable[[int, Characters], Iterable[tuple[Characters | None, int]]]


class Automaton:
    """Nondeterministic. State 0 is the initial one, and state 1 the only accepting one."""

    def __init__(self) -> None:
        self.edges: list[list[tuple[Label, int]]] = [[], []]

    def add_edge(self, source: int, label: Label, target: int | None = None) -> int:
        """Add an edge to target, or else to a new state, and return that state."""
        if target is None:
            target = len(self.edges)
            self.edges.append([])
        self.edges[source].append((label, target))
        return target


class StepCounter:
    """Bounds the total time of transform_texts and has_common_text, whose input is untrusted."""

    def __init__(self, max_step_count: int) -> None:
        self._remaining_count = max_step_count

    def count_steps(self, step_count: int) -> None:
        """Raise UndecidableError once the limit is passed."""
        self._remaining_count -= step_count
        if self._remaining_count < 0:
            raise UndecidableError


class TextMatcher:
    """Tests many single texts against one automaton, by a lazy subset construction."""

    def __init__(self, automaton: Automaton, steps: StepCounter) -> None:
        self._edges = automaton.edges
        self._steps = steps
        self._initial_states = self._compute_closure([0], (None, "begin"))
        self._transitions: dict[tuple[frozenset[int], str], frozenset[int]] = {}

    def is_accepted(self, text: str) -> bool:
        """Return whether the automaton accepts text."""
        self._steps.count_steps(len(text))
        states = self._initial_states
        for character in text:
            if (key := (states, character)) not in self._transitions:
                self._transitions[key] = self._read_character(states, character)
            if not (states := self._transitions[key]):
                return False
        labels: tuple[Label, ...] = (None, "end") if text else (None, "begin", "end")
        return 1 in states or 1 in self._compute_closure(states, labels)

    def _read_character(self, states: frozenset[int], character: str) -> frozenset[int]:
        edges = [edge for state in states for edge in self._edges[state]]
        self._steps.count_steps(len(edges))
        targets = (
            target
            for label, target in edges
            if isinstance(label, Characters) and (character in label.members) != label.is_negated
        )
        return self._compute_closure(targets, (None,))

    def _compute_closure(self, states: Iterable[int], labels: Sequence[Label]) -> frozenset[int]:
        """Return states, and those that edges with labels lead to."""
        stack = list(visited := set(states))
        while stack:
            edges = self._edges[stack.pop()]
            self._steps.count_steps(len(edges))
            targets = {target for label, target in edges if label in labels} - visited
            visited |= targets
            stack += targets
        return frozenset(visited)


def build_trie(texts: Iterable[str]) -> Automaton:
    """Return the automaton of exactly texts."""
    automaton = Automaton()
    children: dict[tuple[int, str], int] = {}
    for text in texts:
        state = 0
        for character in text:
            if (state, character) not in children:
                label = Characters(frozenset(character))
                children[state, character] = automaton.add_edge(state, label)
            state = children[state, character]
        automaton.add_edge(state, None, 1)
    return automaton


def unite_automata(automata: Iterable[Automaton]) -> Automaton:
    """Return the automaton of the texts that any of automata accepts."""
    union = Automaton()
    for item in automata:
        offset = len(union.edges)
        union.edges += ([(label, offset + end) for label, end in edges] for edges in item.edges)
        union.add_edge(0, None, offset)
        union.add_edge(offset + 1, None, 1)
    return union


def build_range(bound: str, is_lower_bound: bool) -> Automaton:
    """Return the automaton of the texts from bound on, or else up to bound, inclusive."""
    if not bound.isascii():
        raise UndecidableError
    automaton, state = Automaton(), 0
    automaton.add_edge(1, ANY_CHARACTER, 1)
    for character in bound:
        smaller = frozenset(map(chr, range(ord(character) + is_lower_bound)))
        automaton.add_edge(state, Characters(smaller, is_lower_bound), 1)
        if not is_lower_bound:
            automaton.add_edge(state, "end", 1)
        state = automaton.add_edge(state, Characters(frozenset(character)))
    automaton.add_edge(state, None if is_lower_bound else "end", 1)
    return automaton


def parse_regexp(pattern: str) -> Automaton:
    """Return the automaton of the texts that match the whole RE2 pattern."""
    # Python reads these differently from RE2, and refuses the rest of RE2's own syntax.
    if "[:" in pattern or "{," in pattern:
        raise UndecidableError
    automaton = Automaton()
    try:
        with warnings.catch_warnings(action="ignore", category=FutureWarning):
            tree = _parser.parse(pattern)
        automaton.add_edge(_add_nodes(automaton, 0, tree, tree.state.flags), None, 1)
    except (re.error, OverflowError, RecursionError):
        raise UndecidableError from None
    return automaton


def _add_nodes(automaton: Automaton, state: int, nodes: Any, flags: int) -> int:
    """Add the path of a parsed expression from state, and return its last state."""
    if len(automaton.edges) > _MAX_REGEXP_STATE_COUNT:
        raise UndecidableError
    state = automaton.add_edge(state, None)
    for opcode, value in nodes:
        match opcode.name:
            case "SUBPATTERN":
                state = _add_nodes(automaton, state, value[3], (flags | value[1]) & ~value[2])
            case "BRANCH":
                ends = [_add_nodes(automaton, state, branch, flags) for branch in value[1]]
                state = automaton.add_edge(ends[0], None)
                for end in ends[1:]:
                    automaton.add_edge(end, None, state)
            case "MAX_REPEAT" | "MIN_REPEAT":
                minimum, maximum, body = value
                is_unbounded = maximum == _parser.MAXREPEAT
                for index in range(minimum + 1 if is_unbounded else maximum):
                    start = automaton.add_edge(state, None)
                    end = _add_nodes(automaton, start, body, flags)
                    state = automaton.add_edge(end, None)
                    if index >= minimum:
                        automaton.add_edge(start, None, state)
                        if is_unbounded:
                            automaton.add_edge(end, None, start)
            case "AT":
                anchors: dict[str, Label] = {"BEGINNING": "begin", "END": "end"}
                state = automaton.add_edge(state, anchors.get(value.name.split("_")[1]))
            case _:
                items = value if opcode.name == "IN" else [(opcode, value)]
                state = automaton.add_edge(state, _parse_class(items, flags))
    return state


def _parse_class(items: Any, flags: int) -> Characters:
    others = ANY_CHARACTER
    for opcode, value in items:
        match opcode.name:
            case "ANY" | "NEGATE":
                members, is_negated = "", opcode.name == "ANY"
            case "LITERAL" | "NOT_LITERAL":
                members, is_negated = chr(value), opcode.name == "NOT_LITERAL"
            case "RANGE" if value[1] - value[0] < _MAX_RANGE_SIZE:
                members, is_negated = "".join(map(chr, range(value[0], value[1] + 1))), False
            case "CATEGORY":
                members, is_negated = _CATEGORIES[value.name.split("_")[-1]], "_NOT_" in value.name
            case _:
                raise UndecidableError
        if flags & re.IGNORECASE:
            members += members.swapcase()
        others = others.intersect(Characters(frozenset(members), not is_negated))
    return (
        others
        if items[0][0].name == "NEGATE"
        else Characters(others.members, not others.is_negated)
    )


def transform_texts(source: Automaton, transducer: Transducer, steps: StepCounter) -> Automaton:
    """Return the automaton of transducer's outputs for the texts of source."""
    result, states, stack = Automaton(), {(0, 0): 0}, [(0, 0)]
    while stack:
        state, counter = key = stack.pop()
        steps.count_steps(1 + len(source.edges[state]))
        if state == 1:
            result.add_edge(states[key], None, 1)
        for label, target in source.edges[state]:
            outputs: Iterable[tuple[Label, int]] = [(None, counter)]
            if isinstance(label, Characters):
                outputs = transducer(counter, label)
            for output, next_counter in outputs:
                if (successor := (target, next_counter)) not in states:
                    stack.append(successor)
                states[successor] = result.add_edge(states[key], output, states.get(successor))
    return result


class _Position(NamedTuple):
    states: tuple[int, ...]
    has_begun: bool = False
    has_ended: bool = False


def has_common_text(automata: Sequence[Automaton], steps: StepCounter) -> bool:
    """Return whether all automata accept some one text."""
    stack = [_Position((0,) * len(automata))]
    visited = set(stack)
    while stack:
        position = stack.pop()
        if set(position.states) == {1}:
            return True
        for successor in _list_successors(automata, position, steps):
            if successor not in visited:
                visited.add(successor)
                stack.append(successor)
    return False


def _list_successors(
    automata: Sequence[Automaton], position: _Position, steps: StepCounter
) -> Iterator[_Position]:
    states, has_begun, has_ended = position
    reading_edges: list[list[tuple[Characters, int]]] = [[] for _ in automata]
    for index, automaton in enumerate(automata):
        steps.count_steps(len(automaton.edges[states[index]]))
        for label, target in automaton.edges[states[index]]:
            if isinstance(label, Characters):
                reading_edges[index].append((label, target))
            elif label != "begin" or not has_begun:
                targets = (*states[:index], target, *states[index + 1 :])
                yield _Position(targets, has_begun, has_ended or label == "end")
    for edges in () if has_ended else itertools.product(*reading_edges):
        steps.count_steps(1)
        characters = ANY_CHARACTER
        for label, _ in edges:
            characters = characters.intersect(label)
        if not characters.is_empty():
            yield _Position(tuple(target for _, target in edges), True)
