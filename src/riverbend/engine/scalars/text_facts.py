"""What the SQL and the parameters alone say about a table over a private dictionary.

The table itself depends on which texts occur in the data. These facts do not, so they choose the
kernel and the index.
"""

import math
from collections.abc import Sequence
from os.path import commonprefix
from typing import NamedTuple

from riverbend.engine.scalars.arrays import Array

# Ends a prefix that is a whole text. No stored text has this character.
END_OF_TEXT = "\0"
_ORDERINGS = ("less", "less_equal", "greater", "greater_equal", "not_equal")
_MAX_RANGE_PREFIX_COUNT = 32


class TextFacts(NamedTuple):
    """Facts about a function of the texts of a dictionary."""

    # Texts that agree in this many leading characters have equal results.
    decisive_length: float = math.inf
    # Whether the result is those characters.
    is_prefix: bool = False
    # The result is TRUE only for texts that start with one of these.
    prefixes: frozenset[str] = frozenset([""])
    # Whether the codes whose result is TRUE are one cyclic range, apart from NULL's.
    is_range: bool = False
    # The result is TRUE only if text >= low and text[: len(high)] <= high.
    low: str = ""
    high: str = ""

    @property
    def is_interval(self) -> bool:
        """Whether the codes whose result is TRUE are one range that does not wrap around."""
        return self.is_range and bool(self.low or self.high or "" not in self.prefixes)


NO_FACTS = TextFacts()
IDENTITY_FACTS = TextFacts(is_prefix=True)


def _list_range_prefixes(low: str, high: str) -> frozenset[str]:
    """Return prefixes of which every text within TextFacts.low and TextFacts.high has one."""
    prefix = commonprefix([low, high])  # noqa: RUF071
    if prefix not in (low, high):
        characters = range(ord(low[len(prefix)]), ord(high[len(prefix)]) + 1)
        if 0 < len(characters) <= _MAX_RANGE_PREFIX_COUNT:
            return frozenset(prefix + chr(item) for item in characters)
    return frozenset([prefix])


def derive_facts(name: str, arguments: Sequence[TextFacts | Array]) -> TextFacts:
    """Return the facts of the operator or function `name`. An Array is a constant argument."""
    inputs = [item for item in arguments if isinstance(item, TextFacts)]
    length = max(item.decisive_length for item in inputs)
    if name == "and":
        low = max(item.low for item in inputs)
        high = min((item.high for item in inputs if item.high), default="")
        options = [*(item.prefixes for item in inputs), _list_range_prefixes(low, high)]
        prefixes = max(options, key=lambda texts: min(map(len, texts)))
        is_range = all(item.is_interval for item in inputs)
        return TextFacts(length, prefixes=prefixes, is_range=is_range, low=low, high=high)
    if name == "or":
        return TextFacts(length, prefixes=frozenset().union(*(item.prefixes for item in inputs)))
    constants = [value for item in arguments if isinstance(item, Array) for value in item.to_list()]
    if len(inputs) > 1 or not inputs[0].is_prefix or not constants or None in constants:
        return TextFacts(length)
    if name in ("equal", "in"):
        texts = (text + END_OF_TEXT * (len(text) < length) for text in map(str, constants))
        return TextFacts(length, prefixes=frozenset(texts), is_range=len(constants) == 1)
    if name in _ORDERINGS:
        # For text < constant and its negation, the constant and all its extensions are alike.
        is_text_first = arguments[0] is inputs[0]
        names = ("less", "greater_equal") if is_text_first else ("greater", "less_equal")
        text = str(constants[0])
        facts = TextFacts(min(length, len(text) + (name not in names)), is_range=True)
        if name == "not_equal":
            return facts
        if name.startswith("greater") == is_text_first:
            return facts._replace(low=text)
        return facts._replace(high=text[: int(min(length, len(text)))])
    if arguments[0] is not inputs[0]:
        return TextFacts(length)
    if name == "left" and isinstance(constants[0], int) and 0 < constants[0] < 2**31:
        return TextFacts(min(length, constants[0]), is_prefix=True)
    if name not in ("like", "starts_with"):
        return TextFacts(length)
    pattern = prefix = str(constants[0])
    if name == "like":
        prefix = pattern.replace("_", "%").partition("%")[0]
        if pattern != prefix + "%":
            return TextFacts(length, prefixes=frozenset([prefix]))
    return TextFacts(min(length, len(prefix)), prefixes=frozenset([prefix]), is_range=True)
