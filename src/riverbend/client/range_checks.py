"""Refuses a run whose parameters leave a range of its SQL empty, before anything is charged."""

from collections.abc import Iterable, Mapping

from riverbend.model.expressions import Constant, Expression, Parameter, Value, encode_value
from riverbend.model.parameter_ranges import ParameterRange
from riverbend.model.statistic import (
    EncodedParameters,
    ParameterValue,
    Statistic,
    decode_parameters,
)
from riverbend.system.errors import InvalidRequestError


def refuse_empty_ranges(
    ranges: Iterable[ParameterRange], statistic: Statistic, parameters: EncodedParameters
) -> None:
    """Raise InvalidRequestError that names the parameters of the first empty range."""
    for item in ranges:
        encoded = {name: parameters[name] for name in item.parameter_names}
        values = decode_parameters({name: statistic.parameters[name] for name in encoded}, encoded)
        if item.is_empty(_evaluate_end(item.low, values), _evaluate_end(item.high, values)):
            assignments = " and ".join(f"{name} = {text}" for name, text in encoded.items())
            raise InvalidRequestError(
                f"with {assignments}, a range in sql is empty or does not have its lower end "
                "first, so no row can pass it"
            )


def _evaluate_end(end: Expression, parameters: Mapping[str, ParameterValue]) -> Value:
    """Most ends need no DuckDB, whose import would double the time of a command."""
    if isinstance(end, Constant):
        return end.value
    if isinstance(end, Parameter) and not isinstance(value := parameters[end.name], tuple):
        return encode_value(value, end.type)
    from riverbend.query.render.evaluation import evaluate_constants

    return evaluate_constants([end], parameters)[0]
