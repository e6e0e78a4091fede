"""The estimates that follow from a request's declared analysis."""

from riverbend.inference.cells import NoisedTable, get_analysis
from riverbend.inference.estimates import Estimates
from riverbend.inference.measures import estimate_rate
from riverbend.inference.survival import estimate_cumulative_incidence, estimate_survival
from riverbend.model.analyses import Rate, Survival


def list_declared_estimates(result: NoisedTable) -> list[Estimates]:
    """Return the tables that are shown above the rows of result. Most results have none."""
    match get_analysis(result) if result.rows else None:
        case Survival() as survival if survival.competing_event:
            return [estimate_cumulative_incidence(result), estimate_survival(result)]
        case Survival():
            return [estimate_survival(result)]
        case Rate():
            return [estimate_rate(result)]
    return []
