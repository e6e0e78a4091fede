# Healthy hospitals held all runs for up to 5 s at midnight

Found by an independent model tester of the core.

**Symptom.** 17 of 40 runs with a deadline of 2 s were incomplete or failed in the first seconds of a UTC day.

**Cause.** Runs wait once the peers' clocks should have reached a new day, which only their reported clocks can commit. The leader asked its peers
again at once only for a new year, and otherwise every 5 s.

**Fix.** It does so at every midnight.

**Test.** `test_a_peer_is_asked_again_once_its_clock_should_have_passed_midnight`.
