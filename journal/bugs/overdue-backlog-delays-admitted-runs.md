# With an allowance of 0, an overdue backlog made admitted runs late

An independent model tester of charges found it on real processes. Beside a burst of 100 runs with a deadline of 120 s, 5 of 44 and 5 of 45 admitted runs with a deadline of 16 s failed. Without the burst, 0 of 112 did.

## Cause

`DebitQueue` capped a backlog's delay at a quarter of its deadline, so the whole burst outranked new holds from 30 s on. The hub's admission counts only the holds that are already overdue.

## Fix

A backlog yields for as long as its remaining holds, at the measured rate, can still end within three quarters of their deadline. So they become due one at a time, and the hub sees
that coming. The quarter stays as the least delay.

## Cost

If other researchers keep the hospital busy, a small backlog ends later than before, still within its deadline.

## Rejected

A virtual clock per researcher ignores deadlines. By calculation, three busy researchers would make the end of an admitted backlog late.

## Test

`test_an_old_backlog_at_an_allowance_of_zero_makes_no_admitted_run_late` in `tests/simulation/test_escrow_reserve.py`, and
`test_an_overdue_serial_backlog_leaves_time_for_another_researcher` in `tests/owner/test_debit_queue.py`.
