"""Deliberate bugs, each of which replaces named functions of the product."""

import contextlib
import functools
import inspect
from collections.abc import Callable
from typing import NamedTuple
from unittest import mock


class Injection(NamedTuple):
    """replacement gets the original function, and then the arguments of owner.name."""

    owner: object
    name: str
    replacement: Callable


@contextlib.contextmanager
def inject_bug(*injections):
    with contextlib.ExitStack() as stack:
        for owner, name, replacement in injections:
            function = _bind_original(replacement, getattr(owner, name))
            stack.enter_context(mock.patch.object(owner, name, function))
        yield


def _bind_original(replacement, original):
    """Unlike a functools.partial, the result also works as a method."""
    return lambda *arguments, **options: replacement(original, *arguments, **options)


def replace_result(owner, name, result=None):
    """Return an Injection that skips a function or coroutine function."""

    async def return_later(*_):
        return result

    is_coroutine = inspect.iscoroutinefunction(getattr(owner, name))
    return Injection(owner, name, return_later if is_coroutine else lambda *_: result)


def limit_to_caller(owner, name, injection):
    """Return an Injection that applies injection only while the function owner.name runs."""
    assert not inspect.iscoroutinefunction(getattr(owner, name))
    return Injection(owner, name, functools.partial(_call_with_bug, injection))


def _call_with_bug(injection, original, *arguments):
    with inject_bug(injection):
        return original(*arguments)
