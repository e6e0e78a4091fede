"""Epochs: the ranges of terms that tell the histories of one group apart.

After a restore or a vouch, a group continues an earlier log without knowing which terms the lost
history has used. An index and a term must still identify one entry, so each history starts at a
term that no other has.
"""

import enum

_TERMS_PER_EPOCH = 1_000_000
_MAX_RANDOM_OFFSET = _TERMS_PER_EPOCH // 8
_MAX_UNIX_TIME, _MAX_CLOCK_LAG_SECONDS, _MAX_SKIPPED_EPOCHS = 2**33, 3600, 2**20


class EpochCause(enum.IntEnum):
    """Why an epoch started, as the lowest offset of its terms within the epoch."""

    RESTART = 0
    RESTORE = _TERMS_PER_EPOCH // 4
    VOUCH = _TERMS_PER_EPOCH // 2


def get_epoch(term: int) -> int:
    """Return the epoch that term belongs to."""
    return term // _TERMS_PER_EPOCH


def is_vouched(term: int) -> bool:
    """Return whether the epoch of term started on an operator's word."""
    return term % _TERMS_PER_EPOCH >= EpochCause.VOUCH


def is_history_lost(term: int) -> bool:
    """Return whether the epoch of term follows a known loss of a majority's disks."""
    return term % _TERMS_PER_EPOCH >= EpochCause.RESTORE


def compute_first_term(term: int, unix_time: float, cause: EpochCause, random_id: int) -> int:
    """Return the first term of an epoch after that of term.

    The epoch is unix_time if possible, so that a history outranks those that were lost before it.
    random_id keeps them apart whatever the clocks show.
    """
    skip_count, offset = divmod(random_id, _MAX_RANDOM_OFFSET)
    epoch = max(get_epoch(term) + 1, min(int(unix_time), _MAX_UNIX_TIME))
    if epoch > unix_time + _MAX_CLOCK_LAG_SECONDS:
        epoch += skip_count % _MAX_SKIPPED_EPOCHS
    return epoch * _TERMS_PER_EPOCH + cause + offset
