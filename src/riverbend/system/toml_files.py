"""Reading the TOML that users write, in bounded time and with errors that name the cause."""

import os
import re
import tomllib
from decimal import Decimal, InvalidOperation
from pathlib import Path
from typing import Any, TypeVar

import msgspec

from riverbend.system.errors import InvalidRequestError
from riverbend.system.text import escape_for_terminal, quote_value

StructType = TypeVar("StructType", bound=msgspec.Struct)

MAX_FILE_BYTES = 256 * 1024

# tomllib needs time and memory that are quadratic in the number of parts of a key.
_KEY_PART = r"""(?:[\w-]++|"(?>[^"\\\n]|\\.)*+"|'[^'\n]*+')"""
_LONG_DOTTED_KEY_PATTERN = re.compile(rf"(?:\.[ \t]*+{_KEY_PART}[ \t]*+){{32}}")


def parse_toml(text: str, max_length: int) -> dict[str, Any]:
    """Return the tables of text. Floats are read as Decimal."""
    if len(text) > max_length:
        raise InvalidRequestError(f"the file is larger than the limit of {max_length} bytes")
    if match := _LONG_DOTTED_KEY_PATTERN.search(text):
        line_number = text.count("\n", 0, match.start()) + 1
        raise InvalidRequestError(f"line {line_number} has a dotted key of more than 32 parts")
    try:
        return tomllib.loads(text, parse_float=Decimal)
    except (RecursionError, InvalidOperation):
        raise InvalidRequestError("invalid TOML: nesting too deep or exponent too large") from None
    except ValueError as error:
        raise InvalidRequestError(_describe_toml_error(str(error), text)) from None


def _describe_toml_error(message: str, text: str) -> str:
    description = f"invalid TOML: {escape_for_terminal(message)}"
    match = re.search(r"at line ([0-9]+), column", message)
    if match is None:
        return description
    line = text.split("\n")[int(match.group(1)) - 1]
    description += f": {quote_value(line)}"
    if re.search("[\u2018\u2019\u201c\u201d]", line):
        description += "; replace typographic quotes with straight quotes"
    elif "\N{NO-BREAK SPACE}" in line:
        description += "; replace no-break spaces (\\xa0) with plain spaces"
    elif "\\" in line:
        description += "; put text that has a backslash in ''' quotes, which take it literally"
    elif "\x00" in line:
        description += "; save the file with the encoding UTF-8"
    return description


def read_text(path: Path, max_length: int) -> str:
    """Return the UTF-8 text of a file, or only max_length + 1 characters if it is longer."""
    try:
        with path.open(encoding="utf-8-sig") as file:
            return file.read(max_length + 1)
    except UnicodeDecodeError as error:
        raise InvalidRequestError(
            f"the file is not UTF-8 text ({error.reason}); save it with the encoding UTF-8"
        ) from None
    except (OSError, ValueError) as error:
        cause = error.strerror if isinstance(error, OSError) else error
        raise InvalidRequestError(f"cannot open the file ({cause})") from None


def read_toml_file(path: Path, file_type: type[StructType], description: str) -> StructType:
    """Read a TOML file as file_type. description, such as "profile", names it in errors."""
    try:
        tables = parse_toml(read_text(path, MAX_FILE_BYTES), MAX_FILE_BYTES)
        return msgspec.convert(tables, file_type)
    except (ValueError, ArithmeticError, InvalidRequestError, msgspec.MsgspecError) as error:
        raise InvalidRequestError(f"cannot read {path} as a {description}: {error}") from None


def find_file(path_or_name: str | os.PathLike[str], shipped_directory: Path) -> Path:
    """Return the file at path_or_name, or else the TOML file of that name in shipped_directory."""
    path = Path(path_or_name)
    if path.exists() and not path.is_dir():
        return path
    shipped_files = {file.stem: file for file in sorted(shipped_directory.glob("*.toml"))}
    if str(path) not in shipped_files:
        raise InvalidRequestError(f"{path} is neither a file nor one of {', '.join(shipped_files)}")
    return shipped_files[str(path)]
