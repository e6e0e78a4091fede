# A console that states outcomes and costs

New users found the main paths working, and the others misleading: a page said what was asked for, not
what happened. These are the decisions behind the fixes. None of them is a speed trade-off, so none was timed.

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

## Drafts and the Back button

Pages are `no-store`, so Back to the reply of a form gave ERR_CACHE_MISS. Every form now redirects, and the
console keeps the last 100 outcomes in memory. Unsent text is in `sessionStorage`. `localStorage` would
outlive the console, on a port that another local user can take.

## Related decisions

- [Caveats in exports](export-caveats.md)
- [Caps for named researchers](named-caps.md)
- [Views below the client](views-layer.md)
