"""The asynchronous client."""

from riverbend.client.data_owner import DataOwnerClient
from riverbend.client.operator import OperatorClient
from riverbend.client.researcher import ResearcherClient


class AsyncClient(ResearcherClient, DataOwnerClient, OperatorClient):
    """Every call of every role. Use it as an async context manager, on one event loop."""
