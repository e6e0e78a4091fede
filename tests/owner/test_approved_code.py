"""A node checks each run against its request before any worker gets it."""

from unittest import mock

import pytest
from msgspec.structs import replace

from riverbend import PermissionDeniedError
from riverbend.owner.compute.approved_code import ApprovedCode
from riverbend.owner.compute.tasks import ComputePartials
from riverbend.protocol.documents import RunLimits
from riverbend.protocol.encoding import encode
from riverbend.system.errors import ConflictError
from tests.faults.recorder import build_run_document
from tests.owner.state_harness import DATASET, build_request, wrap_document

RUN = replace(build_run_document("rika", "request", "key", [DATASET]), parameters={})


def read_request(request_id, dataset):
    if dataset != DATASET:
        raise ConflictError(f"{request_id} is not integrated for {dataset}")
    return encode(build_request())


def build_task(run, dataset=DATASET):
    return ComputePartials(dataset, "snapshot", [wrap_document(run)], bytes(32))


def test_a_run_is_checked_once_for_all_of_its_parts():
    code = ApprovedCode(read_request)
    with mock.patch.object(RunLimits, "check_run") as check_run:
        assert len({code.authorize_task(build_task(RUN)).code for _ in range(8)}) == 1
    check_run.assert_called_once()


def test_an_allowed_run_authorizes_no_other_run_or_dataset():
    code = ApprovedCode(read_request)
    code.authorize_task(build_task(RUN))
    for _ in range(2):
        with pytest.raises(PermissionDeniedError):
            code.authorize_task(build_task(replace(RUN, researcher="stranger")))
        with pytest.raises(ConflictError):
            code.authorize_task(build_task(RUN, "hospital-01/other"))
