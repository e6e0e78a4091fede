# A local cluster asked for its status with a replaced key

Two independent model testers' scripts showed it. After the admin's key was replaced and the old one revoked, a `LocalCluster` in the same process reported the hub's nodes as unreachable.

**Cause.** It loaded each profile's credentials once.

**Fix.** It keeps them by the certificate's content, and reads that file at each status call.

**Test.** `tests/deploy/test_local_cluster_keys.py`.
