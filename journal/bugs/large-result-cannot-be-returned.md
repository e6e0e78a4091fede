# A client could not return a large result to a restored hub

An independent model tester of the operator's tools found it on real processes. A refined partial had 3.98 MB, and its request had 9,000 collaborators. `run resume` failed, and the hub stayed without the result.

## Cause

Each partial went with the whole signed request, and the two passed the limit of 4 MiB on a message.

## Fix

A partial of over 2 MiB goes without the request. If the hub lacks the run, an earlier call returns the request and the closure alone.

## Test

`test_a_partial_returns_without_its_request_once_the_hub_has_that` in `tests/hub/test_returned_records.py` covers the hub's side. The client's side was checked with the tester's script.
