"""Orders the queue by virtual clocks, so that one researcher's backlog delays only her own runs."""

from riverbend.owner.compute.jobs import Batch, Job
from riverbend.owner.compute.schedule import Schedule

# A researcher's runs start in arrival order while she uses less than this share of the workers.
_FAIR_SHARE = 3 / 4


class FairShares:
    """A researcher's clock is the time at which her share of the workers would finish her jobs."""

    def __init__(self, schedule: Schedule) -> None:
        self._schedule = schedule
        self._virtual_clocks: dict[str, float] = {}

    def get_virtual_start_time(self, batch: Batch) -> float:
        """A short batch keeps its position once started, since it holds reserved evidence."""
        work, adds_own_parts = batch.works[0], batch.parts and not batch.is_shared
        is_short = not batch.is_long or (batch.padding and batch.padding.kind == "measurement")
        is_short = is_short and 1 < batch.part_count <= len(self._schedule.workers)
        if is_short or batch.distinct_run_count > 1 or (adds_own_parts and not batch.statistic):
            return work.arrival_time
        return max(work.arrival_time, self._virtual_clocks.get(work.researcher, 0.0))

    def charge_researchers(self, job: Job, seconds: float) -> None:
        """Divide seconds of one worker's time among the researchers of job."""
        schedule = self._schedule
        arrival_times = {work.researcher: work.arrival_time for work in job.works}
        seconds /= min(len(arrival_times), job.batch.distinct_run_count)
        seconds /= _FAIR_SHARE * max(1, len(schedule.workers))
        # Time in which nobody else waited earns no credit.
        times = (item.works[0].arrival_time for item in schedule.queue if item is not job.batch)
        min_time = next(times, schedule.now)
        for name, time in arrival_times.items():
            clock = max(time, min_time, self._virtual_clocks.get(name, 0.0))
            self._virtual_clocks[name] = clock + seconds

    def clear_clocks(self) -> None:
        """Discard all charges. Call this when no work is pending."""
        self._virtual_clocks.clear()
