# Guarding and showing the replacement of rows

**Problem.** A one-day export replaced 3 million rows with 262, and the next run was charged for a wrong count. Separately, an erased
patient stayed on all replicas for 15 minutes, and no command showed that.

**Shrinking.** Each table is compared by itself, since an empty `death` table hardly changes the total. The limit of 20% is a
judgment, not a measurement: it passes erasures and a rolling window of five years, and refuses a missing quarter of the files. The first
design had the hospital refuse the publication. The command would then have uploaded rows that no replica ever deletes. So the
client asks for the row counts, which only operators may read, and the command checks before its upload. An operator may
override the check anyway, so the hospital gains nothing by repeating it.

**Retention.** Deletion ran every 10 minutes and took what two passes had seen, so its time was anywhere from 10 to 20 minutes.
Each snapshot now has its own deadline, which `dataset snapshots` shows. Unpublished snapshots are listed but never deleted:
after a restore, one can be the only copy of an import that the recovery is about to bring back.

**The largest patient.** `patient_row_limit` is optional, and is not encoded when absent. A default of 100,000 in the field would have
been simpler, but `None` keeps "absent" explicit, so old schemas keep their bytes and hashes. A nightly `--schema visits` would have lowered an
existing dataset's limit to 16,384 and could then fail, so a shipped schema takes the dataset's current limit.
