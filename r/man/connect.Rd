\name{connect}
\alias{connect}
\alias{riverbend}
\title{Connect to a Riverbend network}
\description{
Returns the Python client of a profile. Call its methods with \code{$}. Riverbend's
\file{docs/r.md} describes how values are converted, and \file{docs/python.md} lists the methods.
}
\usage{
connect(profile, ...)
}
\arguments{
\item{profile}{The path of a profile file.}
\item{...}{\code{address} and \code{timeout_seconds}, as in Python.}
}
\value{
A client. Its results work with \code{print}, \code{summary}, \code{as.data.frame} and \code{plot}.
Its fits also work with \code{coef}, \code{confint}, \code{vcov} and \code{nobs}.
}
\examples{\dontrun{
rika <- connect("net/profiles/rika.toml")
request <- rika$submit_request("examples/diabetes.toml")
rika$wait_for_request(request$id)
result <- rika$execute_run(request$id, list(pattern = "E11\%", since = as.Date("2024-01-01")))
as.data.frame(result)
}}
