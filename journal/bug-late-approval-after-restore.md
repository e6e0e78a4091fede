# After a hub restore, an approval without effect is shown (open)

**Found by** an independent model tester of histories, in five requests of one random history. No script repeats it yet.

**Symptom.** An approval lost the race with a rejection or withdrawal, and read `pending`. After a restore of the hub it read `approved`, and after another `pending`.

**Cause.** It precedes the outcome in its hospital's ledger, so a recovery keeps it. No fix was tried, and there is no test.
