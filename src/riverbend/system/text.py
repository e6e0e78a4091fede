"""Checks and escapes for text that one user writes and another reads."""

import re
import unicodedata
from collections.abc import Sequence

from riverbend.system.errors import InvalidRequestError

# The classes are explicit ranges, not Unicode categories, so that every Python version gives
# the same verdict. Tab and line feed are handled separately.
_CONTROLS = (
    r"\x00-\x08\x0b-\x1f\x7f-\x9f"  # C0 and C1 controls
    r"\u061c\u200e\u200f\u202a-\u202e\u2066-\u2069"  # bidirectional controls
    r"\u2028\u2029\ud800-\udfff"  # line and paragraph separators, surrogates
)
_INVISIBLES = (
    r"\xa0\u1680\u2000-\u200a\u202f\u205f\u2800\u3000"  # blanks other than U+0020
    r"\xad\u034f\u115f\u1160\u17b4\u17b5\u180b-\u180f\u200b-\u200d\u2060-\u206f\u3164"
    r"\ufe00-\ufe0f\ufeff\uffa0\ufff0-\ufffc\ufffe\uffff\U0001bca0-\U0001bca3"
    r"\U0001d173-\U0001d17a\U000e0000-\U000e0fff"  # default-ignorable code points
    r"\u0600-\u0605\u06dd\u070f\u0890\u0891\u08e2\U000110bd\U000110cd\U00013430-\U0001343f"
)
# Each takes a millisecond to compile, and most commands see only printable ASCII.
_SINGLE_LINE_PATTERN = rf"[\t\n{_CONTROLS}{_INVISIBLES}]"
_MULTILINE_PATTERN = rf"[{_CONTROLS}{_INVISIBLES}]"
# Ordinary prose has these: special spaces, the soft hyphen, joiners and emoji selectors.
_NOT_TYPOGRAPHIC_PATTERN = r"(?![\xa0\u2009\u202f\u3000\xad\u200c\u200d\ufe0e\ufe0f])"
_PROSE_PATTERN = rf"[{_CONTROLS}]"
# What str.isprintable refuses in Unicode 15, without the unassigned code points.
_NON_PRINTABLE_PATTERN = (
    rf"[\t\n{_CONTROLS}\xa0\xad\u0600-\u0605\u06dd\u070f\u0890\u0891\u08e2\u1680\u180e"
    r"\u2000-\u200d\u202f\u205f-\u206f\u3000\ue000-\uf8ff\ufdd0-\ufdef\ufeff\ufff9-\ufffb"
    r"\ufffe\uffff\U000110bd\U000110cd\U00013430-\U0001343f\U0001bca0-\U0001bca3"
    r"\U0001d173-\U0001d17a\U000e0000-\U000e00ff\U000e01f0-\U0010ffff]"
)
_FORMULA_START = r"[=+\-@\uff1d\uff0b\uff0d\uff20]"
# A spreadsheet that splits lines at semicolons or tabs also starts a cell after each of those and
# after a line break, whatever the quotes.
_FORMULA_PATTERN = re.compile(
    rf'\A(?=[\t\r\n]|\s*{_FORMULA_START})|(?<=[;\t\n])(?=(?:[^\S\t\n]|")*{_FORMULA_START})'
)
_MAX_QUOTED_LENGTH = 60
# Only the names of single sign-on have the part from "@".
MEMBER_NAME_PATTERN = re.compile(r"(?=.{1,64}\Z)[a-z0-9][a-z0-9._-]*(@[a-z0-9][a-z0-9._-]*)?")


def check_visible_text(text: str, name: str, *, multiline: bool = False) -> None:
    """Refuse code or a value with a control, invisible or direction-changing character.

    An approver must see exactly what will run. multiline admits tabs and line feeds.
    """
    _refuse_match(_MULTILINE_PATTERN if multiline else _SINGLE_LINE_PATTERN, text, name)


def check_prose(text: str, name: str) -> None:
    """Refuse control and direction-changing characters, but admit joiners and special spaces."""
    _refuse_match(_PROSE_PATTERN, text, name)


def is_printable_ascii(text: str) -> bool:
    """Tell whether text is within U+0020 to U+007E, in which no pattern above matches."""
    return text.isascii() and text.isprintable()


def is_printable(text: str) -> bool:
    """Like str.isprintable, but independent of the interpreter's Unicode version."""
    return is_printable_ascii(text) or not re.search(_NON_PRINTABLE_PATTERN, text)


def _refuse_match(pattern: str, text: str, name: str) -> None:
    match = None if is_printable_ascii(text) else re.search(pattern, text)
    if match is None:
        return
    character, offset = match.group(), match.start()
    line = text.count("\n", 0, offset) + 1
    column = offset - text.rfind("\n", 0, offset)
    raise InvalidRequestError(
        f"{name} contains the invisible or control character U+{ord(character):04X} "
        f"({unicodedata.name(character, 'unnamed')}) at line {line}, column {column}; "
        "delete it or replace it with a plain space"
    )


def escape_for_terminal(text: str, *, multiline: bool = False) -> str:
    """Return text with every control, invisible or direction-changing character spelled out.

    multiline keeps tabs and line feeds. The result is plain text, not Rich markup.
    """
    return _escape_matches(_MULTILINE_PATTERN if multiline else _SINGLE_LINE_PATTERN, text)


def escape_prose(text: str, *, multiline: bool = False) -> str:
    """Like escape_for_terminal, but keep the special spaces and joiners of ordinary prose."""
    pattern = _MULTILINE_PATTERN if multiline else _SINGLE_LINE_PATTERN
    return _escape_matches(_NOT_TYPOGRAPHIC_PATTERN + pattern, text)


def _escape_matches(pattern: str, text: str) -> str:
    if is_printable_ascii(text):
        return text
    return re.sub(pattern, lambda match: match.group().encode("unicode_escape").decode(), text)


def escape_csv_cell(value: object) -> object:
    """Return value for a CSV writer, so that neither a spreadsheet nor a terminal executes it.

    Only strings change: a negative number stays a number.
    """
    if not isinstance(value, str):
        return value
    text = escape_for_terminal(value, multiline=True)
    return _FORMULA_PATTERN.sub("'", text)


def format_count(count: int, noun: str = "") -> str:
    """Return count with thousands separators, and noun in the singular or the plural."""
    return f"{count:,} {noun}{'s' if noun and count != 1 else ''}".rstrip()


def quote_value(value: object) -> str:
    """Return a short, terminal-safe rendering of a user's value for an error message."""
    if isinstance(value, int) and value.bit_length() > 128:
        return f"an integer of {value.bit_length()} bits"
    text = str(value)
    if len(text) > _MAX_QUOTED_LENGTH:
        text = text[:_MAX_QUOTED_LENGTH] + "..."
    text = escape_for_terminal(text)
    return f"'{text}'" if isinstance(value, str) else text


def parse_assignments(assignments: Sequence[str], option: str) -> dict[str, str]:
    """Return the values of a repeated NAME=VALUE option by name."""
    values: dict[str, str] = {}
    for assignment in assignments:
        name, separator, value = assignment.partition("=")
        if not separator:
            raise InvalidRequestError(f"{option} {quote_value(assignment)} is not NAME=VALUE")
        if name in values:
            raise InvalidRequestError(f"{option} {quote_value(name)} is given twice")
        values[name] = value
    return values
