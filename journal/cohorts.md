# Code lists and cohorts

Concept sets had to be pasted into SQL of at most 20,000 tokens, and data owners approved bare numbers. An epidemiologist who reproduced a
published study pasted handwritten cohort SQL into ten requests.

The converter was written on top of release 0.4, in commit 01d45d39, where most figures below were measured. The last three sections were measured on 0.6.
The port adds what 0.5 checks in a request's own SQL: DuckDB's grammar, comparisons with NULL, and text in the form NFC.

## Optional tables

Treating a missing file as an empty table would be simpler, but a hospital without `drug_era` would then add a silent zero. Import drops the table from the dataset's schema,
so the SQL is refused, and old exports give the old schema. In that commit a table stayed optional in the dataset's schema, so a nightly export that had lost a file removed the table. Now a table that a dataset has is required.
No column was added to the old tables, since an export that imports today could then fail on free text. That costs five queries below.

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

## ATLAS definitions on Eunomia

The data was OHDSI's GiBleed 5.3 with its own vocabulary: 2,694 persons. It and Synthea27Nj import unchanged. Of the PhenotypeLibrary's definitions, 286 have an entry event whose concepts that vocabulary has, or one without a concept set.
Each ran as a request on the interpreter's kernels, and as the library's own SQL in DuckDB. The comparison was of each person's count of periods and sums of start and end days.
142 select patients, with a median of 191, and all are equal. 143 are empty in both. One is refused for its 608 operators, and is empty.

## Achilles and QueryLibrary

The data was Synthea27Nj, the first persons of GiBleed and 4,000 synthetic rows: 163 persons in 18 tables. The vocabulary was Eunomia's, with 12,000 further concepts so that no whole table fits into a request.
An analysis's temporary tables became CTEs. 419 analyses have an aggregate and a patient table, run in DuckDB, and return no row per patient. Keys and bounds were those of the data, and the row limit was 10,000.

| Step | Equal to DuckDB |
|---|--:|
| 18 tables, and vocabulary rows in the request | 223 (53%) |
| `MIN`, `MAX` and `COUNT(DISTINCT)` [by declared value](rare-values.md), ranks of all rows, and ratios whose sides differ by a subquery | 254 (61%) |

**That misses the target of 80%.** 51 of the 254 results are empty or 0. Commit 01d45d39 reported 80.4%, but of only the 358 single statements, on data and vocabularies that were generated from each query's literals.
These runs used the interpreter. A repetition after its removal gave each of the 419 analyses the same outcome, so the aim of 80% is missed by 82 analyses.
Of the 355 analyses here that are one statement, 253 (71%) are equal.

| The other 165 | Count |
|---|--:|
| Read `cost` (19), `provider` (10), `care_site` (8) or `location` (6) | 43 |
| Achilles' percentiles by a self-join of cells. 23 group by noised values, which no interval would cover, and 17 join over 250,000 rows. | 40 |
| No row can pass their filters, and DuckDB's result is empty or 0. In the two that were examined, Eunomia's vocabulary lacks the concepts. | 23 |
| Windows, `DISTINCT` or subqueries across patients | 20 |
| Need over 2,000 rows of the vocabulary | 11 |
| Other limits, missing columns and other causes | 19 |
| Accepted, but different: 4 by a detected cut-off of the row limit, 1 by a tie in its ranking, 4 by the rows of empty cells in a running total | 9 |

Leaving out those rows when the noise is negligible, as that commit did, would gain 4 here and nothing at a realistic epsilon, so it was not ported.
The next gains are to copy a provider's or a care site's columns to the rows that refer to it at import, and to recognize Achilles' percentiles as quantiles.

## Long code lists

The aim was that a cohort with 10,000 concepts takes at most twice the time of one with 10. At first it took six times. These are CPU seconds for the example study's cohort on 100,000 rows, measured once on a busy machine.

| Concepts | Plan | Review with names | Machine code | Scan |
|--:|--:|--:|--:|--:|
| 10 | 0.05 | 0.002 | 0.11 | 0.001 |
| 10,000 | 0.60 | 0.16 | 0.27 | 0.001 |

The time was spread over many passes, each of which visited every constant. With one expression node for a whole list, it takes 1.4 times as long.
These are median CPU seconds of five alternating runs of `study/table_one.toml` on 100,000 synthetic rows, in one process on a busy machine. The plan includes the client's checks, and the vocabulary named the added concepts.

| Concepts | Plan | Review with names | Machine code | Scan | Total |
|--:|--:|--:|--:|--:|--:|
| 10 | 0.12 | 0.17 | 0.21 | 0.001 | 0.51 |
| 10,000 | 0.16 | 0.21 | 0.33 | 0.003 | 0.70 |

Each review here looked its names up anew. Without the review, the ratio is 1.5.

## How the vocabulary's rows are copied in release 0.6

Your client copies the rows that the SQL can need into the request, where they appear as cohorts and code lists with names such as `concept_1`.
It evaluates a subquery that reads only the vocabulary. It restricts a joined table by the conditions of its `SELECT`, and by `[keys]` on a column of that table or on
one that is joined to it. `[keys]` restricts no table below a window, an outer aggregate or `LIMIT`, whose result or cut-off count needs the other rows.
A joined table can keep 2,000 rows. `IN (SELECT ...)` has the higher limit of code lists, and runs faster.
