# The blocking client was not thread-safe, and a callback could deadlock it

**Found by** an independent model tester of the clients.

**Symptom.** First calls from several threads failed with "attached to a different loop", after the charge. A progress
callback that called a client blocked every client of the process. `close` gave a concurrent call `CancelledError`, and
a timeout of 1 s or less failed every wait.

**Cause.** `functools.cache` does not lock, so threads started several event loops. Callbacks ran on the loop's thread.
A shared fetch passed on its cancellation, and the timeout included the hub's long poll.

**Fix.** `dict.setdefault` picks one loop. Callbacks are queued to the calling thread. A cancelled fetch is an
`UnavailableError`, and a long poll has one more second.

**Test.** `tests/promises/test_blocking_client.py`.
