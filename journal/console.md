# The console

A data owner decides about 90 requests a day and is not a programmer. Her key must stay on her machine,
and what she reads must be what she approves. Times are wall times on a shared, overloaded machine.

## Pages are rendered by the server

| Option | Verdict |
|---|---|
| A JSON API and a JavaScript application | Not built. Without a build step, every page would repeat the formatting that the CLI has, and escaping would depend on each DOM call. |
| Jinja templates, with one short script for selection and polling | Chosen. Escaping, and the spelling out of invisible characters, happen in one `finalize` hook. The page, the terminal, CSV and notebooks share `client/formatting.py`. |

A live page fetches itself again and swaps its `main` element, so progress needs no second renderer.

## The secret is in the path

Browsers send a cookie of `127.0.0.1` to every port, so a page served by another local user would
receive it. A token in a header needs a script for every navigation and download. So each path starts
with a 192-bit secret, and nothing is sent automatically. The price is that the address bar and the
history show it until the console stops. The browser is opened through a file in a private directory,
because every local user can read a command line. `Referrer-Policy` is `same-origin`: under
`no-referrer` the console's own forms would carry `Origin: null`, which it must refuse.

## What is read is what is approved

Invisible and direction-changing characters in code are refused at submission. That leaves three ways
to mislead: a Cyrillic letter that looks Latin, right-to-left letters that reorder their neighbours, and
text pushed out of a scrolling box. So characters outside ASCII are highlighted, code is laid out
strictly left to right, and it wraps and never scrolls. There is no syntax highlighting: a lexer that
disagreed with the parser about a comment would show live code as dead. A bulk approval first shows every
request's code, and then posts those ids, so a request that arrives meanwhile is not among them.
Reviewing 90 requests took 0.22 s in Chromium and approving them 0.40 s, with 16 decisions in flight.

## A long history

`python -m benchmarks.listings` makes 10,000 requests (5,000 of them in one inbox) and 150,000 debits
through real clients, which took 257 s. It then times 18 pages and 18 commands, five times each.

| Run | Slowest page | Slowest command |
|---|---|---|
| Without cached bytecode | 0.14 s | 0.74 s |
| The same, while browser tests and two clusters started | 0.16 s | 1.54 s |
| With cached bytecode, as after an installation | 0.10 s | 0.41 s |

We expected to need indexes for the filters by researcher and by request. That guess was wrong: a filter
that matches nothing scans 150,000 debits in 30 to 60 ms, and an index would add a write to every hold.
The scan grows with the ledger and runs on the replica's event loop, so measure again at a few million
debits. A command's time is mostly Python's start: `dataset list`, which reads one row, takes 0.24 s.

## Charts

One layout (`client/charts.py`) has two renderers. Matplotlib alone would make an optional extra a
requirement of the console, and SVG alone would give notebook users no figure to restyle. The y range
ignores the excess of very wide intervals, since a mean of a nearly empty cell otherwise flattens the rest.

## What screenshots showed, and assertions had not

- Bare points were hard to assign to their category, so each has a pale bar. The axis ended below the
  highest point, and the first rotated date label was cut off.
- A single count was a lone dot above a one-row table. It is now also a large figure with its interval.
- A mean of a tiny group read "none", as if there were no stays. It is a dash with an explanation.
- A researcher's runs were below the code and the diff. The dry run's last column was cut off.
