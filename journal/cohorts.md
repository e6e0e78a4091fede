# Code lists, cohorts and OHDSI's SQL

Of 374 public OHDSI and MIMIC queries, 56% were refused, mostly for tables that the schema lacked. Concept sets had to be pasted
into SQL of at most 20,000 tokens, and data owners approved bare numbers.

## Optional tables

The nine new tables are optional. Treating a missing file as an empty table would be simpler, but a hospital without `drug_era`
would then add a silent zero. Import drops the table from the dataset's schema, so the SQL is refused and old exports keep their snapshot ids.
No column was added to the old tables, since an export that imports today could then fail on free text. That costs four queries.

## Where the vocabulary lives

At hospitals, it would be gigabytes to replicate, and two releases would give one approved request two meanings. So the client expands
everything before hashing. Inline SQL holds only about 7,000 codes, so lists are a field of the statistic, at 5 bytes a code. Cohorts are
separate statements, which keeps the author's line numbers.

Names are not in the request at all. Shipping them and verifying them would leave a data owner without a vocabulary trusting the author.
Naming only the declared lists would be evaded by a literal, so the names follow the plan, and any computation on a concept column is reported.

## The observation period decides the cost

ATLAS joins each event to `observation_period`. The compiler cannot know that periods do not overlap, so it plans for n squared rows.
One cohort on 5 million synthetic rows, CPU seconds of three scans in one process:

| Translation | Cost class | Padding for one patient | Scans |
|---|---|---|---|
| Join | `sorted_pairs`, in DuckDB | 0.444 | 19.1, 19.4, 21.0 |
| One lateral aggregate with both inequalities | `enumerated_pairs` | 0.060 | 0.014, 0.004, 0.004 |
| Two aggregates with one inequality each (kept) | `linear` | 0.035 | 0.010, 0.004, 0.003 |

Of 1,097 phenotypes, 977 are linear, 114 enumerate pairs and 6 sort them; none needs DuckDB. Two more need a provider's specialty,
and one has 609 operators. Four files of the library could not be fetched.

The comparison generated 400 patients and a vocabulary from each definition, with events on and beside the windows' ends. It ran the library's
own SQL, translated by SqlRender, and compared each person's count of periods and sums of start and end days. No cohort was empty, and the
median had 377 persons. At first five differed, until the later event limits broke ties like the first one.
Identifiers ascended with the domain's position, so the documented difference in ties across tables could not show.

Skipping constants in three searches for columns took the compilation of 80,000 codes from 5.7, 6.2 and 6.0 s to 4.1, 4.2 and 3.8 s.
The rest is spread over many passes, each of which visits every constant. One node for a whole list would remove it.

## Achilles and QueryLibrary

365 statements have an aggregate and a patient table. Seven return a row per patient, which leaves 358. Keys and bounds were those of the data,
concept ids were remapped to the query's literals, and the vocabulary was padded so that no whole table fits into a request. Five equal results are empty.

| Step | Equal to DuckDB |
|---|---|
| 18 tables | 220 |
| Vocabulary rows in the request, with `MIN`, `MAX` and `COUNT(DISTINCT)` by declared value | 37 more |
| Ratios whose sides differ by a subquery | 11 more |
| `ROW_NUMBER()` across patients as a frequency table | 14 more |

That is 282, or 78.8%, against a target of 80%; 289 are accepted. Without the padding, four more are equal.
`MIN` as the quantile 0 was rejected because its bins are inexact for dates. The estimate from cells is poor when extreme values are rare:
for ages above 40 at epsilon 2 it was 0, with the interval 0 to 41.

**A second measurement.** The first harness was not kept, so a new one selects the same 365 statements. It generates 150 patients and a padded vocabulary
for each query from its literals, with some invalid periods and missing persons, and declares the data's keys and bounds. An extra row counts as a difference
unless all its aggregates are 0 or NULL. It accepted 285, not 289. The stricter rules for `[keys]` refuse Achilles 226 and probably the others, which cannot be checked.

| Step | Gain |
|---|---|
| Without noise, an empty cell to which a window gives a value is left out | The cumulative counts and the top tens have no extra rows |
| Equalities in a vocabulary filter are transitive through a patient's column | 2 accepted |
| A frequency table omits the columns that its reader omits | 1 accepted |
| `(x)` in the `SELECT` list and in `ORDER BY` are one key of a frequency table | Achilles 511 has one key in place of two equal ones |

Now 288 of 358 (80.4%) are accepted. 283 (79.1%) are equal as written, three of them with an empty result. The other five are top tens whose `ORDER BY` has ties, and are
equal once both systems get a tie-breaker.

The first step changes nothing at a realistic epsilon, and cannot. An empty cell then looks like a cell of one patient, for which DuckDB has that row with about that value.
Leaving out the cells that the estimates take as empty was rejected: it removes true rows, and the points of a curve that a program expects for every key.

## Leads

- 25 queries read `provider`, `care_site`, `location` or `cost`. Import could copy the referenced rows to each patient.
- Four exceed the work limit, which multiplies the row counts of joined constant tables. Their unique columns would bound that,
  but a smaller row bound changes the release of approved requests.
- Three need `stop_reason` and one `value_as_string`, as optional columns.
- A CSV vocabulary is scanned anew for each command. Nothing converts it to Parquet.

## Keys as a filter of the vocabulary

`[keys]` first restricted a vocabulary table unless another aggregating `SELECT` had the key's name. `SELECT *` has no name, so the filter moved below a
per-patient window, and a first-line drug had 58 patients for 50. The rule is now structural: no window, aggregate or `LIMIT` may read the grouped rows.
That also restored the cut-off count of a share. Such SQL needs a `WHERE` with a real vocabulary.
