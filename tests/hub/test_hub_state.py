import pytest

from riverbend import ConflictError, NotFoundError, PermissionDeniedError, UnavailableError
from riverbend.hub.blobs.format import Extent
from riverbend.hub.listings import Listings
from riverbend.hub.state import commands
from riverbend.hub.state.run import Phase, Run
from riverbend.protocol.encoding import decode, encode
from riverbend.protocol.hub_calls import Answer, ListRuns, Outcome
from riverbend.protocol.schema import load_default_schema
from tests.hub.harness import STORE, HubHarness, build_confirmation


@pytest.fixture
def hub():
    return HubHarness().integrate()


def test_one_owner_cannot_report_anothers_dataset(hub):
    schemas = {"b/visits": load_default_schema()}
    assert isinstance(hub.report("a", schemas=schemas), PermissionDeniedError)


def test_admission_is_idempotent_and_counted(hub):
    assert hub.admit_run().sequence == hub.admit_run().sequence
    assert isinstance(hub.admit_run(epsilon=2), ConflictError)
    assert hub.admit_run("second").state == "running"
    assert isinstance(hub.admit_run("third"), ConflictError)


def test_the_first_answer_is_final_also_after_a_restart(hub):
    run = hub.admit_run()
    assert hub.answer("a", run, partial=b"first") == Outcome.ACCEPTED
    hub.reopen()
    assert hub.answer("a", run, partial=b"second") == Outcome.ACCEPTED
    assert hub.answer("a", run, decline_reason="restored") == Outcome.ACCEPTED
    hub.close_run(run)
    assert hub.answer("b", run, partial=b"late") == Outcome.REFUSED
    status = hub.get_run(run)
    assert (status.phase, status.answers) == (Phase.CLOSED, ["delivered", "deadline"])
    assert status.partials == (b"first", None)


@pytest.mark.parametrize("reason", ["delivered", "pending"])
def test_no_decline_passes_for_another_kind_of_answer(hub, reason):
    run = hub.admit_run()
    assert hub.answer("b", run, decline_reason=reason) == Outcome.REFUSED
    assert hub.get_run(run).answers == ["pending", "declined"]


def test_a_query_changes_nothing(hub):
    run = hub.admit_run()
    assert hub.answer("a", run) == Outcome.OPEN
    assert hub.get_run(run).answers == ["pending", "pending"]
    hub.answer("a", run, partial=b"value")
    hub.close_run(run)
    outcomes = [hub.answer(owner, run) for owner in "ab"]
    assert outcomes == [Outcome.ACCEPTED, Outcome.REFUSED]


def test_an_older_session_changes_nothing(hub):
    run, old_session = hub.admit_run(), hub.sessions["a"]
    hub.open_session("a")
    result = hub.report("a", session=old_session, answers=[Answer(run.id, partial=b"value")])
    assert isinstance(result, ConflictError)
    assert hub.get_run(run).answers == ["pending", "pending"]


def test_runs_are_paged_only_from_a_run_of_the_caller(hub):
    first, second = hub.admit_run("first"), hub.admit_run("second")

    def list_run_ids(name, before):
        call = ListRuns(None, None, before, 10)
        return [decode(record, Run).id for _, record in Listings(hub.state).list_runs(name, call)]

    assert list_run_ids("rika", None) == [second.id, first.id]
    assert list_run_ids("rika", second.id) == [first.id]
    for name, before in (("rika", "0" * 64), ("other", second.id)):
        with pytest.raises(NotFoundError, match="has no run"):
            list_run_ids(name, before)


def test_a_report_that_overtakes_another_is_refused(hub):
    run, number = hub.admit_run(), hub.state.owners.records["a"].report_number
    answers = [Answer(run.id, partial=b"value")]
    assert isinstance(hub.report("a", number=number + 2, answers=answers), UnavailableError)
    hub.report("a", number=number + 1)
    assert hub.report("a", number=number + 2, answers=answers) == [Outcome.ACCEPTED]


def build_blob(blob_id):
    return commands.StoredBlob(blob_id, 100, [STORE.name], {STORE.name: 1}, 1)


def build_group(hub, run, blob=None):
    """Return the reports of both owners, whose partials are in blob 7."""
    blob = blob or build_blob(7)
    extents = iter([Extent(7, blob.start_offset + offset, 1) for offset in range(2)])
    answers = [Answer(run.id, partial=b"p")]
    reports = [hub.build_report(name, lambda _: next(extents), answers=answers) for name in "ab"]
    return encode(commands.ReportGroup(blob, reports, 2))


def test_a_refused_envelope_is_marked_for_erasure_and_a_repeated_batch_erases_nothing(hub):
    run = hub.admit_run()
    hub.answer("b", run, decline_reason="failed")
    batch = commands.ApplyBatch(STORE, 1000, report_groups=[build_group(hub, run)])
    assert hub.apply(batch).report_groups == [[[Outcome.ACCEPTED], [Outcome.REFUSED]]]
    assert isinstance(hub.apply(batch), UnavailableError)
    assert hub.state.blobs.list_erasures() == [Extent(7, 1, 1)]


def test_a_blob_is_not_referenced_after_its_store_has_a_new_incarnation(hub):
    run = hub.admit_run()
    group = build_group(hub, run)
    hub.apply(commands.OpenStore(STORE, 1, 2))
    assert isinstance(hub.apply_batch(report_groups=[group]).report_groups[0], UnavailableError)
    assert hub.get_run(run).answers == ["pending", "pending"]


def test_an_archived_run_keeps_its_id_and_its_verdicts_and_releases_its_blob(hub):
    run = hub.admit_run()
    hub.answer("b", run, decline_reason="failed")
    hub.apply_batch(report_groups=[build_group(hub, run)])
    runs = [commands.ArchivedRun(run.sequence, Extent(8, 0, 1))]
    hub.apply(build_confirmation(hub.state))
    archive = commands.CommitArchive(STORE, 0, build_blob(8), runs, 0, [], [(7, 1)])
    assert hub.apply(archive) is None
    assert isinstance(hub.apply(archive), ConflictError)
    hub.reopen()
    assert [row[0] for row in hub.state.blobs.list_blobs("")] == [8]
    outcomes = [hub.answer(owner, run, partial=b"value") for owner in "ab"]
    assert outcomes == [Outcome.ACCEPTED, Outcome.REFUSED]
    assert hub.admit_run() is None
    assert hub.state.requests.load_quota(hub.request_id).run_count == 1


def test_a_blob_grows_only_at_its_end_and_a_lost_tail_spares_the_earlier_runs(hub):
    def apply_chunk(run, start_offset):
        blob = commands.StoredBlob(7, start_offset + 100, [], {STORE.name: 1}, 1, start_offset)
        return hub.apply_batch(report_groups=[build_group(hub, run, blob)]).report_groups[0]

    first, second = hub.admit_run("first"), hub.admit_run("second")
    apply_chunk(first, 0)
    assert isinstance(apply_chunk(second, 200), UnavailableError)
    assert apply_chunk(second, 100) == 2 * [[Outcome.ACCEPTED]]
    assert hub.state.blobs.list_blobs("hub-2") == [(7, 200, False)]
    assert [hub.apply(commands.DropBlob(7, 100)) for _ in range(2)] == [True, False]
    assert [hub.get_run(run).list_missing_owners() for run in (first, second)] == [[], ["a", "b"]]
    assert hub.state.blobs.list_blobs("hub-2") == [(7, 100, False)]
