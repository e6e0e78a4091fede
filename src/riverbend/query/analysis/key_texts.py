"""The texts that a group key can have, where its domain has too many to list."""

import datetime
import functools
import re

from riverbend.model.expressions import (
    DATE,
    TEXT,
    Call,
    Column,
    Constant,
    Expression,
    Operation,
    encode_value,
    get_column_names,
)
from riverbend.model.relations import Join, Relation, Values, get_output_names, walk_relation
from riverbend.query.analysis.inference import DomainInference
from riverbend.query.analysis.key_neighbors import collect_definitions, resolve_column
from riverbend.query.render.evaluation import evaluate_expression

_ANY_TEXT = "(?s:.*)"
_MAX_NODE_COUNT = 200
_ONE_ROW = Values((), ((),))
_PATTERNS = {
    "integer_to_text": "0|-?[1-9][0-9]*",
    "date_to_text": "[0-9]{4}-(?:0[1-9]|1[0-2])-(?:0[1-9]|[12][0-9]|3[01])",
}
# The specifiers of strftime whose texts all occur within the 28 years of the calendar's cycle.
_CYCLIC_SPECIFIERS = "aAbBdhjmuUVwW"
_CYCLE_START, _CYCLE_DAY_COUNT = datetime.date(2001, 1, 1), 28 * 366


class KeyTexts:
    """`pattern` matches every text of `key`. `labels` are the constants that it can equal."""

    def __init__(self, key: Expression, relation: Relation, inference: DomainInference) -> None:
        self._relations, self._inference = list(walk_relation(relation))[::-1], inference
        self._definitions = collect_definitions(relation)
        self._node_count = 0
        self.labels: list[str] = []
        self.pattern = re.compile(self._build_pattern(key, is_whole=True))
        self.is_unrestricted = f"(?:{_ANY_TEXT})" == self.pattern.pattern

    def _build_pattern(self, node: Expression, is_whole: bool = False) -> str:
        node = resolve_column(node, self._definitions)
        self._node_count += 1
        if self._node_count > _MAX_NODE_COUNT:
            return _ANY_TEXT
        match node:
            case Constant(value):
                self.labels += [value] if is_whole and isinstance(value, str) else []
                options = [re.escape(value)] if isinstance(value, str) else []
            case Operation("coalesce", results):
                options = [self._build_pattern(item, is_whole) for item in results]
            case Operation("case", arguments):
                results = (*arguments[1::2], arguments[-1])
                options = [self._build_pattern(item, is_whole) for item in results]
            case Call("concat", parts):
                options = ["".join(map(self._build_pattern, parts))]
            case Call("strftime", (_, Constant(str(text)))):
                options = [translate_date_format(text)]
            case _:
                options = self._list_options(node)
        return f"(?:{'|'.join(options)})" if options else "(?!)"

    def _list_options(self, node: Expression) -> list[str]:
        # A later filter on node does not restrict the value that LAG or MIN took from another row.
        names = get_column_names(node)
        sources = (item for item in self._relations if names <= get_output_names(item))
        # An outer join, LAG or an empty aggregate above the source can make any column NULL.
        rows = Join("left", _ONE_ROW, next(sources, _ONE_ROW))
        if values := self._inference.infer_domain(node, rows).values:
            return [re.escape(str(value)) for value in values]
        return [_PATTERNS.get(node.function, _ANY_TEXT) if isinstance(node, Call) else _ANY_TEXT]


def translate_date_format(text: str) -> str:
    """Return the pattern of the texts that strftime writes with the format text."""
    return "".join(map(_translate_specifier, re.findall("%-?.|[^%]", text)))


@functools.cache
def _translate_specifier(token: str) -> str:
    """Return the pattern of the texts that strftime writes for one specifier or character."""
    if not token.startswith("%"):
        return re.escape(token)
    if token[-1] not in _CYCLIC_SPECIFIERS:
        return {"%Y": "[0-9]{4}", "%G": "[0-9]{4}", "%y": "[0-9]{2}"}.get(token, _ANY_TEXT)
    start, day = encode_value(_CYCLE_START, DATE), Column("day", DATE)
    assert isinstance(start, int)
    call = Call("strftime", (day, Constant(token, TEXT)), TEXT)
    texts = evaluate_expression(call, {day.name: range(start, start + _CYCLE_DAY_COUNT)}, {})
    return f"(?:{'|'.join(re.escape(str(text)) for text in dict.fromkeys(texts))})"
