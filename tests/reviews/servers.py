"""A real SMTP server and a webhook server, both on loopback."""

import contextlib
import datetime
import email
import email.policy
import http.server
import ipaddress
import json
import socket
import ssl
import threading

from aiosmtpd.controller import Controller
from aiosmtpd.smtp import AuthResult
from cryptography import x509
from cryptography.hazmat.primitives import serialization
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey

HOST = "127.0.0.1"


def write_server_certificate(path):
    key, now = Ed25519PrivateKey.generate(), datetime.datetime.now(datetime.UTC)
    name, day = x509.Name.from_rfc4514_string("CN=test server"), datetime.timedelta(days=1)
    names = x509.SubjectAlternativeName([x509.IPAddress(ipaddress.ip_address(HOST))])
    builder = x509.CertificateBuilder(name, name, key.public_key(), 1, now - day, now + day)
    pem, key_format = serialization.Encoding.PEM, serialization.PrivateFormat.PKCS8
    certificate = builder.add_extension(names, False).sign(key, None).public_bytes(pem)
    path.write_bytes(certificate + key.private_bytes(pem, key_format, serialization.NoEncryption()))
    return path


def create_server_context(certificate_path):
    context = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
    context.load_cert_chain(certificate_path)
    return context


class MailServer(Controller):
    """Requires TLS and a login. messages has the (recipients, message) of each accepted email."""

    def __init__(self, certificate_path, security):
        self.messages, self.password = [], b"secret"
        with socket.create_server((HOST, 0)) as listener:
            port = listener.getsockname()[1]
        context = create_server_context(certificate_path)
        options = {"tls_context": context, "require_starttls": True, "auth_required": True}
        if security == "tls":
            options = {"ssl_context": context, "auth_require_tls": False}
        super().__init__(
            MessageHandler(self.messages),
            HOST,
            port,
            ready_timeout=60,
            authenticator=self._check_login,
            **options,
        )
        self.address = f"{HOST}:{port}"

    def _check_login(self, _server, _session, _envelope, _mechanism, login):
        return AuthResult(success=tuple(login) == (b"rika", self.password), handled=False)

    def list_messages(self, recipient):
        return [message for recipients, message in self.messages if recipients == [recipient]]


class MessageHandler:
    def __init__(self, messages):
        self._messages = messages

    async def handle_DATA(self, _server, _session, envelope):  # noqa: N802
        message = email.message_from_bytes(envelope.content, policy=email.policy.default)
        self._messages.append((envelope.rcpt_tos, message))
        return "250 OK"


@contextlib.contextmanager
def serve_mail(certificate_path, security="starttls"):
    server = MailServer(certificate_path, security)
    server.start()
    try:
        yield server
    finally:
        server.stop()


class WebhookHandler(http.server.BaseHTTPRequestHandler):
    def do_POST(self):
        body = json.loads(self.rfile.read(int(self.headers["Content-Length"])))
        status = self.server.statuses.get(self.path, 204)
        self.server.calls.append((self.path, status, body))
        self.send_response(status)
        self.send_header("Location", "/redirected")
        self.end_headers()

    def log_message(self, *_):
        pass


class WebhookServer(http.server.ThreadingHTTPServer):
    """statuses has the reply of each path that is not to accept its calls."""

    def __init__(self):
        super().__init__((HOST, 0), WebhookHandler)
        self.calls, self.statuses = [], {}
        self.origin = f"http://{HOST}:{self.server_port}"

    def list_bodies(self, path):
        return [body for *call, body in self.calls if call == [path, 204]]


@contextlib.contextmanager
def serve_webhooks(certificate_path=None):
    with WebhookServer() as server:
        if certificate_path:
            context = create_server_context(certificate_path)
            server.socket = context.wrap_socket(server.socket, server_side=True)
            server.origin = server.origin.replace("http:", "https:")
        threading.Thread(target=server.serve_forever, args=(0.05,), daemon=True).start()
        try:
            yield server
        finally:
            server.shutdown()
