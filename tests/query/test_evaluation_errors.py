"""DuckDB's errors while the compiler evaluates constants."""

import pytest

from riverbend.query.render.evaluation import execute_query
from riverbend.system.errors import InvalidRequestError


def test_an_error_that_quotes_half_a_character_is_a_refusal():
    with pytest.raises(InvalidRequestError, match="unexpected character"):
        execute_query("SELECT strftime(DATE '1970-01-02', '%z%ß')")
