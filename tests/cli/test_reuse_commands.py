"""Pacing and reuse from the command line."""

from decimal import Decimal

from tests.console.studies import approve_study, submit_study


def test_a_retry_charges_only_the_excluded_hospital(cli, cluster):
    request = approve_study(cluster, submit_study(cluster))
    first, second = (
        ("--profile", cluster.get_profile_path(f"hospital-0{n}-owner-1")) for n in "12"
    )
    command = ("run", "submit", request.id, "--profile", cluster.get_profile_path("rika"))
    cli.run("dataset", "policy", "--request-cap", "0", *first)
    with cluster.connect("rika") as rika:
        assert rika.execute_run(request.id, min_contributors=1).state == "incomplete"
    cli.run("dataset", "policy", "--request-cap", "default", *first)
    outcome = cli.run(*command, "--retry-excluded", "--relative-margin=1%", expected_exit_code=3)
    assert "chooses a new epsilon" in outcome.stderr
    charges = cli.read_json(*command, "--retry-excluded")["charges"]
    assert charges == {"hospital-01": "0.1", "hospital-02": "0", "hospital-03": "0"}
    assert "3 of them at no charge" in cli.run(*command, "--reuse", "--epsilon", "0.05").stdout
    assert "Reuse has saved 0.15 in 2 runs" in cli.run("dataset", "budget", *second).stderr


def test_a_retry_at_another_epsilon_is_refused(cli, cluster):
    request = approve_study(cluster, submit_study(cluster))
    first = "--profile", cluster.get_profile_path("hospital-01-owner-1")
    command = ("run", "submit", request.id, "--profile", cluster.get_profile_path("rika"))
    cli.run("dataset", "policy", "--request-cap", "0", *first)
    with cluster.connect("rika") as rika:
        assert (
            rika.execute_run(request.id, epsilon="0.02", min_contributors=1).state == "incomplete"
        )
        cli.run("dataset", "policy", "--request-cap", "default", *first)
        outcome = cli.run(*command, "--retry-excluded", expected_exit_code=3)
        assert "that run's epsilon, 0.02" in outcome.stderr
        assert rika.get_request(request.id).run_count == 1
    charges = cli.read_json(*command, "--retry-excluded", "--epsilon=0.02")["charges"]
    assert charges == {"hospital-01": "0.02", "hospital-02": "0", "hospital-03": "0"}
    assert set(cli.read_json(*command, "--retry-excluded")["charges"].values()) == {"0.1"}


def test_other_options_take_precedence_over_the_preset(cli, cluster):
    command = ("dataset", "policy", "--profile", cluster.get_profile_path("hospital-03-owner-1"))
    policy = cli.read_json(*command, "--preset", "consortium", "--accountant", "basic")
    assert (policy["accountant"], policy["paced_share"]) == ("basic", "0.7")
    assert Decimal(policy["paced_remaining"]) == Decimal(policy["remaining"]) * 7 / 10
    assert cli.read_json(*command, "--paced-share", "0")["paced_balance"] == "0"
