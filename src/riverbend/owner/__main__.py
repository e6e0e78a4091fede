"""Run an owner node: python -m riverbend.owner CONFIG."""

from riverbend.node.startup import run_node

run_node("riverbend.owner.node:OwnerNode", "riverbend.owner.compute.worker")
