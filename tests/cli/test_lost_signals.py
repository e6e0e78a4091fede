"""A signal ends a command with its exit code, also in a finalizer or before the command runs."""

import subprocess
import sys

import pytest

SIGNAL_IN_FINALIZER = """
import signal, sys, time
from riverbend.cli import main

class Finalizer:
    def __del__(self):
        signal.raise_signal(int(sys.argv[1]))

def run_command(_):
    try:
        Finalizer()
        time.sleep(20)
    except KeyboardInterrupt:
        sys.exit(130)

signal.signal(signal.SIGINT, signal.default_int_handler)
main.run_command = run_command
main.main()
"""
SIGINT_AT_AUDIT_EVENT = """
import signal, sys
from riverbend.cli.main import main

expected_event, suffix = sys.argv.pop(1), sys.argv.pop(1)
unsent_signals = [signal.SIGINT]

def send_signal(event, arguments):
    if unsent_signals and event == expected_event and str(arguments[0]).endswith(suffix):
        signal.raise_signal(unsent_signals.pop())

signal.signal(signal.SIGINT, signal.default_int_handler)
sys.addaudithook(send_signal)
main()
"""


@pytest.mark.parametrize("signal_number", [2, 15])
def test_signal_during_a_finalizer_ends_the_command(signal_number):
    command = [sys.executable, "-c", SIGNAL_IN_FINALIZER, str(signal_number)]
    assert subprocess.call(command) == 128 + signal_number


@pytest.mark.parametrize(
    ("event", "suffix"),
    [
        ("import", "riverbend.deploy.local.cluster"),
        ("os.mkdir", "profiles"),
        ("os.rename", "cluster.json.tmp"),
    ],
)
def test_sigint_during_cluster_up_leaves_no_traceback_and_no_files(tmp_path, event, suffix):
    command = [sys.executable, "-c", SIGINT_AT_AUDIT_EVENT, event, suffix]
    arguments = ["cluster", "up", tmp_path, "--hospitals", "1"]
    process = subprocess.run([*command, *arguments], capture_output=True, text=True)
    assert "Traceback" not in process.stderr
    assert process.returncode == 130
    assert not list(tmp_path.iterdir())
