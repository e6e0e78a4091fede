# A client with 1,000 unread runs no longer resumed its own

**Found by** independent model testers of histories and of earlier leads.

**Symptom.** After a reboot of the hub, 10 of 20 open runs raised `ConflictError` instead of resuming.

**Cause.** One bounded dictionary held both the signed documents and the knowledge of which runs are the client's, and
was cleared when full.

**Fix.** The ids of all unread runs are kept. Only the documents are bounded, and the oldest is evicted.

**Cost.** About 100 bytes for each unread run.

**Test.** `test_client_resumes_a_run_after_many_later_ones` in `tests/cli/test_stored_results.py`.
