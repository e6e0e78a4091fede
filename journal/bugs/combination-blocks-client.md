# Reading a large subquery over cells stopped the whole client

**Found by** an independent model reviewer of the engine. Another thread's `submit_run` took 49 s, past its timeout.

**Cause.** Results were combined on the event loop that all of a process's clients share. Since [such results became readable](subquery-over-cells-unreadable.md), that can take minutes.

**Fix.** A result that joins cells is combined on another thread, one at a time per client. Other results stay on the loop, where a burst pays for no thread switches.
The first fix used `asyncio.to_thread`, which fails once the main thread has ended, so the thread is now a daemon of its own. Checks and dry runs still use `to_thread`.
`timeout_seconds` bounds the wait for the run, and not this computation.

**Test.** `tests/hub/test_slow_combinations.py`.
