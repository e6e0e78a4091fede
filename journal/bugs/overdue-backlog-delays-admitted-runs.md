# With an allowance of 0, an overdue backlog makes admitted runs late (open)

An independent model tester of charges found it on real processes. Beside a burst of 100 runs with a deadline of 120 s, 5 of 44 and 5 of 45 admitted runs with a deadline of 16 s failed. Without the burst, 0 of 112 did.

## Cause

By reading, `DebitQueue` caps a backlog's delay at a quarter of its deadline, so the whole burst outranks new holds from 30 s on. The hub's admission counts only the holds that are already overdue.

## Fix

None was attempted. The delay could be spread over the backlog, or the hospital could report the holds that are about to become overdue. Either needs measurements under load.

## Test

`test_an_overdue_serial_backlog_leaves_time_for_another_researcher` in `tests/owner/test_debit_queue.py` is expected to fail.
