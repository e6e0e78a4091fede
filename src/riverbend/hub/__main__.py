"""Run a hub node: python -m riverbend.hub CONFIG."""

from riverbend.hub import gateway
from riverbend.node.startup import run_node

run_node("riverbend.hub.node", "HubNode", gateway.__name__)
