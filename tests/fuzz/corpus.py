"""Valid requests, from which the fuzzers derive their input."""

import functools
from pathlib import Path

from msgspec.structs import replace

from riverbend.model.request_file import load_request_draft
from riverbend.protocol.documents import (
    DecisionDocument,
    EndorsementDocument,
    RequestDocument,
    RunDocument,
)
from riverbend.protocol.schema import load_default_schema
from riverbend.query.compiler import compile_statistic
from tests.examples import EXAMPLE_PATHS
from tests.fuzz.mutation import Unsigned

ROOT = Path(__file__).parents[2]
PATHS = sorted([*EXAMPLE_PATHS, *ROOT.glob("tests/acceptance/*/*/*.toml")])
RUNNABLE_PATH = ROOT / "tests/acceptance/statistics/single_pass/stay_quartiles.toml"
RUN_PARAMETERS = {"youngest": "18", "oldest": "90"}
# The X25519 base point, which is a valid public key.
PARTIAL_KEY = bytes([9]) + bytes(31)


@functools.cache
def build_request(path, datasets):
    draft = replace(load_request_draft(path), datasets=datasets, max_runs=10**6, epsilon=10**9)
    plan = compile_statistic(draft.statistic, load_default_schema())
    return RequestDocument(
        author="rika", draft=draft, release=plan.release, columns_read=tuple(plan.columns_read)
    )


def build_run(request_id, datasets, idempotency_key):
    """Return a run of the request at RUNNABLE_PATH."""
    return RunDocument(
        researcher="rika",
        request_id=request_id,
        idempotency_key=idempotency_key,
        parameters=RUN_PARAMETERS,
        datasets=datasets,
        epsilon=10**6,
        deadline_milliseconds=2000,
        partial_key=PARTIAL_KEY,
    )


def build_decision(request_id, dataset, kind):
    decision = DecisionDocument(request_id=request_id, dataset=dataset, kind=kind, reason="Reason")
    return Unsigned("decision", decision)


def build_endorsement(request_id, dataset, kind):
    decision = build_decision(request_id, dataset, kind)
    document = EndorsementDocument(position=1, data_owner="owner", decision=decision)
    return Unsigned("endorsement", document)
