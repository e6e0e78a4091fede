"""Runs coroutine tests on an event loop."""

from tests.faults.conftest import pytest_pyfunc_call

__all__ = ["pytest_pyfunc_call"]
