# Study reviews, comments and notifications

## Problem

A model that played a data owner of 0.3 could learn of a waiting request only by polling, could ask a question only by a final rejection, and had to read
26,756 words in 90 separate reviews for one day's inbox, or approve all unread.

## Reviews of a study

`study` is free text, which any researcher can copy. So no call approves by that name. `get_study` lists, and `decide_requests` signs the ids that its
caller passes; the page and the command pass the ids that they have displayed. Both warn of several authors or ethics references in one study.

"The same code" is the digest that reuse already had: the statistic and its release. A hospital knows that digest only after integration, so the hub indexes it. A
false "already approved" from a dishonest hub would lower a reviewer's guard, so the client checks the other request's hash, and reads the decision from its
own hospital. It reports the newest decided request, also if that was rejected or revoked. Showing only approvals would hide a colleague's later objection.

## Where comments are kept

A confirmed comment must survive a restore of the hub. These options were compared by reading the code; only the last was built.

| Option | Why not |
|---|---|
| An entry in the hospital's ledger | It gets the second copy for free, but a researcher cannot call a hospital. Her comments would need a path through pulls, and the audit rules and the ledger merge a further entry type. |
| A field of the network records, like catalog keys | Each change sends the whole set to every hospital, so the traffic grows with the square of the number of comments. |
| Return every copy in each generation | A reboot of the hub would wait for all comments of all hospitals. |
| A version vector of (generation, sequence) | A disk image can hold an entry that was never committed, so two histories can give one such pair to different records. |
| **A hash-chained sequence, with copies at the hospitals** | Chosen. |

A hospital stores each fetched record with the chain's head at that time. A new session sends the heads of its 1st, 2nd, 4th, 8th ... newest copy in one call, and returns
the copies after the newest head that the hub knows. A failover or reboot costs that one call, and a network without comments or subscriptions none, since pulls carry the head's number.

Subscriptions use the same path, because a restore that revived a removed address would leak later comments to it. Each member has one versioned document, so
the set does not grow with her changes. The price is that hospitals' disks hold researchers' addresses and webhook URLs. The hub's machines share no key with which to encrypt them.

The hub did not know who a hospital's data owners are. The list now travels in the report that carries the receipt of a change. A removal is acknowledged only after that
report, so it ends comments and notifications with no window.

## Delivery

Events are queued by the state machine, in the command that causes them. The leader sends, and then commits the dequeue. It passes a read barrier and checks the recipient again
before each message. The standard library's `smtplib` and `http.client` run in daemon threads. An asynchronous client would resolve names in the loop's default executor,
and do its TLS handshakes on the replica's thread. `http.client` is given the operator's own origin string, so no difference between two URL parsers can select another host.

Titles are not in the subject, since a title can look like an encoded word, which a mail library or client would decode.

Wrong guess: that ignoring the decisions of a hospital whose copy is `lost` would stop all repeated events after a restore. The restore test showed one more, the outcome of a
request that was pending in the backup. The hub cannot know whether it was sent, and the number is bounded by the pending requests, so it is repeated with the same id.

## Measurements

On a local cluster of two hospitals, on a heavily loaded machine, 20 comments in sequence were confirmed after a median of 0.43 s, and at most 0.56 s. The webhook had each
after a median of 0.50 s, and at most 1.02 s. An idle pull waits up to 0.3 s, and the leader looks for due queues every 0.5 s. Nothing was measured at 40 hospitals.

## Leads

- Email addresses are not verified by a confirmation message, and webhooks are not signed.
- The hub learns of a renewal only from a call that reaches a replica's service, and commits one command for it. Hospitals keep no copy of that. Signing the
  subscriptions again at each renewal would survive a restore, but would write to every hospital every four hours for each researcher.
- The 14 days after a login's expiry are a guess at how long an idle researcher awaits a decision. Only an issuer that polled the provider could shorten them.
- Subscriptions that hang on one webhook origin share its four connections with the others on it, for 10 s per attempt.
- There are no reminders, no assignment of a request to one data owner, and no proxy for webhooks.
- The network simulation's workload has no comments. Only `tests/approvals/` and the fuzzers reach this code.
