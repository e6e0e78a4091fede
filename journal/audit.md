# Audit exports

A privacy officer must be able to read an export, and what she reads must be what was verified. The
ledger's hashes and signatures cover MessagePack, which nobody reads.

## The readable fields are the evidence

| Option | Verdict |
|---|---|
| Base64 records only | Verifiable, and unreadable. |
| Base64 records with a readable copy | Twice the data, and any field that the verifier forgets to compare can lie. |
| Readable fields only, from which the verifier rebuilds the bytes | Chosen. |

The verifier also renders the rebuilt record again and requires the same line. That one rule covers
derived fields (a request's id, a signer's name), added fields and other spellings of a number. Repeated
keys are refused, since a person reads the first and a parser the last. Lines are compared as parsed
JSON, not as bytes, so an editor's line endings or a tool's spacing do no harm.

Rebuilding assumes that the signer encoded canonically, and nodes do not require that. One researcher
with another client could have made every later export fail. Such a document also carries its exact
payload, and its fields must be what that payload decodes to.

An integration of 12 hospitals carries 25 certificates, so each is written once and referred to by label.
The first version wrote the head's certificate before the format header; the first download in a browser
test caught it.

## Naming the entry

A chain alone detects a change at the next entry. Each line therefore carries its own hash, and a plain
edit is named exactly. If that hash is recomputed too, the next link names it. If all later hashes are
recomputed, only the signed head disagrees, and the place cannot be known; that would take a signature
on every entry, on the path of every run. The head comes first in the file, so a truncated export is
named at its first missing position. After a gap, the verifier reads on to tell a moved entry from a
removed one. A test changes each field of each line of a real export (of a list, the first and last items).

Released values are outside the chain, since a refund erases them. Their commitment is inside, and a
settled debit without values fails.

## Rules

The replay in `audit/rules.py` is written apart from the hospital's state machine, so that one bug is not
in both. It shares the cost arithmetic and the check of approvals' signatures. Tests sign whole ledgers
with a real node's key, each breaking one of 28 rules.

Recovered entries cannot meet every rule. Receipts carry neither integrations nor refunds; a revocation
made after the restore precedes older debits; and a recovery holds all of its debits at once, which
would exceed the escrow allowance. Failing would make an honest hospital unverifiable for good, and
passing in silence would hide real gaps, so they are checked as far as the evidence goes and listed in
notes.

## Cost

On a shared machine, 165,051 entries (150,000 debits and 5,000 integrations of one hospital) made 143 MB.
Two runs took 4.1 and 3.5 s to export, and 18 and 11 s to verify.

## Exports after a restore or an upgrade, in release 0.6

**After a restore from a backup**, a hospital copies its later entries from the hub, with their positions and hashes. They
are checked like any others. The hub has no values, so their debits may lack them. The signed head names these positions, and
the report counts the debits and adds a note.

**After an upgrade** from 0.1, 0.2 or 0.3, the earlier entries are checked by the rules of those releases. A `checkpoint` follows
them, and then entries marked `is_recovered` that restate their effect. Those must have every earlier debit, rejection and
revocation. The hub keeps the ledger from the checkpoint on, so an export starts there if a restore has lost earlier entries.

verify with the NumPy version that made the export if only those differ. Earlier releases computed some intervals
otherwise. An export of 0.1 or 0.2 passes if its values, and the intervals of its plain counts and sums, are right. A note then says that
its other intervals are not verified, and the report has the right ones. Intervals that leave out a cut-off, or are open for it, also pass with a note.
So does the `loss_bound` of a `cutoff` line, which comes from a [row histogram](../docs/library.md#the-row-histogram) that the export does not include.
The report's intervals do not use it, and a bound below the signed cut-off count fails.
Any other difference fails, and the remedy is to export the result again.
