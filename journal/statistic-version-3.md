# One set of SQL rules

A hospital compiles an approved request again, and requires the release that its data owners saw. Many
corrections of the compiler change that release: a type, a sample, a cut-off count or a refusal.

Release 0.3 therefore kept the rules of 0.1 and 0.2 behind the statistic's version, which the code read
in 96 places. That was a mistake. Old requests kept wrong answers, such as 4.6 for
`quantile_disc(age, 0.5) // 10`. The client sets the version, so a researcher could also choose the
unlimited pairs of 0.1, and their timing leak, for a new request. Their unlimited depth needed a
128 MiB stack, and still raised `RecursionError` on Python 3.12.

| Option | Outcome |
|---|---|
| Keep the old rules, and refuse them for new approvals | Approved requests stay wrong, and each release adds flags. |
| Run an old request if the old and the new compiler agree | It keeps the old compiler, only to compare. |
| Decline every older request | Each hospital reviews every request again after each upgrade. |
| **One compiler; a request of 0.3 runs if its release is still the compiled one** | Chosen. |

A correction that keeps the release reaches approved requests at once. One that changes it, or refuses
the SQL, makes hospitals decline as `needs_revision`. That follows from the request and the public
schema alone. Requests of 0.1 and 0.2 never run: their data owners did not approve the count of
omitted patients that every partial now has.

A hospital integrates a request lazily. It integrates an outdated one too, and declines it when it is
planned, so that researchers see one reason whichever came first.

The cost is in reading. Without the old compiler, the review of a declined request has numbered labels
in place of derived ones, and every stored result of 0.2 has the notice on its rules.
`tests/formats/test_statistic_versions.py` checks which of 201 statistics of 0.3 keep their release.
