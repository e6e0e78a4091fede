# A limit on one patient's pairs

Slots for plans over pairs covered 1,500 rows, but the join limit admitted 4,096 by 4,096, and a subquery that holds no pairs had no
limit. The best test told a patient with 4,096 rows apart 97% of the time. A slot has to be about 42 times her cost.

CPU seconds for one patient, on a busy machine:

| Aggregate over her pairs | 1,500 rows | 2,048 | 4,096 |
|---|--:|--:|--:|
| Mean of a 16-bit difference | 0.03 | 0.06 | 0.26 |
| Mean of a difference of costs | 0.06 | 0.27 | 1.7 |
| Median of that | 0.28 | 0.48 | 2.9 |
| Deviation of that | 0.39 | 0.88 | 3.4 |

| Option | Result |
|---|---|
| Keep the limit, and lengthen the slots | 70 to 120 s, past the default deadline |
| Lower the limit only for plans that sort pairs | Tried first. It relied on an earlier figure of 0.134 s for a mean, which the second row refutes. |
| **1,500 by 1,500 for every operator that enumerates pairs** | 57% at the limit, and 51% for a patient with 100,000 rows. Slots start at 2.5 and 12 s. |

The limit applies after filters, and a result has a noised count of the patients whom it left out.

A request from 0.1 must release what was approved, so it keeps 4,096 rows and gets slots of 19 and 86 s. The second exceeds the
default deadline. The first covers the table's first row, but only a quarter of its second. The estimate for a deviation is 3.5
times too low in both versions. Linear plans have no limit: covering 100,000 rows would pad each of their runs to 0.25 s.
