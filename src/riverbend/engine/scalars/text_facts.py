"""What the SQL and the parameters alone say about a table over a private dictionary.

The table itself depends on which texts occur in the data. These facts do not, so they choose the
kernel and the index.
"""

import math
from collections.abc import Sequence
from typing import NamedTuple

from riverbend.engine.scalars.arrays import Array

# Ends a prefix that is a whole text. No stored text has this character.
END_OF_TEXT = "\0"
_ORDERINGS = ("less", "less_equal", "greater", "greater_equal", "not_equal")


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


NO_FACTS = TextFacts()
IDENTITY_FACTS = TextFacts(is_prefix=True)


def derive_facts(name: str, arguments: Sequence[TextFacts | Array]) -> TextFacts:
    """Return the facts of the operator or function `name`. An Array is a constant argument."""
    inputs = [item for item in arguments if isinstance(item, TextFacts)]
    length = max(item.decisive_length for item in inputs)
    if name == "and":
        prefixes = max((item.prefixes for item in inputs), key=lambda texts: min(map(len, texts)))
        return TextFacts(length, prefixes=prefixes)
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
        return TextFacts(min(length, len(str(constants[0])) + (name not in names)), is_range=True)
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
