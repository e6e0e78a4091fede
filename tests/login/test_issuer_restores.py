"""A name stays with its subject when a restore of the issuer has lost its record."""

import datetime
import re

import pytest

import riverbend
from riverbend import PermissionDeniedError
from tests.console.studies import approve_study, submit_study
from tests.login.conftest import read_identity


def delete_account(issuer, name):
    (issuer.directory / "data/accounts" / f"{name}.json").unlink()


@pytest.mark.parametrize("activity", ["request", "run", "comment"])
def test_a_lost_name_is_given_only_to_its_subject(
    cluster, issuer, request_path, tmp_path, activity
):
    login = issuer.log_in(activity, tmp_path / "own")
    with riverbend.connect(login.profile_path) as client:
        request = approve_study(cluster, submit_study(cluster, collaborators=[login.name]))
        client.wait_for_request(request.id)
        if activity == "request":
            client.submit_request(request_path)
        elif activity == "run":
            client.submit_run(request.id)
        else:
            client.add_comment(request.id, "Private")
    delete_account(issuer, login.name)
    with pytest.raises(PermissionDeniedError, match="belongs to another subject"):
        issuer.log_in(f"other-{activity}", tmp_path / "other", email=login.name.upper())
    assert issuer.log_in(activity, tmp_path / "own").name == login.name


def test_the_operator_can_assign_a_name(issuer, cli, tmp_path):
    name = issuer.log_in("subject-1", tmp_path / "first").name
    arguments = ("issuer", "assign", issuer.config_path)
    assert "Ended 1 " in cli.run(*arguments, name, "subject-2").stdout
    assert issuer.log_in("subject-2", tmp_path / "second").name == name
    with pytest.raises(PermissionDeniedError, match="belongs to another subject"):
        issuer.log_in("subject-1", tmp_path / "first")
    assert name in cli.read_error(6, *arguments, f"second@{issuer.name}", "subject-2")
    assert "USER@" in cli.read_error(3, *arguments, "../secret", "subject-3")


def test_end_sessions_covers_the_certificate_of_a_lost_session(issuer, cli, tmp_path):
    login = issuer.log_in("lost-session", tmp_path)
    identity = read_identity(login)
    (issuer.directory / "data/sessions" / f"{identity.public_key.hex()}.json").unlink()
    output = cli.run("issuer", "end-sessions", issuer.config_path, login.name).stdout
    expiry = datetime.datetime.fromisoformat(re.search("after (.*) UTC", output)[1] + "Z")
    assert expiry.timestamp() >= identity.expires_at
