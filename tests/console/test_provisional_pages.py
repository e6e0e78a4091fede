"""What Python, the command line and the console show while a hospital is silent."""

import pytest

from riverbend import ConflictError
from riverbend.audit.export import format_result
from tests.cli.conftest import cli  # noqa: F401
from tests.console.studies import approve_study, fetch_pages, stop_groups, submit_study


def test_each_interface_shows_the_provisional_result_and_names_who_is_missing(cli, cluster):  # noqa: F811
    request, profile = (
        approve_study(cluster, submit_study(cluster)),
        cluster.get_profile_path("rika"),
    )
    with cluster.connect("rika") as rika:
        with stop_groups(cluster, "hospital-03"):
            run = rika.submit_run(request.id, deadline_seconds=300)
            shown = rika.wait_for_result(run.id, provisional=True)
            assert shown.is_provisional and shown.rows
            assert (shown.state, shown.excluded) == ("running", {"hospital-03": "pending"})
            assert "hospital-03 (pending)" in shown.to_csv()
            with pytest.raises(ConflictError, match="still running"):
                format_result(shown)

            arguments = (run.id, "--profile", profile)
            printed = cli.read_json("run", "wait", *arguments, "--provisional")
            assert (printed["is_provisional"], printed["partials"]) == (True, shown.partials)
            waited = cli.run("run", "wait", *arguments, "--timeout", 5, expected_exit_code=7)
            assert waited.stdout == ""
            for text in (waited.stderr, cli.run("run", "show", *arguments).stderr):
                assert "provisional" in text and "Missing: hospital-03" in text
            [page] = fetch_pages(cluster, "rika", [f"runs/{run.id}"])
            assert "The values below lack hospital-03" in page and "noise interval" in page
            assert "Download CSV" not in page

        final = rika.wait_for_result(run.id)
        assert (final.state, final.is_provisional) == ("complete", False)
        assert shown.partials == {name: final.partials[name] for name in shown.contributors}
        assert rika.find_provisional_result(run.id) is None
