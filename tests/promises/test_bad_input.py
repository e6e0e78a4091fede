"""Bad input gets a message that names its cause, and spends nothing."""

import subprocess
import sys

import pytest
import tomli_w
from msgspec.structs import replace

import riverbend
from riverbend.protocol import hub_calls
from riverbend.protocol.encoding import Signed, encode
from riverbend.system.configuration import Profile, load_config
from riverbend.transport.identity import Credentials
from tests.faults.recorder import build_request_source, build_run_document

DATASET = "hospital-01/visits"
SOURCE = build_request_source("Bad input", [DATASET], 0.5, max_runs=5)


@pytest.fixture(scope="module")
def request_id(cluster):
    with cluster.connect("rika") as rika, cluster.connect("hospital-01-owner-1") as owner:
        return owner.approve_request(rika.submit_request(SOURCE).id).id


@pytest.fixture(autouse=True)
def assert_nothing_is_spent(cluster, request_id):
    yield
    with cluster.connect("rika") as rika, cluster.connect("hospital-01-owner-1") as owner:
        assert [(item.id, item.run_count) for item in rika.list_requests()] == [(request_id, 0)]
        assert owner.get_budget(DATASET).spent == 0
        assert owner.list_debits(DATASET) == []


def assert_command_fails(cluster, arguments, expected_parts):
    command = [sys.executable, "-m", "riverbend", *arguments]
    command += ["--profile", cluster.get_profile_path("rika")]
    process = subprocess.run(command, capture_output=True, text=True)
    assert process.returncode != 0
    assert "Traceback" not in process.stderr and len(process.stderr) < 2000
    for part in expected_parts:
        assert part in process.stderr


def format_source(**changes):
    return tomli_w.dumps(SOURCE | changes)


BAD_FILES = {
    "malformed_toml": ('title = "Unclosed\n', ["request.toml", "line 1"]),
    "unknown_column": (format_source(sql=SOURCE["sql"].replace(" age", " weight")), ["weight"]),
    "unknown_dataset": (format_source(datasets=["hospital-99/visits"]), ["hospital-99/visits"]),
    "zero_epsilon": (format_source(epsilon=0), ["epsilon", "greater than 0"]),
    "nan_epsilon": (format_source(epsilon=float("nan")), ["epsilon", "NaN"]),
    "oversized_file": (format_source(purpose="x" * 5_000_000), ["request.toml", "bytes"]),
}


@pytest.mark.parametrize("name", BAD_FILES)
def test_a_bad_request_file_is_refused(cluster, tmp_path, name):
    content, expected_parts = BAD_FILES[name]
    path = tmp_path / "request.toml"
    path.write_text(content)
    assert_command_fails(cluster, ["request", "submit", path], expected_parts)


@pytest.mark.parametrize(
    ("options", "expected_parts"),
    [
        ("--param minimum_age=91", ["minimum_age", "91", "90"]),
        ("--param minimum_age=old", ["minimum_age", "old"]),
        ("--param minimum_age=1 --param weight=1", ["weight"]),
        ("--param minimum_age=1 --epsilon 0", ["epsilon", "greater than 0"]),
        ("--param minimum_age=1 --epsilon NaN", ["epsilon", "NaN"]),
        ("--param minimum_age=1 --epsilon 0.6", ["epsilon", "0.6", "0.5"]),
        ("--param minimum_age=1 --dataset hospital-02/visits", ["hospital-02/visits"]),
    ],
)
def test_a_bad_run_is_refused(cluster, request_id, options, expected_parts):
    assert_command_fails(cluster, ["run", "submit", request_id, *options.split()], expected_parts)


@pytest.mark.parametrize(
    ("changes", "message"),
    [
        ({"parameters": {"minimum_age": "91"}}, "minimum_age"),
        ({"epsilon": 0}, "epsilon must be greater than 0"),
        ({"epsilon": float("nan")}, "epsilon"),
        ({"datasets": ("hospital-99/visits",)}, "hospital-99/visits"),
    ],
)
async def test_the_hub_refuses_a_bad_run_that_skips_the_client_checks(
    cluster, request_id, changes, message
):
    run = replace(build_run_document("rika", request_id, "key", [DATASET]), **changes)
    async with riverbend.connect_async(cluster.get_profile_path("rika")) as rika:
        signed = rika.credentials.sign("run", encode(run))
        with pytest.raises(riverbend.InvalidRequestError, match=message):
            await rika.call_hub(hub_calls.SubmitRun(signed))


@pytest.mark.parametrize(
    ("fault", "message"),
    [
        ("signer", "another member's run"),
        ("certificate", "another member's run"),
        ("researcher", "another member's run"),
        ("signature", "signature of the run is invalid"),
    ],
)
async def test_the_hub_refuses_a_run_that_its_caller_did_not_sign(
    cluster, request_id, fault, message
):
    other = Credentials(load_config(cluster.get_profile_path("admin"), Profile))
    researcher = "admin" if fault == "researcher" else "rika"
    payload = encode(build_run_document(researcher, request_id, "key", [DATASET]))
    async with riverbend.connect_async(cluster.get_profile_path("rika")) as rika:
        signed, other_signed = rika.credentials.sign("run", payload), other.sign("run", payload)
        run = {
            "signer": other_signed,
            "certificate": replace(signed, certificate=other.certificate),
            "researcher": signed,
            "signature": replace(signed, signature=other_signed.signature),
        }[fault]
        with pytest.raises(riverbend.PermissionDeniedError, match=message):
            await rika.call_hub(hub_calls.SubmitRun(run))


async def test_an_oversized_message_is_refused_and_the_connection_still_works(cluster, request_id):
    async with riverbend.connect_async(cluster.get_profile_path("rika")) as rika:
        with pytest.raises(riverbend.InvalidRequestError, match=r"\d+ bytes, and the limit is \d+"):
            await rika.call_hub(hub_calls.SubmitRequest(Signed(bytes(20 * 2**20), b"", b"")))
        assert (await rika.get_request(request_id)).state == "integrated"
