"""Turns a round's stake and estimate into its noise scale and thresholds."""

from collections.abc import Sequence
from typing import NamedTuple

from riverbend.owner.compute.rounds.calls import MAX_LEVEL_COUNT
from riverbend.owner.compute.rounds.evidence import Stake
from riverbend.owner.compute.rounds.noise import LEVEL_FACTOR, MEAN_SCALE_COUNT, compute_noise_scale
from riverbend.owner.compute.rounds.queue import Statistic

# A padded duration is this many times the estimate, plus the margin.
_PADDING_FACTOR = 1.05
# The noise scale is at least this, plus these shares of the estimate and of the expected waits for
# a core. Narrower noise would only make the overruns that jitter causes costlier.
_MIN_SCALE_SECONDS, _MIN_SCALE_SHARE, _WAIT_SCALE_SHARE = 0.0005, 0.02, 0.25
# Each level's margin has this many more of its scales than the one below, and at most this scale.
_LEVEL_MARGIN_SCALE_COUNT, _MAX_LEVEL_SCALE_SECONDS = 0.7, 0.5
# A replica's slowdown counts as waits only beyond this, since rare stalls alone cause that.
_IGNORED_SLOWDOWN = 1.5
# The share of a stake that pays for the scans' CPU times: usually, and if an estimate needs them.
_CPU_SHARE, _MEASURING_CPU_SHARE = 1 / 8, 1 / 2


class Quote(NamedTuple):
    """The noise of a round that started now."""

    stake: Stake
    noise_scale: float
    # The padded duration and the part of it that is the margin. Both are 0 if it is not padded.
    min_seconds: float
    margin_seconds: float
    # The part of the stake that remains for CPU times.
    cpu_evidence: float
    expected_seconds: float

    def list_thresholds(self) -> list[float]:
        """Return ExecuteRound.thresholds."""
        seconds, thresholds = self.min_seconds - self.margin_seconds, [self.min_seconds]
        for level in range(1, min(self.stake.level_count, MAX_LEVEL_COUNT)):
            if (scale := self.noise_scale * LEVEL_FACTOR**level) <= _MAX_LEVEL_SCALE_SECONDS:
                count = self.stake.margin_scale_count + _LEVEL_MARGIN_SCALE_COUNT * level
                thresholds.append(seconds + count * scale)
        return thresholds


def quote_round(
    statistics: Sequence[Statistic],
    run_count: int,
    sensitivity_seconds: float,
    load_seconds: float,
    slowdown: float = 1.0,
    is_measuring: bool = False,
) -> Quote:
    """Return the noise for run_count distinct runs, whose busiest worker needs load_seconds."""
    wait_seconds = load_seconds * max(slowdown - _IGNORED_SLOWDOWN, 0)
    min_scale = (
        _MIN_SCALE_SECONDS + _MIN_SCALE_SHARE * load_seconds + _WAIT_SCALE_SHARE * wait_seconds
    )
    max_evidence = (sensitivity_seconds / min_scale) ** 2
    load_seconds += wait_seconds
    fields = run_count, statistics[0].limits.patient_seconds, max_evidence, is_measuring
    accounts = statistics[0].account, *(item.own_account for item in statistics)
    stake = min(account.quote_stake(*fields) for account in accounts)
    cpu_evidence = stake.evidence * (_MEASURING_CPU_SHARE if is_measuring else _CPU_SHARE)
    scale = compute_noise_scale(sensitivity_seconds, stake.evidence - cpu_evidence)
    margin_seconds = stake.margin_scale_count * scale
    min_seconds = _PADDING_FACTOR * load_seconds + margin_seconds if margin_seconds else 0.0
    expected_seconds = max(min_seconds, load_seconds + MEAN_SCALE_COUNT * scale)
    return Quote(stake, scale, min_seconds, margin_seconds, cpu_evidence, expected_seconds)
