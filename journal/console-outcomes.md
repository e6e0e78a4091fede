# A console that states outcomes and costs

New users found the main paths working, and the others misleading: a page said what was asked for, not
what happened. These are the decisions behind the fixes. None of them is a speed trade-off, so none was timed.

## Caveats in exports

A CSV file of a result from one of three hospitals looked complete.

| Option | Verdict |
|---|---|
| Comment lines above the header | `csv.DictReader` and `read_csv` take the first as the header |
| Renaming `NAME_low` to say "noise" | Breaks programs that follow the 0.1 documentation |
| `DataFrame.attrs` alone | Neither displayed nor written by `to_csv()` |
| Constant columns at the end of each row | Chosen: survives sorting, filtering and concatenation |

CSV always has the columns, so its header is stable. A data frame gets one only for an exclusion or a
detected cut-off, because text in every frame would break `sum()` and `to_numpy()` for no reason.

## The same question

The hub's lookup by fingerprint missed a list in another order, and a run that names only the hospitals
that an incomplete run reached. Sorting lists when a run is built would not have matched stored runs. The
client now pages through its own runs of the request, and compares them itself.

## What would leave

The release specification carries the author's aliases, so `diagnosis_code LIKE 'F32%' AS is_weekend` read
"broken down by is_weekend". Putting derived text into the specification would have changed request ids.
The client compiles the SQL with the hospital's schema instead, and describes the plan with every computed
column replaced by its definition. A definition of over 120 characters gets a numbered name, since
substitution alone grows exponentially. A request's notebook display has no schema, and says that its names
are the author's.

## Decisions

The hub's status tells whose decision stands, but not whose approval a rejection replaced, and nothing
while the hub is down. The hospital's ledger has both, so the client reads it after a rejection, a
revocation or a timeout. One function words the outcome for Python, the terminal and the console.

A confirmation is checked again when the form arrives, since the budget or a cap may have changed. A script
is not asked: that would stop every existing one.

## Named caps

`Policy` is part of hashed ledger records. With a default of `{}`, replaying a 0.1 record would encode one
more field and change its hash, so the field is absent while empty. Each name is a field of its own for
changes, so that concurrent edits, and edits on both sides of a restore, all stand.

## Drafts and the Back button

Pages are `no-store`, so Back to the reply of a form gave ERR_CACHE_MISS. Every form now redirects, and the
console keeps the last 100 outcomes in memory. Unsent text is in `sessionStorage`. `localStorage` would
outlive the console, on a port that another local user can take.

## Views

`views` imported the client's models, which imported it for `_repr_html_`, `plot()` and `to_csv()`. Those
methods are public, so `views` moved below the client and takes plain values. A report is a list of blocks
with one HTML and one terminal renderer, and a chart is a list of shapes that SVG and Matplotlib both paint.
