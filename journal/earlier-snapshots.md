# Snapshots of importers that misread values

**Problem.** Releases 0.1 and 0.2 merged rows, split patients and misread dates of ordinary files. Their snapshots kept
serving runs after an upgrade. Only operators were warned, and only of 0.1, since the manifests of 0.2 and 0.3 are alike.

**What 0.3 needs.** Nothing. The corrections since then concern timestamps and the code `NA`, and 0.3 read both by rules that its
guide stated, which are right for most files. The changelog names the files to import again. So the check must tell 0.2 from 0.3.

| Option | Verdict |
|---|---|
| Decline every manifest without `importer_version` | Stops every hospital of 0.3 without cause. |
| Tell them apart by the salt of the ledger entry | A wrong guess: 0.2 already had the salt. |
| Confirm by writing a new manifest | Needs new copies on a majority, and the leader may lack the manifest when it must decide. |
| Read the ledger: since 0.3, an import is directly followed by its `PublicationEntry` | Chosen. It also clears a hospital that imported the same rows again under 0.3. |

**Design.** The leader declines such a run as `needs_import` before it computes, so nothing is charged. A run that already has
its debit is still recomputed. `dataset confirm` is an ordinary publication of the same snapshot id. It therefore names
its operator, has a receipt and survives restores, without a new ledger entry. New manifests record `importer_version`,
so that a later correction needs no such inference.

Health has a warning and not a problem. A start and a rolling restart wait for healthy replicas, and the remedy needs running ones.

## What each version of the snapshot added

Version 2 adds integer projections and several tables, so version 1 opens unchanged. Each table has a manifest within the
dataset's. Its segments share the files, the patient order and the seeds of the dataset's, which count the rows of all tables.
Version 3 adds the schema's `patient_row_limit`, `tie_order` and `compares_identifiers`, and `importer_version`, which rises with each correction of imported values.
Earlier snapshots open unchanged, and keep their ids.

Version 4 adds the outliers of narrow arrays. From `importer_version` 5, a schema that the rows have refuted in part, or to which a mapping's `verbatim_columns` added `verbatim` for free text, has the original as `declared_schema`.
Above 524,288 rows, the thresholds for the number of segments are [secret](../docs/privacy.md#what-is-not-covered).
HMAC-SHA256 derives them from the hospital's noise secret and the dataset's name. The manifest of such an import also has a random `salt`, which changes only its id. `exclusion_version` identifies the [list of excluded patients](../docs/import.md#exclude-patients) that the import applied, and `source_row_counts` has each table's row count before that.
From `importer_version` 5, the dictionary of an open text column has at least 256 entries, even if no row has some of them.

| Arrays | Content |
|---|---|
| `NAME#base`, `#differences` | Instead, narrow: differences from a base, at half the width. Only earlier importers write it. |
| `NAME#outlier_indexes`, `#outlier_codes` | The few rows and codes that do not fit a narrow array |
| `NAME#valid` | A bitmap of the rows that are not NULL |
| `NAME#tree`, `#tree_ranks`, `#nodes`, `#leaves` | In addition, a wavelet tree. A month column shares its date's tree, and has only `#leaves`. Only earlier importers write it. |
| `P/offsets`, `P/rows`, `P/starts`, `P/NAME...`, `P/patients#N` | The projection on the column `P`: its partitions, row numbers, copied columns and bitmaps of patients. Only releases up to 0.5 write it. |
