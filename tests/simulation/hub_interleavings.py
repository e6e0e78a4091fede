"""The eleven interleavings that the hub's design must survive.

Each names a path that its campaign must reach, and a deliberate bug that it must then catch.
"""

ARCHIVE_STEPS = ("plan", "first copy", "quorum", "commit", "deletion")

# The paths and the bugs of each interleaving.
INTERLEAVINGS = {
    "a report overtakes another, and then the hospital is restored": (
        ["report overtakes another", "restore after a report overtook another"],
        ["applying a report that overtakes another"],
    ),
    "a restored hospital opens a session between a blob's sync and its reference": (
        ["report of a restored hospital fenced after its blob was synced"],
        ["ignoring the session fence"],
    ),
    "a receipt's blob is unreachable during a recovery": (
        ["item unreachable"],
        ["reading an unreachable receipt as none"],
    ),
    "a store acknowledges a blob and loses its disk before the reference": (
        ["reference to a blob that a replaced disk had"],
        ["counting the copy of an earlier incarnation"],
    ),
    "a store collects an orphan before its delayed reference": (
        ["reference to a collected blob"],
        ["collecting without a fence"],
    ),
    "a run closes between a blob's sync and the claim": (
        ["claim refused after its blob was synced"],
        ["accepting a late claim", "keeping a refused envelope"],
    ),
    "a duplicate of a run is admitted and archived before the first admission": (
        ["archived run submitted again"],
        ["admitting an archived run again"],
    ),
    "an excluded hospital claims an archived run": (
        ["claim on an archived run refused"],
        ["forgetting the verdicts of an archived run"],
    ),
    "a request is integrated between the refusal of a submission and its hedge": (
        ["hedge of a refused submission after the integration"],
        ["admitting the hedge of a refused submission"],
    ),
    "a paused gateway resumes after a revocation": (
        ["gateway paused during a revocation", "revoked caller refused"],
        ["answering from a stale feed"],
    ),
    "power fails between two steps of archiving": (
        [f"power loss after an archive's {step}" for step in ARCHIVE_STEPS],
        ["releasing the small blobs before the archive's commit"],
    ),
}
