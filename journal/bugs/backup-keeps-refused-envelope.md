# A hub backup could keep a refused envelope

**Found by** an earlier model review of the blob stores. The archive held an uncharged partial that the running store
erased a moment later.

**Cause.** The backup copied the blob files as they were.

**Fix.** It applies the erasures of its own log, and drops every blob and chunk that this log does not reference.

**Tests.** `test_a_backup_has_no_refused_or_unreferenced_envelope`.

**Related limits.** A hospital's log keeps a voided value until it is compacted. A hold must store its value on a majority before any verdict exists,
and a backup from that time is equal whatever the verdict will be. If the envelope left, the budget [reserves it](collusion-exceeds-budget.md); if
not, only the hospital's own disks have it. The hashes of rows that 0.1 sent cannot be recalled: a hospital cannot tell a hub that erased them from one that kept a copy.
