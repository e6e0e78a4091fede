"""Run a hub node: python -m riverbend.hub CONFIG."""

from riverbend.hub.node import HubNode
from riverbend.node.startup import run_node

run_node(HubNode)
