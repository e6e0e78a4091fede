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

## The rules for quantiles and extremes in release 0.6

- `MIN` and `MAX` of a number or a date, and `COUNT(DISTINCT x)` of other values, need the values of `x` under [`[keys]`](../docs/sql.md#keys). Hospitals release a count of patients for each value.
  Noise hides rare values, so a maximum and a count can be too low, and a minimum too high. Their interval covers those values: report it, or prefer a quantile.
- A hand-written percentile may rank all patients' rows with `ROW_NUMBER()` and `COUNT(*) OVER`, and compare the rank with one threshold inside `MIN` or `MAX`. The ranked columns then need keys too, which `QUANTILE_DISC` does not.
- The other aggregates are refused across patients. Compute them per patient first.
- A quantile is exact before noise if its bounds span at most 512 values at the precision of `x`.
  Otherwise its interval includes the width of its bin. Bins grow with the value: up to 5.3% of it
  over the widest range, and less within narrower bounds. With over 12 cells, they can be up to three times as wide.
  No bin is narrower than the unit to which [wide bounds](../docs/sql.md#bounds) round the values.
- A quantile of dates is a date. Its range follows from the schema and `WHERE`, and past 512 days its bins are equally wide.
