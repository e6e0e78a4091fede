"""The parts of a report. markup.py renders them as HTML, and terminal.py as plain text."""

from collections.abc import Mapping, Sequence
from typing import NamedTuple

from riverbend.views.formatting import Table


class Fields(NamedTuple):
    """One labelled value per line. An underscore in a name is shown as a space."""

    values: Mapping[str, object]


class Section(NamedTuple):
    """A heading with a list, or nothing if the list is empty."""

    heading: str
    lines: Sequence[str]
    is_warning: bool = False


class Code(NamedTuple):
    """A heading with preformatted text."""

    heading: str
    text: str


# A str is a paragraph.
Block = str | Fields | Section | Code | Table
