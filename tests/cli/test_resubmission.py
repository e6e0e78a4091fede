"""A new request cannot have the SQL rules of an earlier release, and resubmit replaces it."""

import pytest
from msgspec import UNSET

from riverbend import NeedsRevisionError
from riverbend.model.statistic import STATISTIC_VERSION
from tests.console.studies import approve_study, run_study, submit_study


@pytest.mark.parametrize("version", [UNSET, 2, 3])
def test_a_hospital_approves_only_the_resubmitted_request(cli, cluster, monkeypatch, version):
    with monkeypatch.context() as patch:
        patch.setattr("riverbend.model.request_file.STATISTIC_VERSION", version)
        earlier = submit_study(cluster, sql="SELECT count(*) AS n FROM visits")
    with pytest.raises(NeedsRevisionError, match="riverbend request resubmit"):
        approve_study(cluster, earlier)
    profile = "--profile", cluster.get_profile_path("rika")
    output = cli.run("request", "show", earlier.id, *profile)
    assert "request resubmit" in " ".join((output.stdout + output.stderr).split())
    output = cli.run("request", "resubmit", earlier.id[:12], "--format", "json", *profile)
    with cluster.connect("rika") as rika:
        request = rika.resubmit_request(earlier.id)
        assert request.id != earlier.id and request.id in output.stdout
        assert rika.resubmit_request(request.id).id == request.id
        decisions = rika.get_request(earlier.id).decisions
    assert {decision.state for decision in decisions.values()} == {"pending"}
    assert request.document.draft.statistic.version == STATISTIC_VERSION
    assert run_study(cluster, approve_study(cluster, request)).state == "complete"
