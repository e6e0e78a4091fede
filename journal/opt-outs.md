# Patients who opt out

## Problem

An import replaces all rows, so a patient whom the hospital had removed from one export returned with the next.

## Where the list lives

| Option | Outcome |
|---|---|
| In the ledger, encrypted and padded, with a rewrite of the published rows (commit 01d45d39) | It survives the restore of an old backup. But the hub stores it and learns when it changes, each addition needs a public capacity, and the rewrite needs every row's identifier on the replicas' disks. |
| A file beside the operator's profile | A second operator's import would silently miss it. |
| **A table of the hospital's replicated state, outside the ledger** | Kept. The list never reaches the hub, and every operator's import gets the same list. |

The price is that a restore can lose additions. An epoch that has lost history therefore blocks imports until an operator states that she has given the whole list again.
At first two losses went unnoticed: a backup from before the first exclusion had no list, and a return to machine images showed only if the ledger had grown since.
So each command now ends with a ledger record that names the dataset, and waits for its receipt. A hospital that adopts such a record knows that it has lost something.
The record is appended even if the command adds nobody, and once however long the list is. The hub thus learns when an operator ran the command, as it does for an import.
One encrypted bit in each publication would have told it less, but only helps if an import follows.

The list is stored in parts of up to 1 MiB, named by their hash. A row for each patient would make a million inserts on the event loop.
The manifest names the list's version, so the hospital refuses rows that a program wrote without it, and the status can tell that the published rows are older.

## Tokens

The existing fingerprint of an integer is a bijection, so it is the identifier in another form. HMAC costs a Python call for each patient.
A token is half of one AES block over the fingerprint, which one call computes for a whole batch. Identifiers have little entropy, so no token can withstand a guess by someone who has the key.
With a million tokens of 64 bits and 30 million patients, the chance that an import drops anyone wrongly is about 2 in a million.

## Cost

These are CPU seconds of a dry run over 2 million synthetic rows from CSV, on two cores of a busy machine. Runs without and with a list of a million patients alternated.

| Identifiers | Without | With |
|---|---|---|
| Integers, first version | 2.50, 2.05, 2.44 | 3.15, 3.88, 4.08 |
| Integers | 1.72, 2.18, 1.90 | 1.91, 1.93, 1.77 |
| Text | 2.84, 2.79, 3.49 | 3.01, 4.01, 2.46 |

The first version prepared the list with `np.unique`, and a plain sort removed nearly all of its cost. The sums differ by -3% and +4%, which is within the noise. Turning a million lines into tokens takes about 2 s.

## The rules in release 0.6

This adds the patients to the dataset's list, and every later import leaves their rows out of all tables before it uploads anything. It cannot be undone.
The published rows stay as they are, and `group status` warns until the next import. That import says how many listed patients it found. The check for a shrinking table counts their rows too, so it does not show whether they were present. Released results and catalogs stay.
Each use of the command also ends [reuse after an import](../docs/reuse-and-pacing.md#reuse-after-an-import), so run it weekly rather than before every nightly load.
With several datasets, each has its own list, which `--dataset` selects, also before its first import.

The file has one identifier per line, as the import stores it after any `[values]` of a mapping, and no header. A spelling that [may be the same patient](../docs/import.md#invalid-rows) matches,
such as `007` for `7`. An identifier with a space or a delimiter needs double quotes. Unclear lines such as `'1'`, `+1` or `1.10` are refused; if the
dataset stores exactly such a text, write it as `="1.10"`. A list holds up to 20 million patients.

The replicas store a keyed token of each identifier, and the key. So someone with a replica's disk or a backup can test a guessed identifier, but cannot read the list.
The hub learns only when the command was run for a dataset, and not whether it added anyone. So **keep your own copy** of the list. After a restore or a rollback of the whole hospital, imports are refused until you give that copy with `--complete-list`.
If the hub is unreachable, the command fails, and the exclusion may or may not apply. A power loss or a restore can then undo it, so you must repeat the command. Give the list again if the hospital and the hub were both restored.
