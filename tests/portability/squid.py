"""Squid on loopback, with the access rules of its package's default configuration."""

import contextlib
import re
import shutil
import socket
import subprocess
import tempfile
from pathlib import Path

import pytest

from riverbend.deploy.addresses import choose_addresses
from riverbend.system.configuration import split_address
from riverbend.system.retries import iterate_attempts

SQUID_PATH = shutil.which("squid") or shutil.which("/usr/sbin/squid")
DEFAULT_CONFIG_PATH = Path("/etc/squid/squid.conf")
# The output of `openssl passwd -apr1 'p@ss word'`.
PASSWORD_LINE = "rika:$apr1$IXI4bMkb$KQekCNwfOqv1V96eKVDZg.\n"
ENCODED_CREDENTIALS = "rika:p%40ss%20word"
AUTHENTICATION_RULES = """
auth_param basic program /usr/lib/squid/basic_ncsa_auth {directory}/passwords
acl authenticated proxy_auth REQUIRED
http_access deny !authenticated
"""
PROCESS_SETTINGS = """
http_port {address}
pid_filename none
access_log stdio:{directory}/access.log
cache_log {directory}/cache.log
netdb_filename none
pinger_enable off
visible_hostname localhost
dns_nameservers 127.0.0.1
shutdown_lifetime 0 seconds
"""


def skip_without_squid():
    if not SQUID_PATH or not DEFAULT_CONFIG_PATH.exists():
        pytest.skip("Squid is not installed")


@contextlib.contextmanager
def run_squid(requires_password=False):
    """Yield the proxy's host:port, and the path of its access log."""
    (address,) = choose_addresses(1)
    rules = re.findall(r"(?m)^(?:acl|http_access) .*$", DEFAULT_CONFIG_PATH.read_text())
    with tempfile.TemporaryDirectory() as name:
        directory = Path(name)
        # Under root, Squid changes to its own user.
        directory.chmod(0o1777)
        (directory / "passwords").write_text(PASSWORD_LINE)
        settings = PROCESS_SETTINGS + AUTHENTICATION_RULES * requires_password
        config_path = directory / "squid.conf"
        config_path.write_text(settings.format(address=address, directory=name) + "\n".join(rules))
        service_name = f"test{split_address(address)[1]}"
        with subprocess.Popen([SQUID_PATH, "-N", "-n", service_name, "-f", config_path]) as process:
            try:
                for _ in iterate_attempts(120, 0.05):
                    assert process.poll() is None
                    with socket.socket() as probe:
                        if probe.connect_ex(split_address(address)) == 0:
                            break
                yield address, directory / "access.log"
            finally:
                process.terminate()
