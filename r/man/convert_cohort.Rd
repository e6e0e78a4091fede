\name{convert_cohort}
\alias{convert_cohort}
\title{Convert a cohort definition from ATLAS}
\description{
Shows what a request's \code{cohorts} entry expands to. Riverbend's \file{docs/cohorts.md} describes both.
}
\usage{
convert_cohort(path, vocabulary = NULL, name = NULL)
}
\arguments{
\item{path}{The JSON file that ATLAS exported.}
\item{vocabulary}{The directory of an OMOP vocabulary.}
\item{name}{The prefix of the code lists' names. Without it, the SQL holds the concept ids.}
}
\value{
A list with \code{sql} and \code{code_lists}.
}
