import re

import pytest

from benchmarks.year import hospitals
from benchmarks.year.__main__ import main
from riverbend.privacy.refinement import DrawPlan


@pytest.fixture(scope="module")
def arguments(tmp_path_factory):
    text = "--seeds 0 --novel 0.06 --sample-rows 200000 --processes 1 --statistics"
    names = ["count_inpatient_deaths", "count_emergency_visits"]
    return [*text.split(), *names, "--cache", str(tmp_path_factory.mktemp("year"))]


@pytest.mark.timeout(1800)
def test_reuse_gains_useful_runs_within_the_unlocked_budget(arguments, capsys):
    assert main([*arguments, "--days", "2", "--design", "full", "no-reuse"]) == 0
    output = capsys.readouterr().out

    def find_numbers(pattern):
        return list(map(float, re.findall(pattern, output)))

    full_share, no_reuse_share = find_numbers(r"useful: (\S+)% of 10,000 runs")
    assert 0 < no_reuse_share < full_share < 100
    assert 0 < max(find_numbers(r"spent \S+ to (\S+),")) <= 7 * 8 / 365
    assert all(90 < share < 99 for share in find_numbers(r"noise_intervals (\S+)%") or [0])


@pytest.mark.parametrize("ignores_draws", [False, True])
def test_the_replay_agrees_only_with_the_real_rules(arguments, ignores_draws, monkeypatch, capsys):
    if ignores_draws:
        monkeypatch.setattr(hospitals, "plan_draws", lambda _, epsilon, *__: DrawPlan([], epsilon))
    status = main([*arguments, "--replay", "--hospitals", "2", "--runs-per-day", "60"])
    assert (status, "MISMATCH" in capsys.readouterr().out) == (ignores_draws, ignores_draws)
