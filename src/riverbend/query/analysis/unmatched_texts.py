"""Finds the comparisons and patterns that no text of a column's public domain can satisfy.

The column's texts pass through the SQL's functions as an automaton, which is then intersected with
that of the test. See journal/unmatched-patterns.md.
"""

import functools
import re
from collections.abc import Callable, Iterator, Mapping, Sequence
from typing import Literal, NamedTuple

from msgspec.structs import replace

from riverbend.model.codes import list_code_spellings
from riverbend.model.expressions import (
    TEXT,
    Call,
    Column,
    Constant,
    Expression,
    Operation,
    Parameter,
    Value,
    list_distinct_nodes,
)
from riverbend.model.relations import Relation, Scan, list_column_sources, walk_relation
from riverbend.model.schema import Column as SchemaColumn
from riverbend.model.schema import Schema
from riverbend.model.statistic import ParameterDomain
from riverbend.query.analysis.automata import (
    Automaton,
    StepCounter,
    TextMatcher,
    UndecidableError,
    build_trie,
    has_common_text,
    parse_regexp,
    transform_texts,
)
from riverbend.query.analysis.key_texts import translate_date_format
from riverbend.query.analysis.text_languages import (
    build_column_automaton,
    build_spelling_automaton,
    build_test_automaton,
    build_transducer,
)
from riverbend.query.plan import Aggregation, Plan
from riverbend.query.render.evaluation import evaluate_expression
from riverbend.query.rewriting import list_expressions
from riverbend.system.errors import InvalidRequestError
from riverbend.system.text import quote_value

_Origin = SchemaColumn | Expression
# By name, the values of the text parameters whose values are known.
ParameterTexts = Mapping[str, Sequence[str]]
# The texts of a column: those of its schema, their spellings in a source file, those without
# padding, or any.
_Domain = Literal["declared", "spellings", "trimmed", "any"]
# The usual ones of the characters that import removes around a text.
_PADDING = " \t\r\n\u00a0"
# Import reads such a code as an integer that was exported as a float.
_FLOAT_CODE_PATTERN = re.compile(r"([1-9][0-9]{3,})\.0+")
_MAX_LISTED_VALUES = 10
# A few seconds.
MAX_STEP_COUNT = 2_000_000
_MIRRORED_OPERATORS = {"less": "greater", "greater": "less"}
# A column's pattern may allow such a text behind a dot, as in A00.I214, but no real code has one.
_DOTLESS_CODE_PATTERN = re.compile(r"(?:%|\.\*)?([A-Za-z][0-9]{3})(?:%|\.\*|\$)?")
_TEST_FUNCTIONS = (
    *("like_escape", "ilike_escape", "starts_with", "ends_with", "contains"),
    *("regexp_matches", "regexp_full_match"),
)


class TextTest(NamedTuple):
    """operator(subject, *arguments). The arguments of "between" are its bounds."""

    operator: str
    subject: Expression
    arguments: tuple[Expression, ...]


class _Source(NamedTuple):
    """The texts that an expression can take from column, or from constants if that is None."""

    automaton: Automaton
    column: SchemaColumn | None = None
    sql: str = ""


_TEXTS_WITHOUT_DIGITS = _Source(parse_regexp(r"\D*"))


class Mismatch(NamedTuple):
    """A test that no declared text of its column satisfies.

    misspelled  it is written for another spelling or syntax, so the source rows may satisfy it
    impossible  no text that the column can store satisfies it
    unusual     undeclared text, which the column allows, could satisfy it
    """

    kind: Literal["misspelled", "impossible", "unusual"]
    # The test's part of the message, which is the same for every schema.
    summary: str
    hint: str

    def format_message(self) -> str:
        """Return the text of a warning."""
        return f"{self.summary}. {self.hint}"


def list_unmatched_texts(plan: Plan, schema: Schema, parameters: ParameterTexts) -> set[str]:
    """Return a warning for each test that no declared text satisfies."""
    warnings, steps = set(), StepCounter(MAX_STEP_COUNT)
    for aggregation in plan.aggregations:
        relations = list(walk_relation(aggregation.input))
        checker = TextChecker(relations, schema, parameters, steps)
        for test in dict.fromkeys(_list_tests(aggregation, relations)):
            warnings |= {item.format_message() for item in checker.list_mismatches(test) if item}
    return warnings


def list_unmatched_parameters(plan: Plan, schema: Schema, parameters: ParameterTexts) -> set[str]:
    """Return the warnings of list_unmatched_texts that the values in parameters cause."""
    warnings = list_unmatched_texts(plan, schema, parameters) if parameters else set()
    return warnings and warnings - list_unmatched_texts(plan, schema, {})


def collect_listed_texts(domains: Mapping[str, ParameterDomain]) -> ParameterTexts:
    """Return the values of each text parameter that lists them."""
    return {
        name: item.values for name, item in domains.items() if item.type == "text" and item.values
    }


def _trace_origins(
    relations: Sequence[Relation], schema: Schema
) -> dict[Expression, list[_Origin]]:
    """Return, for each column, the schema columns and the expressions whose values it copies."""
    origins: dict[Expression, list[_Origin]] = {}
    for relation in reversed(relations):
        if isinstance(relation, Scan):
            table = schema.list_tables()[relation.table_index]
            for column, source in zip(relation.columns, relation.sources, strict=True):
                origins[column] = [table.get_column(source)]
            continue
        for column, sources in list_column_sources(relation):
            items = (item for node in filter(None, sources) for item in origins.get(node, [node]))
            origins[column] = list({id(item): item for item in items}.values())
    return origins


def _list_tests(aggregation: Aggregation, relations: Sequence[Relation]) -> Iterator[TextTest]:
    """Yield each test and declared key, with every operand that may be its subject."""
    for node in list_distinct_nodes(*list_expressions((aggregation, *relations))):
        yield from list_node_tests(node)
    for expression, key in zip(aggregation.keys, aggregation.table.keys, strict=True):
        for value in key.values if key.type == TEXT else ():
            yield TextTest("equal", expression, (Constant(value, TEXT),))


def list_node_tests(node: Expression) -> Iterator[TextTest]:
    """Yield the tests of node itself, without those of its arguments."""
    yield from _list_bounds(node)
    match node:
        case Operation("equal" | "not_equal" | "in", (subject, *options)):
            yield from (TextTest("equal", subject, (option,)) for option in options)
            yield from (TextTest("equal", option, (subject,)) for option in options[:1])
        case Operation("like", (subject, pattern)):
            yield TextTest("like", subject, (pattern,))
        case Call("strpos", (subject, text)):
            yield TextTest("contains", subject, (text,))
        case Call(function, (subject, *arguments)) if function in _TEST_FUNCTIONS:
            yield TextTest(function, subject, tuple(arguments))
        case Operation("and", parts):
            bounds = {test[:2]: test.arguments for part in parts for test in _list_bounds(part)}
            for (operator, subject), lower in bounds.items():
                if operator == "greater" and (upper := bounds.get(("less", subject))):
                    yield TextTest("between", subject, lower + upper)


def _list_bounds(node: Expression) -> Iterator[TextTest]:
    if isinstance(node, Operation):
        operator = node.operator.removesuffix("_equal")
        if operator in _MIRRORED_OPERATORS:
            first, second = node.arguments
            yield TextTest(operator, first, (second,))
            yield TextTest(_MIRRORED_OPERATORS[operator], second, (first,))


class TextChecker:
    """Checks the tests of one aggregation. Each private method may raise UndecidableError."""

    def __init__(
        self,
        relations: Sequence[Relation],
        schema: Schema,
        parameters: ParameterTexts,
        steps: StepCounter,
    ) -> None:
        self._origins = _trace_origins(relations, schema)
        self._parameters = parameters
        self._steps = steps
        self._values: dict[Expression, Sequence[Value]] = {}
        self._sources: dict[object, _Source] = {}
        self._get_matcher = functools.cache(functools.partial(TextMatcher, steps=steps))

    def list_mismatches(self, test: TextTest) -> Iterator[Mismatch | None]:
        """Check test for each value of its one parameter or constant column with several.

        None stands for a value that may match.
        """
        try:
            yield from self._check_values(test) if test.subject.type == TEXT else [None]
        except (UndecidableError, InvalidRequestError):
            yield None

    def is_unmatched_label(self, test: TextTest, value: str) -> bool:
        """Return whether the SQL writes all texts of test's subject, and none passes with value."""
        try:
            sources = self._list_sources(test.subject, set(), 0, "declared")
            is_label = not any(item.column for item in sources)
            return is_label and not self._can_match(sources, test.operator, [value])
        except (UndecidableError, InvalidRequestError):
            return False

    def _check_values(self, test: TextTest) -> Iterator[Mismatch | None]:
        self._steps.count_steps(1)
        row_count = max(len(self._list_values(item)) for item in test.arguments)
        variables = self._list_variables(*test.arguments)
        if len(variables) > 1:
            raise UndecidableError
        for row_index in range(row_count):
            arguments = [self._get_value(item, row_index) for item in test.arguments]
            list_sources = functools.partial(self._list_sources, test.subject, variables, row_index)
            try:
                yield self._find_mismatch(list_sources, test.operator, arguments)
            except UndecidableError:
                yield None

    def _list_variables(self, *nodes: Expression) -> set[Expression]:
        leaves = (n for n in list_distinct_nodes(*nodes) if isinstance(n, Column | Parameter))
        return {leaf for leaf in leaves if len(self._list_values(leaf)) > 1}

    def _get_value(self, node: Expression, row_index: int) -> Value:
        values = self._list_values(node)
        return values[row_index if len(values) > 1 else 0]

    def _list_values(self, node: _Origin) -> Sequence[Value]:
        """Return the values of an expression that reads no stored column."""
        if isinstance(node, SchemaColumn):
            raise UndecidableError
        if node not in self._values:
            self._values[node] = ()
            self._values[node] = self._compute_values(node)
        if not self._values[node]:
            raise UndecidableError
        return self._values[node]

    def _compute_values(self, node: Expression) -> Sequence[Value]:
        if isinstance(node, Constant):
            return [node.value]
        if isinstance(node, Parameter):
            return node.codes or self._parameters.get(node.name, ())
        if isinstance(node, Column):
            # A number may be a count or a sum of its origins.
            origins = self._origins.get(node, ()) if node.type == TEXT else ()
            return list(dict.fromkeys(v for item in origins for v in self._list_values(item)))
        if len(self._list_variables(node)) > 1:
            return ()
        row_count = max(len(self._list_values(item)) for item in node.arguments)
        self._steps.count_steps(1000 + row_count)
        arguments: list[Expression] = []
        columns = {}
        for index, item in enumerate(node.arguments):
            values = self._list_values(item)
            if len(values) > 1:
                columns[f"argument_{index}"] = values
                arguments.append(Column(f"argument_{index}", item.type))
            else:
                arguments.append(Constant(values[0], item.type))
        return evaluate_expression(replace(node, arguments=tuple(arguments)), columns, {})

    def _list_sources(
        self, node: _Origin, variables: set[Expression], row_index: int, domain: _Domain
    ) -> list[_Source]:
        self._steps.count_steps(1)
        branches: Sequence[_Origin]
        match node:
            case SchemaColumn(type="text"):
                if (key := (id(node), domain)) not in self._sources:
                    self._sources[key] = _Source(self._build_domain(node, domain), node, node.name)
                return [self._sources[key]]
            case Constant(value):
                return [_Source(build_trie([] if value is None else [str(value)]))]
            case Call("dayname" | "monthname" as function):
                text_format = "%A" if function == "dayname" else "%B"
                return [_Source(parse_regexp(translate_date_format(text_format)))]
            case Call("strftime", (_, Constant(str(text_format)))):
                return [_Source(parse_regexp(translate_date_format(text_format)))]
            case Call(function, (text, *others)) if self._list_variables(*others) <= variables:
                arguments = tuple(self._get_value(item, row_index) for item in others)
                sources = self._list_sources(text, variables, row_index, domain)
                return [self._apply_function(item, function, arguments) for item in sources]
            case Column() if self._origins.get(node):
                branches = self._origins[node]
            case Operation("coalesce"):
                branches = node.arguments
            case Operation("case"):
                branches = (*node.arguments[1::2], node.arguments[-1])
            case _:
                raise UndecidableError
        return [
            s for item in branches for s in self._list_sources(item, variables, row_index, domain)
        ]

    def _build_domain(self, column: SchemaColumn, domain: _Domain) -> Automaton:
        if domain == "spellings":
            return build_spelling_automaton(column, self._steps)
        if domain == "trimmed":
            return parse_regexp(f"([^{_PADDING}](.*[^{_PADDING}])?)?")
        return build_column_automaton(column) if domain == "declared" else parse_regexp(".*")

    def _apply_function(
        self, source: _Source, function: str, arguments: tuple[Value, ...]
    ) -> _Source:
        key = (source.automaton, function, arguments)
        if key not in self._sources:
            transducer = build_transducer(function, arguments)
            automaton = transform_texts(source.automaton, transducer, self._steps)
            sql = f"{function}({', '.join([source.sql, *map(quote_value, arguments)])})"
            self._sources[key] = _Source(automaton, source.column, sql)
        return self._sources[key]

    def _can_match(self, sources: list[_Source], operator: str, arguments: list[Value]) -> bool:
        if operator == "equal" and isinstance(text := arguments[0], str):
            return any(self._get_matcher(item.automaton).is_accepted(text) for item in sources)
        tests = [(operator, arguments)]
        if operator == "between":
            tests = [("greater", arguments[:1]), ("less", arguments[1:])]
        automata = [build_test_automaton(*test) for test in tests]
        self._steps.count_steps(sum(len(item.edges) for item in automata))
        return any(has_common_text([item.automaton, *automata], self._steps) for item in sources)

    def _find_mismatch(
        self,
        list_sources: Callable[[_Domain], list[_Source]],
        operator: str,
        arguments: list[Value],
    ) -> Mismatch | None:
        sources = list_sources("declared")
        source, text = next((item for item in sources if item.column), None), arguments[0]
        if not source or not source.column or not isinstance(text, str):
            return None
        column, hint = source.column, _find_syntax_hint(operator, text)
        can_match = functools.partial(self._can_match, operator=operator, arguments=arguments)
        summary = f"{source.sql} {describe_failure(operator, arguments)}"
        trimmed_text = text.strip(_PADDING)
        is_padded = trimmed_text not in ("", text) and operator in ("equal", "like", "starts_with")
        if is_padded and not column.values and not can_match(list_sources("trimmed")):
            return Mismatch("misspelled", summary, f"Import writes {quote_value(trimmed_text)}.")
        if not column.values and not column.pattern:
            match = operator == "equal" and _FLOAT_CODE_PATTERN.fullmatch(text)
            if match and not column.import_rules.verbatim and all(map(_is_copy, sources)):
                advice = (
                    f"Import writes {quote_value(match[1])}. If a hospital's mapping imports the "
                    "column verbatim, use LIKE."
                )
                return Mismatch("misspelled", summary, advice)
            summary = f"{source.sql} is compared with {quote_value(text)}"
            return Mismatch("unusual", summary, hint) if hint else None
        if _is_placeholder(column, operator, text):
            return None
        if can_match(sources):
            hint = self._find_dotless_code_hint(sources, operator, text)
            return Mismatch("misspelled", summary, hint) if hint else None
        is_open = not column.values and column.import_rules.allows_other_text
        spelling_hint = self._find_spelling_hint(sources, operator, arguments)
        # A test such as LIKE 'u%' may be meant for words, which import does not respell.
        is_misspelled = hint or (
            (spelling_hint or can_match(list_sources("spellings")))
            and not (is_open and can_match([_TEXTS_WITHOUT_DIGITS]))
        )
        if column.values and not hint:
            listed_values = ", ".join(map(quote_value, column.values[:_MAX_LISTED_VALUES]))
            suffix = ", ..." if len(column.values) > _MAX_LISTED_VALUES else "."
            owner = "Its values" if source.sql == column.name else f"The values of {column.name}"
            hint = f"{owner} are {listed_values}{suffix}"
        hint = hint or spelling_hint
        if not hint:
            hint = f"Its codes have the pattern {quote_value(column.pattern)}"
            hint += ", so only other text could match." if is_open else "."
        if is_misspelled:
            return Mismatch("misspelled", summary, hint)
        is_possible = is_open and can_match(list_sources("any"))
        return Mismatch("unusual" if is_possible else "impossible", summary, hint)

    def _find_dotless_code_hint(
        self, sources: list[_Source], operator: str, text: str
    ) -> str | None:
        """Return the stored spelling of a code that a test can match only behind another's dot."""
        match = _DOTLESS_CODE_PATTERN.fullmatch(text)
        if not match or operator in ("equal", *_MIRRORED_OPERATORS, "between"):
            return None
        if self._can_match(sources, "starts_with", [match[1]]):
            return None
        return self._find_spelling_hint(sources, "starts_with", [match[1]])

    def _find_spelling_hint(
        self, sources: list[_Source], operator: str, arguments: list[Value]
    ) -> str | None:
        match = re.fullmatch(r"(\^?)([0-9A-Za-z.]+)([%$]?)", str(arguments[0]))
        if not match or operator == "between":
            return None
        texts = [match[1] + spelling + match[3] for spelling in list_code_spellings(match[2])]
        texts = [t for t in texts if self._can_match(sources, operator, [t, *arguments[1:]])]
        return f"Import writes {quote_value(texts[0])}." if len(texts) == 1 else None


def _is_copy(source: _Source) -> bool:
    """Return whether source has a column's digits and dots as they are stored."""
    functions = re.findall(r"(\w+)\(", source.sql)
    return source.column is not None and {"upper", "lower", "trim"}.issuperset(functions)


def _is_placeholder(column: SchemaColumn, operator: str, text: str) -> bool:
    """Return whether the test is a usual one for a missing code, such as '' or 'unknown'."""
    if column.values or operator != "equal":
        return False
    is_word = bool(re.fullmatch(r"[A-Za-z ]{3,}", text))
    return not text or (is_word and column.import_rules.allows_other_text)


def _find_syntax_hint(operator: str, text: str) -> str | None:
    if re.fullmatch(r"[%^]?\$[a-z]\w*%?", text):
        return "A parameter is written without quotes, as in LIKE $name || '%'."
    if "like" not in operator and re.fullmatch(r"%?[0-9A-Za-z.]{3,}%", text):
        return "Only LIKE reads % as a wildcard."
    return None


def describe_failure(operator: str, arguments: Sequence[Value]) -> str:
    """Return the predicate of a message about a subject that fails the test."""
    template = {
        "equal": "is never {}",
        "less": "is never less than {}",
        "greater": "is never greater than {}",
        "between": "is never between {} and {}",
        "starts_with": "never starts with {}",
        "ends_with": "never ends with {}",
        "contains": "never contains {}",
    }.get(operator, "never matches {}")
    return template.format(*map(quote_value, arguments))
