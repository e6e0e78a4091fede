"""Updates the estimates of costs.py from the noised times of a round."""

import math

from riverbend.owner.compute.rounds.calls import RoundResult, Scan, ScanResult
from riverbend.owner.compute.rounds.costs import update_scale_factor, update_slowdown, weigh_runs
from riverbend.owner.compute.rounds.noise import (
    DEVIATION_SCALE_COUNT,
    LEVEL_FACTOR,
    MEAN_SCALE_COUNT,
)
from riverbend.owner.compute.rounds.queue import Batch, Round
from riverbend.owner.compute.rounds.quotes import MESSAGE_SECONDS

# Noise exceeds its mean by this many scales once in 1,000 draws.
_MAX_NOISE_SCALE_COUNT = 6.5
# A round that takes this many times its expected scans, plus this long, has a wrong estimate.
_SURPRISE_FACTOR, _SURPRISE_SECONDS = 4, 0.1
# More rounds for one batch would repeat the margin too often, and be too short to measure.
_MAX_ROUND_COUNT = 16


def update_estimates(ended: Round, result: RoundResult, updates_slowdown: bool) -> None:
    """Update the round's replica, and the statistic of each scan that has no error."""
    replica, call, level = ended.replica, ended.call, result.overrun_level
    scale = call.noise_scale * LEVEL_FACTOR ** (level or 0)
    seconds = result.seconds - MEAN_SCALE_COUNT * scale
    is_measurable = ended.batches[0].statistic.is_measurable
    max_seconds = replica.slowdown * ended.load_seconds * (_SURPRISE_FACTOR if is_measurable else 1)
    max_seconds += _SURPRISE_SECONDS + _MAX_NOISE_SCALE_COUNT * scale
    is_surprise = level is not None and seconds > max_seconds and len(call.scans) == 1
    part_seconds = is_surprise * seconds / replica.slowdown
    for batch, scan, item in zip(ended.batches, call.scans, result.scans, strict=True):
        if not item.error:
            _update_cost(
                batch, scan, item, scan.get_cpu_noise_scale(level, result.seconds), part_seconds
            )
    if level is None and len(call.scans) == 1 and not is_measurable:
        # Only this can lower such an estimate.
        share = max(seconds, 0) / ended.load_seconds
        ended.batches[0].statistic.cost.limit_estimate(share)
    has_overrun = level is not None and call.thresholds[0] > 0
    replica.scale_factor = update_scale_factor(replica.scale_factor, has_overrun)
    if updates_slowdown:
        replica.slowdown = update_slowdown(
            replica.slowdown,
            ended.load_seconds,
            None if level is None else seconds - MESSAGE_SECONDS,
            math.hypot(DEVIATION_SCALE_COUNT * scale, ended.deviation_seconds, MESSAGE_SECONDS),
        )


def _update_cost(
    batch: Batch, scan: Scan, result: ScanResult, noise_scale: float, part_seconds: float
) -> None:
    """part_seconds is 0, or the duration of a round of this scan alone that took far too long."""
    cost, part_count = batch.statistic.cost, batch.part_count
    cost.scan_count += 1
    if not scan.task.part_index and batch.statistic.is_measurable:
        cost.count_runs(batch.run_count)
        # A repeated run does not confirm the estimate that its own interrupt has set.
        if scan.measurement_scale and not batch.failures.min_cpu_seconds:
            cost.count_measured_run()
    if result.has_values():
        round_count = min(2 * part_count // batch.scan_part_count, _MAX_ROUND_COUNT)
        cost.max_round_count = max(cost.max_round_count, round_count)
    if not result.cpu_seconds:
        return
    # All three are for one run over all patients.
    share = weigh_runs(batch.run_count) * len(scan.worker_indexes) / part_count
    scale = noise_scale / share
    seconds = result.cpu_seconds / share - MEAN_SCALE_COUNT * scale
    elapsed_seconds = part_seconds * len(scan.worker_indexes) / share
    if elapsed_seconds and not batch.statistic.is_measurable:
        # This counts any wait as CPU time. Otherwise every run would overrun.
        cost.count_measured_run()
        cost.add_measurement(elapsed_seconds, 0.0, part_count)
        if not result.has_values():
            # Another attempt would spend as much evidence, so the estimate counts as confirmed.
            cost.count_measured_run()
        return
    if result.has_values():
        cost.add_measurement(seconds, DEVIATION_SCALE_COUNT * scale, part_count)
    else:
        cost.add_lower_bound(seconds - _MAX_NOISE_SCALE_COUNT * scale, part_count)
    if cost.estimate_seconds(part_count) < elapsed_seconds / 2 < seconds + 4 * scale:
        # The cause may be this scan or a wait, which the next run's measurement will tell.
        cost.reset_variances(elapsed_seconds, part_count)
