"""Run an owner node: python -m riverbend.owner CONFIG."""

from riverbend.owner.node import OwnerNode
from riverbend.node.base import run_node

run_node(OwnerNode)
