"""Plain text for a terminal, in which users' text has no control characters."""

import operator
import textwrap
from collections.abc import Iterable, Sequence

from riverbend.system.text import escape_for_terminal, escape_prose, is_printable_ascii
from riverbend.views.blocks import Block, Code, Fields, Section
from riverbend.views.formatting import Rows, Table, format_value, is_number


def format_blocks(blocks: Iterable[Block]) -> str:
    """Return blocks in order, with an empty line between them."""
    return "\n\n".join(filter(None, map(_format_block, blocks)))


def _format_block(block: Block) -> str:
    """A value's further lines are indented, so that none can pass for a part of the report."""
    match block:
        case Table():
            return _format_table(*block)
        case Fields():
            width = max(map(len, block.values)) + 2
            lines = [
                name.replace("_", " ").ljust(width)
                + format_value(value).replace("\n", "\n" + " " * width)
                for name, value in block.values.items()
            ]
        case Code():
            code = escape_for_terminal(block.text.strip("\n"), multiline=True)
            lines = [block.heading, textwrap.indent(code, "  ")]
        case Section():
            lines = [f"  {escape_prose(line)}" for line in block.lines]
            lines = lines and [block.heading, *lines]
        case _:
            lines = [escape_prose(block)]
    return escape_prose("\n".join(lines), multiline=True)


def _format_table(rows: Rows, columns: Sequence[str]) -> str:
    """Return aligned columns, one line per row.

    Rich's Table is not used: it wraps or cuts values at the terminal's width, which breaks ids
    and paths, and its layout takes seconds for thousands of rows.
    """
    padded_columns = []
    for column in columns:
        values = [row[column] for row in rows]
        cells, widths = _escape_cells(list(map(format_value, (column, *values))))
        column_width = max(widths)
        paddings = [" " * (column_width - width) for width in widths]
        operands = (paddings, cells) if any(map(is_number, values)) else (cells, paddings)
        header, *body = map(operator.add, *operands)
        padded_columns.append([header, "-" * column_width, *body])
    lines = ("  ".join(cells).rstrip() for cells in zip(*padded_columns, strict=True))
    return "\n".join(lines)


def _escape_cells(texts: list[str]) -> tuple[list[str], list[int]]:
    """Return each text in escaped form, and the terminal columns that it then occupies."""
    if is_printable_ascii("".join(texts)):
        return texts, list(map(len, texts))
    from rich.cells import cell_len

    cells = list(map(escape_prose, texts))
    return cells, list(map(cell_len, cells))
