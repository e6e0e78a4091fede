# Revoked runs kept uploading, and made an approved run late

**Found by** an independent model tester of the core. The [uploads in slices](large-messages-block-narrow-link.md) caused it.

**Symptom.** At 1 Mbit/s, a hospital uploaded 4.0 MB for seven revoked runs. A run of another request missed its deadline, and the other hospital paid. No key left.

**Cause.** An upload precedes its hold, and only the hold checked the release rule again.

**Fix.** Before each slice, the hospital drops the uploads whose hold would be declined for any reason, and declines their runs. The tester's approved run then took 8.9 s.

**Test.** `test_a_revocation_ends_the_uploads_of_its_runs` in `tests/owner/test_narrow_links.py`.
