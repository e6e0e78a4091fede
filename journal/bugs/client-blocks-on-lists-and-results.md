# A list of codes or a large result blocked the client

**Found by** independent model testers of regressions and of the clients.

**Symptom.** 500 runs with 1,000 codes took 61 s. While 243,756 shares were combined, no call of any client in the
process advanced for 12 s.

**Cause.** Each submission computed a warning for every code and discarded them, in threads that competed with the event
loop. Only a join was combined outside that loop.

**Fix.** A submission only looks for a reason to refuse, which ends at the first code that matches, and one check runs
at a time. A result with over 2,000 values is combined in a thread.

**A second case.** That fix left a list in which no code matches the column's pattern, such as a hospital's local codes.
Each of its texts may be a misspelling, so all are examined. That took 1.1 s for 2,000 short texts and 2.1 s for 300 long ones,
in every run, and three testers' bursts did not end within 15 minutes. An equality no longer builds a product of automata:
its text runs through the column's automaton with cached transitions, which takes 0.09 and 0.04 s. An accepted list is also
remembered. Ending the check after a few local codes was rejected, since a list of those and of misspelled codes would be charged.

**Cost.** Each new list in which no code matches is still examined in full.

**Test.** The tests of a large result and of code lists in `tests/cli/test_stored_results.py`.
