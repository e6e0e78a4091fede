"""Rules about who may run a request or read its results, and about the cells of catalogs."""

from riverbend.system.configuration import HUB_GROUP
from tests.faults import history
from tests.faults.checker.index import Violation, get_owner


def check_access(index):
    for request in index.requests.values():
        for run in request.runs:
            if run.observations and not request.allows_researcher(run.submission.client):
                yield Violation("only_collaborators_run", run.id, run.submission)
    for read in index.list_events(history.ForeignRead):
        if read.view:
            yield Violation("results_are_private", read.run_id, read)


def _list_publications(index, request_id):
    """Return (time, run) for each run of a catalog that is known to have been published by time."""
    return [
        (read.completed_at, index.runs[read.run_id])
        for read in index.list_events(history.RunRead | history.CatalogRead)
        if (read.is_published if isinstance(read, history.RunRead) else read.run_id in index.runs)
        and index.runs[read.run_id].submission.request_id == request_id
    ]


def _has_exclusion_cause(index, request, run, dataset, read):
    owner = get_owner(dataset)
    match read.view.excluded.get(owner):
        case None:
            return False
        case "revoked":
            return request.get_first_invocation(dataset, "reject", "revoke") < read.completed_at
        case "unknown":
            earlier_count = index.count_epochs(HUB_GROUP, request.submitted_at)
            return earlier_count < index.count_epochs(HUB_GROUP, read.completed_at)
        case "removed":
            return index.was_removed(owner, read.completed_at)
        case reason:
            return reason == run.result.excluded.get(owner)


def check_catalogs(index):
    reads = index.list_events(history.CatalogRead)
    publications = {key: _list_publications(index, key) for key in {r.request_id for r in reads}}
    for read in reads:
        request, run = index.requests[read.request_id], index.runs.get(read.run_id)
        # A hub that has lost a publication gets it back only when a hospital reconnects.
        published = [
            item
            for time, item in publications[read.request_id]
            if time < read.invoked_at
            and read.completed_at < index.find_loss(HUB_GROUP, item.submitted_at, time)
        ]
        if not read.view:
            if published and read.error not in history.INDEFINITE_ERRORS:
                yield Violation("published_catalogs_stay_readable", read.request_id, read)
            continue
        if not (request.submission.is_catalog and run in request.runs and run.result):
            yield Violation("only_catalogs_are_published", read.request_id, read)
            continue
        if any(item.submitted_at > run.first_seen_at for item in published):
            yield Violation("catalogs_are_current", read.request_id, read)
        results = [run.result, *(item.result for item in index.other_closures.get(run.id, ()))]
        for owner, count in read.view.counts.items():
            if all(result.partials.get(owner, [None])[0] != count for result in results):
                yield Violation("catalog_cells_are_released_partials", run.id, (owner, read))
        for dataset in run.submission.datasets:
            if get_owner(dataset) not in read.view.counts:
                if not _has_exclusion_cause(index, request, run, dataset, read):
                    yield Violation("catalog_exclusions_have_a_cause", run.id, (dataset, read))
            elif any(
                (item.dataset, item.kind, item.error) == (dataset, "revoke", "")
                and item.completed_at < read.invoked_at
                for item in request.decisions
            ):
                yield Violation("revocation_withholds_cells", run.id, (dataset, read))
