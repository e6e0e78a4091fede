# R's usual generics for Python objects.

`$.riverbend_object` <- function(x, name) call_module("builtins", "getattr", list(x, name))

`[[.riverbend_object` <- function(x, i) `$.riverbend_object`(x, i)

.DollarNames.riverbend_object <- function(x, pattern = "") {
  grep(pattern, call_module("riverbend.client.r_bridge", "list_attributes", list(x)), value = TRUE)
}

format.riverbend_object <- function(x, ...) {
  call_module("riverbend.client.r_bridge", "format_object", list(x))
}

print.riverbend_object <- function(x, ...) {
  writeLines(format(x))
  invisible(x)
}

# A printed result or table already has its intervals, method and notices.
summary.riverbend_object <- function(object, ...) object

knit_print.riverbend_object <- function(x, ...) {
  if (knitr::is_html_output() && call_module("builtins", "hasattr", list(x, "_repr_html_"))) {
    # A raw block keeps Pandoc from reading users' text as Markdown. No backtick can end it.
    return(knitr::raw_html(gsub("`", "&#96;", x$`_repr_html_`(), fixed = TRUE)))
  }
  print(x)
}

as.data.frame.riverbend_object <- function(x, ...) {
  call_module("riverbend.client.r_bridge", "tabulate_object", list(x))
}

plot.riverbend_object <- function(x, ...) {
  path <- tempfile(fileext = ".png")
  on.exit(unlink(path))
  x$plot(...)$savefig(path, dpi = 200)
  image <- grDevices::as.raster(png::readPNG(path))
  previous <- graphics::par(mar = rep(0, 4))
  on.exit(graphics::par(previous), add = TRUE)
  plot(image)
  invisible(x)
}

check_convergence <- function(fit) {
  if (!fit$is_converged) stop("the fit has no estimate: ", fit$failure, call. = FALSE)
}

coef.riverbend_Fit <- function(object, ...) {
  check_convergence(object)
  object$coefficients
}

# stats::confint.default reads coef and vcov, which do not show an infinite limit.
confint.riverbend_Fit <- function(object, parm, level = 0.95, ...) {
  intervals <- stats::confint.default(object, level = level)
  limits <- as.matrix(as.data.frame(object)[c("low", "high")])
  intervals[is.infinite(limits)] <- limits[is.infinite(limits)]
  if (missing(parm)) intervals else intervals[parm, , drop = FALSE]
}

vcov.riverbend_Fit <- function(object, ...) {
  terms <- names(coef(object))
  matrix(unlist(object$covariance), length(terms), dimnames = list(terms, terms))
}

nobs.riverbend_Fit <- function(object, ...) object$patient_count

summary.riverbend_Fit <- function(object, ...) {
  coefficients <- cbind(
    Estimate = object$coefficients,
    `Std. Error` = object$standard_errors,
    `z value` = object$coefficients / object$standard_errors,
    `Pr(>|z|)` = object$p_values
  )
  structure(list(fit = object, coefficients = coefficients), class = "summary.riverbend_Fit")
}

print.summary.riverbend_Fit <- function(x, ...) {
  print(x$fit)
  invisible(x)
}

# A comparison is a fit, but its own coefficients are those of the propensity model.
coef.riverbend_Comparison <- function(object, ...) {
  check_convergence(object)
  coef(object$differences)
}

confint.riverbend_Comparison <- function(object, ...) {
  check_convergence(object)
  confint(object$differences, ...)
}

summary.riverbend_Comparison <- function(object, ...) object

vcov.riverbend_Comparison <- function(object, ...) {
  stop("a comparison has no covariance of its outcomes; use confint()", call. = FALSE)
}

coef.riverbend_Estimates <- function(object, ...) {
  frame <- as.data.frame(object)
  if (is.null(frame[["estimate"]])) {
    stop("this test has no estimate; read its p_value from as.data.frame()", call. = FALSE)
  }
  labels <- do.call(paste, c(unname(frame[as.character(object$keys)]), sep = ", "))
  stats::setNames(frame$estimate, if (length(labels)) labels)
}

confint.riverbend_Estimates <- function(object, parm, level = 0.95, ...) {
  if (level != 0.95) stop("level must be 0.95 for an estimator, got ", level, call. = FALSE)
  intervals <- as.matrix(as.data.frame(object)[c("low", "high")])
  dimnames(intervals) <- list(names(coef(object)), c("2.5 %", "97.5 %"))
  if (missing(parm)) intervals else intervals[parm, , drop = FALSE]
}
