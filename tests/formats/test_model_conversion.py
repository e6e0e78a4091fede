"""The conversion of a hub to format 5 records the number of rounds of each stored model."""

from msgspec.structs import replace

from riverbend.migrations.format5.documents import RequestDocument
from riverbend.model.formula import Model
from riverbend.protocol.encoding import decode
from tests.formats.old_states import MemoryReplica
from tests.owner.state_harness import build_request, wrap_document


def test_only_a_model_gets_its_round_count():
    plain = build_request(title="A formula")
    model = Model(family="logistic", formula="is_frequent ~ age", round_count=7)
    draft = replace(plain.draft, statistic=replace(plain.draft.statistic, model=model))
    replica = MemoryReplica("hub").start_format(4)
    for request in (plain, replace(plain, draft=draft)):
        signed = wrap_document(request)
        replica.machine.old_state.requests.add_request(
            signed, decode(signed.payload, RequestDocument), 1
        )
    assert list(replica.migrate().database.execute("SELECT * FROM model_requests")) == [(2, 7)]
