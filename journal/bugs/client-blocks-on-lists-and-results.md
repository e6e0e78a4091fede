# A list of codes or a large result blocked the client

**Found by** independent model testers of regressions and of the clients.

**Symptom.** 500 runs with 1,000 codes took 61 s. While 243,756 shares were combined, no call of any client in the
process advanced for 12 s.

**Cause.** Each submission computed a warning for every code and discarded them, in threads that competed with the event
loop. Only a join was combined outside that loop.

**Fix.** A submission only looks for a reason to refuse, which ends at the first code that matches, and one check runs
at a time. A result with over 2,000 values is combined in a thread.

**Cost.** A list in which no code matches is still examined in full.

**Test.** The tests of a large result and of a code list in `tests/cli/test_stored_results.py`.
