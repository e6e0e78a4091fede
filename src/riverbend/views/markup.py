"""HTML for notebooks and the console. Values are escaped, and invisible characters spelled out."""

from collections.abc import Iterable

from markupsafe import Markup, escape

from riverbend.system.text import escape_for_terminal, escape_prose
from riverbend.views.blocks import Block, Code, Fields, Section
from riverbend.views.formatting import Table, format_value, is_number

MAX_ROW_COUNT = 100


def render_element(tag: str, *children: object, **attributes: object) -> Markup:
    """Return an element. class_ and aria_label stand for class and aria-label."""
    attribute_text = "".join(
        f' {name.rstrip("_").replace("_", "-")}="{escape_value(value)}"'
        for name, value in attributes.items()
        if value != ""
    )
    return Markup(f"<{tag}{attribute_text}>{''.join(map(escape_value, children))}</{tag}>")


def escape_value(value: object) -> Markup:
    """Return value as HTML text, unless it is Markup already."""
    if isinstance(value, Markup):
        return value
    return escape(escape_prose(format_value(value), multiline=True))


def render_notebook(title: str, blocks: Iterable[Block]) -> str:
    """Return the output of a notebook's cell."""
    # A notebook aligns every cell to the right, and lacks the console's style sheet.
    style = render_element("style", ".riverbend :is(td, th):not(.number) { text-align: left }")
    # The other classes keep MathJax from typesetting the text between two dollar signs.
    classes = "riverbend tex2jax_ignore mathjax_ignore"
    heading = title and render_element("h4", title)
    return str(render_element("div", style, heading, render_blocks(blocks), class_=classes))


def render_blocks(blocks: Iterable[Block]) -> Markup:
    """Return blocks in order."""
    return Markup().join(map(_render_block, blocks))


def _render_block(block: Block) -> Markup:
    match block:
        case Table():
            return render_table(block)
        case Fields():
            items = (
                render_element("dt", name.replace("_", " ")) + render_element("dd", value)
                for name, value in block.values.items()
                if format_value(value)
            )
            return render_element("dl", *items)
        case Code():
            code = escape_for_terminal(block.text, multiline=True)
            return render_element("h3", block.heading) + render_element("pre", code)
        case Section() if block.lines:
            lines = render_element("ul", *(render_element("li", line) for line in block.lines))
            classes = "summary notice warning" if block.is_warning else "summary"
            return render_element("div", render_element("h3", block.heading), lines, class_=classes)
        case Section():
            return Markup()
    return render_element("p", block)


def render_table(table: Table) -> Markup:
    """Return up to MAX_ROW_COUNT rows, and a note if there are more. NULL is a dash."""
    rows = table.rows[:MAX_ROW_COUNT]
    if not rows:
        return render_element("p", "No rows.", class_="muted")
    classes = {name: "number" * any(is_number(row[name]) for row in rows) for name in table.columns}

    def render_row(tag: str, values: Iterable[object]) -> Markup:
        cells = (
            render_element(tag, "—" if value is None else value, class_=name)
            for value, name in zip(values, classes.values(), strict=True)
        )
        return render_element("tr", *cells)

    head = render_element("thead", render_row("th", classes))
    body = render_element("tbody", *(render_row("td", map(row.get, classes)) for row in rows))
    element = render_element("table", head, body, class_="values")
    html = render_element("div", element, class_="scroll")
    if len(table.rows) > len(rows):
        note = f"The first {len(rows)} of {len(table.rows):,} rows."
        html += render_element("p", note, class_="muted")
    return html
