# A repetition that the message called safe paid twice, and `catalog refresh` ran any request

**Found by** independent model testers of the clients.

**Symptom.** `catalog refresh` named a key that it had no option for, and spent the epsilon of a request that was no
catalog. The key `table-1,epsilon=1` was printed as `table-1,--epsilon=1`. `execute_run` raised `OverloadedError`, which
promises no effect, for 20 charged runs. The step key `study/1` collided with a researcher's own.

**Cause.** Each caller added the key to errors in its own way, and only to one class of error. The command line replaced
parameter names in the whole message. Step keys were built from text that users choose too.

**Fix.** One function adds the advice for every paid call and command, and lets `OverloadedError` pass only while
nothing is spent. Keys are quoted for a shell, and quoted values are never rewritten. A step's key is a hash. `catalog
refresh` has `--idempotency-key`, and refuses another request before it submits.

**Cost.** A relative margin that release 0.4 began finds only its probe under its key. Its later steps are free only
with reuse, which is their default.

**Test.** `tests/cli/test_interrupted_spending.py`.
