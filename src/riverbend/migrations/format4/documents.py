"""The signed document that only a conversion to format 4 reads."""

from riverbend.migrations.format5.documents import Document
from riverbend.protocol.encoding import Name


class PartialDocument(Document, frozen=True, kw_only=True):
    """One owner's noised values for one run, sealed to the run's key."""

    # The SHA-256 of the whole encoded RunDocument.
    run_digest: bytes
    owner: Name
    # The SHA-256 of the plaintext, which starts with a secret salt.
    commitment: bytes
    envelope: bytes
