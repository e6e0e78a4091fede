"""Lets an import overtake another operator's publication."""

import asyncio
import subprocess
import sys

from riverbend.protocol.owner_calls import PublishDataset
from tests.data.samples import format_csv, generate_records


def import_before_publication(cluster, operator, row_count, directory):
    """Delay operator's next PublishDataset until a command has imported row_count rows.

    Return a list that then has the command's output.
    """
    call_hospital, outputs = operator.asynchronous.call_hospital, []
    (path := directory / "concurrent.csv").write_text(format_csv(generate_records(row_count)))
    command = [sys.executable, "-m", "riverbend", "dataset", "import", path]
    command += ["--profile", cluster.get_profile_path("hospital-01-operator")]

    async def delay_publication(call, *arguments, **options):
        if isinstance(call, PublishDataset) and not outputs:
            outputs.append(await asyncio.to_thread(subprocess.check_output, command, text=True))
        return await call_hospital(call, *arguments, **options)

    operator.asynchronous.call_hospital = delay_publication
    return outputs
