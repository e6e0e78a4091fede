# Runs that got a definite refusal were executed and charged

Independent model testers of limits and of histories, and a model reviewer, found it. Of 1,000 large runs, 359 to 620 got `InvalidRequestError` and were
charged. A submission that was retried across a hub restore got `NotFoundError`, and had been charged.

## Cause

A gateway's batch had no size limit and passed that of a log command. The client raised the first refusal, while another attempt had applied or still could.

## Fix

Every batcher splits at 4 MiB, so an error concerns only the inputs of its own command. Each call says which refusals hold for all of its copies. Any other is
raised only if every attempt was refused, and otherwise becomes `UnavailableError`. An oversized reply had closed the connection and failed all of
its calls with `InvalidRequestError`; it now fails only its own.

## Tests

`tests/hub/test_batching.py`, `tests/transport/test_refusals.py` and `test_slow_links.py`.
