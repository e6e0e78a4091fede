# Caveats in exports

Background and method: [A console that states outcomes and costs](console-outcomes.md).

A CSV file of a result from one of three hospitals looked complete.

| Option | Verdict |
|---|---|
| Comment lines above the header | `csv.DictReader` and `read_csv` take the first as the header |
| Renaming `NAME_low` to say "noise" | Breaks programs that follow the 0.1 documentation |
| `DataFrame.attrs` alone | Neither displayed nor written by `to_csv()` |
| Constant columns at the end of each row | Chosen: survives sorting, filtering and concatenation |

CSV always has the columns, so its header is stable. A data frame gets one only for an exclusion or a
detected cut-off, because text in every frame would break `sum()` and `to_numpy()` for no reason.
