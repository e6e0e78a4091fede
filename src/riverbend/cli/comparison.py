"""`riverbend comparison`: adjusted comparisons of two groups."""

from pathlib import Path
from typing import Any

import click

from riverbend import connect
from riverbend.cli.command_group import CommandGroup
from riverbend.cli.model import fit_model
from riverbend.model.formula import require_comparison

command = CommandGroup()


@command.command("run", params=list(fit_model.params))
@click.pass_context
def run_comparison(
    context: click.Context, /, request_id: str, profile: Path, **options: Any
) -> None:
    """Run an integrated request's comparison, or continue one. This spends epsilon."""
    with connect(profile) as client:
        require_comparison(client.get_request(request_id).document.draft.statistic.model)
    context.invoke(fit_model, request_id=request_id, profile=profile, **options)
