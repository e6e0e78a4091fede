"""Run an owner node: python -m riverbend.owner CONFIG."""

from riverbend.node.base import run_node
from riverbend.owner.node import OwnerNode

run_node(OwnerNode, "riverbend.owner.worker")
