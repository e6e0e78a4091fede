"""A range of a request's SQL whose ends depend on a run's parameters."""

from typing import Any

import msgspec

from riverbend.model.expressions import Expression, Parameter, list_distinct_nodes


class ParameterRange(msgspec.Struct, frozen=True):
    """low and high have one type and read no column. If is_strict, an end is excluded."""

    low: Expression
    high: Expression
    is_strict: bool

    @property
    def parameter_names(self) -> list[str]:
        """The parameters that low reads, and then those of high."""
        nodes = (node for end in (self.low, self.high) for node in list_distinct_nodes(end))
        return list(dict.fromkeys(node.name for node in nodes if isinstance(node, Parameter)))

    def is_empty(self, low: Any, high: Any) -> bool:
        """Return whether no value lies between these values of the ends."""
        return None not in (low, high) and bool(low >= high if self.is_strict else low > high)
