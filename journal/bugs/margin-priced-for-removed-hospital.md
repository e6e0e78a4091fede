# A margin was priced for a hospital that had left

An independent model tester of the clients found it. With one of three hospitals removed, a margin cost 0.242 in place of 0.200.

**Cause.** The quote counted the noise of every dataset whose approval stood.

**Fix.** It also leaves out the datasets that the hub no longer lists. A restored hub omits lost datasets too, so an omission counts only if a call that allows none confirms it. An admission can undo a removal, so a used idempotency key is now matched with the quote for any number of hospitals. A quote takes one more call, and a keyed margin looks its key up first.

**Test.** `test_removed_hospital_counts_in_no_quote` in `tests/promises/test_margins_without_hospital.py`.
