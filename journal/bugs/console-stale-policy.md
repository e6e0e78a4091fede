# A stale tab, Back or "Send it again" undid a newer policy

**Found by** an independent model tester of the console.

**Symptom.** Two tabs showed a budget of 14. One saved 5, and the other saved 15 without learning of the cut. Back sent
an old budget again with another field, and Remove deleted a cap of 0 that the page had shown as 3. A cap of one space
removed the cap, and a misspelt name looked like a success.

**Cause.** The console compared a field with what the page had shown, never with the value in force, and the browser
restored old input beside new hidden values.

**Fix.** An edited field must still have its shown value, and the change applies only to the policy version that this
check read. The console remembers that version for the form's nonce, so a repeated form fails even if a colleague went
back to the shown value. Requiring the page's own version would be simpler, but would refuse changes of unrelated
fields. The form is not restored. Only Remove removes a cap. No list of researchers exists to check a name against, so
the notice says when the name has never used the dataset.

**Test.** `tests/console/test_stale_policy.py`.
