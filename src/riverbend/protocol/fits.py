"""The rules that hold a model's fit to its approved epsilon.

    each round once   its idempotency key, and so its run id, follows from the fit id and its number
                      A later round has a second key, for the hospitals that missed it. A hospital
                      debits one of the two only if the other has no debit, or a refunded one.
    at its share      its epsilon is the one that split_epsilon gives its number
    max_runs fits     round 1 counts as a run, and a later round needs the debit of the one before

The fit id and the round number are parameters of the run, so its signature and its debit have them.
"""

import re
from collections.abc import Sequence

from riverbend.model.design import FIT_ID, FIT_ROUND
from riverbend.model.epsilon import format_epsilon
from riverbend.model.formula import FIT_ADVICE
from riverbend.model.statistic import EncodedParameters, check_count
from riverbend.system.errors import InvalidRequestError
from riverbend.system.text import quote_value

_FIT_ID_PATTERN = re.compile(r"[A-Za-z0-9][A-Za-z0-9._-]{0,63}")
_RETRY_SUFFIX = "/retry"


def format_round_key(fit_id: object, round_number: int, is_retry: bool = False) -> str:
    """Return the idempotency key of a round, or of its retry. The first has the number 1."""
    if not (isinstance(fit_id, str) and _FIT_ID_PATTERN.fullmatch(fit_id)):
        raise InvalidRequestError(
            "fit_id must be 1 to 64 ASCII letters, digits, dots, hyphens or underscores, and start "
            f"with a letter or a digit, got {quote_value(fit_id)}"
        )
    return f"{fit_id}/{round_number}{_RETRY_SUFFIX * is_retry}"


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


def list_previous_keys(parameters: EncodedParameters) -> list[str]:
    """Return the idempotency keys of the preceding round, or none for a counted run.

    parameters may be unchecked. An invalid round number gives a key that no round has.
    """
    if is_counted_run(parameters):
        return []
    return _list_keys(parameters, get_round_number(parameters) - 1)


def list_round_keys(parameters: EncodedParameters) -> list[str]:
    """Return the idempotency keys of a later round and of its retry, or none for a counted run."""
    return (
        [] if is_counted_run(parameters) else _list_keys(parameters, get_round_number(parameters))
    )


def check_round(parameters: EncodedParameters, epsilon: int, epsilons: Sequence[int]) -> list[str]:
    """Return the idempotency keys that a round may have, or raise unless it has its epsilon."""
    if FIT_ROUND not in parameters:
        raise InvalidRequestError(FIT_ADVICE)
    check_count(number := get_round_number(parameters), "the round's number", len(epsilons))
    if epsilon != epsilons[number - 1]:
        raise InvalidRequestError(
            f"round {number} of a fit must have epsilon {format_epsilon(epsilons[number - 1])}"
        )
    key = format_round_key(parameters.get(FIT_ID), number)
    return list_round_keys(parameters) or [key]
