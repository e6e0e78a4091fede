"""A typed list whose separator is ambiguous is refused, before a run pays for it."""

import pandas
import pytest

from riverbend.model.statistic import ParameterDomain, encode_parameters
from riverbend.system.errors import InvalidRequestError


def encode_list(text, **fields):
    fields = fields or {"minimum": "A", "maximum": "Z"}
    domain = ParameterDomain(type="text", is_list=True, **fields)
    return encode_parameters({"codes": domain}, {"codes": text})["codes"]


@pytest.mark.parametrize("text", ["E11.9 I10", "E11.9;I10", "J45, E11.9 I10"])
def test_other_separator_is_refused(text):
    with pytest.raises(InvalidRequestError, match="one item or several"):
        encode_list(text)


def test_unambiguous_lists_are_accepted():
    assert encode_list("E11.9, I10 ") == ["E11.9", "I10"]
    assert encode_list("Type 2 diabetes, Asthma") == ["Type 2 diabetes", "Asthma"]
    assert encode_list('["A1 B2"]') == encode_list(["A1 B2"]) == ["A1 B2"]
    assert encode_list("a;b, c", values=("a;b", "c")) == ["a;b", "c"]


def test_a_table_is_refused_and_its_column_accepted():
    frame = pandas.DataFrame({"Code": ["E11.9", "I10"]})
    assert encode_list(frame["Code"]) == encode_list(frame["Code"].to_numpy()) == ["E11.9", "I10"]
    for table in (frame, frame.to_dict("list")):
        with pytest.raises(InvalidRequestError, match="a list or one column"):
            encode_list(table)
