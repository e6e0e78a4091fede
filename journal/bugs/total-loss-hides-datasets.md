# After the loss of every disk, a hospital forgot its datasets while every check passed

Found by an independent model tester of the operator's procedures.

**Symptom.** `group wait` passed without any rows. Once one of two datasets was imported again, `dataset import visits.csv` took it for the only one and replaced its rows:
a run released 1,000 for 5,000. Until its import, a data owner could not revoke a request on a dataset.

**Cause.** The new noise secret cannot decrypt the receipted imports. A recovery marked a dataset as outdated only if the ledger had an earlier import of it.

**Fix.** A hospital's datasets are those that have a budget, which receipts of every release bring back. One without an import is listed, takes decisions,
counts for an export's permission, and is a health problem.

**Cost.** A dataset that was lost so and is no longer wanted needs `dataset import --allow-empty`, also if that happened under 0.1 or 0.2.

**Test.** `tests/owner/test_total_disk_loss.py`.
