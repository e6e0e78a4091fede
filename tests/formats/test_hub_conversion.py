"""The conversion of the hub's tables keeps what users could read, and is equal on all replicas."""

import pytest

from riverbend.hub.state.run import Run
from riverbend.protocol.encoding import decode, encode
from tests.formats.old_states import MemoryReplica, dump_rows, load_recording

HISTORIES = load_recording("releases/hub-histories-0.1.0.xz")


def read_run(state, run_id):
    entry = state.runs.find_entry(run_id)
    return entry.unfinished or decode(entry.final[0].record, Run)


def assert_run_is_kept(run, state, answers, partials):
    """An open run is interrupted, and keeps only its deliveries. partials may be unknown."""
    if state in ("running", "delivering"):
        state = "interrupted"
        answers = [answer if answer == "delivered" else "pending" for answer in answers]
    assert (run.state, run.answers, run.generation) == (state, answers, 0), "a run changed"
    assert not partials or encode(run.partials) == encode(partials), "a run changed"


def assert_history_is_kept(state, history):
    *_, request_states, run_statuses = history
    states = {key: state.requests.find_state(key) for key in request_states}
    assert states == request_states, "a request changed"
    for run_id, status in run_statuses.items():
        assert_run_is_kept(read_run(state, run_id), *status)


def migrate_from_checkpoints(log, checkpoints):
    replicas = [
        MemoryReplica("hub", image).apply_log(log[entry_count:]).migrate().restart()
        for entry_count, image in checkpoints
    ]
    dumps = [dump_rows(replica.database) for replica in replicas]
    assert dumps == dumps[:1] * len(checkpoints)
    return replicas[0].state


@pytest.mark.parametrize("history", HISTORIES, ids=range(len(HISTORIES)))
def test_replicas_of_release_0_1_agree_with_it_and_with_an_empty_replica(history):
    log, checkpoints, *_ = history
    assert_history_is_kept(migrate_from_checkpoints(log, [*checkpoints, (0, b"")]), history)


def test_replicas_of_release_0_2_agree_wherever_their_checkpoint_is():
    for log, checkpoints in load_recording("hub-logs-0.2.0.xz"):
        migrate_from_checkpoints(log, checkpoints)


def test_fuzzed_states_of_release_0_3_keep_their_requests_runs_and_removals():
    kinds = set()
    for log, _ in load_recording("fuzzed-logs-0.3.0.xz")["hub"]:
        for entry_count in (len(log) // 4, len(log) // 2, len(log)):
            replica = MemoryReplica("hub").apply_log(log[:entry_count])
            old, restarted = replica.restart().machine.old_state, replica.restart().migrate()
            assert dump_rows(replica.migrate().database) == dump_rows(restarted.database)
            new, query = replica.state, "SELECT id, state FROM requests ORDER BY id"
            assert list(new.store.execute(query)) == list(old.store.execute(query))
            query = "SELECT request, owner FROM decisions WHERE state = 'revoked'"
            assert set(new.store.execute(query)) >= set(old.store.execute(query))
            assert new.owners.removed_names == old.owners.removed_names
            assert new.store.revocations.serial_numbers == old.store.revocations.serial_numbers
            for (run_id,) in old.store.execute("SELECT id FROM runs").fetchall():
                entry = old.runs.find_entry(run_id)
                if run := entry.run:
                    kinds.add(run.state)
                    assert_run_is_kept(read_run(new, run_id), run.state, run.answers, run.partials)
                elif entry.archived_record and not old.verdicts.is_lost(run_id):
                    kinds.add("archived")
                    (attempt,) = new.runs.find_entry(run_id).final
                    assert encode(attempt.record) == encode(entry.archived_record)
                    assert not set(attempt.contributors) & set(entry.refused_owners)
    assert kinds >= {"running", "delivering", "incomplete", "failed", "archived"}
