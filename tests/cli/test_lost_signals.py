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
# Prints how many interruptions of load_catalog, one after each further millisecond, were lost.
INTERRUPTS_IN_LOAD_CATALOG = """
import contextlib, signal
from riverbend.synthetic.catalog import load_catalog

def raise_interrupt(*_):
    global is_raised
    is_raised = True
    raise KeyboardInterrupt

load_catalog(0)
signal.signal(signal.SIGALRM, raise_interrupt)
lost_count = 0
for milliseconds in range(1, 61):
    is_raised = False
    with contextlib.suppress(KeyboardInterrupt):
        signal.setitimer(signal.ITIMER_REAL, milliseconds / 1000)
        load_catalog.__wrapped__(0)
        signal.signal(signal.SIGALRM, signal.SIG_IGN)
        lost_count += is_raised
    signal.setitimer(signal.ITIMER_REAL, 0)
    signal.signal(signal.SIGALRM, raise_interrupt)
print(lost_count)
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


def test_generation_of_rows_discards_no_interrupt():
    command = [sys.executable, "-c", INTERRUPTS_IN_LOAD_CATALOG]
    assert subprocess.check_output(command, text=True) == "0\n"
