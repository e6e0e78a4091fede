# A follower with an expired certificate reported itself healthy

Found by an independent model tester of the operator's tools.

**Symptom.** `/health` answered 200, although no peer or client could connect to the replica. When the leader then failed, the hospital stopped.

**Cause.** The leader's open connection still delivered entries, and the health check never looked at the certificate.

**Fix.** An expired certificate is a health problem.

**Cost.** None.

**Test.** `test_a_follower_with_an_expired_certificate_is_unhealthy` in `tests/node/test_health_problems.py`.
