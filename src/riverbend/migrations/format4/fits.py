"""How the rounds of a model's fit count toward max_runs."""

from riverbend.model.statistic import EncodedParameters

FIT_ROUND = "_fit_round"


def is_counted_run(parameters: EncodedParameters) -> bool:
    """Tell whether a run counts toward max_runs, as all do but the later rounds of a fit."""
    return parameters.get(FIT_ROUND, "1") == "1"
