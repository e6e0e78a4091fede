from riverbend.hub import request_cache
from riverbend.hub.request_cache import RequestCache
from riverbend.protocol.encoding import encode
from riverbend.protocol.hub_calls import GetRequestDocument, GetRequestState
from tests.owner.state_harness import build_request, wrap_document

REQUEST = build_request(("a/visits",))
DOCUMENT_REPLY = encode(wrap_document(REQUEST))


def test_only_a_final_state_is_cached_and_only_for_the_team():
    cache, calls = RequestCache(), (GetRequestDocument("id"), GetRequestState("id"))
    cache.store_reply(calls[0], DOCUMENT_REPLY)
    cache.store_reply(calls[1], encode("pending"))
    assert [cache.find_reply(REQUEST.author, call) for call in calls] == [DOCUMENT_REPLY, None]
    cache.store_reply(calls[1], encode("integrated"))
    assert cache.find_reply(REQUEST.author, calls[1]) == encode("integrated")
    assert [cache.find_reply("outsider", call) for call in calls] == [None, None]


def test_the_oldest_documents_are_dropped(monkeypatch):
    monkeypatch.setattr(request_cache, "MAX_CACHED_BYTES", 2 * len(DOCUMENT_REPLY))
    cache, calls = RequestCache(), [GetRequestDocument(name) for name in "abc"]
    for call in calls:
        cache.store_reply(call, DOCUMENT_REPLY)
    replies = [cache.find_reply(REQUEST.author, call) for call in calls]
    assert replies == [None, DOCUMENT_REPLY, DOCUMENT_REPLY]
