# The exported functions. Each has the arguments of the Python function of its name.

connect <- function(profile, ...) {
  call_module("riverbend", "connect", list(path.expand(profile), ...))
}

convert_cohort <- function(path, vocabulary = NULL, name = NULL) {
  call_module("riverbend.cohorts.conversion", "convert_cohort", list(path, vocabulary, name))
}

wrap_estimator <- function(name) {
  force(name)
  function(...) call_module("riverbend.inference", name, list(...))
}

build_attrition <- wrap_estimator("build_attrition")
build_table_one <- wrap_estimator("build_table_one")
compute_log_rank <- wrap_estimator("compute_log_rank")
estimate_cumulative_incidence <- wrap_estimator("estimate_cumulative_incidence")
estimate_heterogeneity <- wrap_estimator("estimate_heterogeneity")
estimate_mean <- wrap_estimator("estimate_mean")
estimate_mean_difference <- wrap_estimator("estimate_mean_difference")
estimate_odds_ratio <- wrap_estimator("estimate_odds_ratio")
estimate_proportion <- wrap_estimator("estimate_proportion")
estimate_rate <- wrap_estimator("estimate_rate")
estimate_rate_ratio <- wrap_estimator("estimate_rate_ratio")
estimate_risk_difference <- wrap_estimator("estimate_risk_difference")
estimate_risk_ratio <- wrap_estimator("estimate_risk_ratio")
estimate_standardized_rate <- wrap_estimator("estimate_standardized_rate")
estimate_survival <- wrap_estimator("estimate_survival")
