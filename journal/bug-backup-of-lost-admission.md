# A backup from a lost history lost a later result

**Found by** an independent model tester of histories, in a random load and then in a script on real processes.

**Symptom.** A hub backup has an open run that excludes a removed hospital. A restore of an older backup loses that admission, and the same idempotency key
then gives a complete result. A restore of the newer backup made that result raise `ConflictError` for good, and its debits stayed.

**Cause.** A recovery took its backup for a prefix of the lost history. The backup's exclusion therefore tied with the hospital's returned partial.
The same mistake refunded that hospital's debit if it was still held, kept an open run on other datasets instead of the result, and ended
the recovery without a hospital whose removal the first restore had undone.

**Fix.**

- The hospitals' records override an exclusion in an unfinished run of the backup, and an unclaimed run on other datasets.
- The state keeps which hospitals were removed at a run's admission. An envelope of theirs stems from another admission, and stays charged.
- A recovery awaits a removed hospital if its backup has no witness of the removal.

**Cost.** After a restore of a backup with such a removal, a hospital that has left needs `--abandon-records`.

**What remains.** If the backup's run had ended and no hospital recorded that, each history may have shown its own end, and the run is lost. If a removal
without a witness excluded a hospital from an open run, and its debit is still held, the backup's refusal stands: the disks are the same whether or not another history accepted the envelope.

**Tests.** `tests/hub/test_discarded_histories.py`.
