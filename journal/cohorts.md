# Code lists and cohorts

Concept sets had to be pasted into SQL of at most 20,000 tokens, and data owners approved bare numbers. An epidemiologist who reproduced a
published study pasted handwritten cohort SQL into ten requests.

The converter was written on top of release 0.4, in commit 01d45d39, where the figures below were measured. That commit also has nine more OMOP tables, and
vocabulary tables in SQL. The port adds what 0.5 checks in a request's own SQL: DuckDB's grammar, comparisons with NULL, and text in the form NFC.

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
