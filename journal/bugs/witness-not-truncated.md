# A reboot left the sender's witness corrupt

**Found by** an independent model reviewer of the design. Outside tmpfs, the file failed its checksum at every later
start.

**Cause.** A shorter record was written over a longer one.

**Fix.** A record of another size replaces the file atomically.

**Tests.** `test_shorter_witness_record_replaces_a_longer_one`.
