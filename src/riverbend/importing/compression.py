"""Opens a compressed file as a stream that yields all of its content or raises an error."""

import contextlib
import io
import lzma
import re
import zipfile
from collections.abc import Iterator
from pathlib import Path
from typing import IO, Any

import pyarrow as pa

from riverbend.system.errors import InvalidRequestError

_ARROW_CODECS = {".gz": "gzip", ".bz2": "bz2", ".zst": "zstd"}
_ZIP_ENCRYPTION_FLAG = 1
_READ_BYTES = 1 << 16


@contextlib.contextmanager
def decompress_file(path: Path, file: IO[bytes]) -> Iterator[Any]:
    """Yield the content of file, decompressed according to the suffix of path."""
    suffix = path.suffix.lower()
    if suffix == ".zip":
        with zipfile.ZipFile(file) as archive:
            names = [name for name in archive.namelist() if not re.match("__MACOSX/|.*/$", name)]
            if len(names) != 1:
                raise InvalidRequestError(f"{path} must hold one CSV file, but holds {len(names)}")
            if archive.getinfo(names[0]).flag_bits & _ZIP_ENCRYPTION_FLAG:
                raise InvalidRequestError(f"{path} is encrypted; extract it, and import its file")
            yield archive.open(names[0])
    elif suffix == ".xz":
        yield io.BufferedReader(_XzReader(file))
    elif suffix in _ARROW_CODECS:
        yield pa.CompressedInputStream(file, _ARROW_CODECS[suffix])
    else:
        yield file


class _XzReader(io.RawIOBase):
    """Reads concatenated streams. lzma.LZMAFile silently ends at padding or a damaged stream."""

    def __init__(self, file: IO[bytes]) -> None:
        self._file = file
        self._decompressor = lzma.LZMADecompressor()

    def readable(self) -> bool:
        return True

    def readinto(self, buffer: Any) -> int:
        content = b""
        while len(buffer) and not content:
            compressed = b""
            if self._decompressor.eof:
                compressed = self._decompressor.unused_data
                while not (compressed := compressed.lstrip(b"\0")):
                    if not (compressed := self._file.read(_READ_BYTES)):
                        return 0
                self._decompressor = lzma.LZMADecompressor(lzma.FORMAT_XZ)
            elif self._decompressor.needs_input:
                compressed = self._file.read(_READ_BYTES)
                if not compressed:
                    raise EOFError("the file ends within an xz stream")
            content = self._decompressor.decompress(compressed, len(buffer))
        buffer[: len(content)] = content
        return len(content)
