"""Writing a hospital's ledger, or a researcher's result, as JSON lines."""

import contextlib
import filecmp
import itertools
import json
import os
import tempfile
from collections.abc import AsyncGenerator, Callable
from pathlib import Path
from typing import TextIO

from riverbend.audit.ledger_lines import LEDGER_FORMAT, decode_record, write_record
from riverbend.audit.lines import FORMAT_VERSION, Codec
from riverbend.audit.results import RESULT_FORMAT, list_result_lines
from riverbend.client.base import BaseClient
from riverbend.client.result import Result
from riverbend.client.synchronous import Client
from riverbend.protocol import owner_calls
from riverbend.protocol.encoding import decode
from riverbend.protocol.ledger import compute_record_hash
from riverbend.system.errors import ConflictError, InvalidRequestError, UnavailableError

# Receives the number of entries written, and their total.
ProgressCallback = Callable[[int, int], None]


async def stream_ledger(
    client: BaseClient, on_progress: ProgressCallback | None = None
) -> AsyncGenerator[str, None]:
    """Yield the export of a data owner's hospital, one page of entries at a time."""
    codec = Codec(client.credentials.verifier)
    signed_head = await client.call_hospital(owner_calls.GetLedgerHead())
    head = decode(signed_head.payload, owner_calls.LedgerHeadDocument)
    assert head.chain
    last_position, start_position = head.position, head.chain.start_position
    head_line = {"type": "head", "head": codec.write_field("head", signed_head)}
    yield _format_header(LEDGER_FORMAT) + "".join(codec.format_lines([head_line]))
    position = head.chain.first_position - 1
    while position < last_position:
        page = await client.call_hospital(owner_calls.ReadLedger(position + 1, last_position))
        if not page:
            raise UnavailableError(f"the ledger no longer has position {position + 1}")
        lines = (
            write_record(
                codec,
                decode_record(record, index < start_position),
                compute_record_hash(record),
                values,
            )
            for index, (record, values) in enumerate(page, position + 1)
        )
        yield "".join(codec.format_lines(lines))
        position += len(page)
        if on_progress:
            on_progress(position, last_position)


def format_result(result: Result) -> str:
    """Return the export of a result, with its signed request, run and partials."""
    if result.is_provisional:
        raise ConflictError(f"run {result.run.id} is still running; export its final result")
    codec = Codec(result.verifier)
    lines = codec.format_lines(list_result_lines(codec, result))
    return _format_header(RESULT_FORMAT) + "".join(lines)


def export_ledger(
    client: Client, path: str | os.PathLike[str], on_progress: ProgressCallback | None = None
) -> Path | None:
    """Write the whole ledger of a data owner's hospital to path.

    A different file at path is kept under a numbered name, which is returned.
    """

    async def write_pages(file: TextIO) -> None:
        async for text in stream_ledger(client.asynchronous, on_progress):
            file.write(text)

    return _write_export(Path(path), lambda file: client.run_coroutine(write_pages(file)))


def export_result(result: Result, path: str | os.PathLike[str]) -> Path | None:
    """Write a result to path, with the evidence that lets anyone verify it.

    A different file at path is kept under a numbered name, which is returned.
    """
    return _write_export(Path(path), lambda file: file.write(format_result(result)))


def _format_header(format_name: str) -> str:
    return json.dumps({"format": format_name, "version": FORMAT_VERSION}) + "\n"


def _write_export(path: Path, write_content: Callable[[TextIO], object]) -> Path | None:
    """Write a file of mode 0600, which appears at path only once it is complete.

    An earlier export can have values that a restore of the hospital has since lost, so it is kept.
    """
    if path.exists() and not path.is_file():
        raise InvalidRequestError(f"cannot write {path}: it is not a regular file")
    try:
        descriptor, temporary_name = tempfile.mkstemp(dir=path.parent, prefix=f".{path.name}.")
    except OSError as error:
        raise InvalidRequestError(f"cannot write {path}: {error.strerror}") from None
    try:
        with open(descriptor, "w", encoding="ascii", newline="\n") as file:
            write_content(file)
            file.flush()
            os.fsync(descriptor)
        is_different = path.exists() and not filecmp.cmp(path, temporary_name, shallow=False)
        kept_path = _move_to_numbered_name(path) if is_different else None
        os.replace(temporary_name, path)
    finally:
        Path(temporary_name).unlink(missing_ok=True)
    return kept_path


def _move_to_numbered_name(path: Path) -> Path:
    """Rename ledger.jsonl to the first unused name of ledger.1.jsonl, ledger.2.jsonl and so on."""
    for number in itertools.count(1):
        numbered_path = path.with_name(f"{path.stem}.{number}{path.suffix}")
        with contextlib.suppress(FileExistsError):
            numbered_path.touch(0o600, exist_ok=False)
            break
    return path.replace(numbered_path)
