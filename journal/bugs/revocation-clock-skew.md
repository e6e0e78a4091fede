# Clock skew and a revocation made earlier results unreadable

**Found by** independent model testers of storage and of operations.

**Symptom.** With the authority's clock 5 minutes behind, or a hub machine's an hour ahead, results that were read and
charged gave `PermissionDeniedError` for good after a key replacement. Conversely, one hub replica could backdate a run
with a chosen key, and pass a stolen key's partial.

**Cause.** The client compared the authority's revocation date with the hub's or the researcher's time of the run.

**Fix.** No clock takes part. A partial of a revoked signer is accepted only if two hub replicas serve it, since an
honest hub takes none after the revocation is published. A generated key holds the count and a digest of the revocations
that its client knew, and such a signer is refused whatever the hub says. A margin for skew was rejected: any margin is
both too small and a window for forgery. Cost: reading such a result takes a handshake with each hub replica, and needs
two of them. A revocation counts from its publication, not from the authority's command. A wholly dishonest hub that hid
the list when the run was signed is no longer caught if the client learns the list later; it could always hide the list
for longer. With a chosen key it is still not caught at all.

**Test.** `tests/transport/test_revocation_clocks.py`.

**Why a chosen key stays open.** Only the researcher's signature could tell a later client what was revoked when the run started. With
a chosen key the signed document must be the same on every repetition, because hospitals derive the noise from it: a repetition after a
restore, with a newer list, would get a second value. So the document is the same whether the run came before or after the revocation,
and all else that the client sees comes from the hub. Refusing every revoked signer would make earlier results unreadable.
