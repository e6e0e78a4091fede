# Version 3 of statistics

A hospital compiles an approved request again, and requires the release that its data owners saw. Many corrections
of the compiler change that release: a type, a sample, a cut-off count or a refusal. Applied to all requests, they
would have excluded every hospital from such approved ones.

New requests therefore have `version = 3`, and those corrections test `is_before_version_3`. A correction that leaves
the release as it is also applies to version 2, and one of privacy applies to all. The cost is that a request of
version 2 can keep a wrong answer. Its review warns if version 3 refuses its SQL or gives it another plan.

1,146 statistics that 0.2.0 compiled (examples, documented constructs and generated SQL) kept their release.
212 of them are in `tests/formats/version_2_statistics.msgpack.xz`.
