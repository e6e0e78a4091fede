# Import and the snapshot writer

**Problem.** Files larger than memory, saved in many ways, must give one snapshot id. An invalid row
must be named by line and column, and nothing may be misread silently.

**Reading.** PyArrow's streaming reader reads every field as bytes, and each batch's distinct values are
then converted. A typed read would leave the accepted spellings to the library, and fail a whole batch for
one value. Arrow numbers records, not lines, so we add the line breaks inside values. A stray quote in an
ignored column would take in the following rows without an error, so a value that holds a line with the
header's number of fields stops the import.

**Guessing.** We infer only what a file proves: the delimiter and header line that name the most schema
columns, and day-first or month-first from a date that fits only one. Anything else stops the import with
the option to set, even when invalid rows may be skipped, since skipping every day up to the 12th would
bias the data. The encoding is never guessed.

**Canonical form.** A global sort by patient is not needed. Rows are spilled into 256 buckets by a hash of
the patient, segments are runs of buckets, and patients are ordered by row count and hash. Other
identifiers become ranks within the patient, taken over all identifier columns together so that OMOP's
`preceding_visit_occurrence_id` still joins. They fit two bytes and need no global dictionary.

Each patient's seed, which chooses the rows that the bound keeps, had three options:

| Hash of | Flaw |
|---|---|
| The patient's values only | Patients with equal histories all keep the same rows, which biases the count |
| The values and the identifier's text | `P00042` and `42` give different snapshots |
| The values and the identifier's serial number, or its text if it has none (chosen) | Neither |

Likewise, "numeric order if the whole column is numeric" would let one patient change every other
patient's tie-breaks. Identifiers always sort by length, then bytes. For text identifiers of different
lengths this differs from SQL's text order.

**What testing found.**

- Of 74 rewritten forms of a sample file, one was silently misread: procedure codes exported as floats
  (`99213.0`) became new codes. `250.0` is a real ICD-9 code, so the suffix is removed only when all of the
  file's first values have it. The 30 refusals each named their cause.
- Fuzzing: a malformed record with bytes that are not UTF-8 raised inside PyArrow's callback, which printed a
  traceback and lost the line number. The stream is now decoded with replacement before it is parsed.
- Fuzzing: a deeply nested manifest raised `RecursionError`. Hashes also show only that a snapshot is
  unchanged, so the reader now checks its structure too, and the fuzzer recomputes the hashes after each
  mutation. A longer campaign: `python -m tests.data.fuzzing snapshot 0 100000 DIRECTORY`.
- The first dry run locked its own staging directory twice and hung.

**Cost.** CPU time on a shared machine; import runs on about one core. The profile is flat (conversion 31%,
spilling 25%, encoding 17%, segments 13%, parsing 7%), and import is off the critical path, so we stopped here.

| Input | CPU time | Peak memory |
|---|--:|--:|
| CSV, 8 million rows, 609 MB | 35 s | 823 MB |
| CSV, 24 million rows, 1,859 MB | 95 s | 824 MB |
| Parquet, the same 24 million rows and the same snapshot id | 89 s | 1,141 MB |
