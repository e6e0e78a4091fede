"""The commands that review and decide a study."""

from tests.console.studies import approve_study, submit_study

OWNER = "hospital-01-owner-1"


def test_one_command_decides_what_it_has_shown(cluster, cli, monkeypatch):
    profile = ("--profile", cluster.get_profile_path(OWNER))
    fields = {"study": "Stays", "ethics_reference": "E-1", "expires_on": "2999-01-01"}
    requests = [
        submit_study(cluster, sql=f"SELECT COUNT(*) FROM visits WHERE age > {age}", **fields)
        for age in (10, 20)
    ]
    foreign = submit_study(cluster, "researcher-0001", study="Stays")
    undecided = [foreign, submit_study(cluster, **fields | {"study": "Stays 2"})]
    reviews = cli.read_json("request", "review", "Stays", *profile)
    assert [item["id"] for item in reviews] == [item.id for item in (*requests, foreign)]
    assert "--yes" in cli.read_error(3, "request", "approve", "--study", "Stays", *profile)
    assert "exactly" in cli.read_error(4, "request", "approve", "--study", "stay", *profile)
    cli.read_error(3, "request", "approve", "--study", "", "--yes", *profile)

    def submit_during_confirmation(*_):
        undecided.append(submit_study(cluster, **fields))

    with monkeypatch.context() as patch:
        target = "riverbend.cli.request_decisions.require_confirmation"
        patch.setattr(target, submit_during_confirmation)
        shown = cli.run(
            "request", "approve", "--study", "Stays", "--author", "rika", *profile
        ).stderr
    assert all(item.id in shown and item.sql in shown for item in requests)
    assert (
        "several authors: researcher-0001, rika" in shown and "1 waiting request would not" in shown
    )

    def list_decisions(items):
        with cluster.connect(OWNER) as owner:
            return {
                owner.get_request(item.id).decisions["hospital-01/visits"].state for item in items
            }

    assert (list_decisions(requests), list_decisions(undecided)) == ({"approved"}, {"pending"})
    for request in requests:
        approve_study(cluster, request)
    cli.run("request", "revoke", "--study", "Stays", "--reason", "Ended", "--yes", *profile)
    assert (list_decisions(requests), list_decisions(undecided)) == ({"revoked"}, {"pending"})
    rejected = cli.read_json("request", "reject", "--study", "Stays", "--yes", *profile)
    assert [item["id"] for item in rejected] == [foreign.id, undecided[2].id]


def test_earlier_decision_on_the_same_code_is_shown(cluster, cli):
    sql = "SELECT COUNT(*) FROM visits WHERE age > 77"
    first, second = submit_study(cluster, sql=sql), submit_study(cluster, sql=sql, max_runs=50)
    arguments = ("request", "show", second.id, "--profile", cluster.get_profile_path(OWNER))
    with cluster.connect(OWNER) as owner, cluster.connect("hospital-01-owner-2") as colleague:
        approve_study(cluster, first, cluster.hospitals[1:])
        assert owner.find_same_code(second) is None
        owner.approve_request(first.id)
        assert owner.find_same_code(submit_study(cluster, sql=sql, max_rows_per_patient=4)) is None
        shown = cli.run(*arguments).stdout
        assert "You have already approved the same code." in shown and "+max_runs: 50" in shown
        assert owner.get_request(second.id).count_approvals() == 0
        same_code = owner.find_same_code(submit_study(cluster, sql=sql, epsilon="5"))
        assert same_code.describe_decision(OWNER).endswith("code, but at another epsilon (0.1).")
        colleague.revoke_request(first.id, "Too narrow")
        assert "owner-2 has already revoked the same code, with" in cli.run(*arguments).stdout
