"""The asynchronous client."""

from riverbend.client.accuracy import AccuracyClient
from riverbend.client.catalogs import CatalogClient
from riverbend.client.comments import CommentClient
from riverbend.client.dataset_loads import DatasetLoadClient
from riverbend.client.fitting import FittingClient
from riverbend.client.library import LibraryClient
from riverbend.client.notifications import NotificationClient
from riverbend.client.operator import OperatorClient
from riverbend.client.studies import StudyClient


class AsyncClient(
    AccuracyClient,
    CatalogClient,
    FittingClient,
    LibraryClient,
    StudyClient,
    CommentClient,
    NotificationClient,
    OperatorClient,
    DatasetLoadClient,
):
    """Every call of every role. Use it as an async context manager, on one event loop."""
