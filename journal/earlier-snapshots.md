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
