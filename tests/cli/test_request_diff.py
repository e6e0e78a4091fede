"""A diff is correct at any size, and its work is bounded."""

import difflib
import random
import re

import pytest

from riverbend.client import request_text
from riverbend.client.request_text import diff_lines, diff_requests


def apply_diff(old, diff):
    new, position = [], 0
    for line in diff[2:]:
        if match := re.match(r"@@ -(\d+)(,0)?", line):
            start = int(match[1]) - (not match[2])
            new += old[position:start]
            position = start
            continue
        if line[0] != "+":
            assert old[position] == line[1:]
            position += 1
        if line[0] != "-":
            new.append(line[1:])
    return new + old[position:]


@pytest.mark.parametrize("max_steps", [-1, 10**9])
def test_diff_turns_the_old_lines_into_the_new_ones(monkeypatch, max_steps):
    monkeypatch.setattr(request_text, "_MAX_DIFF_STEPS", max_steps)
    generator = random.Random(0)
    for _ in range(2000):
        old, new = (generator.choices("abc", k=generator.randrange(9)) for _ in range(2))
        diff = diff_lines(old, new, "old", "new")
        assert apply_diff(old, diff) == new
        assert bool(diff) == (old != new)


def test_many_alternating_changes_do_not_reach_difflib(monkeypatch):
    monkeypatch.delattr(difflib, "unified_diff")
    old = [str(index) for index in range(20_000)]
    new = [line + "x" * (index % 2) for index, line in enumerate(old)]
    assert apply_diff(old, diff_lines(old, new, "old", "new")) == new


def test_changed_sql_is_found_among_thousands_of_changed_collaborators(cluster):
    fields = {"title": "x", "purpose": "x", "datasets": cluster.datasets, "epsilon": 1}
    fields |= {"max_runs": 1, "max_rows_per_patient": 1}
    with cluster.connect("rika") as rika:
        old, new = (
            rika.submit_request(
                fields
                | {"sql": f"SELECT COUNT(*)\nFROM visits\nWHERE age > {age}"}
                | {"collaborators": [f"r{index}-{index % 2 * age}" for index in range(20_000)]}
            )
            for age in (1, 2)
        )
    changes = [line for line in diff_requests(old, new)[2:] if line[0] in "+-"]
    assert len(changes) == 20_002
    assert changes[-2:] == ["-sql: WHERE age > 1", "+sql: WHERE age > 2"]
