"""The exit code of a command that is interrupted at a prompt."""

import click
import pytest

from riverbend.cli.command_group import CommandGroup


@pytest.mark.parametrize(("error", "expected_code"), [(KeyboardInterrupt, 130), (EOFError, 1)])
def test_the_exit_code_of_an_unanswered_prompt(monkeypatch, error, expected_code):
    def read_answer(_prompt):
        raise error

    monkeypatch.setattr("click.termui.visible_prompt_func", read_answer)
    group = CommandGroup()
    group.add_command(click.Command("ask", callback=lambda: click.confirm("Spend?", abort=True)))
    with pytest.raises(SystemExit) as outcome:
        group(["ask"])
    assert outcome.value.code == expected_code
