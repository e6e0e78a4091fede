# A discarded refinement replaced a catalog

An independent model tester of the clients found it. A catalog ran with a relative margin, and its refinement lost a hospital. The command showed the probe, with both hospitals, as published, while every researcher queried the refinement.

**Cause.** Reading any run of a catalog published it, before the margin's loop had decided whether to keep it.

**Fix.** A refinement that lacks a contributor of the step before is never published, and its result says so. The rule follows from the run's key, so it also holds when a report or `run wait` reads that step later. Publishing only from the loop would not.

**Test.** `test_discarded_refinement_does_not_replace_a_catalog` in `tests/promises/test_margins_without_hospital.py`.
