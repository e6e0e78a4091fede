"""A backup or a restore that is killed at a change of a directory entry can be repeated."""

import itertools
import subprocess
import sys

from riverbend.deploy import backup
from riverbend.deploy.backup import create_backup, restore_backup

# Ends the process without any cleanup, at the given link, rename or removal of a tree.
KILLED_COMMAND = """
import os, sys
from riverbend.cli.main import main
remaining_count = int(sys.argv.pop(1))

def exit_at_event(event, arguments):
    global remaining_count
    if event in ("os.link", "os.rename", "shutil.rmtree"):
        remaining_count -= 1
        if remaining_count < 0:
            os._exit(9)

sys.addaudithook(exit_at_event)
main()
"""

# Sends SIGHUP before the archive is linked, and again before the staging directory is deleted.
HANGUP_COMMAND = """
import signal, sys
from riverbend.cli.main import main
signal.signal(signal.SIGHUP, signal.Handlers[sys.argv.pop(1)])

def send_signal_at_event(event, arguments):
    if event in ("os.link", "shutil.rmtree"):
        signal.raise_signal(signal.SIGHUP)

sys.addaudithook(send_signal_at_event)
main()
"""


def test_killed_commands_leave_no_partial_backup_and_no_copy(create_cluster, tmp_path):
    cluster, name = create_cluster(hospital_count=1), "hospital-01-1"
    cluster.stop(name)
    config, backup_path = cluster.load_node_config(name), tmp_path / "backups/backup.tar"

    def is_killed(command, event_index):
        arguments = [str(event_index), "node", command, cluster.get_config_path(name), backup_path]
        exit_code = subprocess.call([sys.executable, "-B", "-c", KILLED_COMMAND, *arguments])
        assert exit_code in (0, 9)
        return exit_code == 9

    for event_index in itertools.count():
        if not is_killed("backup", event_index):
            break
        if backup_path.exists():
            restore_backup(config, backup_path)
            backup_path.unlink()
        create_backup(config, backup_path)
        assert list(backup_path.parent.iterdir()) == [backup_path]
        backup_path.unlink()
    assert event_index > 1
    assert is_killed("restore", 0)
    restore_backup(config, backup_path)
    assert not list(config.consensus_directory.parent.glob(".restore-*"))


def test_backup_under_another_name_removes_only_abandoned_staging_directories(
    create_cluster, tmp_path, monkeypatch
):
    cluster, name = create_cluster(hospital_count=1), "hospital-01-1"
    cluster.stop(name)
    config, output_directory = cluster.load_node_config(name), tmp_path / "backups"
    arguments = ["0", "node", "backup", cluster.get_config_path(name), output_directory / "1.tar"]
    assert subprocess.call([sys.executable, "-B", "-c", KILLED_COMMAND, *arguments]) == 9
    assert list(output_directory.glob(".backup-*/consensus/state-*"))
    write_archive = backup._write_archive

    def write_after_concurrent_backup(directory, backup_path):
        if backup_path.name == "2.tar":
            create_backup(config, output_directory / "3.tar")
        write_archive(directory, backup_path)

    monkeypatch.setattr(backup, "_write_archive", write_after_concurrent_backup)
    create_backup(config, output_directory / "2.tar")
    assert sorted(path.name for path in output_directory.iterdir()) == ["2.tar", "3.tar"]


def test_sighup_leaves_no_staging_directory_and_is_ignored_under_nohup(create_cluster, tmp_path):
    cluster, name = create_cluster(hospital_count=1), "hospital-01-1"
    cluster.stop(name)
    backup_path, command = tmp_path / "backups/backup.tar", [sys.executable, "-c", HANGUP_COMMAND]
    arguments = ["node", "backup", cluster.get_config_path(name), backup_path]
    exit_code = subprocess.call([*command, "SIG_DFL", *arguments])
    assert (exit_code, list(backup_path.parent.iterdir())) == (129, [])
    exit_code = subprocess.call([*command, "SIG_IGN", *arguments])
    assert (exit_code, list(backup_path.parent.iterdir())) == (0, [backup_path])


def test_failed_write_leaves_no_empty_key(tmp_path):
    command = [sys.executable, "-B", "-m", "riverbend", "certificate", "request", "rika"]
    command += ["--role", "researcher", "--output-directory", tmp_path]
    process = subprocess.run(["prlimit", "--fsize=0", *command], capture_output=True)
    assert b"too large" in process.stderr
    assert not list(tmp_path.iterdir())
    subprocess.run(command, check=True)
