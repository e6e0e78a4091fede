# A silent hub voter stalled a new voter's copy of the blobs for minutes

Found by an independent model tester of membership and disks, in a random history.

**Symptom.** The replaced machine dropped packets, and an archive fell due during the copy. Three calls of `group add` failed over 100 s, for a copy that otherwise takes 22 s.

**Cause.** A pass kept its listing until it had tried every blob. The archive had deleted the small ones, so no healthy peer had them, and each was then
requested from the silent peer, at 10 s for every four.

**Fix.** A fetch skips a peer that is unreachable, and then reports no loss. A pass that has repaired a blob ends after 10 s, so the next has a current listing.
Ending it without progress would let blobs that nobody has starve the later ones.

**Cost.** A long copy pauses for a second after every ten.

**Tests.** `test_a_fetch_does_not_wait_for_an_unreachable_peer_or_report_a_loss` and `test_a_long_repair_ends_its_pass_only_after_progress` in `tests/hub/test_voter_additions.py`.
