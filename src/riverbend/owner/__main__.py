"""Run an owner node: python -m riverbend.owner CONFIG."""

from riverbend.node.startup import run_node
from riverbend.owner.node import OwnerNode

run_node(OwnerNode)
