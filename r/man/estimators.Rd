\name{estimators}
\alias{build_attrition}
\alias{build_table_one}
\alias{compute_log_rank}
\alias{estimate_cumulative_incidence}
\alias{estimate_heterogeneity}
\alias{estimate_mean}
\alias{estimate_mean_difference}
\alias{estimate_odds_ratio}
\alias{estimate_proportion}
\alias{estimate_rate}
\alias{estimate_rate_ratio}
\alias{estimate_risk_difference}
\alias{estimate_risk_ratio}
\alias{estimate_standardized_rate}
\alias{estimate_survival}
\title{Estimates and tests from a result}
\description{
These call the functions of Python's \code{riverbend.inference}, and spend nothing. Their intervals
cover sampling error and privacy noise.
}
\usage{
build_attrition(...)
build_table_one(...)
compute_log_rank(...)
estimate_cumulative_incidence(...)
estimate_heterogeneity(...)
estimate_mean(...)
estimate_mean_difference(...)
estimate_odds_ratio(...)
estimate_proportion(...)
estimate_rate(...)
estimate_rate_ratio(...)
estimate_risk_difference(...)
estimate_risk_ratio(...)
estimate_standardized_rate(...)
estimate_survival(...)
}
\arguments{
\item{...}{A result and names of its columns, as Riverbend's \file{docs/studies.md} lists them.
The result of a request with \code{[survival]} or \code{[rate]} needs no names.
\code{estimate_heterogeneity} takes a table with a row for each hospital.}
}
\value{
A table for \code{print}, \code{as.data.frame}, \code{coef}, \code{confint} and \code{plot}.
}
