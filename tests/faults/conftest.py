"""Runs coroutine tests on an event loop, and adds the option for full-size faults."""

import inspect

import pytest
import uvloop


def pytest_addoption(parser):
    parser.addoption(
        "--full-faults",
        action="store_true",
        help="pause one of 40 hospitals for 3 minutes, whatever the size of the machine",
    )


@pytest.hookimpl(tryfirst=True)
def pytest_pyfunc_call(pyfuncitem):
    if not inspect.iscoroutinefunction(pyfuncitem.obj):
        return None
    names = inspect.signature(pyfuncitem.obj).parameters
    uvloop.run(pyfuncitem.obj(**{name: pyfuncitem.funcargs[name] for name in names}))
    return True
