# A hub backup could keep a refused envelope

**Found by** an earlier model review of the blob stores. The archive held an uncharged partial that the running store
erased a moment later.

**Cause.** The backup copied the blob files as they were.

**Fix.** It applies the erasures of its own log, and drops every blob and chunk that this log does not reference.

**Tests.** `test_a_backup_has_no_refused_or_unreferenced_envelope`.
