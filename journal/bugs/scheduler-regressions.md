# Fixes of the scheduler made other runs miss their deadlines

Found by an independent model tester of those fixes. No release had these faults.

| How it showed | Cause | Fix |
|---|---|---|
| Up to 80 of 500 runs of an example failed | [Padding for large patients](answer-time-large-patient.md) raised p to 2 ms | The limit is 0.6 ms |
| A 3 s run failed while its leader finished a 31 s job | A stopping leader started no long job | It starts one that will end earlier |
| In the model, a count waited behind 600 equal runs with large results | Runs that shared a scan kept their position in the queue, and their sealing was undercharged | They follow the fair share |
| In the model, bursts failed with a cheap slot from 0.2 | Its wider noise multiplied the growth of the cheap series | Such a slot uses the costly series |

**Tests.** `tests/owner/test_worker_shares.py` has the first three, and `tests/owner/test_padding_growth.py` the last.
