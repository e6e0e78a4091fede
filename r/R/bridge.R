# Calls into Python. riverbend/client/r_bridge.py is the other side.

import_module <- function(name) {
  tryCatch(reticulate::import(name, convert = FALSE), error = function(error) {
    stop(
      "cannot import the Python module ", name, ": ", conditionMessage(error),
      "\nSet RETICULATE_PYTHON to a Python that has Riverbend, and restart R.",
      call. = FALSE
    )
  })
}

get_python_function <- function(module, name) {
  reticulate::py_get_attr(import_module(module), name)
}

# Calls a Python function with a list of arguments, and returns its result as an R value.
call_python <- function(python_function, arguments) {
  is_named <- nzchar(names(arguments))[seq_along(arguments)] %in% TRUE
  encoded <- reticulate::py_call(
    get_python_function("riverbend.client.r_bridge", "call_function"),
    python_function,
    lapply(unname(arguments[!is_named]), encode_value),
    encode_mapping(arguments[is_named])
  )
  decode_value(reticulate::py_to_r(encoded))
}

call_module <- function(module, name, arguments) {
  call_python(get_python_function(module, name), arguments)
}

encode_mapping <- function(values) {
  keys <- as.character(names(values))
  if (anyDuplicated(keys) || !all(nzchar(keys))) {
    stop("names must be unique and not empty, got: ", toString(dQuote(keys, FALSE)), call. = FALSE)
  }
  reticulate::py_dict(as.list(enc2utf8(keys)), lapply(unname(values), encode_value))
}

encode_value <- function(value) {
  if (inherits(value, "riverbend_object")) return(attr(value, "python"))
  if (is.null(value)) return(NULL)
  if (is.function(value)) return(encode_callback(value))
  if (inherits(value, "POSIXlt")) value <- as.POSIXct(value)
  if (!is.null(names(value))) return(encode_mapping(value))
  if (is.list(value) || length(value) != 1) return(lapply(value, encode_value))
  encode_scalar(value)
}

encode_scalar <- function(value) {
  # As None, NA would silently select an argument's default.
  if (is.na(value)) stop("an argument is NA; use NULL for its default", call. = FALSE)
  if (inherits(value, "Date")) {
    return(import_module("datetime")$date$fromisoformat(format(value)))
  }
  # R has no integers past 32 bits, and `5` is a double.
  if (is.numeric(value) && is.finite(value) && value == round(value)) {
    return(reticulate::py_call(get_python_function("builtins", "int"), as.double(value)))
  }
  if (is.object(value) || is.character(value)) enc2utf8(as.character(value)) else value
}

encode_callback <- function(callback) {
  force(callback)
  reticulate::r_to_py(function(...) {
    encode <- get_python_function("riverbend.client.r_bridge", "encode_value")
    arguments <- lapply(list(...), function(value) {
      decode_value(reticulate::py_to_r(reticulate::py_call(encode, value)))
    })
    do.call(callback, arguments)
    NULL
  })
}

decode_value <- function(encoded) {
  for (message in encoded$warnings) warning(message, call. = FALSE)
  value <- switch(encoded$kind,
    error = stop(errorCondition(
      encoded$message,
      class = paste0("riverbend_", encoded$classes), details = wrap_object(encoded)
    )),
    object = wrap_object(encoded),
    "function" = function(...) {
      value <- call_python(encoded[["value"]], list(...))
      if (identical(value, NA)) invisible(NULL) else value
    },
    list = lapply(encoded$values, decode_value),
    frame = list2DF(lapply(encoded$values, decode_value)),
    decode_vector(encoded)
  )
  if (length(encoded$names)) names(value) <- encoded$names
  value
}

decode_vector <- function(encoded) {
  if (encoded$is_rounded) warning("an integer past 2^53 is rounded to a double", call. = FALSE)
  values <- c(logical(), unlist(encoded$values))
  values[unlist(encoded$is_missing)] <- NA
  switch(encoded$kind, date = .Date(values), time = .POSIXct(values), values)
}

wrap_object <- function(encoded) {
  # reticulate converts some objects by itself, such as a pandas data frame.
  if (!inherits(encoded[["value"]], "python.builtin.object")) return(encoded[["value"]])
  classes <- paste0("riverbend_", c(encoded$classes, "object"))
  structure(list(), python = encoded[["value"]], class = classes)
}
