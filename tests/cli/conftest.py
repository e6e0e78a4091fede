import json
from dataclasses import dataclass

import pytest

from riverbend.cli.main import run_command


@dataclass
class Outcome:
    exit_code: int
    stdout: str
    stderr: str


class CommandLine:
    """Runs commands in this process."""

    def __init__(self, capsys):
        self._capsys = capsys

    def run(self, *arguments, expected_exit_code=0):
        self._capsys.readouterr()
        with pytest.raises(SystemExit) as exit_info:
            run_command([str(argument) for argument in arguments])
        outcome = Outcome(exit_info.value.code, *self._capsys.readouterr())
        assert outcome.exit_code == expected_exit_code, outcome.stderr
        return outcome

    def read_json(self, *arguments):
        return json.loads(self.run(*arguments, "--format", "json").stdout)

    def read_error(self, expected_exit_code, *arguments):
        """Return the last line of stderr. Progress lines may precede it."""
        outcome = self.run(*arguments, expected_exit_code=expected_exit_code)
        last_line = outcome.stderr.splitlines()[-1]
        assert last_line.startswith("error: ")
        return last_line


@pytest.fixture
def cli(capsys, monkeypatch):
    monkeypatch.delenv("RIVERBEND_PROFILE", raising=False)
    return CommandLine(capsys)
