# After a power loss of the hub, a partial that had been read was a plain reserve

Found by an independent model tester, who checked the unresolved state of debits.

**Symptom.** A researcher read a provisional result. The hospital's link failed before the verdict, and the hub lost power. The debit showed as
`voided`, and a data owner who raised the budget by `reserved` let 11 partials leave where 10 were paid for.

**Cause.** A reboot of the hub interrupts its open runs, and an interrupted run has no verdicts. But the hospital marked its waiting debits as
unresolved only after a known loss at the hub.

**Fix.** It marks them whenever the hub's copy is not current, so also after a reboot, an upgrade or a rollback to images.

**Cost.** The debits that were in flight at a power loss of the hub are unresolved until their runs are resumed. Those whose envelope never left are
still refunded.

**Test.** `test_a_debit_without_a_verdict_at_a_restore_of_the_hub`, whose case of a reboot had required the wrong state.

The same tester found that `group status` and the metric `escrow_voided` counted unresolved amounts as reserved. Both now name them separately, as
`test_monitoring_does_not_call_an_unresolved_amount_reserved` shows.
