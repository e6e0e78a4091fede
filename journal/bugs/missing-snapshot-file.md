# One follower's missing snapshot file failed up to half of a hospital's runs

Found by independent model testers of storage and of histories.

**How it showed.** A running follower's segment file was deleted or truncated. Runs excluded the hospital as `failed`, although two
replicas were intact, and the follower stayed healthy.

**Cause.** Every exception of a worker became `ExecutionError`, which was final. Nothing told the node about the file.

**Fix.** A worker reports a snapshot that it cannot read as [damaged](damaged-snapshot.md). The job then counts as lost and runs
elsewhere, and the replica fetches the snapshot. A page that cannot be read ends a worker with SIGBUS, so a worker's exit during a job
also makes the node hash the snapshot. A worker that runs out of memory loses its job in the same way.

**Cost.** Hashing the snapshot in the background after such an exit.

**Test.** `test_other_replicas_answer_while_one_repairs_its_snapshot` in `tests/owner/test_snapshot_damage.py`.
