"""Certificates that an online issuer signs after a login, in place of the offline authority.

Such a certificate carries its issuer's certificate in an extension, so it verifies by itself
wherever one of the authority does. Its name is USER@ISSUER, and no other name has an "@". The
issuer is not an X.509 CA: no chain that OpenSSL builds includes it. See journal/single-sign-on.md.
"""

from collections.abc import Callable

from cryptography import x509
from OpenSSL import SSL, crypto

from riverbend.system.errors import PermissionDeniedError

ISSUER_ROLE = "issuer"
# The extension's value is the issuer's certificate in DER.
ISSUER_CERTIFICATE_OID = x509.ObjectIdentifier("2.25.206707855327729911748338162170826415065")
_UNKNOWN_ISSUER_CODES = (
    SSL.X509VerificationCodes.ERR_UNABLE_TO_GET_ISSUER_CERT_LOCALLY,
    SSL.X509VerificationCodes.ERR_UNABLE_TO_VERIFY_LEAF_SIGNATURE,
)


def get_issuer_name(member_name: str) -> str:
    """Return the online issuer that alone can certify member_name, or "" for the authority."""
    return member_name.partition("@")[2]


def find_issuer_certificate(certificate: x509.Certificate) -> x509.Certificate | None:
    """Return the unverified certificate of the online issuer that certificate names, if any."""
    try:
        extension = certificate.extensions.get_extension_for_oid(ISSUER_CERTIFICATE_OID)
    except x509.ExtensionNotFound:
        return None
    return x509.load_der_x509_certificate(extension.value.public_bytes())


def accept_delegated_peers(context: SSL.Context, identify: Callable[[bytes], object]) -> None:
    """Leave a peer's certificate to identify, if OpenSSL's only objection is an unknown issuer."""

    def verify_peer(
        _: SSL.Connection, certificate: crypto.X509, error_code: int, depth: int, is_valid: int
    ) -> bool:
        if is_valid or depth or error_code not in _UNKNOWN_ISSUER_CODES:
            return bool(is_valid)
        try:
            identify(crypto.dump_certificate(crypto.FILETYPE_ASN1, certificate))
        except PermissionDeniedError:
            return False
        return True

    context.set_verify(context.get_verify_mode(), verify_peer)


def format_reinstatement_subject(member_name: str) -> str:
    """Return the subject in a revocation list's issue_limits that lifts earlier revocations."""
    return f"reinstated={member_name}"


def format_expiry_subject(member_name: str, reinstatement_limit: int) -> str:
    """Return the subject whose value is the Unix time of one reinstatement.

    Only the latest reinstatement's time applies, so repeating it corrects a wrong clock.
    """
    return f"expired={member_name},reinstatement={reinstatement_limit}"
