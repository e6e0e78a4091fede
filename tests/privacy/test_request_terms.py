"""The optional keys that say who may use a request, how, and until when."""

import datetime

import msgspec
import pytest

from riverbend.client.request_text import format_revised_request
from riverbend.model.request_file import (
    RequestDraft,
    load_request_draft,
    parse_request_text,
    validate_draft,
)
from riverbend.protocol.encoding import decode, encode
from riverbend.system.errors import InvalidRequestError

SOURCE = {
    "title": "Count",
    "purpose": "Feasibility",
    "datasets": ["a/visits"],
    "epsilon": 1,
    "max_runs": 2,
    "max_rows_per_patient": 1,
    "sql": "SELECT COUNT(*) AS n FROM visits",
}
TERMS = {
    "shared": True,
    "paced": True,
    "catalog": True,
    "collaborators": "all",
    "study": "Heart failure",
    "ethics_reference": "IRB 2027-014",
    "expires_on": datetime.date(2027, 6, 30),
}


def test_a_draft_without_terms_encodes_only_the_fields_of_earlier_releases():
    draft = load_request_draft(SOURCE | {"shared": False, "study": " ", "collaborators": []})
    expected = "collaborators datasets epsilon max_runs purpose revision statistic title"
    assert " ".join(sorted(decode(encode(draft), dict))) == expected
    assert encode(draft) == encode(load_request_draft(SOURCE))


@pytest.mark.parametrize("key", TERMS)
def test_each_term_is_signed_and_survives_a_revision(key):
    draft = load_request_draft(SOURCE | {key: TERMS[key]})
    assert encode(draft) != encode(load_request_draft(SOURCE))
    assert decode(encode(draft), RequestDraft) == draft
    revised = load_request_draft(parse_request_text(format_revised_request(draft)))
    assert revised == msgspec.structs.replace(draft, revision=1)
    assert load_request_draft(SOURCE | {key: f" {TERMS[key]} "}) == draft


@pytest.mark.parametrize(
    ("fields", "message"),
    [
        ({"shared": "yes"}, "shared must be true or false"),
        ({"expires_on": "30/06/2027"}, "YYYY-MM-DD"),
        ({"study": "a\nb"}, "study must be a single line"),
        ({"ethics_reference": "x" * 201}, "from 1 to 200"),
        ({"collaborators": ["all"]}, "without brackets"),
        ({"collaborators": "rika"}, "list of names"),
        ({"catalog": True, "collaborators": "all"}, "only its author runs a catalog"),
        ({"catalog": True, "shared": True}, "a catalog cannot be shared"),
        ({"keys": {"catalog": True}}, "catalog is inside"),
    ],
)
def test_an_invalid_term_is_refused(fields, message):
    with pytest.raises(InvalidRequestError, match=message):
        load_request_draft(SOURCE | fields)


@pytest.mark.parametrize("fields", [{"paced": False}, {"study": ""}])
def test_a_server_refuses_a_second_encoding_of_an_absent_term(fields):
    with pytest.raises(InvalidRequestError):
        validate_draft(msgspec.structs.replace(load_request_draft(SOURCE), **fields))
