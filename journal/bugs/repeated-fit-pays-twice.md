# Repeating an interrupted fit paid for it again, and a restored hub made an old fit look unfinished

**Found by** independent model testers of the clients, of studies and of recovery.

**Symptom.** After Ctrl-C during a linear fit, or a kill between the last round and the output, the advised repetition
cost epsilon 4 for 2. After a hub restore, `fit_model` returned a finished fit of replaced rows at every call.

**Cause.** A fit had no identity before its first call. The client inferred one from the order of the hub's list, which
a restore changes, and from which results it had stored, which says nothing about what the user has seen.

**Fix.** The id is drawn first, and written to the result directory before round 1. That record is deleted when the call
returns or the command has printed. A call without an id continues a fit that has such a record. Without one, it takes
the fit with the latest signed admission time, judges it by its highest round, and continues it unless its last result
is stored. A finished fit counts only while no contributor has imported. Every error and signal names the id.

**Cost.** A profile that can store nothing gets its latest finished fit again in each new process, free, until it passes
a new id.

**Rejected.** Ids derived from the arguments and a counter need no record. But such an id is never known to be new, so
one absent hospital would stop every fit after a loss at the hub.

**Test.** `tests/cli/test_interrupted_spending.py`, which also fails each call of each paid command in turn.
