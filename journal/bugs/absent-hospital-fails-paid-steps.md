# After a reboot or restore of the hub, an absent hospital failed margins and fits that were paid

**Found by** an independent model tester of the core, in three cases. All repeat the mistake of [the fits that one absent hospital stopped](absent-hospital-blocks-fits.md).

| Symptom | Cause | Fix |
|---|---|---|
| After a reboot, a relative margin without a key paid 0.3125, ended as `unaffordable`, and raised `UnavailableError`. So did each repetition. | Its [end key](ended-margin-goes-on.md) counted as the caller's own, for which the absent hospital may hold a result. | That key always counts as new. It names only a check, which no hospital debits. |
| A hospital died during a fit, and the hub rebooted. The fit raised `UnavailableError` after the others had paid 0.3. | The key of a round's retry counted as the caller's own, even if that call had drawn the fit's id. | It is new exactly if the keys of the rounds are. |
| After a restore, a hospital that the request did not name blocked every keyed relative margin, even a finished one. | The client looked for earlier steps by reading their ids, and a restored hub refuses every unknown id while any member is absent. `get_fit` did the same. | It first lists the request's runs before that id, which fails for an unknown id too, but concerns only the request's hospitals. |

**Rejected.** `is_key_used` would serve the third case, but it reads all of the request's runs. It also accepts omissions, so a repetition could miss a paid step that an absent hospital holds.

**A regression of this fix.** An independent model tester of the fix found that the list was refused for an absent hospital of the request even if the hub had the run, so `get_fit` failed without stored copies.
The client now first lists with omissions, and repeats that without them only for an unknown id. `test_only_an_unknown_key_waits_for_an_absent_hospital_of_its_request` shows it.

**Cost.** Looking for a step whose result is not stored takes one more call. A continued fit still waits for a hospital of its own that is absent since a reboot, as every run with the caller's key does.

**Tests.** `test_ended_margin_needs_no_absent_hospital` in `tests/promises/test_margins_without_hospital.py`, `test_retry_of_a_new_fit_has_a_new_key` in `tests/promises/test_wasted_charges.py`,
and `tests/cli/test_fits_after_hub_faults.py`. The tester's three scripts now return their results.
