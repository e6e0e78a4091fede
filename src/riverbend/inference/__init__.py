"""Estimators, tests and models on released values. See docs/studies.md."""

from riverbend.inference.estimates import Estimates
from riverbend.inference.heterogeneity import estimate_heterogeneity
from riverbend.inference.measures import (
    estimate_mean,
    estimate_mean_difference,
    estimate_odds_ratio,
    estimate_proportion,
    estimate_rate,
    estimate_rate_ratio,
    estimate_risk_difference,
    estimate_risk_ratio,
    estimate_standardized_rate,
)
from riverbend.inference.survival import (
    compute_log_rank,
    estimate_cumulative_incidence,
    estimate_survival,
)
from riverbend.inference.tables import build_attrition, build_table_one

__all__ = [
    "Estimates",
    "build_attrition",
    "build_table_one",
    "compute_log_rank",
    "estimate_cumulative_incidence",
    "estimate_heterogeneity",
    "estimate_mean",
    "estimate_mean_difference",
    "estimate_odds_ratio",
    "estimate_proportion",
    "estimate_rate",
    "estimate_rate_ratio",
    "estimate_risk_difference",
    "estimate_risk_ratio",
    "estimate_standardized_rate",
    "estimate_survival",
]
