# An upload never left a hub machine that was cut off from its peers

**Found by** an independent model tester of the fixes to charges. It was a regression of [keeping an upload at its gateway](stalling-link-restarts-upload.md).

**Symptom.** Halfway through an envelope of 0.8 MB at 1 Mbit/s, its gateway lost its leader. The hospital sent 5.6 MB in 45 s and missed the deadline, and the other hospital paid.

**Cause.** That gateway answered pings and refused slices. Each slice moved on with an offset that no other gateway had, and the next one chose the first gateway again.

**Fix.** A gateway ranks last once others have answered two consecutive slices for it. A stall of the link moves only one. A gateway also takes a slice that overlaps its bytes, since slices now differ in their boundaries.
The same run took 12.8 s and 1.6 MB.

**Test.** `test_an_upload_leaves_a_gateway_that_answers_pings_and_refuses_slices` in `tests/owner/test_narrow_links.py`.
