"""Run a hub node: python -m riverbend.hub CONFIG."""

from riverbend.node.startup import run_node

run_node("riverbend.hub.node:HubNode", "riverbend.hub.child")
