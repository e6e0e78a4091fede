# Five reported faults of the console remained after the first fixes

**Found by** independent model testers of the console. A second pass in Chromium through both reports showed these again.

**Symptom.** A request with an unfinished fit was "Used up". Lists called an expired request "Approved by all". Every summary had a note on release 0.3.
The probe of a margin was an unlabelled row. A curve or a cube that noise hides had no sentence that says so.

**Cause.** The first fixes changed the costs and the request's own page, and no test opened the lists.

**Fix.** The badge says "All runs started". Lists read the expiry from each request, and label a probe and its refinements. A result's page says so if
nine in ten of the charted column's intervals contain one value.

**Cost.** A list of requests reads each document once.

**What remains.** A downloaded report has a chart only with the `notebook` extra, and says so. The library lists a catalog once it has cells.
A row of an unreachable replica includes the advice for one that a restore has brought back, since the console cannot tell the two apart.

**Test.** `tests/console/test_explained_pages.py`.
