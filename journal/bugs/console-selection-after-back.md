# After Back, ticks moved to other requests

**Found by** an independent model tester of the console.

**Symptom.** Ten requests were ticked, the list changed, and after Back nine others were approved. A cleared box of a
review was ticked again after a reload.

**Cause.** Chromium fetches the page again and restores controls of one name by position.

**Fix.** Every checkbox has `autocomplete="off"`, so the browser restores none, confirmations included. The script keeps
the selection in the history entry, by request id.

**Test.** `tests/console/test_stale_pages.py`: `test_selection_stays_with_its_requests_after_back` and
`test_request_that_was_cleared_in_a_review_stays_cleared`.
