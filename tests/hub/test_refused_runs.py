"""No submission that was sent before a refusal of its run is admitted after it."""

import pytest
from msgspec.structs import replace

from riverbend import ConflictError, InvalidRequestError, UnavailableError
from riverbend.client.submissions import RunSubmitter
from riverbend.protocol import hub_calls
from riverbend.protocol.budgets import BudgetStatus, Policy
from riverbend.protocol.documents import RequestDocument, compute_request_id
from riverbend.protocol.encoding import decode, encode
from tests.hub.histories import LOSSES


def send_call(network, call, connection_time=None):
    reply = network.hub.start_call(network.rika, call, connection_time)
    return network.hub.loop.run_until_complete(reply)


def submit_as_client(network, call, connection_time=None):
    """Return the state of the run, and the types of the calls that the client has made."""
    call_types = []

    async def call_hub(call):
        call_types.append(type(call))
        return send_call(network, call, connection_time)

    with pytest.raises(StopIteration) as stop:
        RunSubmitter(call_hub).send_submission(call).send(None)
    return stop.value.value.state, call_types


def check_copy_is_stale(network, call, connection_time=None):
    with pytest.raises(ConflictError, match=hub_calls.STALE_ATTEMPT_MESSAGE):
        send_call(network, call, connection_time)
    assert network.a.pull_work() == []
    assert submit_as_client(network, call, connection_time)[0] == "running"


def test_a_first_submission_takes_one_call(network):
    call = hub_calls.SubmitRun(network.sign_run())
    assert submit_as_client(network, call) == ("running", [hub_calls.SubmitRun])


@pytest.mark.parametrize("earlier_refusal_count", [0, 2])
def test_the_refusal_of_a_repetition_holds_for_the_earlier_call(
    pending_network, earlier_refusal_count
):
    network = pending_network
    delayed_call = repetition = hub_calls.SubmitRun(network.sign_run())
    for _ in range(earlier_refusal_count):
        attempt = network.call(hub_calls.RefuseAttempts(network.request_id, "key"))
        delayed_call = replace(delayed_call, attempt_id=attempt.encode_id())
    with pytest.raises(ConflictError, match="pending"):
        network.call(repetition)
    network.integrate()
    check_copy_is_stale(network, delayed_call)


@pytest.mark.parametrize("loss", LOSSES)
def test_a_refusal_holds_after_the_hub_has_lost_it(pending_network, loss):
    network, connection_time = pending_network, pending_network.hub.loop.time()
    with pytest.raises(ConflictError, match="pending"):
        network.call(call := hub_calls.SubmitRun(network.sign_run()))
    network.integrate()
    network.restore("pending", loss)
    network.sync("abc")
    assert network.get_request_state() == "integrated"
    check_copy_is_stale(network, call, connection_time)


def test_a_clients_own_refusal_holds_for_an_earlier_call(network):
    refusal = hub_calls.RefuseAttempts(network.request_id, "key")
    assert network.call(refusal)
    check_copy_is_stale(network, hub_calls.SubmitRun(network.sign_run()))
    assert network.call(refusal) is None


def test_a_key_is_not_refused_while_an_absent_hospital_may_hold_its_run(network):
    network.reboot()
    network.sync("bc")
    refusal = hub_calls.RefuseAttempts(network.request_id, "key", owners=("a", "b"))
    with pytest.raises(UnavailableError, match="may hold a result for this idempotency_key"):
        network.call(refusal)
    assert network.call(replace(refusal, owners=("b",)))


def integrate_gaussian_request(network):
    request = decode(network.request.payload, RequestDocument)
    release = replace(request.release, noise="gaussian")
    draft = replace(request.draft, statistic=replace(request.draft.statistic, noise="gaussian"))
    request = replace(request, draft=draft, release=release)
    network.request = network.rika.sign("request", encode(request))
    network.request_id = compute_request_id(network.request.payload)
    network.call(hub_calls.SubmitRequest(network.request))
    network.integrate()


def choose_zcdp(hospital):
    hospital.report(budgets=[BudgetStatus(hospital.dataset, 2027, Policy(accountant="zcdp"))])


def test_the_refusal_of_a_gaussian_run_holds_after_a_change_of_the_accountant(network):
    integrate_gaussian_request(network)
    with pytest.raises(InvalidRequestError, match="zcdp"):
        network.call(call := hub_calls.SubmitRun(network.sign_run()))
    for hospital in (network.a, network.b):
        choose_zcdp(hospital)
    check_copy_is_stale(network, call)


def test_the_policy_of_an_absent_hospital_refuses_no_gaussian_run(network):
    integrate_gaussian_request(network)
    network.reboot()
    network.sync("bc")
    choose_zcdp(network.b)
    assert network.read_run(network.start_run()).answers == ["pending", "pending"]


@pytest.mark.parametrize(
    ("is_key_new", "error_type"), [(False, UnavailableError), (True, InvalidRequestError)]
)
def test_an_accountant_refuses_no_key_that_an_absent_hospital_may_hold(
    network, is_key_new, error_type
):
    integrate_gaussian_request(network)
    network.reboot()
    network.sync("bc")
    with pytest.raises(error_type, match="zcdp" if is_key_new else "may hold a result"):
        network.submit_run(network.sign_run(), is_key_new)


def test_a_submission_outlasts_the_refusals_of_concurrent_copies(network):
    call, refusal_counts = hub_calls.SubmitRun(network.sign_run()), [0]

    async def call_hub(call):
        if isinstance(call, hub_calls.SubmitRun) and refusal_counts[0] < 20:
            refusal_counts[0] += 1
            network.call(hub_calls.RefuseAttempts(network.request_id, "key"))
        return send_call(network, call)

    with pytest.raises(StopIteration) as stop:
        RunSubmitter(call_hub).send_submission(call).send(None)
    assert (stop.value.value.state, refusal_counts) == ("running", [20])
