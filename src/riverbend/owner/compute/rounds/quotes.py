"""Turns a round's stake and estimate into its noise scale and thresholds."""

import math
from collections.abc import Sequence
from typing import NamedTuple

from riverbend.owner.compute.rounds.calls import MAX_LEVEL_COUNT
from riverbend.owner.compute.rounds.evidence import CPU_SHARE, Stake
from riverbend.owner.compute.rounds.noise import LEVEL_FACTOR, MEAN_SCALE_COUNT, compute_noise_scale
from riverbend.owner.compute.rounds.queue import Statistic

# A padded duration is this many times the estimate, plus this many deviations, plus the margin.
_PADDING_FACTOR, _DEVIATION_COUNT = 1.05, 0.5
# The noise scale is at least this, plus these shares of the estimate, of its deviation and of the
# expected waits for a core. Narrower noise would only make the overruns that they cause costlier.
_MIN_SCALE_SECONDS, _LOAD_SCALE_SHARE, _DEVIATION_SCALE_SHARE = 0.0006, 0.01, 0.1
_WAIT_SCALE_SHARE = 0.4
# Each level's margin has this many more of its scales than the one below, and at most this scale.
_LEVEL_MARGIN_SCALE_COUNT, _MAX_LEVEL_SCALE_SECONDS = 3.5, 0.5
# A replica's slowdown counts as waits only beyond this, since rare stalls alone cause that.
_IGNORED_SLOWDOWN = 1.3
# The time of a node's messages to and from its workers.
MESSAGE_SECONDS = 0.002
# A margin of over this long, most of the default deadline, shrinks down to this many scales.
LONG_MARGIN_SECONDS, _LONG_SCALE_COUNT = 24, 8.5
# To meet a deadline a margin shrinks to this many scales, which noise exceeds in 18% of rounds.
_MIN_MARGIN_SCALE_COUNT = 5.2


class Demand(NamedTuple):
    """What a round's noise has to cover."""

    # The deposits of its runs.
    deposit_count: float
    sensitivity_seconds: float
    # The CPU time of its busiest worker, and the uncertainty of that.
    load_seconds: float
    deviation_seconds: float = 0.0
    # Those of its replica.
    slowdown: float = 1.0
    scale_factor: float = 1.0
    # The time until its first deadline.
    max_seconds: float = math.inf


class Quote(NamedTuple):
    """The noise of a round that started now."""

    stake: Stake
    noise_scale: float
    # The padded duration, which is 0 if the round is not padded.
    min_seconds: float
    expected_seconds: float

    def get_cpu_evidence(self) -> float:
        """Return the part of the stake that noise_scale leaves for CPU times."""
        return self.stake.evidence * CPU_SHARE

    def list_thresholds(self) -> list[float]:
        """Return ExecuteRound.thresholds."""
        scale_count, thresholds = self.stake.margin_scale_count, [self.min_seconds]
        seconds = self.min_seconds - scale_count * self.noise_scale
        for level in range(1, min(self.stake.level_count, MAX_LEVEL_COUNT)):
            if (scale := self.noise_scale * LEVEL_FACTOR**level) <= _MAX_LEVEL_SCALE_SECONDS:
                count = scale_count + _LEVEL_MARGIN_SCALE_COUNT * level
                thresholds.append(seconds + count * scale)
        return thresholds


def quote_round(statistics: Sequence[Statistic], demand: Demand) -> Quote:
    """Return the faster of a padded round, and an unpadded one that spends just its deposits."""
    deposit_count, shift, load_seconds, deviation_seconds, slowdown, factor, max_seconds = demand
    if load_seconds > max_seconds / 2 and any(item.cost.needs_measurement() for item in statistics):
        # The estimate may be too high, so it gets only half of the time until the deadline.
        load_seconds, deviation_seconds = max(max_seconds / 2, 0), 0.0
    wait_seconds = load_seconds * max(slowdown - _IGNORED_SLOWDOWN, 0)
    min_scale = factor * (_MIN_SCALE_SECONDS + _LOAD_SCALE_SHARE * load_seconds)
    min_scale += _DEVIATION_SCALE_SHARE * deviation_seconds + _WAIT_SCALE_SHARE * wait_seconds
    load_seconds += wait_seconds + MESSAGE_SECONDS
    seconds = _PADDING_FACTOR * load_seconds + _DEVIATION_COUNT * deviation_seconds
    accounts = statistics[0].account, *(item.own_account for item in statistics)
    for is_urgent in (False, True):
        fields = (
            deposit_count,
            math.inf if is_urgent else shift,
            (shift / min_scale) ** 2,
        )
        stake = min(account.quote_stake(*fields) for account in accounts)
        scale = compute_noise_scale(shift, stake.evidence * (1 - CPU_SHARE))
        count = min(stake.margin_scale_count, max(LONG_MARGIN_SECONDS / scale, _LONG_SCALE_COUNT))
        if seconds + count * scale <= max_seconds:
            break
    else:
        count = min(count, max((max_seconds - seconds) / scale, _MIN_MARGIN_SCALE_COUNT))
    wide_scale = compute_noise_scale(shift, stake.deposit * (1 - CPU_SHARE))
    unpadded_seconds = load_seconds + MEAN_SCALE_COUNT * wide_scale
    if unpadded_seconds < (seconds := seconds + count * scale):
        return Quote(Stake(stake.deposit, stake.deposit), wide_scale, 0.0, unpadded_seconds)
    return Quote(stake._replace(margin_scale_count=count), scale, seconds, seconds)


def estimate_delay_seconds(statistic: Statistic, is_urgent: bool = False) -> float:
    """Return the expected time of a lone run whose scan takes no time, or else its least time."""
    change_count, seconds = statistic.delays.get(is_urgent, (-1, 0.0))
    if change_count != statistic.account.change_count:
        max_seconds = 0.0 if is_urgent else math.inf
        demand = Demand(1, statistic.limits.patient_seconds, 0.0, max_seconds=max_seconds)
        seconds = quote_round([statistic], demand).expected_seconds
        statistic.delays[is_urgent] = statistic.account.change_count, seconds
    return seconds
