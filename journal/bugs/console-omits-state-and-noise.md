# Five reported faults of the console remained after the first fixes

**Found by** independent model testers of the console. A second pass in Chromium through both reports showed these again.

**Symptom.** A request with an unfinished fit was "Used up". Lists called an expired request "Approved by all". Every summary had a note on release 0.3.
The probe of a margin was an unlabelled row. A curve or a cube that noise hides had no sentence that says so.

**Cause.** The first fixes changed the costs and the request's own page, and no test opened the lists.

**Fix.** The badge says "All runs started". Lists read the expiry from each request, and label a probe and its refinements. A result's page says so if
nine in ten of the charted column's intervals contain one value.

**Cost.** A list of requests reads each document once.

**What remains.** A downloaded report has a chart only with the `notebook` extra, and says so. The library lists a catalog once it has cells.
With every replica down, a row has only its address, since a profile has no names.

**A third pass** mapped each reported fault to a test, and found two more. The template of a new request still called epsilon the most that a run may spend, which is
false under zCDP. Each row of a stopped replica repeated the advice on replacements and restores, which now stands once below the table.

**Test.** `tests/console/test_explained_pages.py`, and `test_lost_majority_names_a_safe_next_step` in `tests/console/test_decisions.py`.
