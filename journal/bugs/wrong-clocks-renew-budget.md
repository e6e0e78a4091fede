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
