"""A PostgreSQL server of the tests' own, on loopback."""

import contextlib
import os
import shutil
import signal
import socket
import subprocess
import tempfile
from pathlib import Path

import pytest
from adbc_driver_postgresql import dbapi

from tests.deploy.waiting import wait_until

PASSWORD = "s3cret@word"
ENCODED_PASSWORD = "s3cret%40word"


def find_program_directory():
    """Debian keeps the server's programs out of PATH."""
    candidates = sorted(Path("/usr/lib/postgresql").glob("*/bin/initdb"))
    path = shutil.which("initdb") or (candidates and candidates[-1])
    if not path:
        assert not os.environ.get("RIVERBEND_REQUIRES_POSTGRESQL"), "initdb is not installed"
        pytest.skip("PostgreSQL's initdb is not installed")
    return Path(path).resolve().parent


@contextlib.contextmanager
def run_server():
    """Yield the URL of a new server. PostgreSQL refuses to run as root."""
    programs, user = find_program_directory(), "nobody" if os.geteuid() == 0 else None
    with tempfile.TemporaryDirectory(dir="/tmp") as directory, socket.socket() as reservation:
        # The server also sets SO_REUSEADDR, and no other process is given this port.
        reservation.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
        reservation.bind(("127.0.0.1", 0))
        address = ["-h", "127.0.0.1", "-p", str(port := reservation.getsockname()[1])]
        Path(directory, "password").write_text(PASSWORD)
        for path in (directory, Path(directory, "password")) if user else ():
            shutil.chown(path, user)
        options = {"user": user, "cwd": directory}
        settings = ["--auth=scram-sha-256", "--pwfile=password", "--encoding=UTF8", "--locale=C"]
        command = [programs / "initdb", "data", "--username=loader", "--no-sync", *settings]
        subprocess.run(command, check=True, **options)
        command = [programs / "postgres", "-D", "data", "-F", "-k", "", *address]
        with subprocess.Popen(command, **options) as server:
            try:
                wait_until(lambda: not subprocess.call([programs / "pg_isready", "-q", *address]))
                yield f"postgresql://loader:{ENCODED_PASSWORD}@127.0.0.1:{port}/postgres"
            finally:
                server.send_signal(signal.SIGINT)


def execute_sql(url, script):
    with dbapi.connect(url, autocommit=True) as connection, connection.cursor() as cursor:
        for statement in script.split(";"):
            cursor.executescript(statement)


def fetch_value(url, query):
    with dbapi.connect(url, autocommit=True) as connection, connection.cursor() as cursor:
        cursor.execute(query)
        return cursor.fetchall()[0][0]
