"""A wait for a large result gets each partial once it is accepted."""

import pytest

from riverbend import PermissionDeniedError
from riverbend.client import early_partials
from riverbend.protocol.hub_calls import GetRunStatus, Outcome
from riverbend.transport.group import GroupClient
from tests.console.studies import approve_study, submit_study
from tests.hub.histories import get_run_id


def start_wait(network, run, user=None, known_partials=()):
    """Return the future of the final reply, and the dict that receives the early partials."""
    options = {"streams_partials": True, "known_partials": list(known_partials)}
    call, partials = GetRunStatus(get_run_id(run), True, 4, **options), {}
    reply = network.hub.start_call(
        user or network.rika, call, None, lambda status: partials.update(status.early_partials)
    )
    network.hub.run_for(0.01)
    return reply, partials


def test_each_partial_is_sent_once_and_the_closure_after_its_commit(network):
    run = network.start_run()
    assert network.a.claim(run) == Outcome.ACCEPTED
    reply, partials = start_wait(network, run)
    generation = network.a.session.generation
    assert partials == {(generation, 0): network.a.build_claim(run).partial}
    network.hub.replica.dropped_types.add("ConfirmOutcomes")
    assert network.b.claim(run) == Outcome.ACCEPTED
    network.hub.run_for(0.01)
    assert partials[generation, 1] == network.b.build_claim(run).partial and not reply.done()
    network.hub.replica.dropped_types.clear()
    network.hub.run_for(10)
    reply, repeated_partials = start_wait(network, run, known_partials=partials)
    assert (reply.result().partials, repeated_partials) == ([None, None], {})
    assert early_partials.add_early_partials(reply.result(), partials) == network.read_run(run)


def test_a_refused_envelope_is_not_sent(network):
    network.hub.replica.dropped_types.add("ConfirmOutcomes")
    run = network.start_run()
    claim, (reply, partials) = network.b.build_claim(run), start_wait(network, run)
    assert network.b.decline(run, "failed") == Outcome.REFUSED
    assert network.b.report(answers=[claim]) == [Outcome.REFUSED]
    assert network.a.claim(run) == Outcome.ACCEPTED
    network.hub.run_for(0.01)
    assert [index for _, index in partials] == [0]
    network.hub.run_for(10)
    assert reply.result().partials == []


def test_a_partial_of_another_generation_is_sent_again(network):
    run = network.start_run()
    network.a.claim(run), network.b.claim(run)
    status = network.read_run(run, wait=True)
    reply, _ = start_wait(network, run, known_partials=[(status.generation + 1, 0)])
    assert reply.result().partials == status.partials and all(status.partials)


def test_another_researcher_gets_no_partial(network):
    run = network.start_run()
    network.a.claim(run)
    own_reply, own_partials = start_wait(network, run)
    other = network.issue_credentials("other", "researcher", "consortium")
    reply, partials = start_wait(network, run, other)
    with pytest.raises(PermissionDeniedError, match="another researcher"):
        reply.result()
    network.hub.run_for(10)
    assert own_reply.done() and own_partials and not partials


@pytest.mark.parametrize("drops_interim_replies", [False, True])
def test_client_combines_a_streamed_result(cluster, monkeypatch, drops_interim_replies):
    monkeypatch.setattr(early_partials, "_MIN_STREAMED_BYTES", 0)
    if drops_interim_replies:
        monkeypatch.setattr(GroupClient, "_pass_interim_reply", lambda *_: None)
    request = approve_study(cluster, submit_study(cluster))
    with cluster.connect("rika") as rika, cluster.connect("rika") as later_client:
        result = rika.wait_for_result(rika.submit_run(request.id).id)
        assert result.contributors == cluster.hospitals
        assert result.partials == later_client.wait_for_result(result.run.id).partials
