"""A file beside a replica's state, which shows that the hub once acknowledged the ledger's chain.

Releases before 0.4 restore both groups without recording a loss. Their restore leaves this file
alone, so a second upgrade can tell that it is not the first.
"""

import logging
from pathlib import Path

from riverbend.system.files import replace_file

_logger = logging.getLogger(__name__)


class ReceiptMarker:
    """The file is empty, and is in no backup."""

    def __init__(self, data_directory: str) -> None:
        self._path = Path(data_directory, "receipted")
        self.is_set = self._path.exists()

    def create_file(self) -> None:
        """Set the marker. After a failed write, the next process tries again."""
        if self.is_set:
            return
        self.is_set = True
        try:
            replace_file(self._path, b"")
        except OSError as error:
            _logger.warning("cannot write the receipt marker", extra={"reason": str(error)})
