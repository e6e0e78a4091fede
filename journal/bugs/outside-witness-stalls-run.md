# After a hub power loss, an absent hospital that was not in a run kept it open

An independent model tester of histories found it.

## Cause

A claim that may have been released waited for the two outside witnesses, even if the run had a witness of its own.

## Fix

After a mere reboot they are awaited for 3 s. After a [known loss of history](absent-hospital-after-hub-restore.md), every hospital is awaited without limit.

The first two versions could not tell these apart. One never waited and one waited 20 s, and model testers changed a result under both.

## Tests

`tests/hub/test_restored_answers.py`.
