"""The trace of steps that a node writes."""

import asyncio
import stat

import msgspec
import pytest

from riverbend.system import tracing


@pytest.fixture(autouse=True)
def reset_tracing(monkeypatch):
    monkeypatch.setattr(tracing, "_WRITE_DELAY_SECONDS", 0)
    yield
    tracing.configure_tracing("", "")


def record_steps(*steps):
    async def record():
        for step, run_ids in steps:
            tracing.record_step(step, run_ids)
        await asyncio.sleep(0.01)

    asyncio.run(record())


def test_run_ids_are_not_read_while_tracing_is_off():
    run_ids = iter(["a"])
    tracing.record_step("pulled", run_ids)
    assert list(run_ids) == ["a"]


def test_steps_are_appended_to_a_private_file(tmp_path):
    tracing.configure_tracing(str(tmp_path / "trace"), "node-1")
    record_steps(("pulled", ["a", "b"]), ("started", [""]))
    record_steps(("sent", ["a"]))
    (path,) = (tmp_path / "trace").glob(tracing.FILE_PATTERN)
    records = msgspec.json.Decoder(tracing.StepRecord).decode_lines(path.read_bytes())
    assert [(item.step, item.run_ids) for item in records] == [
        ("pulled", ["a", "b"]),
        ("sent", ["a"]),
    ]
    assert stat.S_IMODE(path.stat().st_mode) == 0o600


def test_unwritable_directory_is_only_logged(tmp_path, caplog):
    (tmp_path / "file").touch()
    tracing.configure_tracing(str(tmp_path / "file"), "node-1")
    record_steps(("pulled", ["a"]))
    assert [record.message for record in caplog.records] == ["cannot write the trace"]
