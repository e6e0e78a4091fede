"""Python ignores an exception in a finalizer, also that of a signal handler."""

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


@pytest.mark.parametrize("signal_number", [2, 15])
def test_signal_during_a_finalizer_ends_the_command(signal_number):
    command = [sys.executable, "-c", SIGNAL_IN_FINALIZER, str(signal_number)]
    assert subprocess.call(command) == 128 + signal_number
