# A replica was healthy too early

Background and method: [Independent checks](independent-checks.md).

Once nodes started faster, the test of a damaged dataset failed once: it ended before the replica had fetched its copy.
A restarted follower reported no problem as soon as it knew its leader. Its state was then still empty, so it knew of no
dataset that could be missing, and a rolling restart could have moved on to the next replica. A node is now healthy only
after one read barrier since its start (f5845e9). The new test saw an applied index of 0 without that change, in the hub too.

The simulation of the whole network ran seeds 1,000,000 to 1,023,999 on 95b44d3 without a failure.
