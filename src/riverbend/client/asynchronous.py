"""The asynchronous client."""

from riverbend.client.accuracy import AccuracyClient
from riverbend.client.fitting import FittingClient
from riverbend.client.library import LibraryClient
from riverbend.client.notifications.watcher import NotificationClient
from riverbend.client.operator import OperatorClient
from riverbend.client.row_histograms import RowHistogramClient
from riverbend.client.studies import StudyClient
from riverbend.client.study_reviews import StudyReviewClient


class AsyncClient(
    AccuracyClient,
    RowHistogramClient,
    FittingClient,
    LibraryClient,
    StudyClient,
    StudyReviewClient,
    NotificationClient,
    OperatorClient,
):
    """Every call of every role. Use it as an async context manager, on one event loop."""
