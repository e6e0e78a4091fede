# A session's first large envelope left although it could not arrive

An independent model tester of stress found it.

**How it showed.** On a link of 256 kbit/s, one run of 232,687 cells missed its deadline and reserved its epsilon of 1, without any fault.

**Cause.** Each session started from an upload time of 0 per byte, and only a large report could raise it.

**Fix.** A session starts from 64 kbit/s, which any report can improve. An envelope that would be late at that rate waits for a measurement with at most 128 KiB of padding.

**Cost.** A session's first large result can take one more round trip. A link below 64 kbit/s can still lose one envelope.

**Test.** `test_a_large_envelope_is_not_timely_until_the_upload_rate_is_measured` in `tests/owner/test_link_estimates.py`.
