"""The error that refuses SQL, quoting the offending text."""

import contextlib
from collections.abc import Iterator

from sqlglot import ErrorLevel, exp

from riverbend.system.errors import InvalidRequestError
from riverbend.system.text import escape_for_terminal

_MAX_QUOTE_LENGTH = 160
_MAX_REASON_LENGTH = 2000


class RefusalError(InvalidRequestError):
    """`reason` says what is wrong and how to rewrite it; `node` is the offending syntax.

    Code that works on the plan raises it without a node, and `locate_refusals` adds one.
    """

    def __init__(self, reason: str, node: exp.Expr | None = None) -> None:
        self.reason = reason
        self.is_located = node is not None
        prefix = "cannot accept the SQL" if node is None else f"cannot accept {_quote_node(node)}"
        super().__init__(f"{prefix}: {escape_for_terminal(reason[:_MAX_REASON_LENGTH])}")


class MixedWindowError(RefusalError):
    """The partitions of `window` have the rows of several patients."""

    def __init__(self, reason: str, window: exp.Window) -> None:
        super().__init__(reason, window)
        self.window = window


@contextlib.contextmanager
def locate_refusals(node: exp.Expr) -> Iterator[None]:
    """Attribute to `node` each refusal raised in the block that quotes no text yet."""
    try:
        yield
    except RefusalError as error:
        if error.is_located:
            raise
        raise RefusalError(error.reason, node) from None


def format_node(node: exp.Expr) -> str:
    """Return `node` as one line of SQL of limited length."""
    if node.args.get("with_"):
        node = node.copy()
        node.set("with_", None)
    text = node.sql("duckdb", comments=False, unsupported_level=ErrorLevel.IGNORE)
    text = " ".join(text.split()).removeprefix(", ")
    if len(text) > _MAX_QUOTE_LENGTH:
        text = text[: _MAX_QUOTE_LENGTH - 3] + "..."
    return escape_for_terminal(text)


def _quote_node(node: exp.Expr) -> str:
    lines = [part.meta["line"] for part in node.walk() if "line" in part.meta]
    return f"`{format_node(node)}`" + (f" (line {min(lines)})" if lines else "")
