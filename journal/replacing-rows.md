# Guarding and showing the replacement of rows

**Problem.** A one-day export replaced 3 million rows with 262, and the next run was charged for a wrong count. Separately, an erased
patient stayed on all replicas for 15 minutes, and no command showed that.

**Shrinking.** Each table is compared by itself, since an empty `death` table hardly changes the total. The limit of 20% is a
judgment, not a measurement: it passes erasures and a rolling window of five years, and refuses a missing quarter of the files. The first
design had the hospital refuse the publication. The command would then have uploaded rows that no replica ever deletes. So the
client asks for the row counts, which only operators may read, and the command checks before its upload. An operator may
override the check anyway, so the hospital gains nothing by repeating it. The client does repeat it after it has drawn the
publication's nonce. A check before the nonce missed a concurrent import, which `dataset confirm` then undid. If no replica can count
the current rows, the import is refused unless it has the same snapshot.

**The same patients in another dataset.** An operator can import one dataset's patients into another that has a budget, and both
budgets are then spent on them. The hospital cannot detect that.

| Option | Why not |
|---|---|
| Refuse a snapshot id that another dataset has had | One changed row gives another id, so even the next night's export passes. |
| Compare the datasets' patients | Snapshots store no identifiers, and the operator supplies them, so she can renumber them. Datasets may also overlap on purpose. |
| A data owner confirms each import | She cannot read the rows, so she would confirm what she cannot check, and no nightly import could run unattended. |

The operator can read and copy every row anyway, so this gives a dishonest one nothing new. For a mistaken `--dataset`, the schema
and the shrink guard are the only checks. What holds for each patient is the sum of the hospital's budgets, which only data owners raise.

**Retention.** Deletion ran every 10 minutes and took what two passes had seen, so its time was anywhere from 10 to 20 minutes.
Each snapshot now has its own deadline, which `dataset snapshots` shows. Unpublished snapshots are listed but never deleted:
after a restore, one can be the only copy of an import that the recovery is about to bring back.

**The largest patient.** `patient_row_limit` is optional, and is not encoded when absent. A default of 100,000 in the field would have
been simpler, but `None` keeps "absent" explicit, so old schemas keep their bytes and hashes. A nightly `--schema visits` would have lowered an
existing dataset's limit to 16,384 and could then fail, so a shipped schema takes the dataset's current limit.

## The states of a snapshot in release 0.6

| State | Meaning |
|---|---|
| `current` | Runs on the listed datasets use it. |
| `replaced` | The replica deletes it at `deletes_at`, which is empty while the replica catches up. |
| `unpublished` | It was uploaded but not published, or a restore lost its publication. It can be published for an hour, and the replica deletes it at `deletes_at`, 10 minutes later. It stays while a restore has left a dataset to be imported again. `dataset import` deletes its own if it fails or is interrupted before it asks for the publication. An upload or a fetch that lacks space deletes an idle one that was never published, unless a publication of it was tried within 10 minutes or before a restart. |
| `incomplete` | An upload or a fetch has not finished. The replica deletes it after 10 minutes without progress, at its next start, or when another upload needs its space. |
| `unreachable` | The replica did not answer or has no contact with its leader. It may hold any snapshot. |

Each replica also receives and verifies rows that it already has, so that an import's duration does not show whether a row changed. It deletes that unlisted second copy after 10 minutes.
