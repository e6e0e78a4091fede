# Runs that a restored hub has lost

Background and method: [A hub that loses its log](restored-hub.md).

Recovering results was rejected. A hospital keeps a settled debit's values but not its envelope, which is bound to a run
document that the hub has lost, so it would have to seal a second one. Refusing is enough to keep the promise.

The first version admitted a run once one of its hospitals was synced. A script that repeated its idempotency keys then got a
second result: `{B}` became `{A}`, and A was charged although the first result excluded it. Two soaks of 90 s had 22 such
charges. A key of the caller now waits for all of the run's hospitals. A key that the call has just generated does not, so one
absent hospital still stops no ordinary run after a power loss.

The first version also counted a removed hospital as synced. Removing the only hospital that knew of a rejection let the request
be integrated. Such a request now stays in doubt. Showing it as pending but never integrating it was rejected, because a
withdrawal could then follow `integrated`.
