"""The noise scale of each component of a release. docs/privacy.md has the arguments.

Laplace: the components split a run's epsilon. One patient moves a component's vector, over all its
cells and bins, by at most its L1 sensitivity, so noise of scale sensitivity / e makes it e-DP.

Gaussian: the components split rho = epsilon**2 / 2. Noise of variance L2 sensitivity**2 / (2 r)
makes a vector r-zCDP.
"""

from riverbend.model.release import ReleaseSpec

# The aggregates together get this many times the share of the cut-off counts together.
_AGGREGATE_WEIGHTS = {"laplace": 9, "gaussian": 49}


def compute_cost_shares(release: ReleaseSpec) -> list[list[int]]:
    """Return each component's share of epsilon or rho, by table, relative to the sum of all shares.

    The cut-off counts split a tenth of epsilon or 2% of rho equally. The other components split
    the remainder by their weights.
    """
    tables, cutoff_count = release.aggregate_tables, len(release.cutoff_components)
    weights = [[component.weight for component in table.components] for table in tables]
    if not cutoff_count:
        return weights
    factor = _AGGREGATE_WEIGHTS[release.mechanism] * cutoff_count
    shares = [[factor * weight for weight in table_weights] for table_weights in weights]
    return [*shares, [sum(map(sum, weights))] * cutoff_count]
