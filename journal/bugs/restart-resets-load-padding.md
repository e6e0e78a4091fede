# Each restart allowed more late loads

Recorded as a known issue. An independent model reviewer proposed the fix.

**How it showed.** A late load or mapping reveals something of an array's size, and lengthens later ones so that few are late. That growth ended with the process. With a restart
before each of 200 slow loads, all were late.

**Cause.** The levels were only in memory, of the node and of each worker.

**Fix.** Each late load leaves an empty file in the node's `padding/`, named for the year, the size class and the level. A process continues from those. On a machine that is up to
s times too slow, a size class then has at most log(s / 0.6) / log(1.5) levels in a year, which is 13 for s = 100. Each running worker can be late once at each level.

**Not adopted.** Charging late loads to the dataset's evidence. A mapping has no researcher and can span datasets, and a spent pool would widen the margins of scans, which does not hide a load.

**Cost.** A restart no longer shortens loads that a slow period has lengthened. The new year does, which it did not before. The files are not synced, so a power loss can
forget the last seconds, and a new disk starts again.

Higher levels [now expire](slow-disk-delays-the-year.md), which changes these bounds.

**Tests.** `test_load_padding_that_has_grown_survives_a_restart` and the tests after it, in `tests/privacy/test_uncovered_channels.py`.
