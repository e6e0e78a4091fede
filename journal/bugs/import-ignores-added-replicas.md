# In a hospital grown to five, one stopped replica blocked every import

Suspected by one independent model tester of the operator's tools, and shown by another.

**Symptom.** With the three founders in the operator's profile and one of them down, every import failed with "only 2 of the 5 replicas".

**Cause.** The upload went to the profile's addresses, and the publication needs a majority of the members.

**Fix.** The upload asks the group for its members, as `group status` does, and counts its majority among them. A removed machine that is still
in the profile no longer gets the rows.

**Cost.** A silent replica delays the start of an upload by 3 s.

**Test.** `test_an_upload_reaches_the_members_that_the_profile_lacks` in `tests/owner/test_snapshot_space.py`.
