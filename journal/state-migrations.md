# Old logs replay in frozen code, up to one Migrate entry

## The problem

Release 0.3 converted its tables when a replica opened them, at whatever entry that replica's checkpoint was. The rest of the old
log then had to apply to the new tables exactly as it once had to the old ones. So every rule that changed kept its old branch:
the source read a version flag 174 times in 44 files, and 21 files had DDL. Format 4 replaces most of those rules, and could not
have carried a third set.

Opening also ran in autocommit mode. SQLite rolls back an implicit transaction to prepare a cached statement again after a schema
change, which called the hook that ends a replica. One harmless `CREATE TABLE IF NOT EXISTS` thus stopped the upgrade from 0.1.

## Options

| Option | Outcome |
|---|---|
| Keep flags in the running code | Rejected, as above. |
| An offline `node migrate`, which needs a clean checkpoint | It deletes the most code. But a killed node and every backup have an unapplied log, and would first need their own release. Not built. |
| Frozen state machines, and a `Migrate` that a task proposes | Reads and proposals would need a gate on every start. An epoch would begin in the old rules, and an empty database could not tell a new group from an old log. Not built. |
| **Frozen state machines, and `Migrate` as each leader's first entry** | Chosen. |

Raft already makes a leader, a read and a proposal wait for the first entry of the term. So that entry needs no further gate and no
further commit. The conversion precedes the entry's own epoch, so a restored backup recovers by the new rules. A database without
tables that meets `Migrate` first is a new group's; one that meets anything else is being sent an old log.

The cost is 7,800 frozen lines beside 1,000 of conversion. The frozen code has its own structs and accounting, and an import contract
keeps it so. Schemas stay encoded in it, since a new field would change the hashes of replayed ledger records. For 120 fuzzed logs
that 0.3 recorded, it gives tables that are equal byte for byte.

## A hospital that is not ready

A rebooted or restored ledger may lack debits that only the hub's old receipts have, and only the old rules can apply those. Such a
ledger ignores the first `Migrate`. Its leader runs the old recovery in wrapped commands, and proposes a second. Meanwhile reads fail
and other commands are refused. Converting at once would have been shorter, but would have turned every such restore into a double
loss with debits missing.

For the same reason a hospital that was synced stays `confirmed` at the converted hub. The first plan made all of them `rebooted`, which
is safe, but makes pending requests unreadable until the last hospital upgrades. `confirmed` needs one guard: the first upload of the new
chain makes the copy unconfirmed until it is complete, or a hospital restored meanwhile would adopt half of it.

**A wrong guess.** Readiness was first `confirmed_epoch >= epoch`, as in 0.3. Release 0.1 has neither, so both are 0, and a ledger that
was killed within a recovery converted unchecked. Only an archive that 0.1 itself had written showed that.

## Cost of a conversion

Measured once, in memory, on a busy machine, for a hospital whose debits each have a partial of 900 bytes:

| Debits | Time | Database before | After, with free pages |
|--:|--:|--:|--:|
| 10,000 | 0.8 s | 27 MB | 76 MB |
| 100,000 | 12 s | 270 MB | 759 MB |

It is one entry, during which a replica answers nobody. Steps would need a state that is half converted, and the group is down for
the upgrade anyway.

## Format 5

Copy the state machines to `format4/`, and point the conversions from 3 at that copy. `MigratingState` then chooses the old state by
`table_version`, and converts one step at a time up to the version in the entry. It must stop at that version, because an empty
replica can be sent a log with entries of all three formats.

## Format 6

`format5/` was cut from 70aff79d by a script. It kept the definitions that `HubState`, `OwnerState` and the conversions reach, and of each class the
methods whose name some kept code reads: about 8,200 lines. For 1,000 fuzzed logs of the hub and 1,000 of an owner, which 70aff79d recorded, the copy gives tables that are equal
byte for byte. Sixty of each are stored.

`format4/` was a whole copy too, which brought `migrations/` to 23,700 lines. It now has only subclasses with the methods that format 5 changed, found by comparing syntax trees: 1,500 lines in place of 6,600.
The obstacle was that format 5 appended fields to five stored structs. An inherited method constructs the longer struct, so its tables would be equal in meaning but not in bytes, and the recorded digests would check nothing.
Class attributes with the three stored types would miss the structs inside commands. So `format5/` stores each struct through `Store.encode_value`, and the store of format 4 drops the added fields there.
The stored logs and 400 further ones of each state machine of 168bdbac give equal bytes, and so do the 320 conversions of the stored logs before and after the change.

Earlier rounds stored the archive of the unpublished release, and rewrote it with each change of format. The tests now record it on each run until the changelog drops "(unreleased)".

## The tables' versions in release 0.6

### State migrations

Only `migrations/` creates or alters the tables of a replicated state. `hub_schema.py` and `owner_schema.py` define the current ones.

The first log entry of every leader is a `Migrate` command with its release's format version. The entries before a group's first
one apply to the state machines of 0.3, which are frozen in `migrations/format3/` and also read versions 1 and 2. The entries after a
`Migrate` of version 4 or 5 apply to those of 0.4 or 0.5, in `migrations/format4/` and `migrations/format5/`. At an entry with a higher version than its tables have, every
replica converts them, in the same transaction as the entry itself. A hospital of 0.1 to 0.3 whose ledger must first be compared with the
hub's receipts converts at a second `Migrate`.

| Name in `settings` | Meaning |
|---|---|
| `format_version` | The newest version that has opened the database. An earlier release refuses it. |
| `table_version` | The version of the tables, or 0 before a new group's first entry |

The hub keeps earlier receipts and archives as they are. A hospital keeps its ledger records of 0.1 to 0.3, and restates their effect
after a `CheckpointEntry`. A ledger of 0.4 continues unchanged.

Version 5 adds the hub's tables `model_requests` and `reserved_runs`. A hospital's copy of a request that it has voted against can have an `outcome`, which is no ledger record.
Version 6 keeps each hospital's part of a run at the hub as one encoded `Delivery`. Earlier records of runs are converted when they are read.
