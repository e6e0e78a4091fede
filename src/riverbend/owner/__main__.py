"""Run an owner node: python -m riverbend.owner CONFIG."""

# The replica and its workers both need this module and its imports, and so share them.
import riverbend.owner.compute.tasks  # noqa: F401
from riverbend.node.startup import run_node

run_node("riverbend.owner.node", "OwnerNode", "riverbend.owner.compute.worker")
