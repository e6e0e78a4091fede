# Leads from recorded histories under faults

An independent model tester of the core saw each of these in one recorded history. The [first](bugs/interrupted-refinement-never-ends.md) and the [second](bugs/false-nothing-was-charged.md) were later reproduced and fixed. The others have no script or control.

| Observation | What is known |
|---|---|
| A restore of the hub interrupted a refinement of a relative margin. 30 repetitions each raised `UnavailableError` with "repeating it is safe". | Only `resume_run` helps, which the text also says. By reading, `client/accuracy.py` converts the step's `ConflictError`, so a retry loop never ends. |
| The repetition of a fit was refused with "Nothing was charged", although the earlier call had paid 0.1 and 0.2. | That call had timed out, which releases its reservation. The text is true only of the repetition. |
| After an empty restore of the hub, the repetition of a completed checked run waited 30 s and raised `OverloadedError` ("was not submitted"). | A later repetition returned a complete result. No rule on partials or debits failed. |
| Four checked runs wasted a charge. | The three that were read began during or just after a restore of the hub, which ends reservations. |
| A hospital answered a run as `failed` while its leader was cut off and the hub was restored. | The cause was not traced. |
