"""The group of subcommands that `riverbend` and each of its commands are."""

import re
import sys

import click

from riverbend.system.errors import InvalidRequestError, UnavailableError

INTERRUPTED_EXIT_CODE = 130
# A message about an argument starts with its name, as in "row_count must be from 1 to 9".
_SUBJECT_PATTERN = r"^(the length of )?(\w+)(?= )"
# NAME=VALUE, with a value in the quotes of Python or of a shell.
_ASSIGNMENT_PATTERN = r"""([\w-]+)(=(?:'[^']*'|\\'|"[^"]*")*)"""


class Command(click.Command):
    """Names the option in an error message that names a parameter of the Python API.

    This requires that each option is stored under the name of the parameter that receives it.
    """

    def invoke(self, ctx: click.Context) -> object:
        options = {
            parameter.name: max(parameter.opts, key=len)
            for parameter in self.params
            if isinstance(parameter, click.Option) and parameter.name
        }

        def name_subject(match: re.Match[str]) -> str:
            # A value that is not on the command line comes from a file, which uses that name.
            is_given = ctx.get_parameter_source(match[2]) is click.ParameterSource.COMMANDLINE
            return (match[1] or "") + options.get(match[2], match[2]) if is_given else match[0]

        def name_assignment(match: re.Match[str]) -> str:
            return options.get(match[1], match[1]) + match[2]

        try:
            return super().invoke(ctx)
        except InvalidRequestError as error:
            error.args = (re.sub(_SUBJECT_PATTERN, name_subject, str(error)),)
            raise
        except UnavailableError as error:
            # The message may say with which NAME=VALUE to repeat the call.
            error.args = (re.sub(_ASSIGNMENT_PATTERN, name_assignment, str(error)),)
            raise


class CommandGroup(click.Group):
    """Lists commands in the order of their definition, and exits with 130 after Ctrl-C."""

    command_class = Command

    def list_commands(self, ctx: click.Context) -> list[str]:
        return list(self.commands)

    def format_commands(self, ctx: click.Context, formatter: click.HelpFormatter) -> None:
        """Wrap each command's first sentence, which Click would truncate to one line."""
        rows = [
            (name, command.get_short_help_str(sys.maxsize))
            for name, command in self.commands.items()
        ]
        with formatter.section("Commands"):
            formatter.write_dl(rows)

    def invoke(self, ctx: click.Context) -> object:
        try:
            return super().invoke(ctx)
        except KeyboardInterrupt:
            ctx.exit(INTERRUPTED_EXIT_CODE)
        except click.Abort as error:
            # Click's prompts replace a KeyboardInterrupt.
            if isinstance(error.__context__, KeyboardInterrupt):
                ctx.exit(INTERRUPTED_EXIT_CODE)
            raise
