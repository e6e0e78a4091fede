# Storing a dataset of several tables

**Problem.** A join across tables should be the patient-local merge that a self-join is, and 0.1's snapshots and the
schemas in its hash-chained ledgers must open unchanged.

| Layout | Verdict (reasoned; only the last was built) |
|---|---|
| One wide table with a column for the table's name | No change to the engine, but each of OMOP's 100 columns costs at least 1.5 bits on every row of every table. |
| Each table as a projection of one row space | 4 more bytes per row, and an index would be a projection of a projection. |
| Each table with its own rows, and offsets over one shared patient order | Chosen. A table is an ordinary one-table manifest, plus a bitmap and the numbers of the patients who have rows. |

The dataset's own manifest is a table without columns that counts the rows of all tables. Upload, verification and the
division of a scan into parts therefore needed no change. Identifiers are ranked over all of a patient's tables, so
`visit_occurrence_id` joins by code. An index on a concept id has one partition per value and keeps the plain codes.

**A wrong guess.** New schema fields with defaults should have left stored bytes alone. With a 16th field, msgspec writes
a 3-byte map header even when it omits most of them, which changed the hash of 0.1's ledger entries. The stored-release
test caught it, and the import rules moved into a nested struct.

**Public data.** The OMOP files of OHDSI's Tutorial-ETL (174,349 rows in the nine tables) and its Synthea files (185,761
rows) import without options. We drew 40 of the 294 analyses of OHDSI's Achilles at random (seed 20270108):

| Analyses | Count | Outcome |
|---|--:|---|
| 3, 101, 108, 119, 211, 213, 225, 500, 501, 512, 525, 532, 605, 624, 691, 801, 809, 815, 820, 822, 827, 1822, 1826 | 23 | Accepted on `omop`, and equal to DuckDB on the raw files |
| 902, 903, 910, 1000, 1001, 1007, 1310, 1326, 1331, 2110 | 10 | The same, with `drug_era`, `condition_era`, `visit_detail` and `device_exposure` added to the schema |
| 612, 712, 1812 | 3 | Not patient-local: they join `provider` |
| 1200, 1201 | 2 | Not patient-local: they join `care_site` |
| 1509, 1604 | 2 | Not patient-local: `cost` has no `person_id` |

The comparison was made without noise and without the row bound, with keys and bounds taken from the data. Distributions
lost their minimum and maximum, which cannot be released, and a quantile had to lie in the reported bin. Analysis 624
was rewritten to multiply per-patient counts instead of joining rows. Analyses 624, 691, 902 and 1007 have many cells, and
ran in slices of their keys. Six (211, 809, 815, 910, 1310, 2110) are zero or empty on these files, so they show little.
