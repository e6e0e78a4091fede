# After a hub restore, a removal or a power loss refunded a partial that had been read

An independent model tester of histories found both. Each let a researcher read 11 partials from a budget of 10.

## Cause

The hub was restored with the run open, and the hospital had not settled its debit. A removal then recorded `removed` for an unsynced hospital, which
refuses its claim. In the other case the hospital had lost power after an import, discarded the stored partial and declined as `restored`. The hub
refused that decline although it said that the envelope may have left.

## Fix

A removal excludes no hospital that may have contributed in a lost history. The run is suspended: it is `delivering`, with a provisional result. A
removed hospital gets a session to sync, and then delivers the same envelope or is excluded. A discarded partial that may have left makes the run
lost and stays charged, unless a witness has its exclusion. A claim on a run that was admitted again without its hospital is never refused, and no
longer destroys that run's result, which a second model tester had shown.

The first version declared the run lost at the removal. The network simulation showed that a plain power loss then destroyed other hospitals' paid
partials, in 5 of 300 seeds, so the run now waits instead.

A model tester then got the refund by repeating the key and restoring again: the witnesses of the second admission testified against the debit of the
first. They no longer name a hospital that was never offered the run. It also worked with a backup of release 0.2, which lacked that information.

At first a mere reboot of the hub had the same effects. They now need a [known loss](absent-hospital-after-hub-reboot.md).

## Tests

`tests/hub/test_removals_across_restores.py` and `test_restored_answers.py`.
