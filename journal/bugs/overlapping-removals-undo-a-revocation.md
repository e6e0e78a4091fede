# Two removed hospitals reopened a restored hub that had lost a revocation

An independent model tester of the hub's fixes found it on real processes. Two of three hospitals were down and were removed, and a researcher was then revoked.
Every call succeeded. After a restore, the two returned while the third was down, and the revoked researcher got a result from them.

## Cause

A change was acknowledged by a majority of the members after the removals. A restored hub waits for half of the members of its backup. The two sets need not intersect.

## Fix

A removed hospital stays in the count until its own removal is durable, as in a joint consensus. It leaves the count earlier if it is revoked, or if the
authority has confirmed this generation's revocation list.

## Cost and limits

While most hospitals are down, removing them no longer lets the admin's changes be acknowledged. They still take effect.

Some way out must remain for a network that has lost most hospitals for good, and that is their revocation. Revoked hospitals could then reopen a restored hub before any
other returned, until [its machines kept the list themselves](revocation-lost-with-data-directories.md). A hospital that was removed from a network of two, and not revoked, still can.
That has an expected failure in `tests/hub/test_restore_limits.py`.

## Test

`test_no_change_is_acknowledged_while_removed_hospitals_could_reopen_the_hub` in `tests/hub/test_departures.py`.
