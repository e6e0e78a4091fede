import os
import socket
import subprocess
import sys

import pytest

from riverbend.system.descriptor_store import DescriptorStore
from tests.deploy.waiting import wait_until

CLIENT = """
import os, sys
from pathlib import Path
from riverbend.system.descriptor_store import DescriptorStore

if inherited := sys.argv[3:]:
    os.dup2(int(inherited[0]), 3)
    os.environ.update(LISTEN_PID=str(os.getpid()), LISTEN_FDNAMES="inherited")
store = DescriptorStore(Path(sys.argv[1]))
print(*(f"{x}={os.pread(y, 9, 0).decode()}" for x, y in store.recover_descriptors().items()))
for change in sys.argv[2].split():
    if change.startswith("-"):
        store.remove_descriptor(change[1:])
    else:
        os.write(descriptor := os.memfd_create("test"), change.upper().encode())
        store.add_descriptor(change, descriptor)
"""


@pytest.fixture
def directory(tmp_path, monkeypatch):
    for name in ("NOTIFY_SOCKET", "SYSTEMD_EXEC_PID"):
        monkeypatch.delenv(name, raising=False)
    (directory := tmp_path / "node").mkdir()
    yield directory
    directory.rmdir()
    wait_until(lambda: not is_kept(directory))


def is_kept(directory):
    with socket.socket(socket.AF_UNIX, socket.SOCK_SEQPACKET) as stream:
        try:
            stream.bind(DescriptorStore(directory)._keeper_address)
        except OSError:
            return True
    return False


def run_client(directory, changes="", *descriptors):
    command = [sys.executable, "-c", CLIENT, directory, changes, *map(str, descriptors)]
    return subprocess.check_output(command, text=True, pass_fds=descriptors).split()


def test_keeper_holds_descriptors_until_its_directory_is_deleted(directory):
    assert run_client(directory) == [] and not is_kept(directory)
    assert run_client(directory, "a b c -b") == []
    assert run_client(directory, "-a d") == ["a=A", "c=C"]
    assert run_client(directory) == ["c=C", "d=D"]
    assert run_client(directory.parent) == [] and is_kept(directory)


def test_keeper_ends_when_it_is_stopped(directory):
    run_client(directory, "a")
    DescriptorStore(directory).stop_keeper()
    assert run_client(directory) == []


def test_service_uses_the_store_of_systemd(directory, monkeypatch):
    monkeypatch.setenv("NOTIFY_SOCKET", address := f"@riverbend-test-{os.getpid()}")
    with socket.socket(socket.AF_UNIX, socket.SOCK_DGRAM) as manager:
        manager.bind("\0" + address[1:])
        assert run_client(directory, "a -b") == [] and not is_kept(directory)
        message, [descriptor], *_ = socket.recv_fds(manager, 100, 1)
        assert (message, manager.recv(100)) == (
            b"FDSTORE=1\nFDNAME=a",
            b"FDSTOREREMOVE=1\nFDNAME=b",
        )
        assert run_client(directory, "", descriptor) == ["inherited=A"]
        os.close(descriptor)
