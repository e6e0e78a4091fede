"""The calls that a new client makes between a submission and its result."""

from riverbend.transport.group import GroupClient
from tests.console.studies import approve_study, submit_study


def test_new_client_makes_no_call_after_its_result_arrives(cluster, monkeypatch):
    # The row limit makes the client look for a row histogram.
    request = approve_study(cluster, submit_study(cluster, max_rows_per_patient=3))
    call_names, call_group = [], GroupClient.call

    async def record_call(client, call, *arguments):
        reply = await call_group(client, call, *arguments)
        call_names.append(f"end of {type(call).__name__}")
        return reply

    def start_call(client, call, *arguments):
        call_names.append(type(call).__name__)
        return record_call(client, call, *arguments)

    monkeypatch.setattr(GroupClient, "call", start_call)
    with cluster.connect("rika") as rika:
        run = rika.submit_run(request.id)
        # The fetch beside the submission may not have ended yet.
        rika.get_request(request.id)
        assert rika.wait_for_result(run.id).state == "complete"
    assert "ListCatalogs" in call_names
    later_names = call_names[len(call_names) - call_names[::-1].index("end of GetRunStatus") :]
    assert set(later_names) <= {"end of ListCatalogs"}
