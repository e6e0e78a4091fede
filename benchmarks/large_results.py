"""One researcher's session fetches many large results, while another submits small counts."""

from collections.abc import Sequence
from decimal import Decimal

import msgspec

from benchmarks.load import LoadGenerator
from benchmarks.mixed import LARGE_RESULT_REQUEST
from benchmarks.workload import LARGE_RESULT, ApprovedStatistic, PlannedRun, Traffic

PRESET = "large-results-and-counts"
REQUESTS = {
    ("single_pass", LARGE_RESULT): LARGE_RESULT_REQUEST,
    ("single_pass", "count"): LARGE_RESULT_REQUEST
    | {"title": "A count", "sql": "SELECT count(*) AS visits FROM visits", "keys": {}},
}
_COUNTS_PER_SECOND = 20
# Counts are submitted for this long before the first large run, and for this long after it.
_ALONE_SECONDS, _SHARED_SECONDS = 4, 5
# The first counts also wait for their client's libraries to load.
_WARM_UP_SECONDS = 2


class SessionGenerator(LoadGenerator):
    """One process has all the runs of a researcher."""

    def prepare_runs(self, runs: Sequence[PlannedRun]) -> None:
        """Distribute the runs, and wait until every process has loaded its profiles."""
        researchers = sorted({run.researcher for run in runs})
        for index, pipe in enumerate(self._pipes):
            names = researchers[index :: len(self._pipes)]
            pipe.send_bytes(msgspec.json.encode([run for run in runs if run.researcher in names]))
        self._receive_replies()


def plan_runs(
    traffic: Traffic, statistics: Sequence[ApprovedStatistic], datasets: Sequence[str]
) -> list[PlannedRun]:
    """Return the runs of REQUESTS. Only the counts beside the large runs are ordinary."""
    large, count = statistics

    def plan_run(item: ApprovedStatistic, category: str, offset_seconds: float) -> PlannedRun:
        return PlannedRun(
            offset_seconds=offset_seconds,
            researcher=item.researchers[0],
            statistic=item.name,
            category=category,
            request_id=item.request_id,
            parameters={},
            datasets=list(datasets),
            epsilon=Decimal("0.01"),
            deadline_seconds=traffic.deadline_seconds,
            is_ordinary=category == count.category,
            keeps_result=category == LARGE_RESULT,
        )

    interval_seconds = traffic.window_seconds / traffic.run_count
    runs = [
        plan_run(large, LARGE_RESULT, _ALONE_SECONDS + index * interval_seconds)
        for index in range(traffic.run_count)
    ]
    for index in range((_ALONE_SECONDS + _SHARED_SECONDS) * _COUNTS_PER_SECOND):
        seconds = index / _COUNTS_PER_SECOND
        category = "counts alone" if seconds >= _WARM_UP_SECONDS else "warm-up"
        runs.append(
            plan_run(count, category if seconds < _ALONE_SECONDS else count.category, seconds)
        )
    return sorted(runs, key=lambda run: run.offset_seconds)
