"""Comments, and the commands that review and decide a study."""

import asyncio

import pytest

from riverbend import InvalidRequestError, PermissionDeniedError
from riverbend.protocol import comments as calls
from riverbend.protocol.encoding import encode
from tests.cli.conftest import cli  # noqa: F401
from tests.console.studies import approve_study, submit_study

OWNER = "hospital-01-owner-1"


def test_one_command_decides_what_it_has_shown(cluster, cli, monkeypatch):  # noqa: F811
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


def test_question_and_answer_are_shown_as_text(cluster, cli):  # noqa: F811
    request = submit_study(cluster)
    owner, rika = (("--profile", cluster.get_profile_path(name)) for name in (OWNER, "rika"))
    question = cli.read_json("request", "comment", request.id[:12], "Why?\r\nstate  x", *owner)
    assert cli.read_json("request", "comment", request.id, " Why?\nstate  x", *owner) == question
    cli.run("request", "comment", request.id, "Seasons", *rika)
    cli.run("request", "comment", request.id, "Why?\nstate  x", *owner)
    shown = cli.read_json("request", "show", request.id, *rika)
    assert [(item["author"], item["hospital"]) for item in shown["comments"]] == [
        (OWNER, "hospital-01"),
        ("rika", ""),
        (OWNER, "hospital-01"),
    ]
    assert shown["state"] == "pending"
    text = cli.run("request", "show", request.id, *owner).stdout
    assert "UTC: Seasons" in text and "\nstate  x" not in text
    for invalid_text in ("", "x" * 2001, "\x1b[2J"):
        cli.read_error(3, "request", "comment", request.id, invalid_text, *rika)


def test_only_a_requests_members_read_and_write_comments(cluster):
    private = submit_study(cluster, datasets=cluster.datasets[:1])
    library = submit_study(cluster, collaborators="all")
    with cluster.connect("rika") as rika, cluster.connect("researcher-0001") as other:
        rika.add_comment(private.id, "For one hospital")
        rika.add_comment(library.id, "For every hospital")
        assert other.list_comments(library.id) == []
        new_comments = other.asynchronous.list_new_comments(calls.CommentCursor())
        assert other.run_coroutine(new_comments)[0] == []
        for request in (private, library):
            with pytest.raises(PermissionDeniedError):
                other.add_comment(request.id, "Hello")
        fields = {"request_id": private.id, "author": "rika", "text": "Forged"}
        for signer, hospital in ((other, ""), (rika, "hospital-01")):
            document = encode(calls.CommentDocument(hospital=hospital, **fields))
            call = calls.AddComment(signer.asynchronous.credentials.sign("comment", document))
            with pytest.raises(PermissionDeniedError, match="not signed by its author"):
                rika.run_coroutine(rika.asynchronous.call_hub(call))
    with cluster.connect("hospital-02-owner-1") as owner, pytest.raises(PermissionDeniedError):
        owner.list_comments(private.id)
    with cluster.connect("hospital-01-operator") as operator:
        assert len(operator.list_comments(private.id)) == 1
        with pytest.raises(PermissionDeniedError):
            operator.add_comment(private.id, "Hello")


def test_comments_are_limited_per_member_and_listed_in_pages(cluster):
    request = submit_study(cluster, datasets=cluster.datasets[:1])
    names = ("rika", OWNER, "hospital-01-owner-2")

    async def add_comments(client, count):
        await asyncio.gather(*(client.add_comment(request.id, str(n)) for n in range(count)))

    for name, count in zip(names, (calls.MAX_COMMENT_COUNT, 60, 60), strict=True):
        with cluster.connect(name) as client:
            client.run_coroutine(add_comments(client.asynchronous, count))
    with cluster.connect("rika") as rika:
        with pytest.raises(InvalidRequestError, match="the limit"):
            rika.add_comment(request.id, "One more")
        comment_ids = {item.id for item in rika.list_comments(request.id)}
        assert len(comment_ids) == 220
        list_new_comments = rika.asynchronous.list_new_comments
        comments, cursor = rika.run_coroutine(list_new_comments(calls.CommentCursor()))
        assert comment_ids <= {item.id for item in comments}
        assert rika.run_coroutine(list_new_comments(cursor)) == ([], cursor)
