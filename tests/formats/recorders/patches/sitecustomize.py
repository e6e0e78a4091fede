"""Stalls a hospital of release 0.1 to 0.5 at the step that STALL_DIRECTORY/HOSPITAL names."""

import asyncio
import importlib.util
import os
import re
import sys
from pathlib import Path

RECOVERY_END_PATTERN = re.compile(b"FinishRecovery|ConfirmLedger")


def is_query(answer):
    if hasattr(answer, "padding"):
        return not (answer.partial or answer.decline_reason)
    return getattr(answer, "is_query", False)


def install_stalls(hospital):
    from riverbend.consensus.replica import Replica
    from riverbend.transport.group import GroupClient

    step_path = Path(os.environ["STALL_DIRECTORY"], hospital)
    stalled_path = step_path.with_suffix(".stalled")
    call_hub, propose = GroupClient.call, Replica.propose

    def stall():
        stalled_path.touch()
        return asyncio.get_running_loop().create_future()

    def is_step(name):
        return step_path.exists() and step_path.read_text() == name

    async def call_or_stall(client, call, *arguments, **options):
        answers = getattr(call, "answers", None)
        has_envelope = any(answer.partial for answer in answers or ())
        has_claim = any(not is_query(answer) for answer in answers or ())
        is_stalled = answers is not None and stalled_path.exists()
        if is_stalled or (has_envelope and is_step("before envelope")):
            await stall()
        reply = await call_hub(client, call, *arguments, **options)
        if (has_claim and is_step("after claim")) or (has_envelope and is_step("after envelope")):
            await stall()
        return reply

    def propose_or_stall(replica, command, *arguments):
        if RECOVERY_END_PATTERN.search(command[:20]) and is_step("within recovery"):
            return stall()
        return propose(replica, command, *arguments)

    GroupClient.call, Replica.propose = call_or_stall, propose_or_stall


if "riverbend.owner" in sys.orig_argv:
    install_stalls(re.findall(r"hospital-\d\d", sys.orig_argv[-1])[-1])
if "riverbend.hub" in sys.orig_argv and importlib.util.find_spec("riverbend.migrations"):
    from riverbend.hub import node

    # Deadlines would otherwise keep running in the archive until the recording machine reboots.
    node.read_boot_id = lambda: b"recording"
