# Increments, exclusions and database sources

**Problem.** A nightly load was a full CSV export, no result had a data date, and nothing honoured an opt-out. Snapshots held only ranks,
so no stored row could be found again.

## The identifier map

| Option | Outcome |
|---|---|
| Keyed hashes | Rejected. A new `visit_id` must be ranked among the stored ones, and a patient's seed is a hash of her identifier, so equality with a full import needs the values. A hash also takes 8 bytes a row. |
| Replace whole patients, and keep only their hashes | Rejected. Exports of changed rows would not work, and `belongs_to_patient` could not be verified. |
| Encrypted identifiers | Rejected. A replica merges, so the key would be on the same disk. |
| **Compressed identifiers at the end of each segment file** | Chosen. Upload, verification, fetching and deletion needed no change. |

**Privacy argument.** The map is no array, so no plan names it. Only replicas can read a snapshot's bytes, and neither the snapshot's id nor its
size reaches the hub. The cost is real: a stolen replica disk now has record numbers beside the rows. Two exports that differ only in `P00042` for `42`
also give different snapshot ids now, with equal answers.

## Where a merge runs

An operator who downloaded the snapshot would need no work from a replica, but a stolen operator's key could then read every row. So a replica
merges, in a process with a lower priority. It decodes all rows and passes them through the ordinary writer: every check on one patient's influence
applies unchanged, and a test can compare snapshot ids. Patching only the changed segments gains nothing, since 0.1% of the rows touch all of them.
Bytes are verified after they are copied, or damage would get a valid hash. The publication's nonce precedes the read of the current snapshot, so
the existing rule for overtaken changes makes concurrent upserts start again.

With 30 million visits and an increment of 0.1%, on a machine with a load of 50 to 110, alternating runs took 27.2, 25.1 and 21.2 s for the import from Parquet, and
24.8, 23.9 and 24.9 s for the upsert, without uploads. That is equal within the noise; 114 million rows were not measured. The map took 0.78 of 35.28 bytes per row,
with the generator's integer identifiers. Scattered ones and UUIDs will take more.

## The exclusion list

| Option | Outcome |
|---|---|
| In the snapshot or the replicated state only | Backups have no snapshots, and an earlier backup lacks later exclusions. |
| A digest in the ledger | Safe, but after each restore the operator must give the list again. |
| Encrypted in the ledger, padded to a power of two | One patient can change the length. |
| **Encrypted in the ledger, padded to a capacity that the operator states** | Chosen. |

**Privacy argument.** Each publication's ciphertext holds the 8-byte fingerprints that it adds, under AES-SIV with a key from the noise secret and the
random publication id. Once a dataset has a list, every publication is padded to 1,000 patients, so imports, upserts and exclusions look alike, whether
or not a row or the list changed. More new patients are refused to the operator, who states a capacity. The hub so learns operators' actions only: that
a list exists, a stated capacity, and times. A replica's merge time follows the total row count, as an import's does. A merge never restores a key of the
schema, so removing a patient cannot change it. Fingerprints are not keyed, since whoever can read them could also get the key. With 10 million patients
and 100,000 excluded ones, a false match has a probability of 5e-8.

The hospital compares the manifest's digest of the applied list before it publishes. That stops mistakes and races, and not an operator who forges a manifest, who
could also rename a patient. Without the noise secret, the ciphertext's length still shows that a list existed, and loads are refused until it is given again.

### Lists of more than one publication

An entry holds 25,000 patients. A longer list had to be divided, and after a loss its first part, given with `--complete-list`, ended the refusal.

| Option | Outcome |
|---|---|
| A larger entry | Rejected. 500,000 patients are 4 MB in one ledger record, where a consensus batch has 1 MiB. |
| The operator marks the last part | Rejected. Each earlier part would publish the rows of the later parts' patients. |
| **One snapshot for the whole list, published once for each 25,000 of the capacity** | Chosen. |

Each call carries the whole addition, so the hospital checks the manifest's digest against all of it, and stores the next 25,000 that it lacks. It keeps no
state between the calls. While some remain after a loss, an encrypted flag keeps the refusal. The number of calls follows from the stated capacity alone.
A user's message of 4 MiB limits a command, and so a recovered list, to 500,000 patients.

### After a loss of both copies

At first only loads were refused while a list might be incomplete. But the same lost records had replaced the snapshot, so after `confirm-budget` a run counted
999 patients where 400 were left. The release rule now debits no run of such a dataset, not even a free one. Refusing `confirm-budget` instead would
have missed an interrupted `--complete-list`, and would show the operator's task to a data owner. A run with a debit may still finish, as after any exclusion.

The client counted its publications and never checked their outcome. A loss after the first of three left 50,000 of 60,000 patients on the list, and the command
succeeded. It now reads the list back. With `--complete-list` it also does so before each merge, since the addition omits the patients whom the hospital had when the command
began. A full import needs no such check, because the hospital compares the digest in its manifest.

## Rows that no run reads

`dataset snapshots` is the evidence of an erasure, and four things weakened it. The set of merged snapshots to delete was in memory, and is now a marker file
for each. An abandoned upload stayed until a restart. The listing read installed snapshots before staged ones, so a rename between the two hid one. A
restored hospital called its backup's snapshot `current` before the hub had returned a later exclusion.

## Data dates and PostgreSQL

The date is a suffix of the publication id, which debits, closures and recovery already carry. Like that id, it is signed by the hub and not in the partial,
so only the hospital's ledger proves it.

An increment must state its date. While that was optional, an undated one left the dataset's date as it was, and the last full export could silently replace it. A flag for
"has increments" would also cover equal dates, but changes the publication's stored form. Equal dates stay allowed, since an upsert must be repeatable.

Tables are copied to Parquet within one transaction, because the importer may read its input several times. ADBC returns `numeric` as text, in which
`1.234` is ambiguous, so it is cast to a decimal. `TRUNCATE` is not covered by a snapshot, so the tables are locked first.

## What a review found

- Filtering an increment before its upload was wrong: a row that moved to an excluded patient replaced nothing, so the stored one stayed. Only the merge
  filters now. Sending just the keys would keep her other values off the replica, but needs the keys before the import and a second stored form.
- The writer withdraws `belongs_to_patient` when patients share a value. In a merge that changed the key of later increments, which duplicated moved rows.
  A merge that would change the schema is refused. Rows also move under a nullable key, or a visit's dependent rows could not follow it.
- Any addition ended the refusal after a loss, even the scheduled empty one. Only `--complete-list` does now.
- The first randomized test never combined moves with exclusions or dependent rows. `test_load_sequences.py` does, and predicts each refusal.

## Leads

- An exclusion reports how many patients had rows, but not which lines matched nobody.
- Keys of text are now folded before they are hashed. That cost is not measured.
- An exclusion can leave another patient with more than 256 texts of her own, and is then refused like an import of those rows.
- A merge sizes its parallelism by the machine's memory, and not by what the node's sealed data leaves.
- The map stores a foreign key once per row. Once per patient and rank would shrink OMOP's.
- A merge could skip the spill, since stored rows are already grouped by patient.
