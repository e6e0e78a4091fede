# One slow period of a disk delayed runs for the rest of the year

An independent model tester of side channels found it, as a regression from [the stored load padding](restart-resets-load-padding.md).

**How it showed.** For 100 s, each open of a segment took 2 s. Runs of 0.13 s then took 3.6 to 4.9 s, also after the disk had recovered and every node had restarted.

**Cause.** Every level of the padding lasted until the year's end.

**Fix.** Only the three lowest levels do, which is a factor of 3.4. A higher one lasts for 60 s, times 4 for each earlier late load at that level in the year.
With the same slow period, a wait of 65 s and a restart, the slowest run took 0.28 s.

**Not adopted.** A fixed lifetime of a day would allow 365 late loads at each level. A highest level would allow any number above it.

**Cost.** A worker can be late 11 times a year at each higher level, and not once. A disk that is often slow still lengthens loads, for 11 days after the eighth time.
The operator can delete `padding/`.

**Tests.** `test_load_padding_of_a_slow_period_expires` and `test_expiring_load_padding_bounds_the_late_loads_of_a_year`, in `tests/privacy/test_uncovered_channels.py`.

## What remains (open)

A disk that is slow for one minute of every day soon lengthens loads all day. A simulated year had 30 loads of 2 s in each such minute, for a padding of 20 ms:

| Factor on the lifetime at each repetition | Late loads in the year | Days on which a load was still padded to over 1 s, 12 hours later |
|--:|--:|--:|
| 4, as released | 110 | 358 |
| 2 | 183 | 352 |
| 1 | 3,450 | 0 |

So only a lifetime that never grows helps, and it bounds nothing. A node cannot tell that disk from one that an observer slows for a minute to get further late loads, and its padding either
outlasts the day in both histories or in neither. `test_daily_slow_minute_does_not_lengthen_other_loads` is the expected failure.
