"""Writes the snapshot that results from an increment or an exclusion, in a process of its own.

It passes all rows through the writer, so the result equals that of a full import of those rows.
"""

import contextlib
import os
import select
import signal
import sys
import threading
from collections.abc import Callable, Generator
from functools import partial
from pathlib import Path

import pyarrow as pa

from riverbend.model.exclusion_lists import hash_exclusion_list
from riverbend.model.schema import Schema
from riverbend.protocol.snapshot_calls import MergedSnapshot
from riverbend.storage.format import SnapshotError, count_table_rows
from riverbend.storage.merge_tasks import MergeTask
from riverbend.storage.patient_exclusions import ExclusionFilter
from riverbend.storage.snapshot import read_manifest
from riverbend.storage.stored_rows import StoredRows
from riverbend.storage.upsert_keys import KeySet, choose_key
from riverbend.storage.writer import create_staging_directory, open_writer_pools, write_snapshot
from riverbend.system.errors import InvalidRequestError
from riverbend.system.task_processes import serve_tasks
from riverbend.system.threads import ThreadPool

_NICENESS = 10
_SCHEMA_RULE = "only an import of all rows can change the schema"


def merge_snapshots(task: MergeTask) -> MergedSnapshot:
    """Write the new snapshot into task.output_directory."""
    output_directory = Path(task.output_directory)
    with contextlib.ExitStack() as stack:
        work_directory = stack.enter_context(create_staging_directory(output_directory))
        pools = stack.enter_context(open_writer_pools())
        current, increment = StoredRows(Path(task.current_path), work_directory), None
        schema, checked_identifiers = current.manifest.schema, frozenset[str]()
        if task.increment_path:
            increment = StoredRows(Path(task.increment_path), work_directory)
            _check_columns(increment, current)
            if increment.manifest.checked_identifiers is None:
                raise InvalidRequestError("an increment needs is_increment=True in import_files")
            checked_identifiers = frozenset(increment.manifest.checked_identifiers)
        keys = {schema.get_table(name).table: names for name, names in task.keys.items()}
        exclusions, batches = ExclusionFilter(task.exclusion_list, schema.privacy_unit), {}
        for name in current.tables:
            rows = _merge_rows(name, current, increment, keys.get(name, ()), pools.compute)
            stack.callback(rows.close)
            batches[name] = exclusions.filter_batches(rows, pools.compute)
        snapshot_id = write_snapshot(
            batches,
            schema,
            output_directory,
            checked_identifiers=checked_identifiers,
            limits_own_texts=True,
            stores_identifiers=True,
            exclusion_digest=hash_exclusion_list(task.exclusion_list),
            threshold_secret=task.threshold_secret,
            pools=pools,
        )
    _, manifest = read_manifest(output_directory / snapshot_id)
    _check_declarations(schema, manifest.schema)
    if manifest.schema.compares_identifiers != schema.compares_identifiers:
        raise InvalidRequestError(
            f"with this increment the dataset needs compares_identifiers = false; {_SCHEMA_RULE}"
        )
    row_counts = count_table_rows(manifest)
    patient_count = len(exclusions.matched_fingerprints)
    return MergedSnapshot(snapshot_id, row_counts, exclusions.removed_row_count, patient_count)


def _check_columns(increment: StoredRows, current: StoredRows) -> None:
    """Compare what only the importer applies. The writer checks ranges, values and NULLs."""
    for name, row_count in count_table_rows(increment.manifest).items():
        if row_count:
            tables = [rows.manifest.schema.get_table(name) for rows in (current, increment)]
            expected, actual = (
                {
                    (t.privacy_unit, c.name, c.type, c.scale, c.pattern, c.import_rules)
                    for c in t.columns
                }
                for t in tables
            )
            if actual != expected:
                raise InvalidRequestError(
                    f"the increment's columns of {name} are not the dataset's; {_SCHEMA_RULE}"
                )
            _check_declarations(*tables)


def _check_declarations(current: Schema, verified: Schema) -> None:
    """Refuse the loss of belongs_to_patient, which would change the keys of later increments."""
    for table in current.list_tables():
        for name in table.list_patient_identifiers():
            if name not in verified.get_table(table.table).list_patient_identifiers():
                raise InvalidRequestError(
                    f"the dataset declares belongs_to_patient for {name}, but with this increment "
                    f"patients could share a {name}. To move one to another patient, include its "
                    f"rows of every table; {_SCHEMA_RULE}"
                )


def _merge_rows(
    name: str,
    current: StoredRows,
    increment: StoredRows | None,
    key_names: tuple[str, ...],
    pool: ThreadPool,
) -> Generator[pa.RecordBatch]:
    """Yield the increment's rows of the table name, and the current ones that they leave."""
    readers = current.list_readers(name, pool)
    if increment and count_table_rows(increment.manifest).get(name):
        table = current.tables[name]
        names = choose_key(table, increment.tables[name], key_names)
        batches = pool.run_tasks(increment.list_readers(name, pool))
        keys = KeySet(table.schema, names, batches, increment.manifest.checked_identifiers or ())
        readers = (partial(_read_other_rows, read_batch, keys) for read_batch in readers)
        yield from pool.run_tasks(increment.list_readers(name, pool))
    yield from pool.run_tasks(readers)


def _read_other_rows(read_batch: Callable[[], pa.RecordBatch], keys: KeySet) -> pa.RecordBatch:
    return keys.remove_rows(read_batch())


def _exit_with_parent() -> None:
    """End this process and its segment writers once the parent's end of stdin closes."""
    poller = select.poll()
    poller.register(sys.stdin, select.POLLHUP)
    poller.poll()
    os.killpg(os.getpid(), signal.SIGKILL)


def _merge_beside_node(task: MergeTask) -> MergedSnapshot:
    """Let the node's scans have the cores first, and a lack of memory end this process first."""
    os.nice(_NICENESS)
    with contextlib.suppress(OSError):
        Path("/proc/self/oom_score_adj").write_text("1000")
    threading.Thread(target=_exit_with_parent, daemon=True).start()
    try:
        return merge_snapshots(task)
    except SnapshotError as error:
        raise OSError(str(error)) from None


if __name__ == "__main__":
    serve_tasks(MergeTask, lambda task, _: _merge_beside_node(task))
