"""What the console's server refuses."""

import http.client
from urllib.parse import urlencode, urlsplit

import pytest

from tests.console.studies import approve_study, submit_study


def send_request(url, path="", form=None, **headers):
    parts = urlsplit(url)
    connection = http.client.HTTPConnection(parts.netloc)
    path = path if path.startswith("/") else parts.path + path
    if form is not None:
        defaults = {"Content-Type": "application/x-www-form-urlencoded"}
        headers = defaults | {"Origin": f"http://{parts.netloc}"} | headers
    headers = {name: value for name, value in headers.items() if value}
    connection.request("GET" if form is None else "POST", path, form and urlencode(form), headers)
    response = connection.getresponse()
    response.text = response.read().decode()
    connection.close()
    return response


def test_only_the_secret_url_from_its_own_page_decides(cluster, start_console):
    request = submit_study(cluster)
    url, other_url = (start_console(cluster.get_profile_path("hospital-01-owner-1")) for _ in "ab")
    assert urlsplit(url).hostname == "127.0.0.1"
    form, port = {"id": request.id, "action": "approve"}, urlsplit(url).port
    refusals = [
        send_request(url, "/"),
        send_request(url, "/inbox"),
        send_request(url, "/%C3%A9/inbox"),
        send_request(url, urlsplit(other_url).path + "inbox"),
        send_request(url, urlsplit(url).path[:-2] + "/inbox"),
        send_request(url, urlsplit(other_url).path + "decide", form),
        send_request(url, "inbox", Host=f"example.org:{port}"),
        send_request(url, "inbox", Host=f"127.0.0.1.example.org:{port}"),
        send_request(url, "inbox", Origin="http://example.org"),
        send_request(url, "decide", form, Origin=f"http://127.0.0.1:{port + 1}"),
        send_request(url, "decide", form, Origin="null"),
        send_request(url, "decide", form, Origin=None),
    ]
    assert [response.status for response in refusals] == [403] * len(refusals)
    assert not any("hospital" in response.text for response in refusals)
    assert send_request(url, f"decide?{urlencode(form)}").status == 404
    with cluster.connect("rika") as rika:
        assert rika.get_request(request.id).decisions[cluster.datasets[0]].state == "pending"
        assert send_request(url, "decide", form).status == 303
        assert rika.get_request(request.id).decisions[cluster.datasets[0]].state == "approved"
    headers = send_request(url, "inbox").headers
    assert headers["Content-Security-Policy"].startswith("default-src 'none'")
    assert "frame-ancestors 'none'" in headers["Content-Security-Policy"]
    assert "Set-Cookie" not in headers


@pytest.mark.parametrize(
    ("profile", "expected_statuses"),
    [
        (
            "hospital-01-owner-1",
            {
                "ledger?before=-1": 400,
                "ledger?request=xyz": 404,
                "ledger?dataset=hospital-02/visits": 403,
                "ledger/1": 404,
                "budget?year=99999999999999999999": 400,
                "budget?year=99999": 200,
                "inbox?page=999": 200,
                "inbox?search=" + "a" * 300: 400,
                "requests?state=nonsense": 400,
                "static/..%2Fserver.py": 404,
                "runs": 404,
            },
        ),
        ("rika", {"inbox": 404, "export": 404, "runs/abc": 404, "datasets/a/b": 404}),
        ("admin", {"replicas": 200, "requests": 200, "new": 404}),
    ],
)
def test_bad_input_gets_a_page_with_its_cause(cluster, start_console, profile, expected_statuses):
    url = start_console(cluster.get_profile_path(profile))
    assert {path: send_request(url, path).status for path in expected_statuses} == expected_statuses


def test_the_same_run_form_twice_is_one_run(cluster, start_console):
    request = approve_study(cluster, submit_study(cluster))
    url = start_console(cluster.get_profile_path("rika"))
    path, form = f"requests/{request.id}", {"nonce": "1", "repeat": "on"}
    locations = [
        send_request(url, path, fields).headers["Location"]
        for fields in (form, form, form | {"epsilon": "0.05"})
    ]
    assert locations[0] == locations[1] != locations[2]
    with cluster.connect("rika") as rika:
        assert rika.get_request(request.id).run_count == 2


def test_deadline_out_of_range_is_named_as_in_the_form(cluster, start_console):
    request = approve_study(cluster, submit_study(cluster))
    url = start_console(cluster.get_profile_path("rika"))
    response = send_request(url, f"requests/{request.id}", {"repeat": "on", "deadline": "0"})
    text = send_request(url, response.headers["Location"]).text
    assert "No run was started" in text and "The deadline in seconds must be from 0.001" in text
