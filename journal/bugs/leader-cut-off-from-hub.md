# A hospital whose leader alone could not reach the hub was excluded without limit

Found by an independent model tester of histories.

**How it showed.** The links from one leader to the hub were cut. Its followers reached both. All 40 runs excluded the hospital.

**Cause.** Only the leader calls the hub, and consensus saw no fault. The leader reported the silence, and kept leading.

**Fix.** A replica's status says whether a hub replica answers it. A leader that none answers transfers leadership to a peer that has said so in four
consecutive checks, one second apart. An outage of the hub thus moves no leader. The tester's 40 runs then completed, the first after 4.5 s.

Another model tester then left the leader a link to one hub replica that was itself cut off, and still answered pings. So two replicas have to answer.

**Test.** `tests/owner/test_cut_off_leader.py`.
