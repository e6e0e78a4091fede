"""The group of subcommands that `riverbend` and each of its commands are."""

import sys

import click

_INTERRUPTED_EXIT_CODE = 130


class CommandGroup(click.Group):
    """Lists commands in the order of their definition, and exits with 130 after Ctrl-C."""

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
            ctx.exit(_INTERRUPTED_EXIT_CODE)
