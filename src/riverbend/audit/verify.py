"""Offline verification of an export, from the file and the CA certificate alone."""

import os
from collections.abc import Callable, Iterator
from pathlib import Path
from typing import TextIO

from riverbend.audit.chain import LedgerVerification
from riverbend.audit.ledger_lines import LEDGER_FORMAT
from riverbend.audit.lines import (
    FORMAT_VERSION,
    MALFORMED_ERRORS,
    MAX_LINE_LENGTH,
    Codec,
    ViolationError,
    parse_line,
)
from riverbend.audit.reports import LedgerReport, ResultReport
from riverbend.audit.results import RESULT_FORMAT, ResultVerification
from riverbend.system.errors import InvalidRequestError
from riverbend.system.text import quote_value
from riverbend.transport.identity import Verifier

# Receives the number of bytes read, and their total.
ProgressCallback = Callable[[int, int], None]


def verify_export(
    path: str | os.PathLike[str],
    ca_certificate: str | os.PathLike[str],
    on_progress: ProgressCallback | None = None,
) -> LedgerReport | ResultReport:
    """Verify a ledger or result export. VerificationError names the first line at fault."""
    try:
        codec = Codec(Verifier(Path(ca_certificate).read_bytes()))
    except (OSError, ValueError) as error:
        cause = error.strerror if isinstance(error, OSError) else "it is not a PEM certificate"
        raise InvalidRequestError(f"cannot read {ca_certificate}: {cause}") from None
    try:
        # A byte that is not UTF-8 is kept, so that it fails the check of its own line.
        with open(path, encoding="utf-8-sig", errors="surrogateescape") as file:
            lines = _number_lines(file, on_progress)
            format_name, version = _read_format(next(lines, (1, ""))[1], path)
            if format_name == LEDGER_FORMAT:
                return LedgerVerification(codec, lines).verify_entries()
            return ResultVerification(codec, lines, version).verify_result()
    except OSError as error:
        raise InvalidRequestError(f"cannot read {path}: {error.strerror}") from None


def _number_lines(file: TextIO, on_progress: ProgressCallback | None) -> Iterator[tuple[int, str]]:
    total_size, completed_size = os.fstat(file.fileno()).st_size, 0
    for line_number, text in enumerate(iter(lambda: file.readline(MAX_LINE_LENGTH + 1), ""), 1):
        completed_size += len(text)
        if on_progress:
            on_progress(completed_size, total_size)
        if not text.isspace():
            yield line_number, text


def _read_format(text: str, path: str | os.PathLike[str]) -> tuple[str, int]:
    try:
        header = parse_line(text)
    except (ViolationError, *MALFORMED_ERRORS):
        header = {}
    if header.keys() != {"format", "version"} or header["format"] not in (
        LEDGER_FORMAT,
        RESULT_FORMAT,
    ):
        raise InvalidRequestError(
            f"{path} is not a Riverbend export in UTF-8: line 1 is not a header"
        )
    if header["version"] not in range(1, FORMAT_VERSION + 1):
        raise InvalidRequestError(
            f"{path} has format version {quote_value(header['version'])}, and this release reads "
            f"versions 1 to {FORMAT_VERSION}"
        )
    return str(header["format"]), int(header["version"])
