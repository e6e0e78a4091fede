"""A parameter with a step allows only min plus its multiples."""

import datetime

import pytest
from msgspec.structs import replace

from riverbend.client.request_text import format_revised_request
from riverbend.model.request_file import load_request_draft, parse_request_text, validate_draft
from riverbend.model.statistic import (
    KeyDomain,
    decode_parameters,
    expand_key_domain,
    round_down_to_step,
)
from riverbend.owner.compute.approved_code import ApprovedCode
from riverbend.owner.compute.tasks import ComputePartials
from riverbend.protocol.documents import RequestDocument, RunDocument
from riverbend.protocol.encoding import Signed, encode
from riverbend.system.errors import InvalidRequestError
from tests.privacy.releases import build_release
from tests.privacy.test_parameters import CODE_RANGE, DATE, DECIMAL, INTEGER, load_domains
from tests.privacy.test_request_file import DIABETES_TABLE

WIDE_DECIMAL = {"type": "decimal", "min": "-99999999999999.5", "max": 10**14, "step": "0.000000002"}


@pytest.mark.parametrize(
    ("declaration", "allowed", "refused"),
    [
        (INTEGER | {"step": 10}, "95", "100"),
        (DECIMAL | {"step": 0.25}, "6.5", "6.6"),
        (WIDE_DECIMAL, "99999999999999.000000002", "99999999999999.000000003"),
        (DATE | {"step": 10}, "2015-01-11", "2015-01-20"),
        (DATE | {"step": "Month"}, "2020-02-01", "2020-02-29"),
        (DATE | {"step": "quarter"}, "2020-10-01", "2020-12-01"),
        (DATE | {"step": "quarter", "min": "2015-03-31"}, "2020-06-30", "2020-09-29"),
        (DATE | {"step": "year"}, "2026-01-01", "2026-12-31"),
    ],
)
def test_a_value_between_steps_is_refused_with_an_allowed_one(declaration, allowed, refused):
    decode_parameters(load_domains(declaration), {"p": allowed})
    with pytest.raises(InvalidRequestError, match=f"multiple of step.*such as {allowed}$"):
        decode_parameters(load_domains(declaration), {"p": refused})
    list_domains = load_domains(declaration | {"type": declaration["type"] + "[]"})
    with pytest.raises(InvalidRequestError, match="multiple of step"):
        decode_parameters(list_domains, {"p": [allowed, refused]})


@pytest.mark.parametrize("step", ["week", "month", "quarter", "year"])
@pytest.mark.parametrize("minimum", ["2020-01-01", "2020-02-29", "2019-08-31"])
def test_dates_have_the_steps_of_a_key(minimum, step):
    domain = load_domains(DATE | {"min": minimum, "step": step})["p"]
    key = KeyDomain(type="date", minimum=minimum, maximum=DATE["max"], step=step)
    expected = expand_key_domain(key, "k")
    for day_count in range(1_600):
        date = expected[0] + datetime.timedelta(day_count)
        assert round_down_to_step(domain, date) == max(item for item in expected if item <= date)


@pytest.mark.parametrize(
    "declaration",
    [
        *(INTEGER | {"step": step} for step in (0, -5, 0.5, "month", True, [1], "")),
        *(DATE | {"step": step} for step in (0, 1.5, "fortnight")),
        DECIMAL | {"step": 0.25, "scale": 1},
        CODE_RANGE | {"step": 1},
        {"type": "int", "values": [1, 2], "step": 1},
        {"type": "boolean", "step": 1},
    ],
)
def test_an_invalid_step_is_refused(declaration):
    with pytest.raises(InvalidRequestError, match=r"parameters\.p\.step"):
        load_domains(declaration)


@pytest.mark.parametrize("step", ["", "0", "05", "year", "1e400"])
def test_a_server_refuses_a_step_that_no_file_gives(step):
    draft, domain = load_request_draft(DIABETES_TABLE), load_domains(INTEGER)["p"]
    statistic = replace(draft.statistic, parameters={"p": replace(domain, step=step)})
    with pytest.raises(InvalidRequestError, match="step"):
        validate_draft(replace(draft, statistic=statistic))


def test_a_revision_keeps_its_steps():
    parameters = {
        "a": DECIMAL | {"step": 0.5},
        "b": DATE | {"step": "year"},
        "c": DATE | {"step": 7},
    }
    draft = load_request_draft(DIABETES_TABLE | {"parameters": parameters})
    revised = load_request_draft(parse_request_text(format_revised_request(draft)))
    assert revised.statistic == draft.statistic


def test_a_hospital_gives_no_worker_a_run_between_steps():
    draft = load_request_draft(DIABETES_TABLE | {"parameters": {"p": INTEGER | {"step": 10}}})
    request = RequestDocument(author="rika", draft=draft, release=build_release(), columns_read=())

    def authorize_run(value):
        run = RunDocument(
            researcher="rika",
            request_id="request",
            idempotency_key="key",
            parameters={"p": value},
            datasets=draft.datasets,
            epsilon=1,
            deadline_milliseconds=1,
            partial_key=bytes(32),
        )
        task = ComputePartials(draft.datasets[0], "", [Signed(encode(run), b"", b"")], bytes(32))
        return ApprovedCode(lambda *_: encode(request)).authorize_task(task)

    assert authorize_run("5").code
    with pytest.raises(InvalidRequestError, match="multiple of step"):
        authorize_run("6")
