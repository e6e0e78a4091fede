# Calls of several runs in the console, and a budget that keeps its split

## Problem

A form for a fit or a relative margin waited for the whole call. With one paused hospital, its button spun for 33 or 61 s. A researcher who
started again used 4 of `max_runs`, and an equal fit was charged twice.

## Calls

| Option | Outcome |
|---|---|
| Let each reload of a page submit the next step | A GET would spend budget, and a closed tab would leave a fit half paid. Not built. |
| **A task in the console's process for each question, and a page that shows its present run** | Equal forms join one task, whatever their nonce. A call that ends within a second needs no such page. Chosen. |

The page polls, and the finished call answers with a redirect. A script that followed it would consume the next page's notice, so it reloads instead.

An equal fit is found in the hub's list of runs, so also after a restart. An equal relative margin is remembered only by the process, since the hub does not
know its target. After a restart it starts again with reuse.

## The paced share

Budgets of 5, 4.3, 20 and 10 left 6.3 of a paced share of 7. Each change moved the share in proportion and then clamped it to what remained, which forgot the clamped part.

| Option | Outcome |
|---|---|
| Store the share unclamped, and clamp it on each read | An audit replays earlier ledgers by the same rule, and could then reject a debit that was valid. Not built. |
| **Record the clamped part in the new policy, as `pace_offset`** | Earlier records lack it, so they keep their hashes and replay as before. Chosen. |
