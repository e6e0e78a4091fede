"""Verification of a signed comment, by the hub and by each reader."""

from riverbend.protocol.comments import CommentDocument
from riverbend.protocol.encoding import Signed, decode, encode
from riverbend.system.errors import InvalidRequestError, PermissionDeniedError
from riverbend.system.text import check_prose
from riverbend.transport.identity import Identity, Verifier


def get_comment_hospital(author: Identity) -> str:
    """Return the CommentDocument.hospital of author."""
    return author.group if author.role == "data_owner" else ""


def verify_comment(verifier: Verifier, signed: Signed) -> CommentDocument:
    """Return a comment if the member whom it names has signed it."""
    signer, comment = verifier.verify("comment", signed), decode(signed.payload, CommentDocument)
    if (comment.author, comment.hospital) != (signer.name, get_comment_hospital(signer)):
        raise PermissionDeniedError("the comment is not signed by its author")
    if encode(comment) != signed.payload:
        raise InvalidRequestError("the comment is not in canonical encoding")
    check_prose(comment.text, "the comment")
    return comment
