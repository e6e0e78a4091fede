"""Makes an error in a request's SQL name a line of the request file, as a TOML error does."""

import contextlib
import os
import re
from collections.abc import Iterator
from pathlib import Path

from riverbend.model.request_file import MAX_REQUEST_BYTES, RequestSource
from riverbend.system.errors import InvalidRequestError
from riverbend.system.toml_files import read_text

# A draft's SQL has no leading white space.
_SQL_START_PATTERN = r"""(?m)^[ \t]*["']?sql["']?[ \t]*=[ \t]*(?P<multiline>("{3}|'{3})\s*)?"""
_SQL_LINE_PATTERN = (
    r"(` \(line |syntax error on line |SQL: line |sql contains .*? at line )([0-9]+)"
)


def convert_sql_line(message: str, file_text: str) -> str:
    """Return an error's message with its line of the SQL, if any, as a line of file_text."""
    start, match = re.search(_SQL_START_PATTERN, file_text), re.search(_SQL_LINE_PATTERN, message)
    if start is None or match is None:
        return message
    line = file_text.count("\n", 0, start.end()) + (int(match[2]) if start["multiline"] else 1)
    return f"{message[: match.start(2)]}{line}{message[match.end() :]}"


@contextlib.contextmanager
def locate_sql_errors(source: RequestSource) -> Iterator[None]:
    """Apply convert_sql_line to an error of the block, if source is a regular file."""
    try:
        yield
    except InvalidRequestError as error:
        if isinstance(source, str | os.PathLike) and re.search(_SQL_LINE_PATTERN, str(error)):
            path = Path(source).expanduser()
            if path.is_file():
                error.args = (convert_sql_line(str(error), read_text(path, MAX_REQUEST_BYTES)),)
        raise
