"""The blocking client can be called from any thread, and from its own callbacks."""

import asyncio
import subprocess
import sys

import pytest

import riverbend
from riverbend.system.errors import UnavailableError
from tests.console.studies import submit_study

FIRST_CALLS = """
import asyncio, sys, threading, time
from concurrent.futures import ThreadPoolExecutor
import riverbend

class SlowLoop(asyncio.SelectorEventLoop):
    def __init__(self):
        time.sleep(0.2)
        super().__init__()

async def get_loop():
    return asyncio.get_running_loop()

def call_client(_):
    barrier.wait()
    return client.run_coroutine(get_loop())

asyncio.SelectorEventLoop, barrier = SlowLoop, threading.Barrier(8)
client = riverbend.connect(sys.argv[1])
print(len(set(ThreadPoolExecutor(8).map(call_client, range(8)))))
"""
NESTED_CALL = """
import sys
import riverbend

client = riverbend.connect(sys.argv[1])
withdraw = lambda request: client.withdraw_request(request.id)
print(client.wait_for_request(sys.argv[2], on_progress=withdraw).state)
"""


def run_program(cluster, source, *arguments):
    command = [sys.executable, "-c", source, cluster.get_profile_path("rika"), *arguments]
    return subprocess.check_output(command, text=True, timeout=60).strip()


def test_concurrent_first_calls_share_one_event_loop(cluster):
    assert run_program(cluster, FIRST_CALLS) == "1"


def test_progress_callback_can_call_a_client(cluster):
    assert run_program(cluster, NESTED_CALL, submit_study(cluster).id) == "withdrawn"


def test_exception_of_a_callback_ends_the_wait(cluster):
    with cluster.connect("rika") as rika, pytest.raises(ZeroDivisionError):
        rika.wait_for_request(submit_study(cluster).id, None, lambda _: 1 / 0)


def test_close_fails_a_concurrent_call_with_a_riverbend_error(cluster):
    async def close_during_call(request_id):
        async with riverbend.connect_async(cluster.get_profile_path("rika")) as client:
            call = asyncio.create_task(client.get_request(request_id))
            await asyncio.sleep(0)
        return (await asyncio.gather(call, return_exceptions=True))[0]

    assert isinstance(asyncio.run(close_during_call(submit_study(cluster).id)), UnavailableError)


def test_short_call_timeout_does_not_fail_a_wait(cluster):
    request = submit_study(cluster)
    with cluster.connect("rika") as rika:
        rika.get_request(request.id)

        def shorten_timeout(_):
            rika.asynchronous._timeout_seconds = 0.9

        with pytest.raises(UnavailableError, match="no known outcome after 4 s"):
            rika.wait_for_request(request.id, 4, shorten_timeout)
