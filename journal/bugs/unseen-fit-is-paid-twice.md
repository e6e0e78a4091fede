# A fit was paid twice after a closed tab, or after `run resume`

**Found by** an independent model tester of the clients' fixes.

**Symptom.** A charge of 4 for one fit of epsilon 2, in two ways. The user closed the console's tab during a fit, and clicked again. Or a restore of the hub interrupted
a linear fit, and she followed the advice to resume its round, got raw sums, and repeated `model fit`.

**Cause.** The console counted a fit as delivered before any page showed it. And `fit_model` took any conflict before the first result for a refusal, and forgot the fit.

**Fix.** The console marks a fit when it shows the finished fit, and a further click joins it until then. A fit is forgotten only if its first round was refused.
`run resume` prints the fit of a round.

The same tester found that a fit without datasets ended in an `IndexError`. It is now refused.

**Tests.** `test_fit_that_no_page_has_shown_is_paid_once` in `tests/console/test_stated_costs.py`; `test_resumed_round_is_shown_as_a_fit_and_paid_once` and
`test_fit_without_datasets_is_refused` in `tests/cli/test_interrupted_spending.py`.
