# Wrong clocks renewed a spent budget

Found by an independent model tester of reboots.

**Symptom.** One year released epsilon 10 + 10, in two ways. Both groups were restored in January from December's backups while the
leader's clock was in December, and the new year then needed no confirmation. Or a hospital's clocks showed 28 December at its first
start, and a later jump of all clocks opened the next year.

**Cause.** The year of a loss, and the start of the uptime, each came from the leader's wall clock alone.

**Fix.** A year that opens after a loss needs a confirmation, unless the uptime since the loss is longer than the year has lasted. That reads no
clock of the time of the loss. The first year's uptime starts at the earlier of the hub's clock and most of the hospital's. If both later
fall over a day behind it within a year that a wall clock opened, the uptime follows them.

**Rejected.** Taking the latest of all clocks at the loss. Machines that start from images can all be slow at once.

**Cost.** If the hub and most of a hospital are set back together in its first year, or in one that a data owner opened, that time is lost
like downtime: pacing lags, and the next year may need `dataset open-year`.

**Test.** `test_a_year_needs_confirmation_unless_the_uptime_shows_that_the_loss_preceded_it`, and `tests/owner/test_year_opening.py`.

## The first fix was incomplete

A second model tester, who checked the fix, released 10 + 10 in two more ways, and found a cost that had no remedy.

- A manual opening has the time of the one replica that got the call. With that clock ten days slow, two hours of uptime seemed longer than the
  year had lasted. A manual opening now counts the year's whole length, so it needs a confirmation unless the uptime since the loss exceeds that.
- The uptime since the loss was a difference of `elapsed_until`, which also jumps when a year opens. On empty disks it was 58 years. It is now the
  sum of the advances that `ClockEntry` records make.
- Twelve seconds of clocks that were set back locked the paced share for the rest of the year. Such clocks cannot be told from the correction of fast
  ones, so they still delay the next year, which `dataset open-year` remedies. Pacing now ignores the rewind, since the budget does not depend on it.

The tests are `test_the_slow_clock_that_opens_a_year_manually_does_not_date_a_loss`, `test_the_opening_of_the_first_year_is_no_uptime_since_a_loss`
and `test_clocks_that_are_set_back_and_corrected_lock_no_paced_budget`.
