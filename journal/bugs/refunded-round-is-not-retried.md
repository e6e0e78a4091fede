# A continued fit left out a hospital whose round had been refunded

**Found by** an independent model tester of the core.

**Symptom.** The hub lost power between a hospital's debit of the last round and its envelope. The fit was continued after the refund, and excluded the hospital as `already_answered`. It had paid 0.3.

**Cause.** That reason was not among those for which a [round is retried](missed-round-wastes-fit.md), although the hospital allows the retry of a refunded debit.

**Fix.** It is among them. If the debit was not refunded, the hospital declines the retry, uncharged.

**Test.** `test_round_whose_debit_was_refunded_is_retried` in `tests/hub/test_reservation_gaps.py`.
