"""Valid calls and commands about comments and subscriptions. The fuzzed hub may send nothing."""

from riverbend.hub.state import commands
from riverbend.protocol import member_records as calls
from riverbend.protocol.documents import RequestDocument, compute_request_id
from riverbend.protocol.encoding import decode, encode
from riverbend.protocol.member_records import ChainPosition, MemberRecord
from riverbend.transport.identity import Identity
from tests.fuzz.mutation import Unsigned
from tests.hub.harness import wrap_document


def build_documents(request_id, author, version):
    subscriptions = [calls.Subscription("email", "rika@example.invalid")] * (version % 2)
    return {
        "comment": calls.CommentDocument(request_id=request_id, author=author, text=str(version)),
        "subscriptions": calls.SubscriptionsDocument(version=version, subscriptions=subscriptions),
    }


def build_record_page(rng):
    record = MemberRecord("comment", wrap_document(build_documents("a", "rika", 1)["comment"]), 1)
    return calls.RecordPage([(1, rng.choice("ab"), record)], 1, ChainPosition(1, b"hash"))


def list_member_calls(session, request_id):
    """Return each call with the role that it is meant for."""
    documents = build_documents(request_id, "rika", 2)
    comment, subscriptions = (Unsigned(*item) for item in documents.items())
    return [
        ("researcher", calls.AddComment(comment)),
        ("researcher", calls.ListComments(request_id)),
        ("researcher", calls.ListSubscriptions()),
        ("researcher", calls.SetSubscriptions(subscriptions, 0)),
        ("owner", calls.FindChainPosition(session, [ChainPosition(1, b"hash")])),
        ("owner", calls.ReturnMemberRecords(session, [MemberRecord("comment", comment, 1)])),
        ("owner", calls.FetchMemberRecords(session, 1)),
    ]


def check_document(record):
    """Raise RiverbendError where the member API would, before it proposes record."""
    types = {"comment": calls.CommentDocument, "subscriptions": calls.SubscriptionsDocument}
    decode(record.signed.payload, types.get(record.kind, RequestDocument))


def list_member_commands(rng, owner, session, request):
    """Return each command with its weight."""
    signer = rng.choice(
        [
            Identity(request.author, "researcher", "researchers", b"key", "1", 0.0),
            Identity("owner-1", "data_owner", owner, b"key", "1", 0.0),
        ]
    )
    documents = build_documents(compute_request_id(encode(request)), signer.name, rng.randint(1, 3))
    records = [
        (MemberRecord(kind, wrap_document(document), 1), signer)
        for kind, document in {"request": request, **documents}.items()
    ]
    return [
        (commands.StoreMemberRecord(*rng.choice(records[1:]), rng.randrange(2)), 1),
        (commands.MergeMemberRecords(owner, session, records), 0.5),
        (commands.ConfirmMemberRecords(owner, session, rng.randrange(5)), 0.5),
        (commands.RecordDelivery(1, rng.randrange(3)), 0.5),
        (commands.ExtendSubscriptions([signer]), 0.5),
    ]
