"""A process whose stderr nobody reads."""

import json
import subprocess
import sys

import pytest

PRELUDE = """
import logging, os, sys, threading, warnings
from riverbend.system.logs import configure_logging
configure_logging("hub-1")
def log_records():
    for number in range(3000):
        logging.info("x" * 1000, extra={"number": number})
"""


def start_process(script):
    pipes = dict.fromkeys(("stdin", "stdout", "stderr"), subprocess.PIPE)
    return subprocess.Popen([sys.executable, "-c", PRELUDE + script], **pipes)


@pytest.mark.parametrize("is_blocking", [True, False])
def test_the_oldest_records_are_dropped_and_counted(is_blocking):
    script = f"os.set_blocking(2, {is_blocking}); log_records(); print(flush=True); input()"
    with start_process(script) as process:
        process.stdout.readline()
        records = [{}]
        while records[-1].get("number") != 2999:
            records.append(json.loads(process.stderr.readline()))
        process.communicate(b"\n")
    numbers = [record["number"] for record in records if "number" in record]
    dropped_count = sum(record.get("count", 0) for record in records)
    assert numbers == sorted(numbers)
    assert dropped_count == 3000 - len(numbers) > 1000


@pytest.mark.parametrize(
    ("statement", "expected_code"),
    [
        ("sys.exit(3)", 3),
        ("raise ValueError", 1),
        ("logging.critical('fatal'); os._exit(70)", 70),
        ("warnings.warn('text'); logging.info('%d', 'text')", 0),
        ("thread = threading.Thread(target=lambda: 1 / 0); thread.start(); thread.join()", 0),
    ],
)
def test_a_full_pipe_prevents_no_exit(statement, expected_code):
    with start_process(f"log_records()\n{statement}") as process:
        try:
            assert process.wait(60) == expected_code
        finally:
            process.kill()


def test_a_forked_child_writes_its_own_records_before_it_exits():
    script = """
import riverbend.system.logs as logs
logs._FLUSH_TIMEOUT_SECONDS = 60
logging.info("parent")
if not os.fork():
    logging.critical("child")
    os._exit(0)
os.wait()
"""
    with start_process(script) as process:
        messages = [json.loads(line)["message"] for line in process.stderr]
    assert sorted(item for item in messages if "fork" not in item) == ["child", "parent"]
