# A request of 0.2 kept a wrong answer, and its result did not say so

**Found by** a model's review of the known issues.

**Cause.** An approved request must release what was approved, so it [keeps its rules](../statistic-version-3.md). Only its
review warned of that, and a script saw that review only before the request's first run.

**Fix.** The client compiles such a request as version 3 with each dataset's schema. If a plan differs or is refused, or
the schemas are unavailable, every form of the result has a notice. `audit verify` has no schema, so it notes every request
of 0.2. `run submit` warns before each run, and asks on a terminal. `submit_run` logs a warning first if the client has
loaded the request. A new client that is given only an id submits while it fetches the request, so there only the result warns.

A replica that serves a snapshot of 0.1 warns its operators in `group status`, `node check` and the console. Researchers are
not told, since neither the hub nor a partial has the snapshot's version. Snapshots of 0.2 and 0.3 cannot be told apart.

**Cost.** One call to the hub and two compilations per client and request of 0.2. A plan can differ although the answer does not.

**Tests.** `tests/cli/test_version_notices.py`, and `tests/formats/test_stored_releases.py` for snapshots.
