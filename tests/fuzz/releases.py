"""A request whose release does not follow from its SQL is refused, or can be shown safely."""

import contextlib
import io
from types import SimpleNamespace

from msgspec.structs import replace

from riverbend.cli.request_views import print_request
from riverbend.client.affordability import RunPricing
from riverbend.client.comments import CommentThread
from riverbend.client.models import build_dataset, build_request
from riverbend.client.request_text import diff_requests
from riverbend.model.release import validate_release
from riverbend.model.request_file import validate_draft
from riverbend.protocol import hub_calls
from riverbend.protocol.budgets import BudgetStatus, Policy
from riverbend.protocol.documents import RequestDocument
from riverbend.protocol.encoding import decode, encode
from riverbend.protocol.schema import load_default_schema
from riverbend.system.errors import InvalidRequestError
from tests.fuzz import corpus
from tests.fuzz.mutation import mutate_repeatedly

STATUS = hub_calls.RequestStatus("pending", {"a/visits": hub_calls.Decision("pending")}, 0, 0)
BUDGET = hub_calls.BudgetStatus("a/visits", 2027, Policy())
DATASET = build_dataset(hub_calls.DatasetStatus(load_default_schema(), BUDGET))
KINDS = ("count", "patient_count", "sum", "centered_sum", "centered_square", "histogram")
KNOWN_TEXTS = (*KINDS, "mean", "var_pop", "quantile_cont", "date", "decimal", "text")


def generate_request(rng, datasets):
    request = corpus.build_request(rng.choice(corpus.PATHS), datasets)
    if rng.random() < 0.4:
        return mutate_repeatedly(request, rng, KNOWN_TEXTS)
    tables = mutate_repeatedly(request.release.tables, rng, KNOWN_TEXTS)
    return replace(request, release=replace(request.release, tables=tables))


def show_request(request):
    """Render request for a terminal, a notebook and a comparison."""
    budget = BudgetStatus("a/visits", 2027, Policy(accountant="zcdp"))
    costs = [RunPricing(request.id, request.document, request.author).describe_cost(budget)]
    client = SimpleNamespace(
        group="a",
        list_datasets=lambda _: [DATASET],
        list_run_costs=lambda _: costs,
        load_comment_threads=lambda _: {request.id: CommentThread([], "")},
    )
    with contextlib.redirect_stdout(io.StringIO()) as output:
        for output_format in ("table", "json", "csv"):
            print_request(client, request, output_format)
    assert not set(output.getvalue()) & set("\x1b\0\u202e"), "a control character was printed"
    assert "<script>" not in request._repr_html_()
    assert not diff_requests(request, request)


def run_case(rng):
    try:
        # The checks of the hub's gateway.
        document = decode(encode(generate_request(rng, ("a/visits",))), RequestDocument)
        validate_draft(document.draft)
        validate_release(document.release)
    except InvalidRequestError:
        return ["refused"]
    show_request(build_request("0" * 64, document, STATUS))
    return ["accepted"]
