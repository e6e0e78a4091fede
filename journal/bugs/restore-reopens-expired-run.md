# A restore on two of three hub machines reopened an expired run

An independent model reviewer of the hub found it: `incomplete` became `complete`, and the excluded hospital was charged.

## Cause

The [fix for an absent slow clock](absent-slow-clock-closes-run.md) gave a restarted run a whole new deadline unless every machine answered.
If no witness had committed the exclusion, only the deadline kept the run closed. One slow clock had the same effect before that fix.

## Fix

For a run that precedes a known loss of history, each replica uses its own wall clock, and the earliest expiry wins. A final answer ranks above an early exclusion.

Cost: after a restore or a vouch, a fast clock closes the backup's open runs early. Their pending hospitals are not charged.

Expiring all of the backup's runs at once would need no clock. It was not chosen, since every vouch would then exclude healthy hospitals before the deadline.
So an unwitnessed exclusion is still undone if every running clock is behind the one that stamped the run by enough to hide the expiry.

## Tests

`test_a_slow_clock_reopens_no_expired_run_after_a_restore` in `tests/simulation/test_hub_deadlines.py`.
