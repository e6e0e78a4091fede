# A status read erased a stored result, and some reads of one needed the hub

**Found by** independent model testers of the clients and of the researcher's console.

**Symptom.** With two processes on one profile, up to 423 of 2,000 results that had been read were unreadable while the
hub was paused. A read by prefix, with a timeout of 1 s, or in the console failed without the hub.

**Cause.** A record without partials replaced the file that another process had written since the comparison. Only the
hub resolved prefixes, the attempt to repair the hub counted toward the timeout, and the console read the request's
status.

**Fix.** A record without partials is created by a hard link, which replaces nothing. A prefix of one stored run is used
if the hub does not resolve it within a second. A timeout returns the stored result. The run page needs only the stored
request.

**Cost.** On a file system without hard links, only results are stored, and not statuses.

**Test.** `tests/cli/test_stored_results.py` and `tests/console/test_stated_costs.py`.
