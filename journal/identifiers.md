# Shared identifiers, their order, and ties

## Values that patients share

A snapshot stores an identifier as its rank within the patient, and the compiler lets one with
`belongs_to_patient` stand for the patient. Nothing checked that key. On OHDSI's Eunomia GiBleed 5.3,
`COUNT(*) - COUNT(DISTINCT drug_exposure_id)` was 3, and DuckDB gives 4,384.

| Option | Outcome |
|---|---|
| Compute the right answer | A join across patients lets one patient change many others' contributions, so no bound on her own rows limits it. |
| Refuse every shared value at import | Eunomia, which shares three kinds of identifier, would not import. |
| Remove the key from the shipped schemas | Every hospital loses `COUNT(DISTINCT visit_id)` and joins on `visit_occurrence_id`. |
| Remove the key whenever a value is shared | The schema is public, so one patient with a stray identifier would show without noise. |
| Decide with a noised count | It spends budget at import, and leaves wrong answers below its threshold. |
| **Remove the key if values stay shared without any one patient, and refuse the import if one patient explains them all** | Chosen. |

Let D and D plus one patient both import. If D has no shared value, the larger input has none either,
since it would be refused. If D has one, so has the larger input. So their schemas are equal. The
schema does reveal that at least two patients share values, and an operator who answers a refusal
by editing the schema reveals what any widened range would. So does one who corrects the rows: of
two inputs with the shared pairs (A, B) and (C, D), the one without A is refused, and then keeps the key.

The check writes 16 bytes per identifier to a temporary file in 256 partitions, and sorts each. With
8 million rows in random order on a busy machine, writing a snapshot took 2.8 to 3.0 s without it and
3.3 to 3.7 s with it; with text identifiers, 3.7 to 4.0 s and 3.9 to 4.1 s. Texts are compared by a
64-bit hash, so a refusal reads the values themselves first.

A snapshot of 0.3 has only ranks, so its key cannot be checked until the next import. A run that compiles
only with the key is declined there. A notice would have left the wrong count.

## Order

Texts were ordered by length and then by bytes, so that `V9` preceded `V10`. DuckDB orders by bytes,
and now so does import. Putting all integers before all texts was a wrong guess: it orders `1000`
before `0999`. So a column is numeric only if all its values are integers. That is decided for each
patient, since otherwise one patient's text would reorder everyone's rows. In a column that mixes
both, a patient with only integers therefore has them by value.

Ranks have always covered all of a patient's identifier columns together, so `=` and `<>` between
two of them needed no new import. Such a test never stands for the patient: the check is by name.

One rank cannot always serve both purposes: `9` precedes `10` in a column of integers, and follows it in one with text.
At first a value in both kinds of column counted as text, which misordered the integers.

| Option | Outcome |
|---|---|
| Store a second rank for comparisons | Every dataset with two identifier names, such as OMOP's, doubles their bytes. Not built. |
| Rank each name alone | Every dataset loses comparisons between names. |
| Refuse the import | Valid exports would not import. |
| Decline only the affected runs | One patient would show without noise. |
| **Merge both orders, and give up comparisons only on a conflict** | Chosen. |

The merge fails only if a patient has two values in both kinds of column, in opposite orders. Each column then keeps its order,
and the schema gets `compares_identifiers = false`. The rule for shared values applies: two such patients change the schema, and
one stops the import. The key covers the whole dataset, since one patient could decide a key for each column.

Releases 0.1 to 0.3 documented their order by length, but it is not DuckDB's. Their snapshots of `V9`, `V10` and of `9`, `10` are
equal, so only the operator knows whether the order is right. A plan that orders by an identifier is declined there until
`dataset confirm` or an import. A plan that only breaks ties by the stored order runs, since SQL allows any order of ties.

## Ties

An added identifier could change which of two tied rows came first. SQL allows both, but an approved
request should not change its answer. No order that is computed from a schema alone survives every
added column, so a schema has `tie_order`. Import fills it in from the published schema. Refusing
until the operator states it would have protected no more results.

## The import's checks in release 0.6

Import checks `belongs_to_patient` across all columns of one name. If patients share values, it
publishes the schema without that key and says so. SQL must then name the privacy unit beside the
identifier. If removing one patient would end all sharing, import stops and names the value instead,
since the public schema must not depend on her. Correct those rows, or remove the key. The dataset keeps the
declared schema too, so each later import checks the key again, and corrected files get it back.

A column of integers orders `9` before `10`, and a column that also has text orders them the other way. If patients have
such a pair in both, import keeps both orders and publishes the schema with the top-level key `compares_identifiers = false`.
SQL then cannot compare identifiers of different names. If only one patient has such a pair, import stops and asks you to set that key.

A patient's tied rows are ordered by `order_column`, `tie_order`, the identifiers with
`belongs_to_patient`, the other identifiers and the other columns. When a dataset gets a new schema
without `tie_order`, `dataset import` fills that key in so that the order stays the same. A new
`order_column` needs a stated `tie_order`.
