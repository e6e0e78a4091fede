# Bins for skewed values

Background and method: [Bias that a result did not show](cut-off-counts.md).

| Bins, at most 512, over 10^9 cents | Width at 191.00 | |
|---|--:|---|
| Equal | 20,000.00 | |
| Refuse a quantile without bounds | | Moves the guess to the researcher, who cannot see the data |
| Geometric | about 7.00 | Needs a search or a logarithm per row, and logarithms need not agree between executors |
| 19 equal bins per octave, with widths that are powers of two | 5.12 | Chosen: two table lookups per row |

The estimate is interpolated in its bin, and was within 1% on log-normal costs. Each replicate takes one end of
its bin. Alternating the ends would cancel in an interquartile range, so the choice is drawn per measure and cell.

A range over 2^30 units is rounded first. OMOP's `value_as_number` spans 2 × 10^12, so its median would have been 0 with
an interval of 0 to 0. Such a quantile now needs bounds, and any rounding widens the interval by half a unit.
