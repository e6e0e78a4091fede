# Loads from PostgreSQL, data dates and reuse across imports

## Problem

Only whole files could be imported, results had no date, and each import ended reuse, so a nightly load charged the same answer daily.

## The copy

A load copies the schema's columns to one Parquet file per table, and then takes the ordinary path. An import may read its input several times, and the transaction can end before that.
Several part files would be simpler to write in parallel, but an import settles ambiguous codes and dates by file, so the division could decide a refusal.

The aim is twice the time of the same rows from CSV. `benchmarks.imports --steps snapshot postgresql` alternates the two. These are 8 million visits on 3 cores of a busy machine, which the server shares.

| Version | CSV | PostgreSQL | Ratio | Client's CPU time |
|---|---|---|---|---|
| One connection, 76-digit decimals, default Parquet options | 9.8 s (9.3 to 10.4) | 25.8 s (25.6 to 26.0) | 2.6 | 21 s and 33 s |
| Ranges of pages on several connections, and the two changes below | 7.9 s (6.9 to 8.6) | 16.4 s (14.2 to 18.1) | 2.1 | 18 s and 28 s |
| The same on 2 cores, with the server on a third | 7.7 s (7.4 to 8.8) | 16.4 s (15.7 to 16.4) | 2.1 | 12 s and 22 s |

Each step by itself, in CPU seconds for 2 million rows, where the whole import from CSV takes 2.0:

| Step | Before | After |
|---|---|---|
| The driver's decoding, with numerics as padded text, plain text, natively, as floats or omitted | 3.5, 3.8, 4.7, 3.5, 3.5 | 3.5 to 3.8, on up to 8 cores |
| Cast, write and import, with 38-digit decimals in place of 76-digit ones | 6.2 | 2.5 |
| Writing without statistics, compression or dictionaries of numbers | 1.0 | 0.4 |

Wrong guess: that the server's formatting of numerics was the cost. The driver takes 1.75 µs a row whatever the columns' types. It is what remains, and why the aim is narrowly missed.
The file keeps LZ4 compression, since it would otherwise take 66 bytes a row. Peak memory is that of a CSV import, 2.0 GB. 30 million rows were not measured.

Further connections import the first one's snapshot, and lock with `NOWAIT`. A wait behind a `TRUNCATE` that waits for the first connection would be a deadlock that the server cannot see.
If the server refuses one, the load continues with fewer. A view has no pages, so it is read over one connection.

A URL on the command line may hold a password. The command first executed itself again with the URL in its environment, which left the password in the process list for 0.09 to 0.14 s of every nightly load. It now refuses such a URL, so the exposure happens at most once.

## The data date

The date ends the publication id, which every partial, closure and debit already carries. So no format changed, and a result has the date of the rows that it read.

## Reuse across imports

With `reuse_days`, a run that the current import cannot answer for free looks at the replaced imports, newest first. Its debit names the earlier import, so the result shows that date, and the audit's rule
that a debit and its sources have one question holds unchanged. No plan mixes two imports: a refinement would have no single date, and its variance formula assumes equal exact values.

The age counts from the source's debit, in UTC days, and is checked when the debit is applied. Any exclusion list in the ledger after an import ends its reuse.
Ending it only if the list has grown would let a researcher read from a charge that somebody opted out that day.

## Defects that a review found

- Publishing the current snapshot again, as `dataset confirm` does, gave rows that predate an exclusion list a later ledger position, so `reuse_days` applied to them. The log now compares the list's version when it applies a publication, which also orders it against a concurrent exclusion, and repeats the list's ledger entry after such a republication. Repeating it after every unchanged snapshot id was rejected: without a salt, that would show the hub that no patient had changed. The remaining disclosure is that a republication between an exclusion and the next import shows whether the list has grown, though not whether a listed patient was present.
- A draw's age came from the leader's timestamp, so one clock that was ahead extended `reuse_days`. It now also counts from the committed day at the debit. Requiring only a non-negative age would have allowed the reuse again once the calendar reached the timestamp.
- The shrink check compared row counts after exclusions, so a refused import showed that a listed patient was present, and kept her rows published. It now compares the counts before exclusions.

## The types in release 0.6

Each table is read from the table or view of its name in the user's `search_path`, or from the one that `--source-table` names. To filter, join or convert rows, create a view.
Row-level security makes the import fail, since it could omit rows. All tables are read as of one moment, and `TRUNCATE` and `ALTER TABLE` wait meanwhile.
Only the schema's columns are read, a large table over up to 8 connections and a view over one. They pass through Parquet files in `--work-directory`, to which the mapping and every check apply.

| PostgreSQL type | Read as |
|---|---|
| `numeric`, `money` | A decimal, rounded to 18 places if the schema declares a number. `NaN` is NULL. |
| `timestamp`, `timestamptz` | A local time, and an instant, which needs `--time-zone` |
| `infinity`, `-infinity` of a date or time | 9999-12-31 and 0001-01-01, which `--null-value` can make NULL |
| Arrays, ranges, composite types, `interval` | Refused |
| Other than a number, `boolean` or `date`, such as `uuid` or an enum | Text |
