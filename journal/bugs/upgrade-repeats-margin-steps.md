# After the upgrade from 0.4, a repeated relative margin paid for its refinements again

**Found by** an independent model tester of upgrades.

**Symptom.** The same call with the same key spent 1.220 in total instead of 0.673, and gave another result.

**Cause.** Refinements got new keys, and a repetition looked only for those. We had assumed that reuse makes the new steps free, but an upgrade ends all reuse.

**Fix.** If the probe has no refinement under the new keys, and the run with the key `KEY/1` asks its question at a greater epsilon, the call continues with the keys of 0.4.
A report finds the earlier steps of such a run in the same way.

**Cost.** One more read when a repeated call finds only its probe.

**Test.** `test_relative_margin_of_release_0_4_is_repeated_and_reported` in `tests/cli/test_interrupted_spending.py`.
