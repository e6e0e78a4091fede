# A refused `group add` or `group remove` applied afterwards, and a removal could not be cancelled

Found by an independent model tester of membership and disks.

**Symptom.** A removal that was refused for lack of a majority was applied when a paused replica continued. An addition that failed with
"cannot reach" added the replica just after the command had ended. After an address change, the advised `group add` could not cancel an
incomplete removal. A removal within a second of two failures passed the majority check, and left its leaving mark.

**Cause.** Both calls counted every refusal as final, although these refusals depend on who is reachable and no log records them. So the
client raised the first one while its hedged copies were still outstanding. The cancellation compared the operator's address with the one
in the log, which dates from the member's addition.

**Fix.** No refusal of these calls is final: the client raises it only if every copy was refused. Reading the path found four more ways
to the same outcome:

- A replica repeats its request to the leader. The leader now remembers its refusals, and a refusal from an earlier term is ignored.
- A removal that was refused after its leaving mark had committed now reports an unknown outcome.
- A cancelling `group add` appended nothing if the delayed removal had not arrived. It now always commits a membership.
- A removal's majority counts only voters that have answered since the request arrived.

An addition with a member's current address names that member.

**Rejected.** Committing a membership entry for each refusal would make it final, but a mistyped command would then outdate every backup.

**Cost.** While a replica is paused or down, a command that would be refused can exit with 7 instead. A removal takes up to 0.5 s longer.

**Tests.** `tests/consensus/test_membership_calls.py`, and the last three tests of `tests/simulation/test_leaving_voters.py`.
