# `data-owner add` accepted a revoked certificate or a misspelled dataset

Found by an independent model tester of the operator's tools.

**Symptom.** The command reported success, and the data owner's next revocation was refused.

**Cause.** A listing replaces the earlier one, and only its role and hospital were checked.

**Fix.** The state machine refuses a revoked certificate, and a dataset that the hospital lacks if it has any.

**Cost.** A further dataset must be imported before a listing can name it. It has no budget until its data owner sets one, so nothing can run in between.

**Test.** `test_a_mistaken_listing_is_refused_and_leaves_the_earlier_one`.
