"""The rules that hold a model's fit to its approved epsilon.

    each round once   its idempotency key, and so its run id, follows from the fit id and its number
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


def format_round_key(fit_id: object, round_number: int) -> str:
    """Return the idempotency key of a round. The first has the number 1."""
    if not (isinstance(fit_id, str) and _FIT_ID_PATTERN.fullmatch(fit_id)):
        raise InvalidRequestError(
            "fit_id must be 1 to 64 ASCII letters, digits, dots, hyphens or underscores, and start "
            f"with a letter or a digit, got {quote_value(fit_id)}"
        )
    return f"{fit_id}/{round_number}"


def get_round_number(parameters: EncodedParameters) -> int:
    """Return the number of a round, or 0 if parameters have no valid one."""
    text = str(parameters.get(FIT_ROUND))
    return int(text) if re.fullmatch("[0-9]{1,2}", text) else 0


def is_counted_run(parameters: EncodedParameters) -> bool:
    """Tell whether a run counts toward max_runs, as all do but the later rounds of a fit."""
    return parameters.get(FIT_ROUND, "1") == "1"


def find_previous_key(parameters: EncodedParameters) -> str | None:
    """Return the idempotency key of the preceding round, or None for a counted run.

    parameters may be unchecked. An invalid round number gives a key that no round has.
    """
    if is_counted_run(parameters):
        return None
    return f"{parameters.get(FIT_ID)}/{get_round_number(parameters) - 1}"


def check_round(parameters: EncodedParameters, epsilon: int, epsilons: Sequence[int]) -> str:
    """Return the idempotency key that a round must have, or raise unless it has its epsilon."""
    if FIT_ROUND not in parameters:
        raise InvalidRequestError(FIT_ADVICE)
    check_count(number := get_round_number(parameters), "the round's number", len(epsilons))
    if epsilon != epsilons[number - 1]:
        raise InvalidRequestError(
            f"round {number} of a fit must have epsilon {format_epsilon(epsilons[number - 1])}"
        )
    return format_round_key(parameters.get(FIT_ID), number)
