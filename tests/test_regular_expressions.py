"""Patterns must also work on Debian 12's Python 3.11.2."""

import re

_POSSESSIVE_GROUP_END = re.compile(r"(?<!\\)\)(?:[*+?]|\{[\d,]+\}+)\+")


def find_group_start(line, end):
    depth = 0
    for index in range(end, -1, -1):
        depth += (line[index] == ")") - (line[index] == "(")
        if not depth:
            return index
    return 0


def test_each_possessively_repeated_group_is_atomic(pytestconfig):
    """Before Python 3.11.5, (?:ab?c)*+ matches all of "aca", and (?>ab?c)*+ only "ac"."""
    groups = [
        line[find_group_start(line, match.start()) : match.end()]
        for path in (pytestconfig.rootpath / "src").rglob("*.py")
        for line in path.read_text().splitlines()
        for match in _POSSESSIVE_GROUP_END.finditer(line)
    ]
    assert groups
    assert [group for group in groups if not group.startswith("(?>")] == []
