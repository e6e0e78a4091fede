"""The asynchronous client."""

from riverbend.client.accuracy import AccuracyClient
from riverbend.client.catalogs import CatalogClient
from riverbend.client.data_owner import DataOwnerClient
from riverbend.client.fitting import FittingClient
from riverbend.client.library import LibraryClient
from riverbend.client.operator import OperatorClient


class AsyncClient(
    AccuracyClient, CatalogClient, FittingClient, LibraryClient, DataOwnerClient, OperatorClient
):
    """Every call of every role. Use it as an async context manager, on one event loop."""
