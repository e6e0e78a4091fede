# One crash of a hospital's leader reserved up to 7 of its yearly 10

Independent model-written fault trials found it.

**How it showed.** A hospital 150 ms from the hub got 95 runs of epsilon 0.1 with a deadline of 2 s, and its leader was killed at the deadline. That
reserved 4.5 to 7 in five trials, where the documented limit is two escrow windows, or 1.

**Cause.** A held debit filled the window only while its envelope could still arrive in time. Runs near their deadline were still debited, so each
commit added another window of debits that the next commit did not count. Only the process that holds such a debit can show that its envelope never
left. The same filter omitted an earlier leader's debits until the new leader knew their runs.

**Fix.** Every held debit without a verdict fills the window.

**Cost.** A debit whose envelope cannot leave delays its dataset's next debits until its run ends, if the window is full. That is at most the time that the
envelope was estimated to need.

**Not adopted.** Making no debit for a run that is estimated to be late. A hospital corrects an estimate that is too high by sending padding in place of a held
debit's envelope, so it would never correct it.

**Test.** `test_debits_near_their_deadline_fill_the_window_like_any_other` in `tests/simulation/test_escrow_reserve.py`. It counted 4 held debits where 2 fit.
