# One researcher's valid runs or requests made the hub unavailable

An independent model tester of limits found it, with 400 runs of 30,000 list items and with 300 requests of 20,000 collaborators.

## Cause

A gateway checked all waiting runs without yielding. The table of collaborators was keyed by name, so each request rewrote all of its pages.

## Fix

Large submissions take turns by researcher, with a pause as long as each turn, and are refused with `OverloadedError` after 20 s. The table is keyed by request.

Cost: a gateway checks large submissions at half of its speed.

## Tests

`tests/hub/test_large_submissions.py`.
