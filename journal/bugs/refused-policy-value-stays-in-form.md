# A refused policy value stayed in the form, and the next save applied it

**Found by** an independent model tester of the data owner's console.

**Symptom.** A budget of 20 was refused because a colleague had set 7. Saving only a cap afterwards changed the budget
to 20.

**Cause.** The page refilled the refused values beside fresh hidden copies of the policy, so they counted as new edits.

**Fix.** The form always holds the policy in force. The notice lists what was not saved.

**Cost.** The data owner types a refused value again.

**Rejected.** Refilling only while the notice shows would still send the value with a change of another field.

**Test.** `test_refused_value_is_not_saved_with_another_field` in `tests/console/test_stale_policy.py`, in Chromium.
