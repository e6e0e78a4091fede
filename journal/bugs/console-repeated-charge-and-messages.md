# The console charged again after Back, and stated untrue things

**Found by** an independent model tester of the console.

**Symptom.** One tick of "Run again" paid for three runs. A double click said "nothing was spent" of the run that it had
paid for. The author link also listed other authors. Reasons showed `\xa0`. "Ready to run", "Nothing is decided yet" and
"No requests yet" appeared when they were false, and an approval did not say that its request had ended.

**Cause.** The browser restored the tick beside a new nonce. The search for an earlier run came before the form's key.
The link was a text search. Prose was escaped like code. The texts were unconditional.

**Fix.** No box is restored, and a refused form keeps the tick for one display. (Keeping its nonce instead
returned a failed run for ever.) A used key comes before the search. The
link filters by author. `escape_prose` keeps special spaces, joiners and emoji selectors, while code and quoted values
stay strict. The state reads "Approved by all", which is all that the hub knows: caps are private to each hospital.

**Test.** `tests/console/test_stale_pages.py`.
