# Queued runs of many costly statistics blocked a leader's event loop

An independent model tester of stress found it.

**How it showed.** With 850 queued runs of 300 statistics over sorted pairs, a node missed 8 to 10 of 10 status calls, and the leader changed. Revoking a request with 14,000 queued runs did the same.

**Cause.** Each queued statistic walked the whole queue to decide whether it was urgent, and each cancelled run copied the queue.

**Fix.** The urgent runs are listed once per search of the queue, and cancelled runs leave it in one pass. No status call was missed then.

**Cost.** None.

**Tests.** `tests/owner/test_long_backlogs.py`.
