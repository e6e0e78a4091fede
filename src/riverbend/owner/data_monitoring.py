"""The age of a hospital's published rows, for its metrics."""

import calendar
import time

from riverbend.owner.state.machine import OwnerState
from riverbend.protocol.publication_ids import parse_data_date
from riverbend.system.monitoring import Metric, Sample


def build_data_age_metric(state: OwnerState) -> Metric:
    """Return a gauge by dataset."""
    samples = []
    for dataset, entry in state.governance.publications.items():
        if data_date := parse_data_date(entry.publication_id):
            end_time = float(calendar.timegm(data_date.timetuple()) + 86_400)
        else:
            position = state.governance.get_publication_position(entry)
            end_time = state.ledger.read_record(position).recorded_at / 1000
        samples.append(Sample(max(time.time() - end_time, 0), {"dataset": dataset}))
    description = "Time since the end of the data date in UTC, or else since the import"
    return Metric("data_age_seconds", description, "gauge", samples)
