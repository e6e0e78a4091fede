# Refusals said "Nothing was charged" of a call that was charged

**Found by** an independent model tester of the core.

| Symptom | Cause | Fix |
|---|---|---|
| A relative margin timed out, and its repetition was refused for `max_runs`. The first probe arrived 23 s later, and was admitted and charged. | The refusals before a probe depend on changing state, but were not [committed under the run's id](refused-run-admitted-by-delayed-copy.md). Nor was that of `--retry-excluded`. | Both commit the refusal if the caller gave the key. If the earlier run has been admitted by then, the call continues with it. |
| After a restore of the hub, the repetition of a paid margin was refused by the backup's cap of an absent hospital. | The hub confirmed that it had no such run, although that hospital held it. | The refusal names the run's hospitals, and fails with `UnavailableError` while one of them may hold the key, as a submission does. |
| The continuation of a fit that had paid 0.2 was refused with only "Nothing was charged". | It shared the message of a first round. | It names the paid rounds and the `fit_id` that continues them. |

An independent model tester of these fixes found three more cases.

- The hub's refusal of a Gaussian run for an accountant did not wait for an absent hospital that held its debit. It now names the run's hospitals too, as `test_an_accountant_refuses_no_key_that_an_absent_hospital_may_hold` in `tests/hub/test_refused_runs.py` shows.
- The repetition of a paid margin was refused once a removed hospital had been admitted again, because its quote then passed the request's epsilon. That refusal now follows the lookup of the key, and is committed too.
- As a regression of the second fix, a continued fit waited after a reboot of the hub for an absent hospital that could not pay its next round. Later rounds now name no hospitals in that call, since their refusal denies no charge.

The tests of the last two are `test_paid_margin_is_returned_once_its_quote_has_passed_the_request` and `test_continued_fit_awaits_no_hospital_that_cannot_pay`, in `tests/promises/test_margins_without_hospital.py`.

That tester also saw one of two equal concurrent margins refused because its key "already names" a run: each had planned its probe with other budgets. The refused call now continues the admitted probe,
as `test_margin_continues_the_other_probe_of_a_concurrent_call` in the same file shows.

**Cost.** Such a refusal of a keyed call takes one commit. `RefuseAttempts` and its log command have one more field.

**Tests.** `test_refusal_of_a_margin_holds_for_the_probe_of_an_earlier_call` in `tests/promises/test_margins_without_hospital.py`, `test_a_key_is_not_refused_while_an_absent_hospital_may_hold_its_run` in `tests/hub/test_refused_runs.py`,
and `test_refusal_of_a_continued_fit_names_its_paid_rounds` in `tests/promises/test_wasted_charges.py`. The tester's three scripts pass.
