"""Makes `python -m riverbend` the same as the `riverbend` command."""

from riverbend.cli.main import main

main()
