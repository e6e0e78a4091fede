# A vouched majority waited forever for a failed voter

**Found by** an independent model reviewer. The voter with the newest backup failed between two vouches. No leader was
elected, and another vouch was refused with "already recovered".

**Cause.** A replica yields to the voters with newer data that ran at its vouch, and no later vouch ended that wait.

**Fix.** A vouch gives up the data of the voters that are unreachable then. The replica names them in its pre-vote
requests until it hears from them, and the others stop waiting for them. A replica that waits for an unreachable voter
accepts another vouch. Cost: a voter that fails after the last vouch takes one more, which the status advises. A timeout
would discard data that no operator gave up.

**Tests.** `tests/simulation/test_repeated_vouches.py`.
