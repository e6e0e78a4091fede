# Study reviews, comments and notifications

## Problem

At the consortium's load a data owner gets about 90 requests and 37,000 words a day. She could learn of one only by looking, could ask a question only by a
final rejection, and had to open each request or approve all unread.

## Reviews of a study

`study` is free text, which any researcher can copy. So no call approves by that name. `get_study` lists, and `decide_requests` signs the ids that its
caller passes; the page and the command pass the ids that they have displayed. A browser test clears 90 requests of ten studies in ten decisions.
Commit 01d45d39 also showed an earlier decision on the same code. That needs an index of code digests at the hub, and was left out.

## Where comments are kept

A confirmed comment must survive a restore of the hub. These options were compared by reading the code; only the last was built.

| Option | Why not |
|---|---|
| An entry in the hospital's ledger | It gets the second copy for free, but a researcher cannot call a hospital, and the audit rules and the ledger merge would need a further entry type. |
| A field of the network records, like catalog keys | Each change sends the whole set to every hospital, so the traffic grows with the square of the number of comments. |
| Return every copy in each generation | A reboot of the hub would wait for all comments of all hospitals. |
| A version vector of (generation, sequence) | A disk image can hold an entry that was never committed, so two histories can give one such pair to different records. |
| **A hash-chained sequence, with copies at the hospitals** | Chosen. |

A hospital stores each fetched record with the chain's head at that time. A new session sends the heads of its 1st, 2nd, 4th, 8th ... newest copy in one call, and returns
the copies after the newest head that the hub knows. Only a session after an epoch of the hub waits for that, so a failover does not. Pulls carry the head's number, so an idle network makes no call.
Comments are not in the ledger, and `audit verify` has no rule for them. The hub-loss simulation checks that none is lost unless the hub and a hospital of its request both lose history.

Wrong guess: that the ordinary network simulation would test this. It never restores the hub, and 1,000 seeds missed a deliberate bug that the hub-loss simulation found within seconds.

The hub does not know a hospital's list of data owners, so it admits a comment by the certificate alone, as it does a read of the request.

## Notifications

Commit 01d45d39 queued events in the hub's replicated state, and its leader sent them. That took about 1,700 lines, put addresses and secret URLs on every hospital's disk,
and made the hub dial servers that members name. A watcher with the user's own profile needs none of that.

It has no queue either. Each poll derives events from the hub's state, with ids that depend only on the event, and a file lists the delivered ids. The cursor over comments and the
states of requests are stored only after a delivery, so a failure derives the same events again. A cursor holds for one generation of the hub; after that, the ids remove repetitions.
The price is that somebody must keep the process running, and that a request which is submitted and decided between two polls gives no `waiting` event.

A researcher's list of requests scanned the whole table. Polls by 2,000 watchers would repeat that on the replica's thread, so each replica remembers a name's requests and examines only new ones. An index by name came first, but made a request with 5,000 collaborators rewrite a third of the database's pages. That load was not measured.

## Leads

- Webhooks are not signed, and there are no reminders.
- A message that a receiver always refuses blocks the later ones of that destination.
