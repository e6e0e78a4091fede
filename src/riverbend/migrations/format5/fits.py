"""The rules that hold a model's fit to its approved epsilon.

    each round once   its idempotency key, and so its run id, follows from the fit id and its number
                      A later round has a second key, for the hospitals that missed it. A hospital
                      debits one of the two only if the other has no debit, or a refunded one.
    at its share      its epsilon is the one that split_epsilon gives its number
    max_runs fits     round 1 counts as a run, and a later round needs the debit of the one before

The fit id and the round number are parameters of the run, so its signature and its debit have them.
"""

import re

from riverbend.model.statistic import EncodedParameters

FIT_ID, FIT_ROUND = "_fit_id", "_fit_round"
_RETRY_SUFFIX = "/retry"


def get_round_number(parameters: EncodedParameters) -> int:
    """Return the number of a round, or 0 if parameters have no valid one."""
    text = str(parameters.get(FIT_ROUND))
    return int(text) if re.fullmatch("[0-9]{1,2}", text) else 0


def is_counted_run(parameters: EncodedParameters) -> bool:
    """Tell whether a run counts toward max_runs, as all do but the later rounds of a fit."""
    return parameters.get(FIT_ROUND, "1") == "1"


def _list_keys(parameters: EncodedParameters, round_number: int) -> list[str]:
    """Round 1 has no retry, since a hospital that misses it has paid nothing."""
    key = f"{parameters.get(FIT_ID)}/{round_number}"
    return [key, key + _RETRY_SUFFIX] if round_number > 1 else [key]


def list_round_keys(parameters: EncodedParameters) -> list[str]:
    """Return the idempotency keys of a later round and of its retry, or none for a counted run."""
    return (
        [] if is_counted_run(parameters) else _list_keys(parameters, get_round_number(parameters))
    )
