"""Deliberate bugs, injected by recompiling one production function with changed source text."""

import inspect
import sys
import textwrap
from unittest import mock


def mutate_function(owner, name, old_text, new_text):
    """Return a patch that replaces old_text in the function owner.name."""
    function = getattr(owner, name)
    source = inspect.getsource(function)
    assert source.count(old_text) == 1, f"{name} has {source.count(old_text)} of {old_text!r}"
    namespace = {}
    module_globals = vars(sys.modules[function.__module__])
    exec(textwrap.dedent(source.replace(old_text, new_text)), module_globals, namespace)
    return mock.patch.object(owner, name, namespace[name])
